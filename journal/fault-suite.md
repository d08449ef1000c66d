# The fault suite on real processes

The simulator cannot show that the real system calls give the durability that the protocol assumes.
`crates/lanecast/tests/faults` injects faults into real nodes under load. All figures here are from a
shared 32-core virtual machine with a load average of 20 to 50, so they are diagnoses, not benchmarks.

## Power loss

SIGKILL keeps the page cache, so each node gets an ext4 image on a loop device, and the fault is the
file system's shutdown ioctl without a flush. The node is stopped first, since a real power loss
shows it no I/O error to react to.

A destructor cannot unmount after SIGKILL of `bench`, and a private mount namespace would hide the
data directories from outside scripts. So each mount has a shell that waits for the end of a pipe and
then unmounts. Dropping the volume closes the same pipe, so there is one cleanup path, and a test kills
`bench` to exercise it.

The tests can fail. In a build without the log's sync and without the witnesses' frontier:

| Test | Outcome |
|---|---|
| Power loss of all nodes | Acknowledged positions never came back |
| Disk rolled back in place | The rolled-back node was elected |

A first design of the test for a crash between write and sync could not have failed: any later sync
of the segment also flushes the earlier write. The test now pauses the only peer, so that the node
writes nothing between its replay and the power loss, and compares the log's end before and after.

## Porcupine on 1.8 million calls

Porcupine caches one bit set of all operations per step, which is 390 GB here (derived). Partitioning
by ID is cheap but loses the order between IDs, which is the promise. Windows of positions keep it: a
read of the length at the first answer of any later window ties them together.

| Model | Whole history of `faults.toml` |
|---|---|
| Any `duplicate` or `unknown` call may append | Timeout after 60 s in one window |
| Only if no `ordered` call has that ID | Accepted in 8 s |

A `duplicate` must be able to append, because a client resends within one call. When porcupine tried a
retry as the original, it found the contradiction only after all subsets of the concurrent reads.

## Why `faults.toml` had a healthy p99 above 1 s

The first guess was the shared disk. A probe beside the run refuted it: its worst `fdatasync` took
16 ms, and its worst wake-up was 9 ms late. Latency by second showed that the whole tail was in the
first second, which is one of only 12 healthy seconds. A profile showed the load threads in P-384
arithmetic.

| Cause | Fix | p99 in the first second |
|---|---|---|
| | | 1,276 ms |
| rcgen's default curve is P-384; the docs said P-256 | P-256 keys | 440 to 630 ms; 2,800 ms once, at a load average of 52 |
| 1,800 clients connected at once, and the load began when each had its first connection | 32 banks per thread at a time | 142 ms; in three runs on a saturated machine, 1.0 to 1.3 times the next second |

Two smaller findings:

- After each leader fault, one to four postings took 1.15 s. On a new leader, the gateway gave up the
  attempts that it had sent, but not those still queued for the old leader. They now count too.
- The healthy p99.9 of the central region is above 4 s. Those postings were due just before their own
  region was cut off, and a posting belongs to the window of its due time.

## Why it has 155 to 218 leader changes

98 are needed: 49 lanes lose their leader, and each later returns home. Nearly all others are false
suspicions during a catch-up: when the wiped node, the isolated region or the wiped replica returns.

The link emulator was the first suspect, since it ran near its three threads' limit, but no pass of it
took 15 ms. Timing the lane thread found the cause in the product. A leader sends a returning follower
a window of 4 MiB for each of its 7 lanes in one iteration, which took 45 to 77 ms, mostly in
`Bus::send`. No heartbeat leaves meanwhile, and the timeout is 25 ms. The leader wins again at once, and
the delivery gap stayed below 430 ms.

One message of 1 MiB per follower and iteration was tried, and dropped: iterations still took 20 to
45 ms on the saturated machine, and false suspicions remained. This is open. It needs a byte budget for
catch-up that all lanes of a node share, measured on a quiet machine.
