# A lane move raised `LanecastLaneHasNoSpareVoter` for a day

**Found by** a model testing the operator's tools, with Prometheus.

**Cause.** The rule took the highest number of voters in a day for the lane's size. One scrape across the end of a move saw four.

**Fix.** Members export the size, `lanecast_lane_members`.

**Test.** The alert's case in `deploy/alerts_test.yml` has such a scrape.
