# The `http` role used all open files of its node

**Found by** a model testing the limits. With a hard limit of 1,024 files, about 120 banks within a minute made every `accept` and `open` fail, and a lane node in that process exit.

**Cause.** Only incoming connections had a limit. The role kept each caller's sessions with gateways and replicas for 30 to 60 s.

**Fix.** Each such session holds one of a quarter of the open-file limit in permits. When few are free, the sessions of the least recently used idle callers are closed. The
same load of 300 banks then ended with 295 open files and no failed request.

**Test.** `reproductions/clients/http_sessions_exhaust_open_files.py`.

**Cost.** Near the limit, a request may need new handshakes or wait for a permit.
