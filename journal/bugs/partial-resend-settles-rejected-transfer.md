# A rejected transfer was `ACSC` when it was resent without its equal neighbour

- **Found by** a model testing the clients.
- **How it showed:** two equal transfers had their own `UETR`s and one `InstrId`. The second was rejected, and got the first one's `ACSC` when it was resent alone.
- **Cause:** equal transfers are numbered by their index in the message, and that claim outranked the `UETR`.
- **Fix:** a version that has found its own claim in the same message ignores the holder of its new index. Without such a reference it is `PDNG` if the first message had more equal transfers, or if the holder is another transfer of this message. A message that swaps equal transfers and also replaces their `UETR`s looks like one that keeps their order.
- **Test:** `a_resend_gets_no_status_of_an_equal_transfer_of_its_message`.
