# IDs that are scoped by a business date

## Problem

Only UUIDv7 IDs could expire. A bank's end-to-end references, trace numbers and UUIDv4s stayed for ever, at 40 bytes on each member: the disks of the sized fleet fill in 13 days at the peak.
The options were compared by argument; only the chosen ones were built.

## Where the date travels

| Option | Verdict |
|---|---|
| A field of the record | A new format of batches, columns, the WAL, the archive, statements and two wire versions, and old clients could not read a tail. |
| In the payload | Lookups have no payload, and a lane must not parse one. |
| Text in the ID, `2026-03-31/pay-1` | Needs no change to any interface. But earlier releases have ordered such IDs without an hour in their records, and a lookup skips the runs that lack its hour: a retry would be paid again. It also takes 11 of the 64 bytes. |
| An ID longer than 65 bytes, which no release has accepted | Exactly disjoint, but a UUID would be padded by 50 bytes: 20% of a transaction. |
| **An 8-byte marker and 2 bytes of days before the ID** | No format changes. A random binary ID has the marker with a probability of 2⁻⁶⁴, once in 390,000 years at the peak, and is then refused. 6 bytes would make that once in 6 years. |

The hour in the record's payload hash is the date's last, so the horizon, the purge and the skipping of runs are those of UUIDv7, unchanged.

## A retry across the opt-in

A bank's new software adds the date to its whole outbox, including payments that its old software has already sent. With the date in the key, those are new IDs.

| Option | Verdict |
|---|---|
| Tell banks not to | A warning is no fix. |
| Leave the date out of the key | The ID is not scoped: daily sequence numbers conflict. Whether an expired ID is free again would depend on when a member purges. |
| A policy with a first date in the future | A payment that is sent early without its date and retried with it is still paid twice. |
| Look up the undated key only for dates near the opt-in | Saves the second lookup, but an old file with a new date column is paid twice, and the ID thread needs the policies. |
| **Always look up both keys, in one lane** | The router hashes the ID without its date. |

The reverse, a retry that loses its date, cannot be looked up, since it could be under any date. So a new undated ID is refused from the policy's entry on, and there is no opting out.
For the same reason a date without the policy is refused instead of accepted.

## What I got wrong first

- **One policy per client.** Two concurrent commands could leave `uuid-v7` in one lane and `business-date` in another. A restore merges the lanes' policies, and the first would win everywhere. Policies are now a set, whose
  union has no order. That in turn needs a rule: a dated ID is `too_old` if its undated form has expired as a UUIDv7.
- **The archive has the policy.** It learns policies from the lanes' replies to retention reports, so a segment could hold a dated ID before its policy. For UUIDv7 that is harmless. Here the restored
  cluster would accept the retry without its date. The writer now adds the policy of each dated ID that it reads.
- **`not_seen` is true for a lookup without the date.** It is, literally, and it invites the bank to pay again under a new ID. The lookup fails instead, with an error that old clients can decode.
- **Only answers carry refusals.** A gateway's status counts them by variant, and `lanecast status` of 0.3.0 decodes that. They count as `invalid_id`.
- **The field is `business_date`.** `interest_run` has that one.
- **`submit --id-date`.** `--id-date $(date +%F)` pays a whole file again after midnight. Only `lookup` has the flag.
- An operator's dated ID of 55 bytes has the length that marks a control record.
- The simulator's dated bank first had the number 20, which the measured scenarios give to an ordinary bank. I had run only the seeds and the scenarios near the change.

## Cost

An undated transaction pays a comparison of 8 bytes at each stage that reads its ID, and a binary search in the policies. A dated one has 10 more bytes, and a second pair of hashes and lookups.

At 150,000 tx/s for 15 s (3 lane nodes, 12 lanes, 4 cores of a busy machine, data in memory, 250 bytes including the ID), the lane nodes took 1.16, 1.17 and 1.21 cores without dates, and 1.20, 1.16 and 1.21 with them, in alternate runs.
That index is small and has no undated runs. The second lookup against a large undated history was not measured; the index keeps the filters of such runs for it.

## Checks

In 3 of 13 seeds, a bank gets its policies lane by lane under faults, and repeats its IDs with a date added, removed or changed. 1,600 seeds pass; 359 answered a dated retry with its undated position, and 216 refused a missing date.

| Rule removed | Fails |
|---|---|
| The lookup without the date (the planted bug `dated-retry-ordered-again`) | 2 of the first 3 such seeds, and 3 scenarios |
| The same among the pending IDs only | The scenario with a retry around the policy's commit |
| The writer's policies | The scenario in which no lane's report arrives |

By hand, a client of 0.3.0 got `duplicate` for its earlier ID and `invalid` for a new one, although with the text about an ID's length. Its `lookup` named the cause, and its `tail` and `status` worked.
