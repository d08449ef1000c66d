# Verifying entries before they are synced

## Problem

An entry's content checksum was verified only by replicas. A test that changed the batch of a queued append showed that both followers
synced it and that it committed. Every replica then rejects such an entry for ever. The log's own checksum does not help: it is computed
from the same corrupt bytes.

## Options

| Option | Verdict |
|---|---|
| Verify only in the log's writer, off the consensus thread | Not enough. One flipped bit in the leader would stop both followers. |
| Verify only on receipt | Not enough. The leader's own copy counts towards the majority, and a lane with one member receives nothing. It would also resend the same bytes for ever, and could win every election with them. |
| After each rejection, the leader verifies its cache | Probes are rejected too, and a cache has up to 12 MiB per lane. Not built. |
| Verify on receipt and in the writer; the receiver names the entry, and a sender whose copy is corrupt exits | Chosen |

A message is verified whole before any of it is merged, so a vote's tail never leaves a candidate's log half replaced. The writer verifies
after it has copied the record, so the stored checksum covers verified bytes.

## Limit

A bit that flips in the leader before it computes the checksum is not detected. [Another checksum](bugs/gateway-bit-flip.md) covers the gateway.
