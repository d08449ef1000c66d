# `restore --to-position` kept an ID policy from after that position

- **Found by** a model testing the backups.
- **Symptom.** A restore to the last position kept a policy that was set seconds after it, so a bank's undated IDs stayed `invalid`.
- **Cause.** Without a transaction to discard, the command took the policies and the horizon from the head, a later segment without transactions.
- **Fix.** With `--to-position` it always takes them from the segment that holds that position.
- **Test.** `restore_to_the_last_position_drops_a_later_id_policy`.
- **Limit.** A segment has the policies that its writer knew when it wrote it. That is about a second after its last transaction, and later after an outage of the store.
