# A corrected resend was paid twice if an earlier day had used its `TxId`

- **Found by** a model testing the clients.
- **How it showed:** a bank whose counter restarts sent `tx-1` on a second day, and then again with a corrected name and a new `UETR` or none. Both were `ACSC`. On the first day the second is `RJCT`.
- **Cause:** two transfers with one `TxId` are related if they share the `MsgId`, the date or the memo. A reused `TxId` was claimed only together with the memo, so versions with other memos never met.
- **Fix:** it is claimed three times, with each of them, which costs such a transfer two more transactions. A chain of holders needs no further claim, but a daily counter would read one holder per day of its history.
- **Test:** `a_reused_tx_id_connects_the_same_versions_as_on_its_first_day`.
