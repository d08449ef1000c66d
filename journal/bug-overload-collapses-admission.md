# Overload with one fault stops delivery for seconds

**Open.** A model testing overload showed each case on `7601c1c2`, before [the measured queues](measured-queues.md) and [the egress budget](egress-budget.md). They have not been measured on an idle machine since.

| Trigger | What happened |
|---|---|
| The disks limit the throughput, the banks offer 2.5 times that, and one lane node restarts | Timeouts made the gateways' windows grow. Gaps of 3 to 9 s recurred for 30 s, in 10 of 12 runs. |
| 900 banks offer 1.6 times the disks' rate, in payloads of 32 KB | Their least windows together exceeded the total one. Gaps were 3.8 to 5.1 s. |
| Under 24 MB/s, the link of one of three lane nodes falls to 0.5 MB/s | It was elected again, and nothing was applied for 3.9 to 6.4 s, in 5 of 9 trials. |

The planned fix replaces the total window with credit from each leader, and the rules for moving leaders with one.
