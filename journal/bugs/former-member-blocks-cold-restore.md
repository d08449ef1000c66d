# After `lane recover`, a backup with a former member was refused

- **Found by** a model testing the operator's tools.
- **How it showed:** `restore` said that a current member was of another epoch. Only emptying the former member helped.
- **Cause:** a node records a forced recovery only while it votes, so one without lanes never does, although it keeps its logs.
- **Fix:** the plan ignores the logs of a node without lanes whose recoveries precede another directory's.
- **Test:** `only_a_node_without_lanes_may_precede_a_forced_recovery`.
