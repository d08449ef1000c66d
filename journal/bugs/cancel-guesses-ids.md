# `lanecast cancel` used up truncated, trimmed and guessed IDs

- **Found by** models testing the files and the ledger.
- **How it showed:** a file that was cut inside `pay-121` blocked `pay-12` for good. A list of padded IDs answered `cancelled` for posted payments. A title before a pause, and the lines of XML, were cancelled as IDs. One undated ID of a dated bank failed the command after the others were cancelled.
- **Cause:** `cancel` shared the tolerant reader of `lookup`, and submitted before it looked anything up.
- **Fix:** the reader refuses those lines for a cancellation, and a file is checked whole first. A payment's row keeps its trimmed ID, as in `submit`, and its untrimmed one is searched.
- **Test:** `no_line_is_guessed_to_be_an_id_to_cancel`, `xml_without_a_declaration_is_no_list`, `a_file_with_a_doubtful_row_cancels_nothing` and `a_title_before_a_pause_is_not_cancelled`.
- **Cost:** a list needs its last line break, and one from an open pipe needs a header for immediate answers.
