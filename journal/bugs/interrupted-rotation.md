# An interrupted `certificate rotate` could lock a bank out

- **Found by** a review of the operator's commands.
- **Symptom.** If the command died after it had registered the certificates, `revoke --superseded` kept one that existed nowhere, and revoked the bank's. If it died between
  replacing the key and the certificate, its repetition took the bank for one that keeps its own key, certified the old key and deleted the new one.
- **Cause.** A rotation replaces the registry, the key and the certificate in turn, and no command expected the states in between.
- **Fix.** `--superseded` refuses to revoke the certificate that is still in the holder's directory. A key with a later certificate in the registry counts as generated.
- **Test.** `certificate_commands_keep_keys_and_report_what_still_works` among the cluster tests builds both states.
- **Cost.** In a directory that was restored from a backup and lacks a holder's latest credentials, `--superseded` needs `--force`.
