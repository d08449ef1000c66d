# A total outage fired no critical alert

**Found by** a model testing the operator's procedures.

**How it showed.** With all aggregators down, no node exported the series that `LanecastOrderStalled` reads.

**Cause.** No rule covered its absence.

**Fix.** The critical alert `LanecastNoAggregator`.

**Test.** Its case in `deploy/alerts_test.yml`, under `promtool`. It replaces the finder's script, which looked for the missing series and ran no rule.
