# IDs expire only by a client's policy

## Problem

Expiry judged an ID by its form. One in 10,000 random 16-byte IDs [reads as an old UUIDv7](bugs/random-id-expires.md), and was refused for ever. The argument that no fix exists
holds only for records that are already dropped.

## Where the policy is

| Option | Verdict |
|---|---|
| The cluster file | Nodes reload it at different times and restart with old copies. One would drop a record whose ID another admits. |
| The certificate | A bank has two during a rotation, and followers never see it. |
| **The lane's log, beside the horizon** | The argument for the horizon covers it unchanged: drop by what is committed, refuse by what is logged. |

Policies only accumulate. Removing one would need a horizon per client in the purge, and a record does not name its client. A later policy, such as IDs scoped by a business date, is another
variant of `IdPolicy`; it also has to supply the hour in `hash_transaction`.

## How the index knows

The hard part is the records of earlier releases. Each one that looks like a UUIDv7 has the flag in its payload hash, whoever sent it. A later horizon must not drop it, because its client may be opaque.

| Option | Verdict |
|---|---|
| Set the payload hash's flag only under a policy | The first idea. Old flagged records still need telling apart. Lookups select runs by the hour, and retries compare the hash, so both would depend on when the ID was ordered. |
| A position below which nothing is dropped | Solves only the first of those, and is more state to agree on. |
| Part of the client ID in the record | Collisions drop the records of opaque clients. |
| **The top bit of the position: `can_expire`** | Old records lack it. Hashes, lookups and the record's size on disk are unchanged. |

The bit follows from the log up to the entry that states the record's position, so all members have equal records. The horizon of an earlier release stays as `universal_horizon`: it refuses
for all clients, drops nothing more, and never rises.

Entries are hashed over their bytes, so the old field keeps its encoding, and the value `u64::MAX` announces the new ones. The WAL and the index's manifest have version 4, as do archive segments that hold a policy.

## Cost

- Records from before a client's policy, including all of earlier releases, are never dropped. A run that an earlier release marked for a purge is rewritten once to no effect.
- A scheduled `expire-ids` expires nothing after the upgrade until the operator sets policies. It says so, and exits with 0.
- A decoded record with its key has 48 bytes instead of 32. The effect on flushes and merges was not measured.
- With a horizon, each admission makes a binary search in the policies. Availability is unchanged.

## Checks

400 new seeds pass; 83 of them purged records and 85 refused a retry. On processes, data of 0.2.0 with a horizon and a trimmed log was upgraded. Its 3,000 IDs below that horizon stayed `too_old`.
3,000 later UUIDv7 IDs stayed duplicates after a new horizon had passed them, and became `too_old` once their bank had a policy.
