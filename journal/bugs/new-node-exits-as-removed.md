# A new node exited with 0 as removed

- **Found by** a model testing the fix of the [restart loop](removed-node-restart-loop.md), which had caused it.
- **Symptom.** A new node on a fresh ext4 volume started before its cluster file had arrived, exited with 0, and was not restarted by systemd.
- **Cause.** Any entry of the data directory counted as a sign that the node had run, `lost+found` too.
- **Fix.** Only `identity.toml` and `adopted-cluster.toml` count.
- **Test.** `unlisted_node_exits_as_removed_only_if_it_has_run` among the cluster tests.
- **Cost.** None.
