# `submit` refused some rows of a CSV export

- **Found by** a model testing the files.
- **How it showed:** a control record, an empty `reason`, the currency `NAN` or a `payload_hex` made the whole file invalid.
- **Cause:** the reader ignored `result` and `payload_hex`, and the writer had no form for the two values.
- **Fix:** control records are skipped with a note, `payload_hex` is read, an empty reason is `0x`, and a currency has no apostrophe. `--ignore-unknown-fields` now also ignores an unused `currency` or `reason` in every operation.
- **Test:** `every_row_of_an_export_is_read_back_but_a_control_record` and `an_ignored_currency_column_is_ignored_in_a_reservation_too`.
