# A gateway repeated results that no replica vouched for

**Found by** a model testing the core on real processes, in two forms.

- After `lane recover`, a gateway that had heard a lost replica answered new postings with the results of the lost order: `posted` for ten refused transfers.
- After a diverged replica had halted and been repaired, retries still got its wrong results.

**Cause.** The gateway kept the first copy of each result until 2^18 later rejections, and never compared it with anything.

**Fix.** The cache (`gateway/src/results/window.rs`) is emptied when a replica that has contributed to it is silent for 400 ms or reports a lower end,
when two replicas' copies differ, and with each new cluster file. Retries then ask a replica. A limit on the age of results was rejected: it would
send every late retry of a healthy cluster to the replicas' disks, and still repeat a wrong result until that age.

**Test.** `gateway/tests/results.rs`.

**Cost.** After a gateway has changed its replicas, retries of earlier positions need a lookup, and get no result while no replica has it.
