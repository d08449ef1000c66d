# Scrubbing the results

## Problem

With `history = "discard"`, the results before the [base](base-snapshots.md) exist only in each replica's `replica/results`. They were read back once, and then only
when a client asked. Statements had a daily scrub, a check of their files at a start, and a verification before `node remove`; results had none of the three.
Two scripts in `reproductions/operations/` lost acknowledged results on real processes:

| Script | Trigger | Before |
|---|---|---|
| `results_lost_in_turn.py` | The file is deleted on one replica after another, each time after `status` is ready again | All 20,000 results lost. The manifest's block count was trusted, and the next write left a hole. |
| `removal_loses_results.py` | One block is damaged on two replicas, and `node remove` takes the third | 1,145 results lost |

## Design

- A start counts the blocks beyond the end of the file as missing, under every policy. The replica is not ready until it has them again.
- With `"discard"`, each replica reads all blocks at 16 MiB/s after a start and then daily, in tasks of 1 MB on the snapshot thread. The existing backfill repairs what it finds.
- `node remove` sends `ScrubResults`, which starts a pass without a rate limit, and polls the number of blocks that are unread or missing.

## Options

These were compared on paper, not built.

| Option | Why not |
|---|---|
| Not ready until the first pass has ended | A restart would take as long as a read of the whole file, which is never trimmed |
| The operator's `Snapshot` request also scrubs | No new message, but `lanecast snapshot` and its 120 s in `node remove` would depend on the file's length |
| A scrub under `"keep"` and `"archive"` | The ledger's results can be recomputed there |
| Evicting the page cache before each read | It would find a device that loses synced data, at one more device read per written byte. Not measured, so not done. |

## Cost and limits

One read of the file per start and per day; nothing on the path of a transaction. `node remove` takes one read of the file longer.
Damage within the file, as opposed to a short file, does not delay readiness until the scrub has reached it. The daily repetition has no test.
