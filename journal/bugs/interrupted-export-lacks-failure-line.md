# An interrupted export to a slow reader lacked its failure line

- **Found by** a model testing the clients.
- **How it showed:** after SIGTERM, a reader of 125 kB/s got output that ended within a row.
- **Cause:** the exit 3 s after a signal also hit a reader that made progress, and the export first wrote its whole batch of about 1 MB.
- **Fix:** the export notices a signal within a batch, and exits early only if its reader accepts nothing for 3 s.
- **Test:** `reproductions/clients/interrupted_export_lacks_failure_line.py`.
- **Cost:** a stream is written in pieces of 4 KiB.
