# Why each exception to the promises stays

A model listed the limits that earlier versions had added to the manual instead of a fix. For each, this is why it stays. "Indistinguishable" means that a node has the same input as in a run in which its action is required.

## No fix is possible

| Exception | Reason |
|---|---|
| A member that reboots while another is away waits | [Indistinguishable](disk-proofs.md) from a disk that was rolled back. Only hardware with a monotonic counter could tell. |
| A rollback of memory with the disk, or of every holder of an entry | [Indistinguishable](bugs/rollback-with-matching-proof.md) from a restart or a pause |
| A false `confirm-disk`, the revocation of a running node, a false previous state machine, an undone fence | These commands exist to state what no node can observe. |
| Results need two replicas, and a sole replica is trusted | One replica cannot [detect its own wrong result](result-confirmation.md). A new cluster has three. |
| Two replicas compute the same wrong result | A third would need the same assumption about three, and would stop results at every failure. |
| Most clocks are equally wrong, or a client shares a suspended machine with its gateway and leader | No input has the right time. The order does not depend on it. |
| With `history = "discard"`, the same block is damaged in every copy; one wrong `id-hash-key` on all members of an earlier release | No copy remains. Both need a setting or mistake that has already discarded the source. |
| With `"discard"`, nothing is trimmed without two replicas | A trim would leave one copy. |
| A file that is cut between two rows | It equals a shorter file. A pacs.008 has a count, and is refused. |
| A retry with another business date is another payment | That lets IDs [expire](business-dates.md), and a bank opts in. Cancellations and pacs.008 resends search the other dates. |
| Under the policy `uuid-v7`, a random ID can be `too_old` | Its bytes equal those of an old UUIDv7. The policy is per bank. |
| After a restore, nothing is acknowledged until each lane has enough voters | A position would [depend on one disk](marks-need-enough-voters.md). |
| A restore from the archive loses the last 2 s | Otherwise each acknowledgement would wait for the store. |
| A vote does not wait for a read of all cold segments | It could, but each start would then read the whole log, during which the lane tolerates no fault. The node sends no damaged entry. |

## A fix is possible, and not built

| Exception | What it would take |
|---|---|
| Damaged memory in a variable without a checksum | Computing every role twice. The variables that [bit flips reached](attempt-checksums.md) have checksums. |
| The loss of the node with the latest log needs a second restore | [Its last entries in the restore's manifest](bugs/second-restore-test-hangs.md#why-the-product-still-waits) |
| HTTP callers wait one more round trip | A caller's clock in each request, which is a new interface |
| Checkpoints need an outside scheduler | A new role |
| A flood delays other banks | [Measured, and open](bug-flood-raises-latency.md) |
| The 2 s exclude partial partitions | Detecting a cut within 2 s on links with round trips of up to 1.7 s, and [relays of more hops](bug-relay-has-one-hop.md) |
