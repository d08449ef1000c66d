# A transfer was paid after the cancellation of its reused `TxId`

- **Found by** a model testing the clients.
- **How it showed:** `cancel tx-1` was refused because of yesterday's transfer, and advised `--exact-ids` for another payment. That answered `cancelled`, and today's delayed transfer was then paid.
- **Cause:** a cancellation under a reusable ID counted as unrelated.
- **Fix:** a cancelled `TxId` rejects every transfer with it that is not yet paid, without a time limit. A limit of 7 days, as for an `InstrId`, would fail at the second cancellation, which has the first one's time. The price is that a daily counter loses that number. A reused `InstrId` still stops nothing, because its exact cancellation is the documented way to release a pending transfer. The refusal now advises `--exact-ids` only for a payment that is no pacs.008 transfer.
- **Test:** `a_cancelled_tx_id_stops_its_next_use_and_keeps_the_earlier_one`.
