# A signing request was judged by its digest

- **Found by** a model testing the operator's commands.
- **Symptom.** An RSA key of 1,024 bits was certified with SHA-1, and a P-384 key was refused with SHA-512.
- **Cause.** The limits on keys were those of the signature verifier, which differ by algorithm.
- **Fix.** The key's type and size are checked by themselves, and a signature may have any algorithm that TLS accepts. RSA-PSS still needs a salt as long as the digest.
- **Test.** `signing_requests` in `transport`.
- **Cost.** None.
