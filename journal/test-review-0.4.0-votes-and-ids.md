# Review of the disk proofs, ID policies and wire versions

All runs on processes used dev builds on 4 CPUs of a busy machine. Three banks submitted new and repeated IDs; each answer was compared with earlier ones, with a final retry and, where the history was kept, with the order.

## Findings

| Finding | Found by | Fix |
|---|---|---|
| An ID index could drop records by a horizon that its log lacked | Reading, then two scenarios | [The index stays behind its log](id-index-behind-the-log.md) |
| After a power loss in a move, all voters required the log of a learner, which cannot campaign | Seeds 591, 3156 and 3005 of `61c9ec98` | A node that is a voter in no log counts only while voters are missing. If the holder cannot campaign, the longest log of a voter gets pre-votes, and the rest with the holder's vote. |
| A rolled-back member got the pre-vote of a confirmed one, and its campaigns kept resetting the timer of the only voter that could win | Processes: one lane had no leader for 30 s | A member behind the longest log of a voter does not campaign |
| A node that ran without access to its proof left the old one, which would prove a rollback to that state | Reading | It removes the file, or refuses to start |
| The random runs passed with every reboot counted as proven | Known | A fault rolls back an acknowledged entry while its other holders stay away. `vote-after-reboot.patch` failed 13 of the first 200 seeds. |
| A new member reboots before it has the entry that adds it, after its move was cancelled. It renews its identity, so the lane has one vote less, and two further lost disks of five stopped it. | The trace of seed 869 | That wait is required. The injector now counts such a node as lost, and confirms the other disks as it does beside an emptied member (seed 1954). |

The first fix of the second row gave a pre-vote to any log that reached the member's own. It would have made the third row more likely, so the threshold is the longest log of a voter.
Ignoring every learner is unsafe by reasoning: with two voters of three, the next configuration commits with one of them and the learner.

## What held

- Upgrades from 0.1.0, 0.2.0 and 0.3.0, each untrimmed and trimmed, with expired IDs and refused postings. Every retry got its original position and result, or `too_old` exactly where a horizon applied:
  after the upgrade, a horizon without a policy, a policy, a purge, three emptied disks in turn, a restore, `lane recover`, and a restore from the archive.
  In one run `submit` stopped after `lane recover`, because expired retries ended as `unknown` during a change of leader, as documented.
- Rollbacks in place with three and five members, while the other holders were away: without a reboot, with the node's, with that of all nodes, and in a crash loop. Nothing was acknowledged until a holder returned,
  and then within 1.5 s. Eight moves with reboots, half of them with a rollback, and 70 rounds of kills, reboots and pauses needed no command.
- Clients of 0.2.0 and 0.3.0 work; that of 0.1.0 is refused with both versions named. A trimmed lane of 0.2.0 admitted nothing without its third member.
- As an unprivileged user, with a missing, full, open or foreign proof directory, the node warns and runs.
- `confirm-disk` changes nothing on a healthy, stopped, paused or already confirmed node, on a replica, or on a disk that contradicts its proof.

## What remains

- A proof that the node cannot see, as in a directory that was given to another user and back, still matches a rollback to exactly its state.
- `lane move` needs no `--force` to take a running member out of an upgrade's comparison.

## Changed tests

| Tests | Verdict |
|---|---|
| The witness scenarios, now in `disk_proofs.rs` | As strict: each rollback case remains, with 5 s instead of 3 s, and each progress case requires the wait and then the same election time |
| Four tests of moves, `interrupt_each_step`, `write_that_was_replayed_…`, the audit's power loss | As strict: they confirm a disk only after they have seen the named wait |
| `replay_node`, the random `roll_back_disk` | Stricter |
| The comparison's tests, the format tests, the raw clients, `uncommitted-horizon-ignored.patch` | As strict. The deleted one required the bug. |
| Expiry scenarios and tests, the oracle, `check_id_stores` | As strict: positions and hashes are still compared, and opaque IDs must stay |
| `cluster_that_is_destroyed_under_load_…` | Was weaker: it set the policy after the old postings, so no member could purge them. It now sets it first. |
| The model's simulations, with up to 8 passes | As strict: the first pass is the old run, any violation fails, and each event must still occur. It tolerates an event that has become 8 times rarer. |
| The policies in `monitoring.rs` and the audit's `expire_ids` | As strict: they restore the old scope of the expiry, and no assertion changed |
