# `lookup` and `cancel` exited with 0 for `final` without a result

- **Found by** a model reading the documents.
- **How it showed:** while no replica gave results, a script could not tell a posted ID from a cancelled one, and saw success.
- **Cause:** the exit code considered only the status.
- **Fix:** it needs the result too.
- **Test:** `a_final_id_without_a_result_fails_the_command`.
