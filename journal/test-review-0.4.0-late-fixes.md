# Attempts to break the late fixes of 0.4.0

By a model that wrote none of them. Each attempt is a script in `reproductions/`, and ran once on a release build of `7601c1c2`: real processes over loopback, on 4 CPUs of a machine with a load average of 70 to 190.
**None found a loss or a wrong answer.** CI runs the first; the others take up to two minutes, and are run by hand.

| Mechanism | Script | Faults | Outcome |
|---|---|---|---|
| [Result scrub](result-scrub.md) | `results_damaged_in_turn` | On each replica in turn, the same blocks are exchanged, repeated, zeroed and cut. Its first start has no peer, and is killed. No client reads. | Each file returned to its bytes; 20,200 results on every replica |
| Checksums of [answers](damaged-answers.md) and [attempts](attempt-checksums.md) | `damaged_memory_under_load` | 68 stops that flipped every copy of the IDs, hold amounts or a position in flight: 46 in a gateway, 11 in lane nodes, 11 in replicas | 380,305 answers equal the order, and the order equals the input. The gateway exited 4 times. |
| [ID index behind the log](id-index-behind-the-log.md) | `recovery_from_index_beside_stalled_log` | One member's log is frozen while the others commit a horizon and purge 5,000 records. They are lost, and `lane recover` continues from it. | It had kept its records: 5,000 `duplicate` |
| | The same, with `--copy-s` | The member is wiped instead, and killed 0.03 to 1 s after its start; six runs | Two refusals with an empty log, and four times 5,000 `too_old`. **No kill fell between a chunk and the horizon**, which only the simulator covers. |
| Pre-votes after a rollback | `elections_after_rollbacks_and_reboots` | 2 × 16 crashes of all lane nodes, each with a rollback in place, reboots, a random start order, and mostly `confirm-disk` | 112,800 positions stayed; answers at most 2.0 s after the last start |
| Diversion of overdue calls | `overdue_calls_with_degraded_gateways` | 12 outages of lanes or replicas for 2 to 4 s, while a draining gateway stutters and another may restart | 74,700 calls, each ordered once without a new submission |
| Snapshot leases | `snapshot_downloads_outlast_leases` | Three wiped replicas download 2.1 million accounts, in steps of 30 ms between pauses of 0.7, 3 and 12 s. Donors pin and replace snapshots, and one is killed. | Two downloads each; ready 0.7 s after the last pause; the sampled results and statements are right |
| Archive version 4 | `archive_restores_id_policies` | An archive of 0.3.0 with a horizon gets policies. Restores to its end, to before the policies, and after other policies and a prune. | Every retry had its position, or `too_old` exactly by the restored policies. 0.3.0 names the version that it refuses. |
| Trimming with apply-only replicas | `apply_only_replicas_fail_while_lanes_trim` | All three full replicas are down, and the three apply-only ones with the statements are wiped in turn. Then a full one is wiped. | `discard`: the lanes trimmed, and 262,600 results kept their statements. `archive`: no trim until a full replica ran; a subscription had all 273,000. |
| [ID filter cache](id-filter-cache.md) | `retries_with_cached_id_filters` | Lane nodes see 64 to 1,024 KiB of memory. Nine kills and one wipe, with opaque IDs and UUIDv7 of rising hours. | 788,000 retries of 789,000 IDs had their positions, and the balance is exact. Up to 70,000 records of a node were covered. |

## Whether the attempts can fail

Four of them also ran on one build with these changes.

| Change | Script's finding |
|---|---|
| No background scrub | The first replica does not repair its results |
| The index takes unsynced entries, and `lane recover` does not compare it with the log | All 5,000 IDs are ordered again |
| The cache denies one key in 10,000 | One ID is paid twice |
| A member behind the longest log campaigns | **None**, also after the script gave the rolled-back log a length between the other two. The scenario `member_behind_its_required_log_starts_no_campaign` is that rule's test. |

The other five were not tried against a defect.

## Limits

- The third row shows that one wrong bit of an ID filter in memory can pay twice. Filters have a checksum only on disk, and may fill half of the memory. The guarantees now name them among the unprotected variables.
- The first run of the bit flips ended with a cluster that was not ready for 60 s. The script did not restart a node that exited during that wait, and kept no log, so that cause is likely but not shown. It now does both.
