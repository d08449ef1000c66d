# An upgrade's comparison of IDs waits for every member

## Problem

An index of 0.1.0 or 0.2.0 may hold trimmed IDs under a [wrong key](bugs/wrong-id-hash-key.md), so a member compares them with its peers' before it admits anything. It gave
up on a peer after 2 s, and left the rest to a second comparison in the background. If only that peer had an ID under the right key, a retry was paid twice meanwhile.

## Options

| Option | Verdict |
|---|---|
| Wait for a majority | Two members can have had the same wrong key, which is the failing case. |
| Admit only IDs that are known to be new | An opaque ID does not show its age. |
| Also wait for former members that the cluster file still lists | One that left long ago never holds the range, and `node remove` waits for the comparison. |
| **Wait for every listed member** | Chosen. The timeout and the second comparison are deleted. |

A lost member needs no new command. After `node replace` or `lane move`, its successor copies the IDs from the others and can then answer them, so their comparisons end. An index of
0.3.0 may still hold a background comparison; it now counts as an ordinary one.

`status` derives the cause from what nodes already report: a leader that lacks IDs, and a member that does not answer. It cannot tell a comparison from a copy, so its text covers both. Such a
cluster is no longer healthy.

## Cost

A trimmed lane of 0.1.0 or 0.2.0 admits nothing after the upgrade until all of its members run. So does one that 0.3.0 left with an unfinished background comparison. With all members
present, the upgrade reads the IDs once instead of twice. `id_backfill.rs` and the ID index lose 30 lines, and `status` gains 30.

On processes, 0.2.0 trimmed three lanes and was upgraded without one member. 100 new IDs were not admitted, and `status` named the member. Retries whose records the leader had were answered. After `node replace`, the cluster was ready in 2 to 9 s, on a busy machine.

## What remains

An operator who replaces the only member with the right key, or moves the lane away from it during the comparison, discards those IDs. If all members had the same wrong key and no batch is retained, no lane node can tell.
