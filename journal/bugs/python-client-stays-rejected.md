# A Python client never submitted again after one rejection

**Found by** a model testing the clients and connectors.

**How it showed.** One submission between the revocation and the rotation of a certificate, or a rotation after `os.chdir`, made every later one raise `AuthenticationError`.

**Cause.** The stopped pipeline was kept for good, and the credentials were read again through a relative path.

**Fix.** The package opens a new pipeline when the last has stopped. The path is absolute. A Rust program opens the new pipeline itself.

**Test.** `reproductions/clients/python_client_stays_rejected.py`.
