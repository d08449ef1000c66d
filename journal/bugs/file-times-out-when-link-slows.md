# Rows of a file ended as `unknown` on a link that slowed down

- **Found by** a model testing the clients on an emulated IP link.
- **How it showed:** when the link fell from 10 to 0.5 Mbit/s, up to 1,791 of 14,000 rows were `unknown`. So were up to 474 rows of three files that shared 1.5 Mbit/s.
- **Cause:** 2 s of the earlier rate are in flight, which is 40 s of the later one, and a row had one deadline of 30 s. The cause on the shared link was not traced.
- **Fix:** `submit` sends a file's row again if it times out while other rows get positions. Both cases pass with that.
- **Rejected:** a window that 0.5 Mbit/s carries within the deadline, which would slow every file on a fast link.
- **Test:** `reproductions/clients/file_times_out_when_link_slows.py`.
- **Cost:** a file's payloads in flight are held twice. Such a row takes longer than `--timeout`, and may be reported as `duplicate`.
