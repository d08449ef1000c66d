# From the acknowledgement to the result

## Problem

A gateway sent a busy session's results only with its next statuses, or after 2/5 of the failure timeout. At 1 million tx/s on one machine, a result
therefore followed its acknowledgement by one round at the median, and by 9 to 15 ms at p99. On separate machines the p99s were 45 to 170 ms apart, although
the median replica applied a posting before its bank had the acknowledgement. Whenever the order paused, results also waited for that timeout.

A write to a client is the gateway's largest cost, and a fleet's machines are limited by [packets](fleet-layouts.md). Sending every result at once would nearly double both.

## Design

The four sessions with the most statuses in a round get each answer at once. With 900 skewed banks and 33 gateways, they have about three quarters of the postings (computed).
The others get one frame per round:

- While the previous summary's results arrived within half a round, the frame waits for this one's, for at most half a round.
- Otherwise it leaves with the summary, and late results go with the next flush, which is at most 10 ms away.

So a round adds about four writes per gateway, and a gateway with few active sessions delays nothing. The price is that a small bank's acknowledgement can wait up to 4 ms, also if it
does not use the result.

## Measurements

3 lane nodes on 4 CPUs of a busy Xeon, data in memory, 7 s, three runs each, alternating. The later builds also have [other changes](transaction-cost.md), and the last one has stage histograms.

| Build | West's result p50 less its acknowledgement p50, ms | The same at p99 | Messages per second of a gateway | With late results: its kernel time, mcores | The clients' |
|---|---|---|---|---|---|
| `9aa249ba` | 9.0, 9.2, 9.8 | 13.8, 15.6, 14.0 | 5,700 | 154, 164, 156 | 127, 133, 128 |
| `d14f4708`: eight sessions, and late results at once | 3.5, 3.8, 3.7 | 6.8, 8.2, 5.9 | 8,000 | 188, 202, 211 | 157, 163, 164 |
| `1d84b594`: four, and late results with the next frame | 4.4, 4.5, 4.3 | 7.1, 6.8, 10.2 | 7,400 | 178, 175, 177 | 158, 144, 143 |

The first three columns are for 90 banks, 60,000 tx/s and six replicas. With more nodes than cores, a replica steps only every half round, which is most of the remainder.
The last two are for 150 banks, 150,000 tx/s and one replica per region, whose confirmation takes 20 ms or more.

The second design has a positive feedback: a saturated machine makes results late, and late results double the writes. The third still wrote separately to a small session that had no status
in that round. `166e21a4` defers those results too; that was not measured by itself.

## Wrong guesses

- That a session which defers its results returns to prompt ones by itself. Its old results make its frame due at the summary, so its new ones were deferred again, indefinitely. It now gets one extra frame.
- That the flush was all of the difference on separate machines. There, [`result_wait`](../docs/monitoring.md), from a summary to its results at the gateway, has a mean of 6 to 19 ms and a p99 of 60 to 130.
  That time is spent in feeds and replicas on hosts that withhold CPU time, and no policy of the gateway removes it.

Not tried: a third source of results while the two are late. The fleet runs had three replicas per region, of which a result already needs two.
