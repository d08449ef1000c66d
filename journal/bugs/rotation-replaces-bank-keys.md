# A rotation generated keys for banks that keep their own

- **Found by** a model testing the operator's commands.
- **Symptom.** After `certificate rotate --all-clients`, the operator had a key of the bank, and the bank's own key no longer matched its certificate.
- **Cause.** A rotation without `--csr` always generated a key.
- **Fix.** If a client's directory lacks the private key of its certificate, the public key is certified again, unless that certificate is revoked. A private key that does
  not match a new certificate is deleted.
- **Test.** `certificate_commands_keep_keys_and_report_what_still_works` among the cluster tests.
- **Cost.** A client whose generated key the operator has deleted gets a new key only with `--csr`, or once its directory is deleted too.
