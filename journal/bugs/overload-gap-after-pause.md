# A short pause before a saturating overload caused gaps above 2 s

- **Found by** a model testing 0.2.0 under stress, with gaps of up to 8 s. The fixes of elections shortened them.
- **How it showed:** each of three lane nodes receives at most 16 MB/s, the banks offer three times that, and one node is paused for 300 ms just before.
  The gap began when that node's hold-off ended.

**Causes.**

1. A leader probes a follower that has synced nothing for 250 ms, and the answer to a probe is a `Rejected`. The leader rewound for each, and so repeated all that it had
   sent after the probe. On a full link, those duplicates delayed the next progress, which caused the next probe. A log of the rewinds showed up to 5 MB in flight per lane.
2. A leader measures its sending lateness only at two healthy peers. The recovered node found it late 8 ms after its hold-off, before the leader had reported that lateness as the
   fleet's. The failover went to a member that was 1.4 s behind, and both voters sent it that backlog.

**Fix.** A leader records the last index that it sent before each probe, and ignores an answer that has it. That equals a lost message, so the consensus rules are unchanged.
A node finds nobody late for 1 s after its degradation.

| Build, on 5 CPUs of a busy machine | The longest gap of each run, in seconds |
|---|---|
| Before | 2.23, 5.43, 0.65, 1.78, 2.48, 2.66, 3.14, 2.62 |
| The first fix | 0.22, 0.45, 0.23, 1.30 |
| Both | 0.22, 0.22, 0.12, 0.34 |

**Tests.** `queue_to_a_follower_causes_no_duplicate_appends` and `follower_whose_degradation_ends_starts_no_failover_from_a_loaded_leader`.

**Cost.** A leader that becomes late in that second can be replaced up to 1 s later.
