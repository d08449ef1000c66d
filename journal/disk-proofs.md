# A restarted member votes only with proof

## Problem

A disk that is rolled back in place looks intact. Beside an absent member, a restarted one voted once a *witness* had followed the lane to within 4 s of its log.
That was a guess, and [it lost acknowledged entries](bugs/old-disk-votes.md) when the witnesses had stopped just before them. It also [stopped intact majorities](bugs/lane-waits-for-a-witness.md)
after plain process restarts. The proof that no fix exists assumed that an intact majority must continue after a power loss. It may wait.

Reading the code showed three more holes:

| Hole | Test in `scenarios/disk_proofs.rs` |
|---|---|
| The requirement of the peers' longest log expired after 1 s | `member_that_lost_its_last_sync_elects_no_shorter_log_than_that_of_a_running_peer`, now for 5 s; `required_log_outlives_its_holder_and_a_restart` |
| An emptied peer's answer counted as that of the member that was away | `answer_of_an_emptied_member_is_no_proof` |
| A forgotten vote could be in flight, as [the model had shown for copies](model.md) | `forgotten_vote_that_arrives_late_elects_no_log_without_later_entries` |

## Design

[Recovery internals](../docs/recovery-internals.md#disk-proofs) has the rules. A process leaves its record counts in a tmpfs file. Without that, a member needs a running leader, all members, or the operator.

| Option | Result |
|---|---|
| Take a new incarnation after every reboot | Safe without any rule about messages in flight. Rejected by reasoning: until the catch-up ends, one more crash stops the lane, and a power loss of all nodes would leave no voter. |
| Accept any checked majority without the node, as the first design did | Unsafe with five members, by reasoning. An isolated leader holds the node's forgotten reply for an entry that the three others lack, and later commits it with one of them. The leader must be among those that answer. |
| Adopt the peers' highest term and longest log, as the first design did | Unsafe for a vote or an entry in flight; the model finds both (below). The member now skips 1,000 elections, and a voting peer's answer counts only after that peer has synced a new term. |
| Stop stale messages by a nonce per process | Rejected by reasoning: a delayed probe of an earlier process would make the peer drop the current one's messages, and no order of starts survives a rollback. |
| Require the peers' *synced* logs only | Unsafe: the leader's unsynced entry can still commit with the forgotten reply. With a fence, the answer is synced, so the required log always exists on some disk. |
| Write the proof as soon as the check ends | The required log is only in memory, so a restart would forget it. The proof is written once the member's own disk meets it. |
| One count, as a lower bound | A proof that is stale, because the disk ran under another user or in another container, would then prove any later rollback. The proof has an upper bound too. |
| Key the file by the boot ID, in any directory | A volume that is rolled back without a reboot could take the proof with it. The directory must be a tmpfs, which makes the boot ID redundant. |
| `RuntimeDirectory=` of systemd | Not needed: `/dev/shm` works without root and under the shipped unit, and offline commands find the same file. The unit was not run under systemd for this entry. |
| Store `confirm-disk` in the data directory | A later rollback could bring the statement back. It is a request to the running process. |
| Let the only member of a lane vote, since all of its zero peers have answered | One fault would then reassign positions. It waits for the operator after each reboot. |
| Ask nobody about a lane from which the node has retired | Found by reading: disk and cluster file may be from before the node was added again, under the same identity (`member_that_is_rolled_back_to_its_retirement_does_not_get_the_vote_back`). Such a member now renews its identity. |
| Remove the files of missing directories at every start | Failed in a restore test, which renames two directories and starts a node: that removed the other's proof. The audit failed likewise: a node in another mount namespace removed the proof of a stopped one. The newest 1,024 files now always stay, and the others until there are 2,048, which is 8 MiB. |

## Checks

Each rule was switched off in turn.

| Without | Fails |
|---|---|
| The wait | 8 of the 13 scenarios |
| The required log | `member_that_lost_its_last_sync_…`, `required_log_outlives_…` |
| The delay of the new proof | `required_log_outlives_…` |
| The voting incarnations | `answer_of_an_emptied_member_is_no_proof` |
| The wait of a lane's only member | `only_member_of_a_lane_waits_…` |
| The skipped elections | `forgotten_vote_…`; the model's `rollback_in_failover`, within 15,690 states |
| The fence | The model's `rollback_and_leader_restart`, within 2.3 million states, and `random_rollback_in_move` |
| The leader among the majority | The same two |

With all rules, the model finds no violation in `rollback_in_failover` (50,768 states), `leader_rollback` (30,493), `rollback_and_leader_restart` (14.9 million) and three random searches
of 2.5 million steps in all. `leader_rollback` with a campaign did not finish in 80 s on a busy machine, and has none. The model has one rolled-back node whose peers have proofs, so only the
simulator covers several nodes without one.

The random runs now roll disks back during other faults, also with a power loss of all nodes. 1,200 new seeds pass. They are a weak check of this rule: with every reboot counted as proven,
200 seeds still passed, presumably because some peer had a record count or a frontier. The scenarios and the model carry it.

The planted bug that takes a copy for the original now also has to treat it as proven, since a copy has no proof and would pass through the peers' check.

## Cost

- After a reboot while another member is absent, empty or a copy, the order waits for that member or for the operator. So does a one-member lane after each reboot. A container without a lasting tmpfs counts each restart as a reboot.
- With five members, the rule asks for all four others unless three of them have a leader. Fewer could suffice if one assumed a single rollback; no such rule was built.
- The return of a rebooted member costs each of its lanes one planned election.
- The hot path has one load and three stores per step of the lane role, and no system call.

Milliseconds from the start of a killed lane node's process to the end of its disk check: the default cluster of `lanecast init`, idle, on 4 CPUs of a busy machine (load about 70).
The versions ran alternately, three times with five restarts each. The new one is a dev build. The differences are within the noise.

| Case | 0.3.0: median (range) | New |
|---|---|---|
| All members run | 354 (152 to 1,774) | 419 (187 to 834) |
| One member is away; 700 of these are the wait for optional peers | 827 (745 to 1,048) | 830 (743 to 960) |

In the simulator, a rebooted member ends its check after 80 ms, as before, and the leader's new election takes 51 ms.

The change deleted about 230 lines of the product, with `witness.rs`, `has_witness`, `LONGEST_LOG_TIMEOUT` and `WITNESS_LAG_MAX`, and added about 870. Tests, the model and the simulator lost 200 and gained 840.

## What remains

A snapshot of a virtual machine with its memory rolls the proof back with the disk, and resumes a process that checks nothing. To that process it is a long pause. If the snapshot has no running node, the
next start still asks the recovery peers, which is why a proven node keeps that wait. The rollback of every holder of an entry, and a false `confirm-disk`, are found only by those peers too.
