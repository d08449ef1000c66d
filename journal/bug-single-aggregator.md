# Open: `init` accepts one aggregator or gateway

**Found by** a model testing under stress.

**How it shows.** The crash of that node stops acknowledgements until it returns.

**Cause**, from reading the code. Validation requires only one of each, and a count of 1 also takes the role from the lane nodes. `workloads/fleet-10.toml` uses that layout.

**Fix.** None has been tried.

**Test.** `reproductions/stress/single_aggregator_stops_delivery.py`.
