# Open: a second disk fault during a catch-up stops a lane

**Found by** a [scripted scenario](failure-scenarios.md#a-second-data-fault-during-a-catch-up).

**How it shows.** Followers B and C lose their data, the second before the first votes again. The lane stops until `lane recover`, although leader A is intact.

**Cause.** The voters are still A and the lost incarnations of B and C, so A can commit no change of voters.

**Why no fix is safe.** Take a run X in which A is paused, B and C elect a leader and acknowledge entries, both lose their disks, and A resumes. Take a run Y in which B and C lose their disks at the start of that pause.
A, and the new B and C, have the same state in both. If they continue in Y, they assign acknowledged positions again in X, and no client is told. Aggregators and replicas tell X from Y only if
one that saw those entries answers, and no answer proves that none did. Continuing is therefore a [forced recovery](../docs/recovery.md#a-lost-majority), which starts an epoch, and which the operator must order.

Five members tolerate the second fault.

**Test.** `intact_leader_continues_after_a_second_disk_is_lost_during_a_catch_up` is expected to fail.
