# Workers whose uploads failed or hung stopped the archive

- **Found by** a model testing [the divided archive](../divided-archive.md), before its release.
- **How it showed:** the store refused the uploads of all 18 workers, and the archive lagged by up to 42 s although the full replicas could write. With hanging uploads it did not advance in 70 s.
- **Cause:** a writer uploaded a span itself only if no worker answered, and these workers did. The first three ranks of a failover were workers too, and each new writer doubles the timeouts.
- **Fix:** a span that two workers have failed goes to the writer, and so do the later ones until a worker finishes one. Penalties grow, and the ranks alternate between workers and full replicas.
- **Found by that fix:** a worker that lagged by 300 ms dropped its spans, although fetching them was the cause, and a silent one lost them. Both now keep them beside a second worker.
- **Test:** `full_replica_uploads_while_the_uploads_of_all_workers_fail_or_hang`.
