# A bank that still paid was listed as revoked

- **Found by** a model testing the operator's commands.
- **Symptom.** After the revocation of only its latest certificate, `client list` said `revoked`, and `revoke --all-clients --superseded` skipped the bank.
- **Cause.** Commands judged a holder by its latest certificate.
- **Fix.** `client list`, `certificate list`, the selections and `authority retire` use the latest certificate that is not revoked.
- **Test.** `certificate_commands_keep_keys_and_report_what_still_works` among the cluster tests.
- **Cost.** None.
