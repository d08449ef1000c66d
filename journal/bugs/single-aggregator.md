# `init` and `node remove` made clusters that one fault stopped

- **Found by** a model testing under stress.
- **Symptom.** With `--aggregator-count 1` or `--gateway-count 1`, the crash of that node stopped acknowledgements until it returned. With 4, 1 and 1 lane nodes per region,
  each lane of five had three members in one region.
- **Cause.** Validation required only one node of each role, and a count of 1 took the role from the lane nodes.
- **Fix.** With a count of 1, the lane nodes keep the role. `init` refuses a fleet, and `node remove` a removal, that leaves a role only on a node or in a region that every lane
  survives. `init` also refuses a regional majority if lane nodes are in three regions. Loading a cluster file checks none of this, so existing clusters start.
- **Test.** `single_dedicated_aggregator_or_gateway_is_the_only_one_only_if_forced` and `fleet_that_one_fault_stops_needlessly_is_refused` in `transport`;
  `removal_leaves_aggregators_and_gateways_in_two_regions` among the cluster tests.
- **Cost.** Such a layout needs `--force`. The test bed passes it for a workload with one dedicated node, such as `fleet-10.toml`, so that its measurements stay comparable.
