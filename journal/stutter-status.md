# Naming a node whose stops are short

## Problem

`status` named a leader that stopped for 20 of every 30 ms in 1 of 10 samples, while the median latency rose from 41 to 54 ms. A node is degraded by the length of its
waits, and 20 ms is below the threshold of 30 ms however often it recurs.

## Mechanism

Each lane node keeps a moving average, over about 1 s, of the share of time for which its tick was overdue by more than 2 ms, and puts it into its health reports.
Above 15% and three times the median peer's share, its status shows the cause `cpu`. One tick counts for at most the failure timeout, so a single pause adds 3%.

## Options

| Option | Why not |
|---|---|
| A lower threshold for a degradation | A degraded node sends its clients to another region, which costs 30 ms or more to save 13. The stutter is therefore only reported. Not built. |
| Comparing the highest lateness with the fleet's | Both are maxima over a second, so one 10 ms delay on any peer would hide the node. Not built. |
| No comparison with the peers | A fleet on busy CPUs would be named as a whole, and raise the alert on every node. |

## Result

Simulated, the node alone is named in 10 of 10 samples, with 3 and 9 lane nodes and in an idle cluster. It keeps its lanes, and is no longer named 2 s after the stops end.

On processes on a busy machine, a leader that stopped for 12 of every 20 ms was named in 14 of 14 samples, two of them for its disk. No other node was named, and none in the 14 samples before and after.
At 20 of every 30 ms it was named in 14 of 14 too, but there the busy CPUs had made it late enough for an ordinary degradation.

Only lane nodes measure this. A gateway or replica that stutters alone is not named.
