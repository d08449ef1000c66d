# `certificate revoke --superseded` revoked a holder's only valid certificate

- **Found by** a model testing the fix of [`client list`](client-list-shows-revoked.md), which had caused it.
- **Symptom.** After a bank's later certificate had been revoked by its serial number, the routine command locked the bank out. `node wait` called such a node's certificate superseded.
- **Cause.** The selection used the latest certificate that is not revoked, but the command kept the latest one of all. That fix's test asserted the lockout.
- **Fix.** Both commands use the latest certificate that is not revoked. `--superseded` refuses a `--serial` that it would keep, instead of ignoring it.
- **Test.** `certificate_commands_keep_keys_and_report_what_still_works` among the cluster tests. It now requires that the bank still connects, and that its older certificate is revoked.
- **Cost.** None.
