# An independent model of holds, currencies and controls

The ledger's own tests share their author's reading of the rules. The model in `crates/ledger/tests/model` was written from [the manual](../docs/ledger.md) alone, without reading
the code of rule version 2. It decodes payloads itself, keeps holds in a plain map, derives reserved amounts from them, and applies each operation to a copy of its state.

| Test | Operations | Compared |
|---|---|---|
| `cargo test -p lanecast-ledger --test model` | 1 million, in 400 histories. Half start under rule version 1, and a quarter have amounts near 2^63. Time advances by 0 to 2 ms, and most holds last at most 12 ms. | Each result and its readers; all accounts after each batch; the digest after rejections and restores; snapshots that are written in parts; the due expiries |
| `cluster/ledger_model` | 9,600 concurrent ones on real processes, while the replica that submits expiries and then a lane node are killed | Each call and result, the balances, every statement, and each bank's tail |
| The same, with apply-only replicas and tail shards | 9,600 | The same, also after a restore from an archive's checkpoint |

They found no difference. In the first run, 42,097 posts succeeded and 14,224 came too late, 48,210 voids succeeded and 12,442 came too early, and 4,164 exchanges were posted.
The test fails unless every operation is posted 100 times and every result occurs.

One run from the command line reserved 530,000 holds for one payer. The last 5,712 got `too_many_holds`, 100,000 were posted, and the other 424,288 expired within 6 s on an idle cluster, each once.
The operator's tail also had 57,560 rejected repetitions.

Not covered by the model: the limits on accounts and holds, ranges of 256 accounts or more as parties, the redaction of legs, and positions without a commit time.
