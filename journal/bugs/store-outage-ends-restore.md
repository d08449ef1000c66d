# A short outage of the store ended a restore after its whole scan

- **Found by** a model testing the operator's tools.
- **How it showed:** the store answered 503 for 3 s. After the scan, `restore --from-archive --new-epoch` failed and had to begin again at position 0. At its start, `verify` failed.
- **Cause:** only the reads of the scan were repeated.
- **Fix:** both commands repeat each request for 2 minutes. Their writes are conditional, and recognize their own result.
- **Test:** `verification_repeats_its_first_request_after_all_retries_have_failed`.
- **Cost:** a wrong S3 endpoint is reported only after 2 minutes.
