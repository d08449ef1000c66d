# One spare rate per lane node

## Problem

Three senders of backlogs had three unrelated limits.

| Sender | Limit | How it showed |
|---|---|---|
| Feeds | 256 MiB/s, lowered while the order was later than usual | A lasting lag becomes the usual one after 15 s. [Lane machines sent 399 MB/s](bug-full-size-churn.md) while their appends were late; their links carry about 200. |
| Followers | 32 MiB/s per leader | In `workloads/peak-region-loss.toml`, east still lacked most of its backlog when a west leader died. |
| ID chunks | None | From the code |

## Design

`SendBudget` keeps the rate, and `host/egress.rs` divides it; [the docs](../docs/failover.md#catch-up) have the shares. The new signal is the lateness of the node's health reports, which follow its appends on their
connection. It measures the queue ahead of an append, wherever that queue is. I believed that it has no baseline that could drift; [it has](bugs/round-trip-rise-counts-as-queue.md).

| Option | Verdict |
|---|---|
| Priorities in the transport | Not built. The queue is in the machine's tunnel or in a switch, behind the sockets, so only sending less shortens it. |
| Stop the copies for lagging roots too | Rejected: a root that gets less than the live rate never catches up, and its whole tree waits. |
| Give followers the spare rate at once | Not built: a returning node would get 256 MiB/s from each leader in its first round. The rate doubles every 90 ms instead. |

## The append window

[Credit from each leader](leader-credit.md) has replaced it.

No share helps if [one round is larger than 2 s of the link](bugs/restart-behind-saturated-link.md). A leader therefore answers `busy` once its uncommitted bytes exceed what it commits in 0.5 s and a round trip.
It does so only for 15 s after its appends have queued for most of a second, so an idle cluster still takes any burst at once.

The longest gap over four restarts at 2 MB/s, simulated, for the seeds 1 to 4:

| Variant | Gaps, s |
|---|---|
| No window | 11 (seed 1) |
| The peak rate of the last 16 s, for 0.5 s | 11, 11, 11, 4.0 |
| The same for 0.15 s | 11, 10.2, 1.1, 10.8 |
| The peak rate since the last saturation; a lost lane's bytes and a stall do not count | 1.1, 11, 1.4, 11 |
| The same for 0.25 s | 11, 1.0, 11, 11 |
| **For 0.5 s, and a new process starts limited if most of its peers report saturation** | **1.1, 1.9, 1.1, 1.2** |

The wrong guess was that the window was too large. A log of the windows showed that the restarted node won four lanes in some seeds, knew of no saturation, and admitted 7.5 MB from its own gateway within a second.
The test's own seed passed without the last step, and would have hidden that.

Once appends queue for longer than a leader waits, it resigns, and its next term repeats them behind the old ones. That loop still exists; the window only keeps the queue below it.
A node that has never been saturated has no window, so the first overload of a slow link depends on the gateways alone.

## The loss of a region

`workloads/peak-region-loss.toml` kills east for 6 s at 500,000 tx/s, and a west leader 2 s after east's return. The region's loss was never the problem: its event had a p99 of about 300 ms. The long gap followed the second kill.
Six runs of `7601c1c2` had gaps of 1.43 to 1.87 s, and their logs showed three parts:

| Part | Time | Change |
|---|--:|---|
| Central pushed its votes to east, which was seconds behind and could not win. The lanes waited for a pre-vote round. | 0.6 s | Health reports state that a node is catching up, and it is then no successor. The election takes 20 to 30 ms after the vote. |
| The new leaders paced east's backlog until 40 entries were uncommitted | 0.3 s, from the code | A voter is not paced once the others are no majority. |
| The copy of the backlog | 0.7 s | East gets up to 256 MiB/s per leader before the kill. |

Alternating runs on 32 cores, with three members, 9 lane nodes and 6 replicas. `d08a3282` also has other changes, and the three above were not measured one by one.

| Build | Delivery gap, ms | Worst event's p99, ms | p99 after east's return, ms |
|---|---|---|---|
| `7601c1c2`; the generator was late | 2,262; 2,017; 1,674 | 3,013; 2,525; 1,678 | 3,043; 2,593; 1,696 |
| `d08a3282` | 167; 453; 568 | 280; 452; 584 | 408; 474; 595 |

**The targets of 400 and 500 ms are met in one and in two runs of three.** In the best run the killed node led 7 lanes, and in the others 21. An earlier series on a host that withheld about a quarter of the CPU time
had gaps of 1.0 to 4.7 s before and 0.9 to 5.9 s after: without spare capacity, east does not catch up.

What stands in the way:

- East's nodes accept no entry for 0.65 s of the 1.7 s between their start and the second kill. Their disk check took that long in every run, which is about its timeout for optional peers. Which peer is missing was not found.
- Any backlog that remains [stops the order](bug-lagging-voter-delays-failover.md) for as long as its copy takes.

## Wrong turns

- The flag for catching up was first read from the follower's state, which a pushed vote ends. The two followers then voted for each other.
- It was then set by the count of missing entries. But a vote can carry a long backlog of small ones, which `successor_that_adopts_a_long_suffix_does_not_resign` requires.
- A late follower was first searched among the queued reads. With one lane that queue is empty at every tick, so a slow disk got the whole rate.
- Seed 700 failed with these changes, and seemed to be the known outage after a cancelled move. But three logs of five were intact. The simulated operator withheld `confirm-disk` from a node that had lost only its ID index.
  With that corrected, the seed passed on the same commit, and so did seeds 0 to 9,999 on `055e829e`. The failure of seed 434 with the first version of the relay was not examined.
