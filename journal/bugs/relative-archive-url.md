# A relative `archive_url` changed the cluster file's hash

- **Found by** a model testing the restore procedures.
- **How it showed:** with `archive_url = "archive"`, `lane recover` waited for its whole timeout with "runs with other content under revision 1",
  and recovered no lane. `node wait` said the same whenever the operator's copy of the file was at another path than a node's.
- **Cause:** loading the file replaces a relative URL with a path on that machine, and the content hash covered the result.
- **Fix:** loading keeps the URL as the file states it, and the hash covers that.
- **Test:** `content_hash_covers_a_relative_archive_url_and_not_the_path_of_the_file`.
- **Cost:** none.
