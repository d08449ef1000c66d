# Model runs up to commit `bdfa868` and the restore work after it

## Environment

| Part | Behaviour |
|---|---|
| Network | Any message ever sent may be delivered at any time, repeatedly or never, even after its sender has lost its disk. |
| Timeouts | Any follower may suspect its leader, and any leaderless member may campaign, at any time. |
| Leader | Starts its term with a skip. May append a batch, take a step of a promotion or a move, switch to another revision of the members, probe, trim its committed log, transfer or resign. |
| Restart | Keeps the synced records and any prefix of the unsynced ones. |
| Wipe | The node returns as a new incarnation. A disk swap brings the previous incarnation back. |
| Old copy | The node returns with its disk of the initial state, as a new incarnation. |

These reductions lose no violation:

- The network is a set that only grows, so loss and duplication need no actions. A message leaves it
  once it can have no effect.
- A step that changes no node and sends nothing new is skipped. Each node's transitions are cached.
- Learners do not influence members. A state holds only the published marks, and a nested search
  delivers them to a learner in every order, with full and with partial headers.
- A pre-vote changes no durable state, so by default it succeeds at once, with any member's term.

## Exhaustive configurations

A budget counts actions in the whole lane. Unless the options say otherwise, member 0 starts as leader
with one committed entry, syncs complete at once, only leaders and learners learn of commits,
`NewerTerm` replies are lost, and a leader rewinds each follower at most once. Delivery ends after five
won terms. With "latest marks", learners receive only each member's most recent mark.

| Configuration | Members | Budget | Options | States |
|---|---|---|---|--:|
| `first_election` | 3 | 3 campaigns | empty start | 18,385 |
| `skip_against_batch` | 3 | 1 batch, 2 suspicions, 1 campaign |  | 33,465 |
| `marks` | 3 | 2 batches, 2 suspicions |  | 59,299 |
| `asynchronous_takeover` | 3 | 1 batch, 2 suspicions | asynchronous syncs | 111,295 |
| `pre_vote` | 3 | 1 batch, 2 suspicions, 1 campaign | pre-vote messages | 27,604 |
| `eviction` | 3 | 1 batch, 2 suspicions | eviction | 13,844 |
| `four_terms` (slow) | 3 | 1 batch, 2 suspicions, 2 campaigns | one entry per append | 656,409 |
| `three_terms_with_eviction` (slow) | 3 | 1 batch, 2 suspicions, 1 campaign | eviction | 279,047 |
| `transfer_and_false_suspicion` (slow) | 3 | 1 batch, 1 suspicion, 1 handover | `NewerTerm` replies | 347,157 |
| `single_member` | 1 | 2 batches, 3 campaigns, 2 restarts | empty start, asynchronous syncs, eviction | 2,263 |
| `restart_in_election` | 3 | 2 suspicions, 1 restart | asynchronous syncs | 8,199 |
| `old_disk` | 3 | 1 batch, 2 suspicions, 1 old copy |  | 45,959 |
| `old_disk_and_leader_restart` (slow) | 3 | 1 batch, 1 campaign, 1 restart of the leader, 1 old copy | asynchronous | 14,443,644 |
| `old_disk_in_first_election` (slow) | 3 | 2 campaigns, 1 restart, 1 old copy | asynchronous | 14,184,436 |
| `restart_in_takeover` (slow) | 3 | 1 batch, 2 suspicions, 1 restart | asynchronous syncs | 2,624,137 |
| `restart_then_campaign` (slow) | 3 | 1 batch, 1 campaign, 1 restart | asynchronous syncs | 455,940 |
| `old_leader_disk` (slow) | 3 | 1 batch, 2 suspicions, 1 campaign, 1 old copy |  | 782,374 |
| `promotion` | 3 | 1 suspicion, 1 campaign, 1 restart, 2 promotion steps | starts with a learner | 18,400 |
| `wiped_leader` | 3 | 2 suspicions, 1 wipe, 2 promotion steps |  | 5,312 |
| `wipe_in_takeover` (slow) | 3 | 1 batch, 2 suspicions, 1 wipe, 2 promotion steps |  | 624,675 |
| `promotion_across_terms` (slow) | 3 | 2 suspicions, 2 campaigns, 2 promotion steps | starts with a learner | 79,444 |
| `returning_incarnation` (slow) | 3 | 1 batch, 1 suspicion, 1 wipe, 2 promotion steps, 1 disk swap |  | 592,651 |
| `returning_candidate` (slow) | 3 | 1 suspicion, 1 campaign, 1 wipe, 2 promotion steps, 1 disk swap |  | 86,226 |
| `install_in_takeover` | 3 | 1 batch, 2 suspicions, 1 trim | eviction | 66,777 |
| `install_and_restart` | 3 | 1 batch, 1 probe, 1 restart, 1 trim | asynchronous syncs, eviction | 135,505 |
| `installed_successor` (slow) | 3 | 1 batch, 2 suspicions, 1 probe, 1 trim | eviction | 2,250,168 |
| `install_after_wipe` (slow) | 3 | 1 probe, 1 wipe, 2 promotion steps, 1 trim | eviction | 340,707 |
| `move_of_leader` | 3 and a new node | 1 handover, 2 promotion steps | latest marks | 65,349 |
| `move_and_return` | 3 and a new node | 3 promotion steps, 1 revision | starts with 4 voters, latest marks | 95,027 |
| `racing_moves` (slow) | 3 and a new node | 1 skip, 2 suspicions, 2 promotion steps, 1 revision | starts with 4 voters, latest marks | 21,446,129 |
| `old_disk_before_addition` (slow) | 3 and a new node | 1 skip, 1 suspicion, 1 campaign, 2 promotion steps, 1 old copy | latest marks, 2 leaders, no rewind | 4,067,364 |
| `old_disk_in_move` (slow) | 3 and a new node | 1 suspicion, 1 campaign, 2 promotion steps, 1 old copy | latest marks | 4,039,436 |
| `five_takeover` | 5 | 3 suspicions | latest marks | 16,369 |
| `five_first_election` (slow) | 5 | 2 campaigns | empty start, latest marks | 728,902 |
| `five_skip_against_batch` (slow) | 5 | 1 batch, 3 suspicions | latest marks, no rewinds | 2,761,159 |
| `five_promotion` | 5 | 2 promotion steps | starts with a learner, latest marks | 13,901 |
| `five_removal_in_takeover` (slow) | 5 | 3 suspicions, 1 promotion step | starts with a learner, latest marks | 806,734 |

On 6 cores of an AMD EPYC, the small configurations take about 3 s together and the slow ones about 90 s.

## Random executions

These combine all options with 6 batches, 8 suspicions, 6 campaigns, 3 restarts, 2 probes and a handover,
except that they use latest marks and immediate pre-votes. They take about 130 s on those 6 cores.

| Configuration | Members | Disk faults | Steps |
|---|---|---|--:|
| `random_wipe` | 3 | 2 wipes, 2 disk swaps, 6 promotion steps | 2,000,000 |
| `random_old_disk` | 3 | 1 old copy, 4 promotion steps | 2,000,000 |
| `random_install` | 3 | As `random_wipe`, and 6 trims | 500,000 |
| `random_moves` | 3 and a new node | 1 wipe, 8 promotion steps, 4 revisions, 2 trims | 300,000 |
| `random_moves_old_disk` | 3 and a new node | The same, with 1 old copy instead of the wipe | 300,000 |
| `five_random_wipe` | 5 | 2 wipes, 2 disk swaps, 6 promotion steps | 500,000 |
| `five_random_old_disk` | 5 | 1 old copy; 1 wipe of another node, 4 promotion steps | 2,000,000 |

## Which configuration guards which rule

Each rule was broken in turn in a copy of the source.

| Broken rule | Caught by | As |
|---|---|---|
| A vote leaves only after its sync | `restart_in_takeover` | `LostEntry` |
| A follower confirms only synced entries | `restart_then_campaign` | `LostEntry` |
| An owner counts its own vote only once it is synced | `restart_in_election` | `RepeatedTerm` |
| A vote counts only for a log that reaches the voter's | `three_terms_with_eviction` | `LostEntry` |
| A restarted member does not resume its campaign | `restart_in_election` | `RepeatedTerm` |
| No entry of a term exists before its election is won | `skip_against_batch` | `LostEntry` |
| A leader counts copies only of its own term's entries | `four_terms` | `LostEntry` |
| A mark names an entry of the member's current term | `four_terms` | `LostEntry` |
| Marks of different terms are never combined | `skip_against_batch` | `Divergence` |
| A sync does not cover entries that replaced the synced ones | `asynchronous_takeover` | `Panic` |
| An empty disk is a new incarnation | `wipe_in_takeover` | `LostEntry` |
| A membership change alters one voter | `wipe_in_takeover` | `LostEntry` |
| A change waits until the previous one is committed | `wipe_in_takeover` | `LostEntry` |
| A change waits for a commit in the leader's term | No configuration; a scenario test only | |
| A log that holds the checkpoint's entry is kept | `install_in_takeover` | `Panic` |
| An installed checkpoint is confirmed only after its sync | `install_and_restart` | `Panic` |
