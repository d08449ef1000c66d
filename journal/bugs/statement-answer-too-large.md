# A batch of statements exceeded the largest response

- **Found by** a model testing the ledger. The slow link was found by a model reading the code.
- **How it showed:** with IDs of 64 bytes and 64-bit hold numbers, `lanecast statement` of 8 accounts failed on every replica and retry with `response_bytes=8545057 exceeds 8388608`.
- **Cause:** the limit of an answer counted entries, which have up to 130 bytes. Likewise, an answer that needed longer than the deadline to arrive was dropped on every retry.
- **Fix:** the replica drops the last pages until the encoded answer fits. A client lets an answer that is arriving at its deadline finish, as it does for a tail.
- **Tests:** `answer_with_the_largest_entries_fits_in_a_response` and `a_statement_page_that_takes_longer_than_the_deadline_arrives`.
- **Cost:** an answer that is too large is encoded at least twice.
