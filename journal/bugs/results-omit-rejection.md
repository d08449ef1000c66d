# Results that had lost a rejection reported a success

- **Found by** the simulator's mutations of messages. On real processes it needs damaged memory.
- **Cause.** A replica lists only the rejections, and a gateway had nothing to check that list with.
- **Fix.** The replica computes a checksum from the results that its hash chain covers. The gateway's node computes it from the list, and discards a message that differs.
- **Tests.** `results_that_omit_a_rejection_change_no_answer`; `malformed_message_neither_stops_its_receiver_nor_changes_an_answer` now includes these mutations.
- **Cost.** One more pass over the results, and up to 10 bytes per message. The protocol between nodes has changed.
- **Limit.** The checksum does not cover a gateway's own memory. Replies to lookups have [their own](lookup-reply-unchecked.md).
