# A replica never catches up from members with slow disks

**Found by** seed 953 of the simulator.

**How it showed.** With one member stopped, no log cache and slow disks on the others, a replica advanced by 0.5 s of the order in every 1.15 s.

**Cause.** A lane's window is 48 entries plus what the replica consumed in two periods of 160 ms. Each read took longer, so the window never grew.

**Fix.** In a backlog, a period lasts until something is consumed. The limits on bytes are unchanged. Applying that at the head too failed `constant_delay_of_two_members_delays_only_their_lanes`.

**Test.** That seed, which fails without the fix. It has no test of its own.
