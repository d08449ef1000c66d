# From the acknowledgement to the result

## Problem

A gateway sent a busy session's results only with its next statuses, or after 2/5 of the failure timeout. At 1 million tx/s on one machine, a result
therefore followed its acknowledgement by one round at the median, and by 10 to 13 ms at p99. On separate machines the p99s were 45 to 170 ms apart, although
the median replica applied a posting before its bank had the acknowledgement.

## Design

The four sessions with the most statuses in a round get each answer at once. The others get one frame per round. While the replicas are prompt, it leaves
when the results arrive, and at most half a round after the summary. Otherwise it leaves with the summary. No result waits beyond the next flush.
