# The consensus core

## Problem

One silent lane stalls the whole order, so takeover time is the product's tail latency. A Raft election
needs a randomized timeout and a round trip, and may split its vote. The `raft` and `openraft` crates
offer neither marks, skips nor a faster takeover, so the core is written here.

## Terms have owners

The first sketch was Raft with `voted_for`, plus votes that followers push to a successor. Each pushed
vote then needed rules about whom else the voter may vote for, and a restart needed a record of whether
the member had already led its term.

Putting the owner's node ID in the low bits of the term, as Paxos ballots and Viewstamped Replication's
views do, removed all of that. A vote is a promise to reject older terms, votes cannot split, the only
record is the term itself, and gateways read the leader from the term. A restarted member is a follower
in its stored term, so it cannot lead that term again.

A promise does not compare logs, so the comparison moves to the owner: a vote counts only once the
owner's log reaches the voter's, if need be by adopting the tail in the vote.

Two mistakes found while writing it:

- A more up-to-date log does not always contain the owner's committed entries. In the case of Raft's
  figure 8, the owner may know that an old entry is committed without holding the newer entry that
  committed it. Adoption now refuses to replace a committed entry, and that vote does not count.
- A sync that completes after a truncation can describe entries that have been replaced, and replaced
  back. Sync tokens carry a truncation count instead of an entry ID.

## The size of a pushed vote

Sending everything after the voter's commit index is about 600 kB per lane at peak (arithmetic), on a
connection that is otherwise idle. A leader sends each entry to all followers at once, so their logs
differ by an entry or two. A pushed vote carries the last four entries, at most 256 KiB. The successor
also requests votes, and those replies carry exactly what it lacks.

## No clock in the core

`Member` has no time: timeouts are calls from `Liveness`. That lets the model checker explore it as it
is, and keeps every timing rule out of the safety argument.

## Deduplication off the consensus thread

An ID look-up may read the disk, and heartbeats must not wait for it. Checking the filters inline and
deferring only the hits would be faster by two thread hops, but an ID could then move from the pending
set to the index between the look-up and its use. Instead all look-ups and inserts go through one
ordered queue, and an ID leaves the pending set when its insert completes. Every answer is then covered
by one of the two. It also means that a new leader's index is loaded by construction.

## First measurement

`smoke.toml`, busy machine, a leader killed at 20,000 tx/s: delivery gaps of 465 ms and 91 ms in the
first two runs. Between them, lane nodes began to keep connections to remote replicas open, so that a
replica's switch of source needs no handshake; other things changed too, so the gain is not attributed.
