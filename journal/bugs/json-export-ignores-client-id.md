# Other clients' rows of a JSON Lines export counted as the caller's

**Found by** a model testing the clients and connectors.

**How it showed.** `lookup` reported posted rows as `not_seen`, and `submit --ignore-unknown-fields` used up their IDs for the caller.

**Cause.** Only the CSV reader compared `client_id`.

**Fix.** Both readers call `ReadOptions::check_client_id`.

**Test.** `submit_refuses_the_rows_of_another_client_in_a_json_export`.
