# An independent check of the promises

## Problem

The checker, the simulator's oracle and the tests were written beside the server, and can share its misreadings. The
[audit](../docs/verification.md#audit) was written from the requirements and the manuals alone, with its own serial ledger. It reads the whole
order once at the end, and compares every earlier answer with it.

## Promises

| Promise | Check | Found |
|---|---|---|
| P1 | Every acknowledged position holds its ID and payload at the end | Violated by a power loss (finding 1), until nodes synced their files at start. Seeds 0, 1 and 3 pass at `5fd4738`. |
| P2 | The order is dense, and each subscription is a range of it; hashes from `status`, `snapshot` and `verify` agree at equal positions; no replica halts | Holds |
| P3 | No (client, ID) occurs twice. All banks use one ID sequence; 15% of attempts repeat an ID from any region | Holds |
| P4 | The longest gap of the subscribers on unaffected nodes, during a fault of 2.4 s | At most 0.60 s |
| P5 | Nothing first submitted without a majority is acknowledged before it returns; some attempt is refused | No acknowledgement; finding 2 |
| P6 | Each transaction has an attempt that began before any later position was acknowledged | Holds |
| P7 | After trimming, an emptied replica becomes ready under load, and ends with the same hashes | Holds, from a peer's snapshot. Memory is not measured |
| P8 | After a commit on A and B, only C and B with an empty, copied or rolled-back disk run, and acknowledge nothing; nodes with such disks or flipped bits rejoin unaided | Holds |
| P9 | As P1 and P4, with a region isolated or destroyed | At most 0.88 s |
| Statuses | At most one `ordered` per ID; `conflict` exactly for another payload; each transaction has an attempt that was not refused and satisfies P6; sampled `unknown` ones finish when repeated | Holds |
| Results | Each equals the serial ledger's, on every retry, with multi-leg transfers, limits and interest | Holds |
| Balances | Each equals the serial ledger's at its position, which reaches `min_position` or all earlier acknowledgements | Holds |
| Look-ups | `final` matches the order; `not_seen` is unacknowledged and not below `as_of`; `pending` was submitted | Holds |
| Subscriptions | Exactly the visible rows and legs below `next_position`, resumed on any node; without `follow`, they reach the head | Holds |
| Permissions | Foreign debits, balances and look-ups, and an auditor's submissions, never succeed | Holds |
| Suspension, revocation | After `node wait`, the credentials get no position, balance, look-up or new row, and order nothing | Holds |
| ID expiry | `too_old` and `expired` only below the horizon; no acknowledgement there after the command | Holds |
| Archive | After trimming, a tail reads from position 0, and `verify` gives the same hashes and balances | Holds |
| Moves, drain, replacement, added and removed nodes, rotation | Each completes during short faults, with all rules above; stopped and removed nodes exit with 0 | Holds |
| Lost majority | The members fail in turn; the lane stops, and the runbook then loses nothing | Holds |

## Runs

All ran on one 32-core AMD EPYC virtual machine with a load average of 35 to 90, on development builds.

| Seeds | Disks | Positions | Outcome |
|---|---|---|---|
| 1, 3, 6, 11 | Loop devices | | Finding 1 |
| 4 | Loop devices | 85,000 | No violation |
| 7, 14, with the power loss last and no trimming | Loop devices | 145,000 | No violation |
| 2, 7, 19 | Directories | 403,000 | No violation |
| 1, 6, 9, with a sync before each node's first start | Loop devices | 342,000 | Finding 2 in seeds 1 and 9 |

The self-test falsifies a record in 87 ways, which cover all 37 rules. A binary with the planted bug `vote-with-empty-disk` gave 115
violations of P8.

## Findings

1. **A node acknowledged without syncing the files that it found at its start.** The deployment manual moves `init`'s data directory
   to the data disk with `mv`. After a power loss, `identity.toml` was unreadable, so every such node set its log aside, and the
   order stopped for good. The window lasts until the kernel's writeback, which was 600 s on this machine.
2. **Refusals can start late.** If all members of a lane are killed and no majority returns, calls with a 1 s timeout can end as
   `unknown` for over 2.4 s. That is safe. In two longer outages, most were refused from the third or fourth second on.
   Both causes are fixed: [late refusals](bugs/late-refusals.md) and [refused calls that ended as `unknown`](bugs/refused-calls-end-as-unknown.md).
3. No lane node became ready, because followers did not report the head. That is fixed.
4. During the stall of finding 1, two restarted replicas behind relays stayed 4,274 positions behind for 110 s, although one member
   had kept its log. No promise covers a lane without a majority.
5. An earlier version of the audit found that a tail stalled for 2.7 s when its replica was paused. Its timeout is now 800 ms.

## Restores, epochs and slow nodes

Five promises are newer than `bdfa868`. The record after a restore begins with the attempts from before the backup, so every rule
above applies to it too, and a posting from after the backup counts as one that nobody submitted.

| Promise | Check | Found |
|---|---|---|
| A restore keeps the backup | Each earlier acknowledgement holds; the order is equal below the epoch's first position | Holds |
| Subscribers learn of a restore | Over HTTP and with `tail`, a start in an old epoch is served at that position, and refused above it | Holds |
| Copies never vote | The backup runs for 4.8 s without the command, beside one intact lane node, and acknowledges nothing | Holds |
| A process from before a restore is refused | A lane node and a replica run on under the new load | **Violated**: finding 6 |
| One slow node does not stop delivery | A node stops for 10 to 200 ms, again and again for 4.8 s | At most 0.70 s |
| Compression changes no answer | 1% of memos are long text; the metrics must show compressed batches | Holds |

Release builds ran at a load average of 100 to 200, with scheduling priority over the other load.

| Commit | Seeds | Positions | Outcome |
|---|---|---|---|
| Shortly before `dd0a5fb` | 4 | 115,000 | No violation |
| `c7b7eba` | 3, 6 | 325,000 | No violation |
| `c7b7eba` | 1 | 99,000 | Finding 2, with a paused majority. Twelve more such pauses did not repeat it, nor did twelve with `bdfa868`. |
| `0c82dcd`, without priority | 3 | 212,000 | Finding 2 again, and nothing else. Only two command-line calls began after 0.9 s and ended within the fault. The limit is unchanged. |

Without that priority, three other full runs did not complete, apparently because the proxy was starved of CPU. It needed 60% of a
core while it had a task per stream, and now needs about 20%.

6. **The HTTP role of a process from before a restore returned balances of the discarded order** (seed 3, 44 wrong values). It took
   the head from the restored cluster, which accepted it as a client with an old file, and the balances from its own replica.
   Restored nodes now refuse it, and a process that sees the new file refuses all clients.
7. Delivery gaps of 2.4 s in seed 3 were the audit's own fault. They followed a forced recovery, and its subscribers passed no epoch.

## Commit times, statements and the archive

The serial ledger now keeps each account's entries, and every row has its time. This part was done without the server's code.
"Once" marks a check by a script that is not part of the audit.

| Promise | Check | Found |
|---|---|---|
| A commit time never decreases, and is the same everywhere | Every subscription, lookup and statement entry against the final order, across all faults and both restores | Holds |
| It is between the submission and the acknowledgement | Against the clients' clock, within 0.25 s | **Violated**: finding 8 |
| Wrong clocks have the documented effect | Once, with libfaketime and errors of 3 hours: one node, two that differ, most ahead, and then a restore with correct clocks | Holds: the time stands still after the restore |
| `statement_limit_mib` removes the oldest | Once, with 1 MiB: the error names a position from which the balances are right | Holds |
| A statement has exactly its entries, and adds up | Random bounds by position and time, at exact commit times; pages of 7, 50 and 1,000; HTTP and the command line | Holds |
| A replica that lacks a range guesses nothing | The same after wipes and snapshot transfers. Once: bits flipped in the segments of all replicas. | Holds: 410, or another replica's page |
| Statements outlast crashes | Once: repeated power losses of all replicas; and 1.8 million transfers with kills and a pause, against `export` | Holds |
| Account lists; a bank sees only its own | Lists count as balance reads. A tenth of the statements asks for any account. | Holds |
| `business_date_too_far` | 32 days ahead, in the serial ledger. Once: 31 days is posted. | Holds |
| Replicas start from the archive | All are emptied after trimming; statements from position 0 must then be complete | Holds |
| A restore from the archive | Every disk is lost under load. The epoch begins where `verify` ends; earlier answers, retries and resumed subscriptions follow all rules. | Holds, also after a cold restore, and with a part written by `bdfa868` (once) |
| A damaged archive object stops the restore | Once: the error names it, the node refuses to start, and a repetition completes | Holds |
| Different archives are noticed | Once: an empty directory, and a stale copy | Holds; the replica wrote to neither |
| Data of `bdfa868` opens without times | Once, with its interest run 144 days ahead still `posted` | Holds |
| Python equals the command line; bad bounds get a clear error | Once: four statements, and about 50 malformed or foreign requests over the three interfaces | Finding 9 |

| Commit | Seed and steps | Positions | Load average | Outcome |
|---|---|---|---|---|
| `badc7a6` | 3; 6 with replica faults | 256,000; 137,000 | Up to 120 | Finding 8. Seed 3 also had gaps of 2.5 s (stutter) and 2.4 s (paused relay), whose cause is not isolated. |
| Shortly after | 6, with damaged statements and both restores | 41,000 | 20 to 40 | No violation |
| `e2b018f` | 3; 4 | 185,000; 72,000 | 25 to 100 | No violation. The longest gap was 1.18 s. |
| `d25832a` | 3; 3 with `restore_from_archive` | 176,000; 18,000 | About 60 | No violation. The longest gap was 0.50 s. |

8. **Commit times were up to 0.53 s before the submission**, although all nodes shared one clock: 0.6% and 2% of the positions were
   over 2 ms early. The median of the peers' readings lagged by their delay. After `cf8a655`, none of 212,000 was.
9. Python raised `AttributeError` for a string as `since`, and the manual did not say when a statement with `until` is final. `cf8a655` changes both.
10. 1,632 violations of P5 in that run of seed 3 were false. Its shell exited during the pause of a majority, so the kernel sent
    SIGHUP and SIGCONT to the orphaned process group. Both nodes logged the signal. Run the audit in the foreground.

Not checked: a full disk, S3, a custom state machine that starts from the archive, the latency of statements in a
large order, and the fairness of admission. A statement that was paged across a restore was not refused, which is [fixed](bugs/statement-pages-cross-a-restore.md).

## Review of the restore rules

This part was done with the code.

| Suspicion | Evidence | Outcome |
|---|---|---|
| Two emptied members that restart during an outage look like directories of `bdfa868`, and start their own generation | `wiped_majority_that_restarts_during_an_outage_starts_no_generation` failed | Fixed: a replacement writes its generation file at once |
| Without birth times, an extracted backup that reuses the inode numbers votes as the original | On ext4 with 128-byte inodes, it logged `origin=Same` | Fixed: the change time replaces the birth time there. Checked by hand only. |
| The fingerprint of `bdfa868` stays accepted, and hides a later hard-link copy | It logged `origin=Copy` | Wrong guess |
| Data of `bdfa868` finds no generation after two founders were moved out and removed | Two of three members and a replica continued, with the old IDs | Wrong guess |

Two limits remain, by reasoning alone:

- A process that is neither stopped nor given the new file can serve the discarded order to a client without that file.
- The first position of a restore ignores forced recoveries. It is too high if one of them came after the backup, and used a
  survivor older than the backup after all replicas were lost.

## Review of changed tests

Every changed or removed test, oracle and model file from `bdfa868` on was compared with its predecessor. No oracle lost a check,
and no seed changed. [A later review](test-review.md) covers the changes since `f292438`.

| Change | Verdict |
|---|---|
| `2392fee` allowed 4 elections instead of 0, and 600 ms instead of 350, in `slow_node.rs` | Rejected. Both limits are restored. |
| `lag_that_all_sources_share_...` lets lanes move for a quarter of the time, and gives a silent source of a backlog 600 ms instead of 100 | **Weaker.** It follows the new design, and stays within P4. The original limits are expected failures. |
| `slow_source_of_a_replay_...` checks that the head is reached, and not which source is used | Accepted: that is the purpose |
| The client's throttling tests are replaced by tests of credit | Accepted. The wait for a `RateLimited` hint is no longer promised. |
| The model lost two configurations with an old disk, and `CommitAfterOldDisk` no longer needs a new term | **Weaker.** Only random search then had a copy together with a leader's restart, so `old_disk_and_leader_restart` is back. So is `old_disk_in_first_election`. |
| Tests of copies expect new incarnations, or no election | As strict |
| Slow leaders must lose their lanes within 1 s, and acknowledgements have a bound | Stricter |
| Two tests of forwarder caches have a smaller cache and a longer pause; memos are random | As strict: they keep the state that the tests need |
| The damage tests wait for a synced group, and flip a bit of a hash | As strict: recovery never reads the bytes that they could hit before |
| Trimming tests fill their segment at 600 tx/s instead of 20 | Accepted: only the set-up changed, although after a timeout |
| The test of a source's idle writes always uses idle ticks | Accepted: its bound is their rate |
| Leader crash tests turn compression off, to search the log for IDs | Accepted. The simulator covers takeovers of compressed batches. |
| Leader crash tests wait for a healthy leader, and retry one posting last | Accepted: the assertions are the same. A resend during a long election had turned every `ordered` into `duplicate`. |
| `transactions_on_a_majority_...` sets `failure_timeout_ms = 500`, after it failed | Undone: it runs with the default settings again |
| `leader_that_stays_slow_...` requires 125 ms instead of the healthy latency plus 60, after it failed with 120.5 without idle ticks | It now requires both limits |

## Wrong guesses

- Archive runs passed at first without trimming anything, because a busy segment is sealed only at 256 MiB. With short IDs and
  memos it is sealed at 1 MiB. A step now waits for trimming, and fails without it.
- The operator was credited as often as a bank but submitted little. It collected the money, and 60% of postings were overdrafts.
- "A posting with only refusals is absent" misses a recorded refusal that a later `duplicate` hides. The rule now also asks
  which attempts began early enough for the position.

## The commands, as a new user

The commands that `local start` prints work as typed. A byte-order mark and CRLF are accepted in
postings and in the cluster file. Twenty kinds of bad line, a UTF-16 file, bad cluster files, another
cluster's certificate, a node's certificate and a second process on one directory each get a message
with the cause. After an interrupt of `submit` in a file of 150,000 lines, a second run left each line in
the order once.

| Fault | Fix |
|---|---|
| A truncated frame was reported as `malformed message fields: Pop` | The message names the cause and the frame's length |
| The recovery manual says to wait until `status` shows a voter, but `status` showed no voters | It shows the number of lanes in which each node votes |
| `--client bank-99` gave an I/O error about `certificate.pem` | It says that the client has no credentials |
| A log field was named `self.omitted_count` | Renamed |
