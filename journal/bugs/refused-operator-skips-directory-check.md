# A refused certificate of the operator skipped the check for an outdated directory

- **Found by** a model testing the limits of validity periods, from reading the code.
- **Symptom.** In an old copy of the directory whose operator's certificate had expired or been revoked, `certificate rotate --all-clients` gave a revoked bank a new certificate.
- **Cause.** A node that refused the probe counted as a silent one.
- **Fix.** If no node answers and one refuses the certificate, the command changes nothing. `certificate rotate --client operator`, `authority prepare` and `authority activate`
  are exempt, because they lead to a certificate that is accepted.
- **Remains.** Nodes that are stopped, or that the directory's `ca.pem` does not verify, cannot be asked. Nor can any if the directory lacks the operator's credentials.
- **Test.** `expired_certificate_of_the_operator_does_not_skip_the_check_of_the_directory` among the cluster tests.
- **Cost.** After the operator's certificate has been revoked or has expired, a revocation by command needs the authority's key first.
