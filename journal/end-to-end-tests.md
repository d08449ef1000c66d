# End-to-end tests

The unit tests of each crate passed while nothing checked a whole cluster of real processes against
what its clients were told. `crates/lanecast/tests/cluster/` does that. All figures here are from a
busy 32-core AMD EPYC virtual machine, with the test profile (`opt-level = 1`).

## One check for all tests

The tests record every call and end with `verify_order`. It waits until all replicas report one
position, compares their chain hashes and digests, and reads the whole order as the operator. Then it
checks each call's status, position and result, the uniqueness of IDs, real-time order, and every
result and balance against the serial reference. Transfers are close to the overdraft limit, so results
depend on the order.

The client retries by itself, which can hide a loss: a lost posting is simply ordered again. The test of
a full crash therefore lets all calls expire before the nodes start again.

## Proving what a leader holds

Nodes have no test hooks, so the stage of the 20,000 transactions is proven from outside.

| Stage | Set-up | Evidence |
|---|---|---|
| Received | The leader is stopped | The socket has accepted all frames, and no log file has an ID |
| In the leader's log only | Both followers are stopped, and later killed | The IDs are in the leader's log file only |
| On a majority | One follower is stopped, and what the other sends is delayed | The IDs are in two log files, and the leader's committed count has not risen |
| Committed | Another lane has no majority | The leader's committed count has risen by 20,000 |

"Received" means by the kernel. Stopping a process between its read and its write needs a frozen disk.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| After a bit flip in a running replica's `results`, a tail reported `balance_overflow` for a posting that was refused as `overdraft_limit_exceeded` | The file is derived data and had no checksum, but it is read back for old results | A checksum per block; the node restarts and replays |
| After a bit flip in `identity.toml`, a lane node exited with `belongs to node_id=0` and stayed down | The file was still valid TOML | A checksum tells damage from a swapped directory. A flip in `format_version` is still refused as another version. |
| `lanecast node` did not check whose data directory a replica was given, and would overwrite the frontiers in it | Only the lane role opened the identity file | A replica checks and locks its directory too |

## Overload

Gateways limit admission by a window of recent throughput. It was chosen by these runs, with all
processes on one CPU, and six banks that offered postings of 4 KB without retrying refusals. Each row is
one run.

| Offered | Gateway admission | Acknowledged | `busy` | `unknown` |
|---|---|---|---|---|
| 40,000/s for 16 s | Fixed byte limits | 24,401, and none after 10 s | 84,427 | 523,566 |
| | Window of recent throughput | 190,526 | 442,728 | 1,711 |
| 100,000/s for 10 s | Fixed byte limits | 12,262 | 248 | 387,583 |
| | Window of recent throughput | 114,467 | 869,440 | 15,743 |

The fixed limits (64 MiB per gateway and leader, 43 MiB per lane here) alone hold several seconds of work for
so slow a cluster, while attempts are given up after 1 to 2 s. Clients then resend their whole backlog,
and the resends displace useful work. The window limits a gateway's unanswered bytes to what got a
position in about the last 400 ms, and to at least 2 MiB. A full window refuses nothing for a grace
period of 200 ms, so that a step in the load or a takeover passes.

At 100,000/s, 8.7 times what the cluster then completed, `busy` took up to 4 s even with the window,
probably because the gateways could not read 400 MB/s on their share of the CPU. 40,000/s is about
3.4 times the completed rate.

The overload test failed twice when its CPU was shared with another cluster: `busy` came after 2.9 s.
That is the same limit, reached with less CPU. The test now runs while no other cluster does.

The first test required only some progress in every interval. Its stricter replacement does not pass. It
measures the capacity with a closed-loop load, offers 3.1 times that for 30 s, and requires half of the
capacity in every 5 s, which allows a refusal a fifth of the CPU of an ordered posting. With six replicas:

| Set-up | Capacity | Share of the capacity per 5 s | `unknown` |
|---|---|---|---|
| All processes on one CPU | 16,398/s | 0.52, 0.51, 0.48, 0.64, 0.72, 0.77 | 1.9% |
| The link emulator on other CPUs, for 10 s | 18,867/s | 0.63, 0.50 | 0.1% |
| The same | 8,798/s | 1.54, 1.02 | 1.8% |
| The same | 6,558/s | 0.88, 0.51 | 3.8% |

An earlier run of the first set-up failed too, and its figures were not kept. Throughput does not collapse,
but it falls to about half; the cause has not been found. On a busy machine, the capacity of one set-up
varied by a factor of 2.9. In the last run the CPU was never idle, and spent 46 to 71% of its time in the kernel.

Four later runs of the first set-up:

| Change before the run | Capacity | Share of the capacity per 5 s | Outcome |
|---|---|---|---|
| Gateways poll once a millisecond | 10,930/s | 0.74, 0.94, 0.47, 1.08, 1.45, 1.25 | Below half once. The replicas' logs showed repeated switches of source. |
| A replica's timeout decays by time, not per request | 6,841/s | 1.36, 1.07, 1.71, 1.72, 2.96, 3.02 | Too few `busy`: the capacity was underestimated |
| 15 s of warm-up before the capacity is measured | 12,915/s | 0.82, 0.82, 0.73, 0.48, 0.84, 0.67 | Below half once |
| None; a build ran on two other CPUs | 8,415/s | 1.42, 1.23, 1.01, 0.92, 2.22, 2.00 | Too few `busy` |

Whether the change to the replica's timeout helps is not shown by these runs. The stall at 80% of capacity
passed at a measured capacity of 8,196/s. It failed at 16,222/s, where a posting still took 13.9 s after
the 16 s allowed for the drain. Both had 1 s of warm-up, and it has not run with 15 s.

A mistake: before the third run, the bound of half was replaced by "some progress", on the guess that the
CPU's speed varies. An independent review rejected that, since a gateway that refuses nearly everything
would pass. The bound is back unchanged. Both runs were then benchmarks outside CI, until tests at a
fixed capacity replaced them. [Overload](overload.md) has those tests, the cause and the fix.

## Memory

| Situation | Peak resident memory |
|---|---|
| A stopped replica and a subscriber that reads 1 B/s, while 480 MB are ordered, with `log_cache_mib = 16` | Lane nodes grow by 14 to 32 MiB, the subscriber's replica by 52 MiB |
| Lanes without a majority for 40 s under 48 MB/s | At most 358 MiB per node, and less than 1 MiB of growth in the last 15 s |

## A wrong expectation

The test of a lane without a majority first required `unavailable` for every call. One call in 13,808
was `unknown`, which is the right answer when the client suspects its gateway and resends on the other
one. The exact expectation now applies to sessions that never fail over, at every gateway. Of the
other calls to the stopped lanes, at most 1% may be `unknown`.

## A tail on a paused replica

A tail stalled for 2.7 s, because it shared the 2.5 s silence timeout of queries, which a replica may hold
for 2 s. Tails now get a frame every 200 ms instead of 500 ms, and time out after 800 ms. The stall was
0.98 s in one run. The timeout doubles with consecutive expiries, since it covers a whole frame.
