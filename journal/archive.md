# The archive

## Problem

Lanes may trim only what is stored elsewhere. At peak that is 390 MB/s, which must reach a directory or S3
without delaying apply, from whichever replica survives, as one chain.

## Shape of the objects

| Option | Why not, or why |
|---|---|
| One object per segment, created in sequence | One write at a time; see the first row below. Pipelining them is unsafe: a writer's segment N+1 can be created although its N lost the race. |
| Segments with identical bytes on all replicas | It needs no conditional write, but a state digest exists only where a replica sampled one, and a replica that catches up has none. Not built. |
| **Blocks named by content, and small segments created conditionally** | Blocks go up in parallel and cannot conflict. They also go up before the replicas have compared their results, so that wait holds no memory. It costs a second object per second, and unused blocks after a lost race. |

`archive_benchmark --pending-block-count N`, three runs each, alternating, on a shared 32-core AMD EPYC with a
load average of 30 to 43. SeaweedFS 4.18 ran on loopback and on the same disk.

| Blocks in flight | Directory, 1.07 GB | S3, 0.40 GB |
|---|---|---|
| 1 | 207, 124, 260 MB/s | 63, 64, 56 MB/s |
| 32 | 920, 997, 808 MB/s | 377, 304, 317 MB/s |

## Durability of a directory

`object_store` 0.14's `LocalFileSystem` syncs nothing by default. `with_fsync(true)` syncs the file, links or
renames it, and syncs its directory. That leaves a window: another replica can see a segment between the link
and the directory's sync, and the writer can die in it. A replica therefore syncs `segments` itself before it
reports a new head. No test cuts the power under an archive directory.

## Credentials

With no credentials in the environment, `AmazonS3Builder` asks the instance metadata service. The archive
refuses to open instead, unless `AWS_METADATA_ENDPOINT` is set.

## Tails

- Lanes come before the archive, so that a slow store delays no tail that the logs can serve.
- A tail's first frame is a heartbeat, which restarts the client's deadline. An error of the kind "try another
  replica" after it would loop for ever, so missing history has an error kind that the client counts.
- The oldest cursor that a replica knows may be trimmed already. It reads one round from it before it names
  that position as the earliest.
- Cursors were taken every 4 MiB and rebuilt by the replay. With snapshots there is no replay, and a quiet
  cluster had too few of them, so they are also taken every 64 rounds, and stored.
