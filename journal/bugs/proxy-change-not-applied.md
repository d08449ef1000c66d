# `node wait` confirmed a change of `proxy` that open links ignored

- **Found by** a review of every key of the cluster file, after [the same fault of `rtt_ms`](round-trips-not-adopted.md).
- **Symptom.** Links kept using the earlier proxy, or none, until they failed.
- **Cause.** Only a dial read the key. Nothing forced a key to be either applied or listed for a restart.
- **Fix.** A link whose proxy changes dials a second connection and switches, as for a new certificate. `restore_startup_keys` destructures the file without `..`, so a new key
  does not compile until it is classified. The review found no other key that is neither applied nor listed.
- **Test.** `open_link_moves_to_a_new_proxy` in `transport`. `each_changed_key_is_refused_applied_or_named_for_a_restart` in `protocol` changes each value of a file in turn.
- **Cost.** None.
