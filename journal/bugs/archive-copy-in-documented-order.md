# A copy of the archive in the documented order could be invalid

- **Found by** a model testing the backups.
- **Symptom.** `verify` of the copy named a missing part.
- **Cause.** The second step, `checkpoints/`, copied the manifests again, possibly after the parts.
- **Fix.** The document lists `start/` and `parts/` instead. No code has changed, so it has no test.
