# One lagging replica held the archive back

**Found by** a model testing the restore procedures.

**How it showed.** With a slow link into one of three replicas, a restore from the archive lost 16 to 40 s.

**Cause.** A segment waits for a comparison, whose sample was the lower median of the peers' positions, without counting the replica itself.

**Fix.** The sample is the latest that half of the answering replicas have reached, among them this one and a peer. The same run now loses 1.0 s.

**Test.** The scenario `lagging_replica_does_not_delay_the_archive`.

**Cost.** None. With a single answering peer the archive still waits for it, since that is the only check of the writer's results.
