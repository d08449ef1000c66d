# An interrupted export took a very slow reader for a blocked one

- **Found by** a model testing [an earlier fix](bug-interrupted-export-lacks-failure-line.md).
- **How it showed:** after SIGTERM, a socket read at 30 kB/s or a pipe read at 1 kB/s got no failure line. The exit code was 2.
- **Cause:** only a completed write counted as progress, and Linux wakes a socket's writer when three quarters of its buffer are free.
- **Fix:** a change of the queue's length counts too.
- **Test:** `reproductions/clients/interrupted_export_slow_reader.py`.
- **Open:** a pseudo-terminal reports no queue, and a Unix socket's shrinks only by whole writes. At 3 and 1 kB/s, such readers still look blocked.
  `reproductions/clients/interrupted_export_slow_terminal.py` is expected to fail.
