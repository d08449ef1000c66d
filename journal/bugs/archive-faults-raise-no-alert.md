# Two faults of the archive raised no alert

- **Found by** a model reading the alert rules. `promtool` confirmed both on constructed series.
- **How it showed:** nothing fired for `lanecast_archive_failing`, the only metric that shows a missing block. `LanecastArchiveBehind` did not fire
  while one replica was partitioned.
- **Cause:** no rule used the first metric. The second rule took the minimum lag, and a replica measures the lag to its own head, which stops in a partition.
- **Fix:** the warning `LanecastArchiveFailing`. `LanecastArchiveBehind` takes the minimum of the ready replicas, or of all if none is ready.
- **Rejected:** the maximum. One replica that cannot reach the store would report a current archive as behind.
- **Test:** two cases in `deploy/alerts_test.yml`.
