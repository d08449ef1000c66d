# Replicas that knew of a difference kept serving

- **Found by** a model reading the documented limits against the promises, and by a model testing the core with a flipped bit in memory.
- **Symptom.** Of two replicas with different hashes, or of three with one down, the wrong one gave balances, results and tails for as long as it ran. While its opponent was paused, it also became a donor:
  an empty replica copied its state, and the two halted the correct one.
- **Cause.** Only a majority against a replica had an effect on its clients, and a tie was forgotten with the next comparison, even if no peer answered.
- **Fix.** A tie suspends results, queries and tails, besides offers, archiving and trimming. It ends when a majority that includes a peer agrees at or after its position, when a peer's snapshot replaces the state, or when no peer is left in the cluster file. Silence of the differing peer does not end it.
- **Tests.** `replicas_serve_nothing_until_their_difference_is_resolved` in `replica-core`; `two_replicas_that_differ_answer_no_query` on processes.
- **Cost.** The correct replica of a tie serves nothing either, so no client gets results until a third opinion arrives.
- **Continued in** [ties and copies](ties-and-copies.md).
