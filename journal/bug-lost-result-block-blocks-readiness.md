# One lost block of results kept all replicas not ready

- **Found by** a model testing the operator's procedures.
- **Symptom.** With `history = "discard"`, the only copy of a result block was damaged. No replica was ready, and `status` said that no result was served, although all others were. Trimming stopped too.
- **Cause.** Readiness and the retention reports counted every missing block, also [one that is lost for good](bug-lost-result-blocks.md).
- **Fix.** Blocks no longer count once their recomputation has failed, and every peer has answered in one cycle that it lacks all of them. A silent peer does not suffice, so a replica of another
  state machine now answers too. The replica logs the loss, and continues to ask.
- **Tests.** `replica_is_ready_without_a_result_block_that_no_source_has` and `lost_block_does_not_stop_trimming_and_hides_no_block_that_a_silent_peer_has`.
- **Cost.** As with missing statements, only the log and the affected requests show the loss. `status` would need a field that the clients of 0.2.0 cannot decode. After a restart, all peers must answer again.
