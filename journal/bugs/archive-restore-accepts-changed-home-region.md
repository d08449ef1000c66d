# A restore from the archive accepted a changed home region

- **Found by** a model testing the operator's tools.
- **How it showed:** after `east` was renamed in the cluster file, `restore --from-archive` succeeded, and 66 of 100 retries were paid again.
- **Cause:** only data directories stored the layout. Each ID was restored to its archived lane, and the new file sent its retry to another.
- **Fix:** `RouteCheck` requires that the file sends the first 16 IDs of each batch to the batch's lane, under the home region in the client's certificate. It sees
  every batch that a restore scans. A prune can leave no batch, so `checkpoint`, `prune` and `plan` also record the home regions in the archive, after a
  check of 32 sampled blocks. They and `apply` compare that record.
- **Rejected:** a layout hash in each segment protects no existing archive, and earlier replicas could not read it during an upgrade. The whole layout hash
  would also refuse other members, which change no ID's lane.
- **Test:** `changed_home_region_is_refused_by_the_batches_and_after_a_prune_by_the_record`.
- **Cost:** one new object, and up to 16 hashes per scanned batch; not timed.
- **Limits:** without the record, a rename passes if `issued-certificates.pem` is absent, and any change passes if 0.4.0 has pruned every batch of the affected banks.
  `round_ms` and the members are not compared.
