# Journal

Each file records one design decision, with its options, numbers and failures as they were at that time. The [manual](../README.md#documentation) describes the present product.
Files named `bug-*` belong to [open bugs](../docs/known-issues.md), [`bugs/`](bugs) has the closed ones, and [`runs/`](runs) has measurements.

## Consensus and the merge

- [The consensus core](consensus-core.md)
- [The merge: marks, aggregators and positions](merge-design.md)
- [Checksums from the lanes in every summary](summary-checksums.md)
- [Takeover, false suspicions and catch-up](failover.md)
- [Lookahead, the round offset and idle ticks](round-timing.md)
- [A lane closes ahead by its whole delay](lookahead-by-whole-delay.md)
- [Slow nodes](slow-nodes.md)
- [Stable leaders](stable-leaders.md)
- [Moving members, and recovering a lost majority](member-moves.md)
- [A move ends before a common voter is replaced](move-before-replacement.md)
- [Followers relay requests across a cut](forward-relay.md)
- [One spare rate per lane node](egress-budget.md)
- [A voter confirms new entries before it has its backlog](deferred-backlogs.md)
- [A starved member's capacity goes to the lanes that wait for it](append-limits.md)
- [Catching up a member after trimming](member-installation.md)
- [A commit time for each position](commit-time.md)
- [Commit times from clocks that agree now](clock-agreement.md)
- [A leader whose two clocks both stop](suspended-leader.md)
- [The client's clock confirms a leader's time](client-clock.md)
- [Nodes without lanes as witnesses of the time](clock-witnesses.md)
- [Naming a node whose stops are short](stutter-status.md)

## Disks and restores

- [The write-ahead log](write-ahead-log.md)
- [Verifying entries before they are synced](entry-checksums.md)
- [Returning with an empty, old or damaged disk](disk-recovery.md)
- [A restarted member votes only with proof](disk-proofs.md)
- [Copies, restores and generations](restores.md)
- [One restore manifest instead of the nodes' backup check](restore-manifest.md)
- [Starting from the archive](archive-restore.md)
- [Checkpoints in the archive](archive-checkpoints.md)
- [A lane with too few voters reports no mark](marks-need-enough-voters.md)
- [An upgrade changes no state machine, and moves no member out of its comparison](upgrade-guards.md)
- [Resuming after a restore](resuming-after-a-restore.md)
- [Batch compression](compression.md)
- [Stored-data fixtures](fixtures.md)

## Transaction IDs

- [One identity for a pacs.008 transfer](pacs008-identity.md)
- [Telling a lost payment from a wrong ID](cancelling-unused-ids.md)
- [The ID index: a specialized LSM tree in place of fjall](id-index.md)
- [The ID filter cache, and the copy of IDs to a wiped node](id-filter-cache.md)
- [The ID index never runs ahead of its own log](id-index-behind-the-log.md)
- [Expiry of UUIDv7 IDs](id-expiry.md)
- [IDs expire only by a client's policy](id-policies.md)
- [IDs that are scoped by a business date](business-dates.md)
- [A soak that can be level](soak.md)
- [An upgrade's comparison of IDs waits for every member](id-comparison-waits.md)
- [Look-ups by ID](lookups.md)
- [A lookup's statuses are of one epoch](lookup-epochs.md)

## Replicas and history

- [Holds on which a payee can rely](binding-holds.md)
- [Checkpoints as a source for a running replica](checkpoints-as-a-source.md)
- [Statement queries take turns and report progress](statement-scheduling.md)
- [How a replica reads the lanes](replica.md)
- [Finding a replica that has diverged](replica-divergence.md)
- [A replica releases only what a peer has confirmed](result-confirmation.md)
- [A peer confirms hashes, not the copies that an answer is built from](damaged-answers.md)
- [Checksums from the client to the leader, and back](attempt-checksums.md)
- [Snapshots](snapshots.md)
- [Trimming to a base snapshot](base-snapshots.md)
- [Scrubbing the results](result-scrub.md)
- [Checkpoints, packing and trimming](log-retention.md)
- [The archive](archive.md)
- [Dividing the archive among apply-only replicas](divided-archive.md)
- [Ledger: account layout, interest run and digest](ledger.md)
- [An independent model of holds, currencies and controls](ledger-model.md)
- [Holds, currencies and controls](holds.md)
- [Statements: an index of entries on selected replicas](statements.md)
- [Statements of many accounts in one query](statement-batches.md)
- [Tails for 900 banks](tail-index.md)
- [Subscribers and exports share their reads](subscribers.md)

## Feeds

- [Bounded feeds and ranges](feeds.md)
- [Fan-out trees](fan-out.md)
- [Full and apply-only replicas](replica-kinds.md)
- [Shards of the tails, and statements without memos](tail-shards.md)
- [Subscribers at the peak rate](subscribers-at-peak.md)
- [What limited the replicas' rate](feed-rate.md)
- [Pull from any holder](pull-from-any-holder.md)
- [Forwarders that send slowly](slow-forwarders.md)
- [Latency while a replica or follower catches up](catch-up-latency.md)
- [A replica that is down for 10 minutes](ten-minute-outage.md)

## Clients and admission

- [Holds in a file under a rate limit](holds-in-files.md)
- [Survey of the resend timers between nodes](resend-timers.md)
- [The client pipeline](client.md)
- [One frame per client and round, and the CPU limit](client-cutoff.md)
- [Admission by credit](credit.md)
- [Admission by measured queue delay](queue-delay-admission.md)
- [Admission by queues that are measured where they are](measured-queues.md)
- [Credit from each leader](leader-credit.md)
- [Fairness between banks](fairness.md)
- [Overload](overload.md)
- [Checksums for the remaining buffers of transactions and results](buffer-checksums.md)
- [The HTTP API](http-api.md)
- [CSV files and the Python package](files-and-python.md)
- [The Java client: HTTP or a binding](java-client.md)
- [ISO 20022 files](iso20022.md)
- [Checking a file whole, and the order of its rows](file-checks.md)
- [A last CSV row is refused if its last cell may be cut](refusing-cut-rows.md)
- [`submit` retries each row itself](submit-retries.md)
- [Inherited descriptors are duplicated, and permanent S3 errors fail at once](output-descriptors.md)

## Operation

- [Wire version 4](wire-version-4.md)
- [Transport: the TLS stack and the I/O model](transport.md)
- [Separate wire versions for clients and nodes](wire-versions.md)
- [Changing clients, certificates and nodes while the cluster runs](access.md)
- [Revocations that hold once the command succeeds](enforcing-revocations.md)
- [Monitoring, planned restarts and backups](monitoring.md)
- [`node wait` and `status` reported success falsely](false-success.md)
- [Outages from outside the protocol](outages-outside-the-protocol.md)
- [Control records and rule versions](control-records.md)
- [A cluster version for rolling upgrades](cluster-version.md)

## Designs that are not in the product yet

- [Batches as columns](columns.md)
- [Apply-only replicas on separate machines](apply-only-fleet.md)
- [The layout of a fleet, and its latency](fleet-layouts.md)
- [The full-size run](full-size-run.md)
- [Where the time goes at full size](time-budget.md)
- [The same after credit, input limits and the new leader rules](time-budget-after-credit.md)
- [What failed when credit, input limits and the leader rules met](integrating-credit-limits-and-leaders.md)
- [Latency on hosts that withhold CPU time](fleet-latency.md)
- [Starved machines: a model, and which member leads](starved-machines.md)
- [The cluster file in control records](configuration-records.md)

## Measurements

- [Reaching 1 million transactions per second](peak-load.md)
- [The cost of a round](round-cost.md)
- [The cost of a transaction and of a frame](transaction-cost.md)
- [The packets of a round](packets-per-round.md)
- [The implementation of AES-GCM](cipher-implementation.md)
- [From the acknowledgement to the result](result-delay.md)
- [A persistent delay throttled the largest banks](bug-largest-bank-is-throttled.md)
- [The sources of a gateway's results](result-sources.md)
- [What a replica costs per round, and its priority](replica-round-cost.md)
- [The replica's cost per transaction and per round](replica-cost.md)
- [Many processes on one machine](many-processes.md)
- [Peak load on separate machines](separate-machines.md)
- [Isolation on separate machines](fleet-isolation.md)
- [1,000 machines](large-fleet.md)
- [Measuring other systems through the link emulator](peer-comparison.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [What the replaced mechanisms of 0.4.0 cost](cost-of-the-replaced-mechanisms.md)
- [The load generator](load-generator.md)
- [The link emulator](link-emulator.md)
- [Checking a run on several machines](distributed-benchmark.md)

## Code and verification

- [Assumptions about the kernel and libraries](assumptions.md)
- [Why each exception to the promises stays](exceptions.md)
- [Tests that had been weakened, and are strict again](restoring-weakened-tests.md)
- [Checks of 0.3.0 outside CI](checks-of-0.3.0.md)
- [Checks of 0.4.0 outside CI](checks-of-0.4.0.md)
- [CI's stages run side by side](ci-stages.md)
- [Crate layout and message enums](crate-layout.md)
- [End-to-end tests](end-to-end-tests.md)
- [Scripted failure scenarios](failure-scenarios.md)
- [The fault suite on real processes](fault-suite.md)
- [Tests that failed by chance](flaky-tests.md)
- [Fuzzing the decoders](fuzzing.md)
- [Model checking the consensus core](model.md)
- [Random runs with a persistent fault](persistent-fault-phase.md)
- [Showing that the simulator catches bugs](planted-bugs.md)
- [An independent check of the promises](promise-audit.md)
- [The deterministic simulator](simulator.md)
- [Review of changed tests](test-review.md)
- [Review of control records and rule versions](test-review-0.4.0-control.md)
- [Review of the tests of commit times and of the clients' fixes](test-review-0.4.0-clocks-and-clients.md)
- [Review of columns, replica kinds, sources and admission](test-review-0.4.0-columns.md)
- [Review of the tests that changed with holds, dated IDs, shards and checkpoints](test-review-0.4.0-growth.md)
- [Attempts to break the late fixes of 0.4.0](test-review-0.4.0-late-fixes.md)
- [Review of the changes to admission, links, fan-out and subscribers](test-review-0.4.0-fleet.md)
- [Review of the jitter lookahead and the transfer within a region](test-review-0.4.0-lookahead.md)
- [Review of the tests that changed with the reviewers' fixes](test-review-0.4.0-later-changes.md)
- [Independent test of the restore manifest](test-review-0.4.0-restore.md)
- [Review of confirmed results, the fixed state machine and summary checksums](test-review-0.4.0-results.md)
- [Review of the base snapshots' tests](test-review-0.4.0-retention.md)
- [Review of attempt checksums, the client's clock, sole voters and the upgrade's state machine](test-review-0.4.0-safety.md)
- [Review of the disk proofs, ID policies and wire versions](test-review-0.4.0-votes-and-ids.md)

## Open bugs

- [A flood raises the other banks' latency for as long as it lasts](bug-flood-raises-latency.md)
- [Leaders change without end on a starved fleet of five members](bug-full-size-churn.md)
- [One damaged page on each member lost a lane's trimmed IDs](bug-id-index-is-never-scrubbed.md)
- [A replica on a link that barely exceeds the stream](laggard-on-a-tight-link.md)
- [Moves stop a lane whose majority runs](bugs/moves-that-stop-a-lane.md)
- [The backlog of a stall on limited links drains late](bug-stall-on-limited-links.md)
- [A crash just after slow links takes over 2 s](bug-learned-timeouts-add-up.md)
- [A pending resend is paid once it drops its `InstrId`](bug-pending-resend-drops-instruction-id.md)
- [A follower that is cut from its leader relays nothing](bug-relay-has-one-hop.md)
- [A 0.4.0 command pays without claims after the upgrade](bug-previous-client-pays-without-claims.md)
- [A second disk fault during a catch-up stops a lane](bug-second-disk-fault-stops-lane.md)
- [`peak.toml` stalls for seconds without a fault](bug-stalls-at-peak-load.md)
- [Two starved members of one lane limit the cluster](bug-two-starved-members.md)

## Recently closed bugs

[`bugs/`](bugs) has the earlier ones too.

- [A corrected resend was paid twice if an earlier day had used its `TxId`](bugs/reused-txid-pays-resend-twice.md)
- [A transfer was paid after the cancellation of its reused `TxId`](bugs/reused-txid-ignores-cancellation.md)
- [A transfer was paid after its `UETR` was cancelled in capitals](bugs/capital-uetr-ignores-cancellation.md)
- [With `--dated-ids`, a resend with a new date and without its `UETR` was paid twice](bugs/dated-resend-pays-twice.md)
- [A rejected transfer was `ACSC` when it was resent without its equal neighbour](bugs/partial-resend-settles-rejected-transfer.md)
- [A resend escaped `cancel --file` if one reference was already cancelled](bugs/file-cancellation-claims-nothing.md)
- [With discarded history, `cancel --file` reported an unpaid transfer as `posted`](bugs/cancel-reports-other-payment.md)
- [A third version paid a transfer of 0.4.0 again](bugs/third-version-pays-earlier-release-again.md)
- [`node remove` accepted the last running full replica](bugs/removal-of-last-running-full-replica.md)
- [A restore accepted a renamed home region that its sample missed](bugs/restore-sample-misses-quiet-region.md)
- [A rebuild of statements could start before the segments were checked](bugs/rebuild-precedes-segment-check.md)
- [A transfer stayed pending with the advised `UETR`](bugs/advised-uetr-stays-pending.md)
- [A varying delay starved a follower and throttled lanes](bugs/varying-delay-taken-for-queue.md)
- [Earlier pauses raised the failure timeout beyond 2 s](bugs/pauses-raise-failure-timeout.md)
- [Overloaded links degraded the node that received from them](bugs/overloaded-links-degrade-their-receiver.md)
- [Two slow links cost a sixth of the rate with two lanes per leader](bugs/two-slow-links-share-all-lanes.md)
- [A stopped node's address stayed in use](bugs/child-holds-stopped-listener.md)
- [An equal payment with another `InstrId` stayed pending](bugs/equal-instruction-payment-stays-pending.md)
- [A flapping link between two regions changed leaders at every cut](bugs/flapping-link-moves-lanes.md)
- [With shards, a subscription to an idle order got no line](bugs/idle-shard-sends-no-progress.md)
- [A transfer was not recognized by its `InstrId`](bugs/instruction-id-not-recognized.md)
- [The resend of a settled transfer with a reused `InstrId` was rejected](bugs/instruction-resend-rejected.md)
- [The lanes' disks filled although trimming was on](bugs/lane-disks-fill.md)
- [Results waited for a third replica in three further cases](bugs/results-wait-for-third-replica.md)
- [An account that is opened alone took 147 bytes](bugs/single-accounts-exceed-memory.md)
- [A read waited 2.5 s for a paused replica](bugs/read-waits-for-paused-replica.md)
- [Many ID policies stalled the order](bugs/id-policies-stall-lanes.md)
- [Replicas stayed behind without a lasting fault](bugs/feeds-never-catch-up.md)
- [A late pacs.008 made a cancelled ID `invalid`](bugs/late-pacs008-hides-cancellation.md)
- [A leader's `busy` shrank no window](bugs/leader-refusals-shrink-no-window.md)
- [A `MsgId` made a cancelled ID `invalid`](bugs/message-id-hides-cancellation.md)
- [Overload with one fault stopped delivery for seconds](bugs/overload-collapses-admission.md)
- [A resend with fewer references hid the others](bugs/partial-claim-hides-payment.md)
- [A pending resend hid the payment of 0.4.0](bugs/pending-resend-claims-references.md)
- [A payment of 0.4.0 after the bank's first claim was paid again](bugs/previous-client-after-first-claim.md)
- [A resend of a transfer that 0.4.0 settled was paid again](bugs/resend-of-earlier-release-paid-again.md)
- [A node behind a slow link regained its lanes and stopped the order](bugs/slow-link-node-is-reelected.md)
- [A replica never catches up from members with slow disks](bugs/slow-reads-keep-replica-behind.md)
- [Starved followers deposed or degraded a healthy leader](bugs/starved-followers-depose-leader.md)
- [The archive fell behind at the peak rate](bugs/archive-lags-at-peak.md)
- [Workers whose uploads failed or hung stopped the archive](bugs/failing-workers-stop-archive.md)
- [The shards of a tail failed over one after another](bugs/shards-fail-over-in-turn.md)
- [A crash beside a member that catches up](bug-lagging-voter-delays-failover.md)
- [A subscription stayed on a replica that fell behind](bugs/subscription-stays-on-lagging-replica.md)
- [A following tail exited while the whole order was stalled](bugs/tail-exits-in-stalled-order.md)
- [Tests expected statuses that a change of leader alters](bugs/tests-expect-no-resend.md)
