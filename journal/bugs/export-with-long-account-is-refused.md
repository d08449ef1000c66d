# `submit` refused an unedited export with a long account number

- **Found by** a model testing the clients.
- **How it showed:** the account 4000000000000010 in a CSV export was refused as rounded to 15 digits.
- **Cause:** the export marked such IDs as exact, but not account numbers.
- **Fix:** CSV output quotes a number that looks rounded. The reader trusts a quoted account in a row of an export whose `client_id` is not quoted. A program that parses and
  saves the file quotes both numbers or neither, so its output is still checked.
- **Test:** `an_exported_account_that_looks_rounded_is_valid_until_another_program_saves_it`.
- **Rejected:** trusting every file with the columns of an export, since a spreadsheet may have saved it. An apostrophe or a leading zero would change the value for other CSV parsers.
- **Cost:** `cut` and `awk` see the quotes. Such an export of an earlier release still needs `--trust-ids`.
