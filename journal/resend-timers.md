# Survey of the resend timers between nodes

[Result lookups](bugs/result-lookups-collapse-replicas.md) and [downloads](bugs/slow-link-download-never-ends.md) had one mistake: a fixed timeout repeated work that was still
queued, and the repetition cost as much as the original. A timer is harmless if its reply is small, if a repetition replaces the original, or if the work in flight is bounded.
A model read each timer between nodes for that. Only the changed ones were run on a slow link or under overload. Clients' timers and statement queries are not covered.

| Request | Repeated after | Size of the work | Verdict |
|---|---|---|---|
| Results that precede a gateway's cache | 100 ms | 65,536 positions at three replicas | Changed: one request per replica, and a limit per pass |
| Chunks of a snapshot | 0.5 to 4 s | 8 MiB | Changed: one chunk |
| Chunks of IDs | 0.5 to 1 s | 16 MiB | Changed: the same fetcher |
| Blocks of results | 0.5 s | 256 KB | Changed: late replies raise the timeout, and a duplicate ends no wait |
| Offers of snapshots | 100 ms | 30 KB from each of up to 12 peers | Changed: up to 1 s while unanswered, and 3 s during a download |
| A peer's cursors | 200 ms | 256 cursors of all lanes | Changed: doubles with each pass, up to 2 s |
| Chunks of statements | 3 s | 2 MiB, and a late reply was dropped | The same mistake, in the statements' backfill |
| Results for a client's lookup | 150 ms | 512 positions, one request per gateway | Bounded, now also by the replica's limit |
| Forwarded transactions, and queries of IDs | Never by the gateway | | It answers after 1 s, and the client's retry passes admission again |
| Feeds | Each renewal | None: a renewal only extends a credit | A change of source repeats what is in flight, and already backs off |
| Replication to a silent follower | 250 ms | A probe | Small |
| Missing headers of a lane | 20 ms | Up to 640 headers | A few duplicates per gap; the first reply ends it |
| Probes of a cursor in the lanes' logs | 250 ms to 2 s | One entry per lane | Backs off, and accepts late replies |
| Uploads to the archive, and its reads | 1 s after a failure | One block | Repeated only after the attempt has ended |
| A fresh snapshot | 4 s, doubled each time | A snapshot on the next donor | Backs off |
| Subscriptions, samples, hashes, votes, clocks, disk checks, reports and holds | 20 ms to 1 s | At most a few fields per lane | Small |
