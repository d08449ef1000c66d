# Random runs with a persistent fault

The random runs healed every fault before they checked progress, so they missed each stall that lasts only as long as its fault. Two seeds in seven now have a phase that keeps one fault,
and requires progress before and after a further crash (`crates/simulator/src/random_run/persistent_fault.rs`).

| Code | Seeds | Runs with the phase | Failed |
|---|---|--:|--:|
| `f292438` | 0 to 999 | 286 | 22, all in this phase: 17 with a cut, 5 without |
| `da356ec`, with commits stated in marks | 0 to 399 | 400 | 7 |
| With the hand-over by regions, and outages for a missing leader | 0 to 3,999 | 4,000 | 15, each a gateway without replicas |
| With [all fixes](bugs/cut-strands-bank.md) | 0 to 9,999 | 2,858 | 0 |

A run with the phase has about a quarter more events, so the sample takes about 8% longer.

## Decisions

- **Who must progress.** A cut separates two sets of hosts, so the hosts without either set are fully connected. Such a component needs a gateway, an aggregator, and one member of each
  lane's connected majority. It need not hold that majority, nor the leader. A one-way cut counts as a cut in both directions.
- **15 s instead of 2.** P4 covers neither cuts nor syncs of 640 ms. The phase looks for stalls; scenarios bound the time of single cases.
- **At most 30 small postings per second.** With syncs of 640 ms on a lane's majority and 300 postings of 1 kB per second, the order advanced, but a probe waited over 15 s behind its bank's backlog.
  Admission takes the latency for a queue, and can lower a gateway's window to 32 KiB. That loss of throughput is not fixed.
