# `nohup lanecast export` ended on SIGHUP

**Found by** a model testing the clients and connectors.

**How it showed.** Exit code 2 and no file when the terminal closed.

**Cause.** A handler was installed although the signal was inherited as ignored.

**Fix.** No handler is installed then.

**Test.** `reproductions/clients/nohup_export_ends_on_hangup.py`.
