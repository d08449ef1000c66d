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
- **The first fix missed** a rename without the record and without `issued-certificates.pem`: batches show which lanes share a region, but not its name. `plan` now refuses then, unless all lanes have one region.
  `checkpoint` and `prune` still record such a file, since a scheduler has no registry, and refusing would leave its archive without any record.
- **The second fix missed** an archive of which 0.4.0 has pruned every batch of the affected banks. A checkpoint has only keyed hashes of the IDs, which cannot be routed. Unless the sample has 16 transactions of each
  region's banks, `plan` now refuses such an archive until `--home-regions` states the values, and `checkpoint` and `prune` record nothing. The refusal does not print them, so that they come from another source than the edited file.
  `archive_without_batches_or_a_record_accepts_one_order_of_the_home_regions` tests it. `round_ms` and the members are not compared.
