# One identity for a pacs.008 transfer

A transfer may have a `UETR`, a `TxId` and an `InstrId`, and a resend may gain, lose or change any of them. The cluster deduplicates one ID. Release 0.4.0 took the first reference present, so a
resend with another one was paid again, and another payment with a reused one got the first one's `ACSC`. [The manual](../docs/iso20022.md#resends) has the rules that replaced this.

Three things had to hold: concurrent submitters pay once, a file that 0.4.0 settled stays settled, and no node changes.

## Options

None but the last was built; each fails on a case that the tests now have.

| Option | Why not |
|---|---|
| One fixed element per bank | A bank's messages differ: SEPA has a `TxId`, cross-border ones often only a `UETR`. A bank that chose `TxId` would pay its old files again. |
| Prefer `TxId`, and look up the `UETR` | A resend that loses or changes its `TxId` is then paid again, which 0.4.0 prevented. A lookup by `UETR` would answer `not_seen`. |
| Look up the other references before sending | Two submitters both find nothing. Nothing records the `TxId` of a transfer that was paid under its `UETR`. |
| Reserve the other reference as an ID of its own | One transaction less, but a lookup of that `TxId` answers `cancelled` for a settled payment, on every interface. |
| A digest of the whole transfer in the memo | 0.4.0 would answer `AM05` for a file that this release has settled, and creditors would get another memo. |
| Claim all references at once, and let the lowest position win | `{TxId}` and `{TxId, UETR}` can each hold their own earliest claim, and both pay. |
| **Claim one kind of reference after the other, under derived IDs; keep the payment's bytes** | Chosen. It costs one transaction per reference. |

A claim describes its transfer completely, so a later version can finish the claims of a killed command. Without that, one crash would leave a resend pending for ever.

## What cannot be known

A transfer with the same `TxId` and content in next month's message is a resend or the next rent. `ACSC` may lose a payment and `RJCT` may cause a second one, so it is `PDNG` with the earlier position.
One changed attribute among `MsgId`, date and `UETR` counts as a resend, since each has an ordinary cause: a regenerated file, a date set at each send, a stamping gateway.

A transfer that 0.4.0 paid under its `UETR` left its `TxId` nowhere. The order is the same whichever `TxId` it had, so no reader can tell its resend without that `UETR` from an equal payment with another `TxId`.
The command therefore holds back both, if their accounts, amount and memo are equal. It reads the debit accounts' statements, and skips each payment that its claim precedes. Submitting the original file once more records the missing references,
which decides the case, and is an upgrade step.

The memo has the date, so the search is limited to transfers dated up to a day after the bank's first claim. Comparing across dates would hold back every recurring payment and read a week of statements in each command; a resend that changes
both its `UETR` and its date is therefore still paid. Another payment with the ID, amount and memo of an old one equals that file's repetition, which must get `ACSC`.

## Dated IDs

A bank with business dates has no permanent IDs, and a date may be at most 31 days ahead. A `UETR` is therefore claimed under the end of its 28-day period, and looked up in the other periods. One marker per period keeps that
to the periods in use. Searching the last seven days alone, as first proposed, misses a resend on the eighth and two concurrent ones; it remains for payments without claims.

## Wrong guesses

- The first version let a claim describe a payment only if it preceded that payment. A claim that a resend adds later then proved nothing, and a different payment with the same memo got `ACSC`. A failing case of the model test led to it.
  Claims now have a digest of the memo, so a later one counts if it fits the payment.
- Two transfers of one file can continue one earlier payment through different references. Both were `ACSC` at one position, although the control sum counted both.
- A model that attacked the first version found more. Against a payment without claims, an equal memo does not show equal banks or currencies. A bank's `BIC/NUMBER` row outranked its branch's own row. An expired ID counted as never seen,
  a copy that ended before its first transfer was `RJCT`, and so was a regenerated resend with a new acceptance time. `cancel` missed the claims of an ID's other dates and spellings.
- A `TxId` was first taken for good, which refused banks whose counter restarts beside new `UETR`s. Ignoring the holder is not enough: the new transfer's resend with another `UETR` would be paid twice.
  It now claims its `TxId` together with its memo instead.
- A cancelled ID whose reference is claimed later is refused by `lookup`. Ignoring that claim was tried and undone: a settled transfer can gain the reference, and would then read as `cancelled`.
  The submitter now [records that the claim leads to no payment](bugs/late-pacs008-hides-cancellation.md).
- Every version claimed its references, also one that was then held back. Later versions followed that claim to an ID without a payment. The checks that can hold a version back
  [now precede its claims](bugs/pending-resend-claims-references.md).

## Cost

A transfer takes one claim per reference, of about 200 bytes, and one lookup for each reference that is not its ID. A dated `UETR` takes up to 14 more lookups, and one per other period in use.

`submit` before and after, alternately, three runs each, in seconds. Release builds, the later one without link-time optimization. The command and a six-node cluster shared 3 cores of a machine that was otherwise overloaded.

| Transfers | References | Run | Before | After |
|--:|---|---|---|---|
| 1 | `TxId` | First | 0.09 to 0.13 | 0.14 to 0.16 |
| 1 | All three | First | 0.11 to 0.12 | 0.23 to 0.25 |
| 200,000 | `TxId` | `--check` | 1.2 to 1.7 | 1.7 to 2.2 |
| 200,000 | `TxId` | First | 1.9 to 2.8 | 3.9 to 4.4 |
| 200,000 | All three | First | 1.8 to 2.6 | 9.9 to 12.0 |
| 200,000 | All three | Repeated at once | 1.9 to 2.6 | 11.6 to 22.3; up to 59 in an earlier series |

Peak memory for 200,000 transfers rose from at most 202 MiB to 272 MiB. The repeated run probably suffers because gateways charge more for an ID that is over 6 s old, which the shorter run before never reached; that was not confirmed.
The first version of the parser took 5 s for `--check`, over half of it in comparisons with an empty prefix.

### With markers and concurrent groups

A transfer now also takes one [marker](bugs/instruction-id-not-recognized.md) each for an `InstrId` and an `EndToEndId`. Profiles of the first version showed three costs:

| Cost | Change |
|---|---|
| The rate limit of lookups has a burst of only 100 ms, so 400,000 lookups took 4 s in which nothing was submitted | Three groups of 16,384 transfers are resolved at once. |
| Copies of claims, checks of the `UETR`'s form and hex digits took much of the command's CPU time | Claims are shared, and an unchanged version builds each ID once. |
| The nodes' CPU time, about 7 µs per transaction | None. With all references, a transfer was four transactions and is now six. |

Three alternating runs, in seconds, of release builds. The command and six nodes shared 2 cores of a machine with a load average of 40 to 100, and the first runs of a pacs.008 saturated them. The changes were not timed singly.

| Input | 0.4.0 | Claims | Claims and markers |
|---|---|---|---|
| 200,000 transfers with `TxId` and `EndToEndId` | 6.1, 4.2, 4.6 | 6.3, 6.0, 5.0 | 8.0, 4.9, 6.5 |
| The same with all references | 8.4, 5.3, 5.7 | 13.0, 11.2, 11.3 | 13.2, 10.2, 13.6 |
| That file again | 8.9, 6.0, 6.0 | 13.7, 13.0, 15.0 | 9.9, 10.4, 11.7 |
| `cancel` of 50,000 IDs | 0.9, 0.7, 0.7 | 4.2, 3.9, 3.8 | 2.1, 2.2, 2.1 |

So the markers use up what the first submission has gained. `cancel` is at the limit of its 200,000 lookups at the default `look_ups_per_s`. Fewer transactions would need a lane that reserves several IDs in one.

## Refusals that remain

A model testing the claims found this. It pays nothing twice, and has no test.

With discarded history, a claim has no payload to compare, and counts as ambiguous. `lookup --file` of the unchanged file then has no status, although `submit` and `cancel` give it. If the settled transfer had only an
`InstrId`, another payment of that day with that `InstrId` stays `PDNG`.
