# An interrupted export took a very slow reader for a blocked one

- **Found by** a model testing [an earlier fix](interrupted-export-lacks-failure-line.md).
- **How it showed:** after SIGTERM, a socket read at 30 kB/s or a pipe read at 1 kB/s got no failure line. The exit code was 2.
- **Cause:** only a completed write counted as progress, and Linux wakes a socket's writer when three quarters of its buffer are free.
- **Fix:** a change of the queue's length counts too.
- **Test:** `reproductions/clients/interrupted_export_slow_reader.py`.

## Terminals and Unix sockets

- **How it showed:** at 3 and 1 kB/s, their readers still looked blocked.
- **Cause:** a pseudo-terminal reports no queue, and wakes its writer only after 4 KiB have been read. A Unix socket's queue shrinks only by whole writes.
- **Fix:** both get writes of 256 bytes, and a terminal is polled for free space every 50 ms.
- **Incomplete first attempt:** the export then ran for over 5 minutes after the signal. It looked for signals every 128 rows, and missed one at random, so it wrote 121 to 243 kB
  instead of 66. It now checks after each row.
- **Tests:** `small_reads_of_a_terminal_are_progress`, `small_reads_of_a_unix_socket_are_progress` and `reproductions/clients/interrupted_export_slow_terminal.py`.
- **Rejected:** a longer timeout, which would delay the exit with a blocked reader. Discarding the terminal's queue would cut a row, and within a quoted cell the failure line is valid CSV.
- **Cost:** a development build exports 48 MB to a Unix socket in 0.8 s, and to a pipe in 0.55 s. A terminal's progress still shows only in steps of up to 1 KiB.
