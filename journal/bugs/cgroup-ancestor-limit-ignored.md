# The limit of a parent cgroup was ignored

- **Found by** a model testing the environment of a node, with mocked cgroup files.
- **How it showed:** under a parent's `memory.max` of 2 GiB, the ID filters could take 63 GiB. `memory.high` had no effect either.
- **Cause:** `sysinfo` returns no limit if the process's own cgroup lacks the memory controller, and does not read `memory.high`.
- **Fix:** the node takes the lowest limit in the files of its cgroup and all ancestors, and logs it. `procfs` replaces `sysinfo`, and finds the cgroup and its mount.
- **Test:** `limit_is_the_lowest_of_all_ancestors_in_either_cgroup_version`.
