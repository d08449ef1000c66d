# `node wait` succeeded while a node trusted a retired authority

- **Found by** a model testing the operator's commands.
- **Symptom.** That node served a new certificate from the retired key.
- **Cause.** The command ignored the authorities in a node's report.
- **Fix.** `node wait` and `node list` compare them with the operator's `ca.pem`.
- **Test.** `certificate_commands_keep_keys_and_report_what_still_works` among the cluster tests.
- **Cost.** None.
