# Model checking the consensus core

## Problem

The election, the marks and the handling of lost disks differ from Raft, so its proofs do not carry over.
A separate specification would check rules that the code might not follow. `Member` and `CommitLearner`
have no clock and no I/O, so the model runs them as they are. Current figures are in
[the model runs](runs/model.md); those here were taken on a busy machine.

## Bugs found

All three were in the return from a copied disk. The rule was: wait for all peers, then adopt their highest
term, and their highest log end as a vote floor, because "each term that it voted in, and each entry that
it helped to commit, is known to some peer". That is false for whatever is in flight. Reading the code
suggested all three. The model produced the first two on the old code, and the third once its fix was removed.

1. **A vote in flight.** C pushes its vote to B and is restored before B receives it. Both peers state the
   old term, so C confirms A's next batch, which commits. The vote then elects B without that batch.
   Found within 1,532 states. *Fix:* C moves 1,000 elections past its peers' term. One would cover a pushed
   vote, but candidates that crash before their sync can each add another.
2. **An entry in flight.** C syncs A's batch, publishes its mark and is restored. B answers before the
   batch reaches it; A loses it in a power cut and then answers. B's mark and C's forgotten one commit it,
   and A and C elect a leader without it. Found within 802,547 states. *Fix:* C records the peers' term as
   *forgotten*. For a log that ends in or before that term, its vote counts only if all voters vote.
3. **The first election.** If the peers are in term 0, C must not move on, or every first start would need
   a unanimous election. But a candidate could request C's vote and lose its own term in a crash.
   *Fix:* a candidate whose disk holds no term syncs before it requests votes.

Other fixes for the second bug were rejected by reasoning. A floor above the whole forgotten term blocks a
lane for good once a majority of its disks are copies, as after moving a cluster. Making every peer enter a
new term before it answers needs a second phase in the disk check. The chosen rule costs one election when
a copy returns; if another member fails during that election, the lane waits for it.

The adopted log end became redundant and was removed. It could also have come from a leader's unsynced
tail, which no log might ever reach again.

## What made the search feasible

- One budget for everything is too large: 1 batch, 2 suspicions, 1 campaign and asynchronous syncs did not
  finish in 40 s on one core. The same without the campaign has 111,295 states, and with immediate syncs
  33,465. Hence one configuration per concern.
- Learners are searched separately, per set of marks, instead of being interleaved with the members.
- With five members, 1 batch and 3 suspicions did not finish in 40 s on one core even with only the latest
  marks. Without rewinds it has 2,761,159 states.

## Mistakes in the model

- Coverage events were first left out of a state's hash. An event was then lost whenever another path
  reached the state first, so `SkipBeatsBatch` went missing in a configuration that has it.
- Useless steps first returned no next state. `stateright` 0.31 records such attempts in a simulation's
  path, and runs of 100,000 steps did not finish in 12 s. With the steps filtered from the action list, and
  a chooser that favours deliveries, one takes 1.6 s.
- Breaking the rule of Raft's figure 8 went unnoticed at first, in 30 s of random executions too. A new
  leader sent the old entry and its own skip in one append, so no follower confirmed the old one alone.
  With one entry per append, as for large batches, `four_terms` catches it within 44,614 states.
- Ignoring a sync token's truncation count broke no global property within 968,335 states. A direct check
  of the synced index against the disk catches it within 1,516.
- Changing voters before a commit in the leader's term is still caught by no configuration. A fork needs two
  different changes of one membership, so at least two wipes and several elections.
