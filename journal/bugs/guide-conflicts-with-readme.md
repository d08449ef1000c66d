# The bank guide failed on the README's cluster

- **Found by** a model following both pages.
- **How it showed:** the guide's payments got `account_not_found`.
- **Cause:** both pages used the operator's ID `open-1` for different accounts, so the second was a `conflict`.
- **Fix:** the guide has another ID. No test runs both pages on one cluster.
