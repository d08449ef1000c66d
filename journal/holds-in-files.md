# Holds in a file under a rate limit

A file funds 600 accounts, and then has a `reserve` of 5 s and its `post` for each. At 50 transactions per second it posts row by row, but not at full speed.

| Design | Posts that found their hold |
|---|--:|
| Ready rows first in, first out | 0 of 600 |
| The earliest ready row first | 6 of 600 |
| That, and at most as many calls in flight as were acknowledged in the last interval | 600 of 600 |

The guess that the order alone was the cause was wrong. The gateway's first credit covers all reservations, so they are in the pipeline before the first is acknowledged.

The window needs no estimate of the rate: by Little's law a call waits about one interval, and the window doubles with each round trip while nothing limits it. The interval is at most half of the shortest open
timeout. It is 400 ms for timeouts of a few seconds, because a gateway refuses an attempt after 500 ms, and the retry can be overtaken.

A post can also wait for other rows: `post_exchange` for the other leg's reservation, and any post for a barrier. Those reservations are therefore sent only after the earlier rows. Applying that to every reservation was rejected
without a run: it would serialize a file that lists each account's holds in turn. Only the operator's barriers post, so only its plain reservations wait.

Without a rate limit, 30,000 pairs took 0.52 to 0.75 s, and 200,000 transfers 0.64 to 0.80 s. Before, they took 0.32 to 0.45 s and 0.48 to 0.76 s. These are three alternating runs on 3 shared CPUs, and the new command is a development build,
the old one a release build. Where an acknowledgement takes longer than the interval, a file with open holds is sent row by row.
