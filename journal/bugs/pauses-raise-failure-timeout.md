# Earlier pauses raised the failure timeout beyond 2 s

**Found by** a model testing the core on processes.

**How it showed.** With `failure_timeout_ms = 1000`, two lane nodes were paused for 3.5 s in turn. A later kill stopped the order for 4.1 s instead of 1.0. With 600 it was 2.5 s, and 0.4.0 had 2.7. The default was not affected.

**Cause.** The gaps of two peers raised the timeout to at most 16 times the setting. Only the gaps of most peers were limited to 800 ms. A node's own receiving lateness added up to the setting once more.

**Fix.** No gap raises the timeout above 800 ms, and the receiving lateness adds at most 100 ms.

**Test.** `earlier_pauses_prolong_no_failover_with_a_long_failure_timeout`.

**Cost.** With a setting above 50 ms, a fleet whose stalls exceed 800 ms changes leaders instead of waiting.
