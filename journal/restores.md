# Copies, restores and generations

## Problems

Each was reproduced by a test before its fix.

| Fault | Test | Before |
|---|---|---|
| Two members are restored from copies older than a move, and the old member has missed the move | `copies_from_before_a_move_elect_nobody_with_the_old_member` | A second entry commits at index 14 |
| A disk is rolled back in place, and the replicas start more than 700 ms late | `disk_rolled_back_in_place_elects_nobody_while_the_replicas_start_late` | A leader without the acknowledged posting |
| The initial directories are started again while a process of the earlier run lives | `process_of_an_earlier_run_from_the_initial_directories_is_refused` | The replica aborts with "has committed two entries at an index" |
| `chown`, `chmod` or a hard link, with another disk lost | `node_votes_after_chown_chmod_and_a_hard_link_backup` | No acknowledgement in 60 s |

The third had only been suspected. One paused replica is enough to cause it. With one ID for all initial generations, 16 of
seeds 0 to 99 fail in the simulator, on messages of the earlier run such as a summary that ends at round 878 in a cluster at
round 0. That would explain the region whose banks got no acknowledgements, but this symptom was not reproduced with processes.

## Copies

Three old disks look the same whether they are a backup or the remains of a lane that has moved on. Only the operator knows.

| Option | Result |
|---|---|
| Keep the check of copies, and wait for more witnesses | The only node that knows may be missing from the copies' cluster file. Rejected by reasoning. |
| Let copies continue if every node is a copy | Subscribers are not told, and three copies older than a move still lose entries. Rejected by reasoning. |
| A copy is a new incarnation, and a restore is a command | Chosen. It removes `CopyCheck`, forgotten terms and unanimous elections. |

The cost: moving all directories at once needs the command, and two copies beside one intact member need `lane recover`.

A copy takes its new incarnation only when a lane has a majority without it. Otherwise starting a backup before running the
command would destroy the backup's votes.

The model's copy now acts at once, so its state counts grew: `old_disk_in_move` from 1.3 to 8.6 million. Two configurations that
guarded the removed rules passed at 14 million states each, and were then dropped.

## Rollback in place

An intact member beside a lagging peer cannot be told from one that was rolled back, while the third member is away. P9 needs the first to
vote, so no rule waits for every process that might know.

| Quorum | Result, by reasoning |
|---|---|
| Whoever answers in 700 ms | The fault above |
| Replicas of most regions | With two of three replicas down, a lane with two intact members stays stopped. |
| A lane majority, an aggregator and a replica, with no wait for others | Loses to a witness that answers 30 ms later, which the old rule heard |
| That quorum, and up to 700 ms for the others | Chosen. It requires only what delivery needs anyway, and the wait permits nothing by itself. |

What remains is a rollback whose other holder is away, while every witness that answers has missed the lost entries too.

## Generations

A restore puts a random ID into the cluster file. Two starts from the initial directories have the same file, so their ID must come from the start itself.

| Option | Result |
|---|---|
| One node draws it, and the others adopt it | Fresh members could adopt the ID of a dying process, and then found their lane again under it. Rejected by reasoning. |
| Agree on it over ordinary links | Links that were opened before the agreement would join two generations. Rejected by reasoning. |
| Hash a token of every founder, before any link opens | Chosen. A directory votes as a founder only if the generation contains its token. |

The token was first the directory's fingerprint. A disk image keeps that, so it now includes a nonce from the first start.

Directories of commit `bdfa868` have no generation. They take a fixed one, but only if a majority of a lane has none, so that one
node that has lost the file does not split off.

## Fingerprints

The change time of `identity.toml` also changes with its owner, mode and link count. The fingerprint is now the inode and birth time
of that file and of `wal/`, and the file's modification time. The directory is needed because a hard-link backup shares the file. `cp -a` over the existing files
changes none of these, and is now a rollback in place. A marker file that is recreated at every start would catch most such cases, and was not built.

An old fingerprint is the change time XOR the inode. It is accepted if that time lies between the file's birth and its last change, so
a `chown` during the upgrade costs no vote.

## Random runs

| Planted bug | Failing seeds of 0 to 99 |
|---|--:|
| A copy counts as the original | 5 |
| All initial generations have one ID | 16 |
| A restore states a position that is 20 too high | 29 |
