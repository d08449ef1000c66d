# A slow store stopped the archive, restores and verify

**Found by** a model testing stores and file systems.

**How it showed.** At 2 MB/s a backlog of 80 MB was never archived. At 1.5 MB/s `restore --from-archive` and `verify` failed after 30 s, and at 5 MB/s they timed out on segments that had already arrived.

**Cause.** A timeout of 30 s covered whole requests, of which up to 32 shared the link. One failure discarded the writer with its finished blocks, or ended a scan. Segments that were read ahead were not polled while their timeouts ran.

**Fix.** A read fails only after 30 s without bytes, runs as its own task, and in a scan is repeated for 2 minutes. An upload's timeout starts at 60 s and doubles when it expires. The writer repeats failed uploads, keeps finished ones, and widens its window from 4 to 32 only while that does not prolong them. That backlog now takes 87 s and 172 MB of uploads.

**Test.** `scan_survives_a_request_whose_retries_all_fail`, `segments_are_read_ahead_while_the_scan_is_not_polled`, `upload_timeout_doubles_each_time_that_it_expires` and the scenario `archive_advances_although_most_requests_fail`. No test in CI runs a transfer of over 30 s.

**Rejected.** The HTTP client's read timeout includes the upload of a request's body, so uploads have a client without it.

**Cost.** A command takes 2 minutes longer to give up on a store that fails in the middle of a scan. A new writer needs three round trips to reach its full window.
