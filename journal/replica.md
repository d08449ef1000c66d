# How a replica reads the lanes

## Problem

A replica needs every entry of every lane, promptly when live and fast when replaying, from members
that may pause, lag or hold a tail that is later overwritten. It must not make any peer buffer for it.

## Choices

These were reasoned about and checked in the virtual-time scenarios; only the credit was measured.

**Fetch before commit.** Members send entries at once, and the replica holds them until a committed
ID equals the chain hash of one. Waiting for the member to learn the commit would add the leader's
announcement to every result.

**Silence is an unanswered request.** A plain timeout on entries also fires when a lane has no leader
or no credit, and then moves the lane to a member that has nothing to send either. So after half the
failure timeout the replica sends a request, which a live source answers at once. The detector's clock
advances by at most a quarter of the timeout per pass, so the replica's own pause cannot expire it.

**Lag is a gap that does not shrink.** The age of the oldest missing entry cannot tell a replay from
a member that is 200 ms late. Over a window that grows with the gap, a replay gains on the frontier and
the late member does not. A diverged tail is the case of no progress, and needs no rule of its own.
Leaving at the first mismatch was rejected: the member usually rewinds sooner than another region answers.

**Return by probe.** The replica asks the nearer member for the frontier entry alone, with one byte of
credit. A trial subscription would double the lane's traffic.

**Skips hold credit until the merge passes them.** If they were freed at commit, a nearly idle lane
would run to the head during a replay, and each of its small batches would keep a frame of skips alive.

**Tails are cursors.** They read the last 32 MiB of applied batches, and open a stream of their own only
when behind those. A stream for every live tail would multiply the replica's network traffic.

## Credit: what failed

The first version had one limit, 4 MiB per lane at 64 lanes. It passed every scenario in virtual time,
whose network has no queue limit. With real processes a replay logged feed restarts: one node was the
source of all 64 lanes, queued up to 256 MiB, and its transport dropped what exceeded 128 MiB. Each
drop discarded all that the lane had in flight.

A smaller credit would fix that, but also limit how much a busy lane can fetch while its round is
incomplete. There are now two limits: what a lane may hold, and what may be in flight (64 MiB in all).

Replay of 3.0 million transactions of 250 bytes by a restarted replica process, from process start
until its status shows the head, alternating the versions. One source node with 64 lanes, loopback TLS,
history mostly beyond the source's cache, a state machine that only returns results, no audit files,
mimalloc. Taken on a busy 32-core AMD EPYC virtual machine (load average 14), with a one-off harness.

| Version | Time, s | Million tx/s | Feed restarts | Needless failovers | Peak RSS, MiB |
|---|---|---|---|---|---|
| One limit | 1.53, 1.39, 1.45 | 2.0 to 2.2 | 26, 148, 119 | 0, 7, 0 | 271 to 381 |
| Two limits | 0.83, 0.77, 0.74 | 3.6 to 4.1 | 0 | 0 | 169 |

With two limits the replica used 0.72 to 0.84 s of CPU per replay, so its one thread is the limit; it
also receives and decrypts. An operator's tail of the same history, run once, took 0.98 s.
