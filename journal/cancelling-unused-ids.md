# Telling a lost payment from a wrong ID

A cancellation exists for an ID that is unused because its payment never arrived. A wrong ID is unused too, and was confirmed as `cancelled` while the payment stood. Six reproductions
showed that, with a trimmed or truncated ID, another date, another client, and the `TxId` of a transfer that has a `UETR`.

| Option | Outcome |
|---|---|
| Require a flag for each unused ID | Rejected. Every real cancellation would carry it, so it adds no information, and it breaks every program. |
| Take only whole payments, and search the statements for the same accounts and amount | Rejected. Equal payments are common, and a bank that has only its IDs could not cancel. |
| Let the lane search all dates of an ID | Rejected. The index is keyed by a hash that includes the date, so it needs a new format or as many reads. |
| Cancel every spelling and date | Rejected. It blocks up to 125 IDs that may belong to other payments. |
| Search every padded width of an ID | Rejected for up to 126 more lookups per ID. The padding was lost in the command's own reader, which now refuses or keeps it. |
| **Never alter an ID in the reader, and look up the similar IDs first** | Chosen. It needs no new message, so it works against release 0.4.0. |

One similar ID fails the whole call: a wrong date or client probably applies to the other IDs too. Only a posted or pending transaction counts, so a rejected or cancelled neighbour blocks nothing.
An inconclusive lookup cancels nothing. Claims of pacs.008 references are searched again afterwards, since a transfer claims first and then looks for a cancellation.

The library's lookups do not search other dates. A bank that reuses IDs each day needs `not_seen` for its recovery, and it would take 63 times as many lookups.

## Cost

One local cluster on 3 shared CPUs, three alternating runs. The new command is a development build and the old one a release build, so the ratios are upper bounds.

| `lanecast cancel` of unused IDs | Before | After |
|---|--:|--:|
| 1 | 0.05 to 0.11 s | 0.11 to 0.20 s |
| 50,000 | 0.63 to 0.86 s | 2.89 to 3.18 s |
| 5,000 with a date | 0.13 to 0.15 s | 4.07 to 4.20 s |

The last two are near the default `look_ups_per_s`, of which they need 6 and 68 per ID.

## Second design

| Change | Why |
|---|---|
| Markers of `InstrId`, `EndToEndId` and `MsgId` | A pacs.002 shows all three, and each was confirmed as `cancelled` beside its settled transfer. |
| One marker per bank and claim period says that it has any claim | A bank without pacs.008 then looks up none: 4 lookups per ID instead of 7, or 13 with the new markers. |
| Steps of 32,768 IDs instead of 4,096 lookups | Each request waits for a round. Small steps took 4.0 s for 50,000 IDs, with 0.3 s of CPU time. |
| The first ten unused IDs share a search of 4,096 earlier days | The date is usually one argument of the call, so a few IDs show a wrong one. All dates since 1970 would take 21,000 lookups per ID. |
| Rejected: refuse every bare ID of a bank that has submitted a pacs.008 | It needs no marker per transfer and catches typing errors, but such a bank could no longer cancel a lost `TxId`. |
| Rejected: search the IDs with one other character | With counters, every lost ID has a posted neighbour. |

The times are in [the entry on pacs.008](pacs008-identity.md#cost).

## What no search finds

Take a bank whose `pay-121` is posted. If its `pay-112` was lost, `cancel pay-112` must answer `cancelled`. If it has mistyped `pay-121`, the order and the call are the same, so any refusal also refuses every program that
cancels a lost ID. The same holds for another bank's bare ID, the other references of a transfer that 0.4.0 settled, the `EndToEndId` of a transfer that arrives later, and a similar ID that is in flight, has expired, or is beyond the searched dates.
The answer names the ID that was used up, and the command's summary names the client.

The manual and the interfaces' texts therefore promise only that this client never posts under this exact ID. `mistyped_id_of_a_posted_transaction_is_not_cancelled` is
expected to fail. Refusing beside an expired similar ID was rejected by reasoning: with a retention below 31 days, every dated ID has one.
