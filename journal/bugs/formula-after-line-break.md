# A memo became a formula after a line feed or tab

- **Found by** a model testing the files.
- **How it showed:** a CSV export that is split at semicolons or tabs had the cell `=1+1` from another bank's memo.
- **Cause:** `has_inner_formula` split only at semicolons, but such a reader also ignores the cell's quotes.
- **Fix:** it splits at line feeds and tabs too.
- **Test:** `a_formula_after_a_line_feed_or_tab_is_encoded`.
- **Cost:** a memo with a line that starts with `-` is exported as hex digits.
