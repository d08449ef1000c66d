# The merge: marks, aggregators and positions

## Problem

An acknowledgement needs a dense global position, so it needs every lane's committed entry for the
round. With round trips of 30, 50 and 80 ms, waiting for each leader to announce its commit costs 90,
75 and 70 ms by region (arithmetic). Learning from the members' marks costs 40, 30 and 50 ms. The first
cluster run, `smoke.toml` at 20,000 tx/s on a busy machine, had medians of 46.9, 37.6 and 57.7 ms: that
limit plus about 7 ms for the round, the sync and local hops.

The options below were compared by reasoning unless a figure is given.

## How an aggregator trusts a header

- *A chain hash on every header, skips included.* This was the starting design. It sends 38,400 headers
  a second to each aggregator even when idle, and needs a suffix of headers per member.
- *One view per term (chosen).* A mark exists only for an entry of the member's current term, and all
  logs that end in one term are prefixes of one leader's log. So the headers that arrive with marks of
  one term describe one log, and a newer term simply replaces the view. Skips need no header: the
  mark's round closes the lane. A batch is identified by (term, index). Replicas, which receive entries
  by another path, still verify chain hashes against the summary's frontier.

Members send the same delta to all aggregators and keep no state per aggregator. An aggregator that
sees a gap asks for the missing headers.

Members send to the aggregators of all regions directly. Relaying through the regional aggregator adds
a hop and, with nine nodes, more messages than it saves. That changes with hundreds of lane nodes.

## Where positions are stored

A duplicate must return its original position, years later, from any member. But a position is not
known when its batch is appended.

- *Index (round, offset) and keep a table of round positions.* Every lane node would have to store a
  row for every round for ever, and fetch missed rows from somewhere after a restart.
- *Let the leader write positions into later entries of the same log (chosen).* It costs about 20 bytes
  per batch. The ID index becomes a function of the log, holds only final records, and needs no deletes.
  The same field gives the checkpoint for a cold start.

The first plan for a cold start had the aggregator read old headers from the members' disks. The floor
removed that path: aggregators publish the oldest checkpoint of any lane, leaders log it, and members
keep batch headers after it in memory. A new, restarted or lagging aggregator then does the same thing,
which is to jump to the floor.

## Who turns a verdict into an acknowledgement

- *The leader.* The gateway would be a plain router. But after east's lanes fail over to west, an east
  bank would wait 130 ms instead of 80 (arithmetic), and a leader that pauses after its batch commits
  would hold back acknowledgements that are already decided.
- *The gateway (chosen).* The leader names the entry and offset at admission, and the gateway matches
  it against summaries.

The gateway keeps no payloads and never retries. The client must be able to resend anyway, and it is a
local hop away, so the retry logic exists once.

## Replicas do not use the summary's slots

A replica could apply exactly the batches that summaries list. But aggregators keep about a second of
history, so replay would need a second merge path. Replicas instead run the same `Merger` on committed
entries, live and in replay, and use summaries only as proof of commit and as a cross-check of positions.
