# `submit` printed "not recorded" for posted rows

- **Found by** a model testing the files.
- **How it showed:** a posted file was submitted again during an outage. The advice for `conflict` was also to use another ID, although a memo with other line breaks makes the same payment conflict.
- **Cause:** the texts described the payment, but a status concerns one call and one payload.
- **Fix:** a refusal says that an earlier attempt may be posted. A conflict names the command that shows the other payload. The tables of statuses say the same.
- **Test:** `row_of_a_rejected_client_names_its_certificate` and `commands_and_http_carry_the_date` compare the text of refusals.
