# Pull from any holder

## Problem

A replica applies a round only when every lane has delivered it, so it waits for its slowest source. On 40 separate machines at 1 million tx/s nearly all replicas
lagged, and two sampled ones changed a lane's source over 900 times in one run. The [earlier design](feeds.md) did not know what another source held. It raced one blindly,
and needed hold-offs, a substitute, a balance of waiting times and a budget for duplicates to limit the damage.

## Options

All figures are from the simulator, one run of 10 s each: 40 replicas that forward, 16 lanes, a stream of 4.1 MB/s. Every fifth replica has the fault. A cell has the lag p99 of the
**other** replicas in ms, and the bytes that they receive per useful byte. *Link* is what a healthy replica can receive, and send, as a multiple of the stream.

| Link | Fault | Races (before) | Two standing sources | Pull from any holder |
|---|---|---|---|---|
| Unlimited | None | 1; 1.00 | 1; 1.87 | 1; 1.00 |
| Unlimited | Paused, or killed | 1; 1.00 | 1; 1.85 | 1; 1.00 |
| Unlimited | Stops for 20 to 120 ms, runs for 40 to 200 | 57; 1.03 | **16**; 1.82 | 47; 1.01 |
| Unlimited | Receives a quarter of the stream | 8,823; 1.00 | 9,663; 1.56 | **16**; 1.00 |
| Unlimited | Sends a quarter of the stream | 82; 1.03 | **25**; 1.76 | 66; 1.02 |
| 3 | None | 35; 1.00 | 66; 1.87 | 34; 1.00 |
| 3 | Killed | 56; 1.00 | Not run | 45; 1.00 |
| 3 | Stops | 110; 1.04 | 77; 1.86 | 77; 1.02 |
| 3 | Receives a quarter | 8,588; 1.01 | 9,601; 1.56 | **52**; 1.01 |
| 3 | Sends a quarter | 7,232; 1.04 | 7,414; 2.15 | **1,431**; 1.02 |
| 1.75 | None | 334; 1.09 | 8,868; 5.30 | **119**; 1.02 |
| 1.75 | Killed | **223**; 1.06 | Not run | 292; 1.02 |
| 1.75 | Stops | 229; 1.09 | Not run | 228; 1.03 |

- **Two standing sources** took the first two usable sources of each route, and replaced one only if it was silent or lacked the entry. That is best against short stops where bandwidth is
  free. It fails where both sources are slow, so it needs the other mechanism as well, and it collapses on links below twice the stream, which is where apply-only replicas are at 3 million tx/s.
- **Parity** was not built. One parity stripe in nine covers one slow source, and the faults above give most replicas more than one.
- **Pull from any holder** was chosen. A cursor with range ID 0 is a probe, and the answer names the entries that the source holds. [The manual](../docs/fan-out.md#what-a-consumer-fetches) has the rules.

With links of half the stream, replicas apply at least 0.93 of what their links carry in each of 40 seeds; before, about one seed in five was below 0.9. Members then send 0.30 to 0.42 of a copy across regions, against 0.10.

## Wrong guesses

| Guess | Result | Change |
|---|---|---|
| A timeout of two rounds, with a backoff per lane | Healthy replicas on links of 1.75 lagged by 687 ms, and received 16% twice. On half links, lanes moved 3,300 times in 18 s. | One backoff per stream, from `failure_timeout_ms` |
| Every move should raise that backoff | Slow senders raised it for consumers whose own link was idle: 2.4 s | Beyond the first doubling, only while most lanes lag |
| The lane can leave a late source as soon as a holder answers | A gap of 141 ms when the holder was slow too | The holder must deliver first |
| Any source whose log is long enough is a holder | A lane alternated between two members with a deposed leader's entries | Uncommitted entries count only if the source holds the probe's frontier |
| Rates can choose between sources at the head | A rate over four rounds is 0 or noise | Rates count only in a backlog |
| A backlog can remember rates for a fixed time | Rates from the onset kept lanes in other regions: 0.59 to 1.13 of a copy, where 0.5 is allowed | The memory is proportional to the window that measured the rate |
| Only a holder is worth a request | Seeds 446, 795 and 1393 of the simulator: a lane stayed at the end of a former member's log. The members had trimmed the next entry, so they were never asked, and no snapshot or archive replay started. | A stalled lane without a holder asks the sources that have trimmed the entry |
| A backlog's deadline suits every source | In a cut between two regions with five members, summaries name over 40 entries at once, which the local member lacks. The longest delivery of 12 seeds without idle ticks rose from 854 to 909 ms to 952 to 1,066 | A member's answer that it lacks the next entry ends the deadline: 698 to 752 ms |

A request for exactly the overdue entries, and no later ones, was not built: each entry from another region would cost a round trip, and the scenarios allow one way.

## Cost

- The duplicate budget, the substitute, the retry delays, the balance of waiting times and the longer silence timeout of a backlog are gone. **A penalty and a trial before a return remain**, because a probe shows
  what a source holds, but not how much it can send. The stream's code is about as long as before.
- A healthy consumer sends no probes. One with overdue entries or a backlog sends one request per 15 ms to each source concerned.
- After a series of moves, a silent source is left after up to 500 ms instead of 60, and a late one after up to 900 ms.

## Still open

Forwarders that send slowly, beside others that can send only three times the stream, delay replicas by 1.4 s (`forwarders_that_send_slowly_delay_no_other_replica_on_limited_links`). They answer probes
as holders, and pass a trial while few consumers use them. A route has only three forwarders, which may also be too few; that was not isolated.
The delay depends on the random sequence: after unrelated changes of timing, seed 1 had 92 ms and seed 2 had 1,059, and one run with unlimited links had 731. [The cause was found later](slow-forwarders.md).

## A bug that this uncovered

`two_bad_peers_do_not_outvote_a_replica_whose_correct_peers_lag` failed once three of its six replicas stayed current although their forwarders lagged. The comparison of hashes selected a position that half of the replicas had
reached, so two faulty peers outvoted a correct replica. It now selects one that a majority has reached.
