# A changed result in a lookup reply reached the client

The buffers under "Limit" [now have checksums](../buffer-checksums.md).

- **Found by** a model reading the [checksum on results](results-omit-rejection.md), and confirmed in the simulator. On real processes it needs damaged memory.
- **Cause.** That checksum covered only the stream of results. Lookups, and retries of older transactions, get their results and commit times in another message.
- **Fix.** The replica adds each result to a checksum as it reads it from the result log. The gateway's node discards a reply that differs, and the gateway asks again.
- **Test.** `lookup_reply_with_a_changed_result_changes_no_answer`.
- **Cost.** Up to 10 bytes per reply. The protocol between nodes has changed.
- **Limit.** The two blocks of the result log that a replica holds in memory have no checksum.
