# The shards of a tail failed over one after another

- **Found by** a model reading the client before a run with a region's loss.
- **How it showed:** in a test with mock replicas, a shard that was ahead stayed on its silent replica for as long as the tail waited for another shard. The delay of the old client on real machines was not measured; by its timeouts it is
  0.4 to 1.2 s per shard, and again at each return to the nearest replicas, every 10 s.
- **Cause:** a merged tail read only the shards at its position. A silence timeout, a dial and its stagger advance only while their shard is read.
- **Fix:** after a wait of 250 ms the tail also reads the other shards, up to 4 MiB each. Reading all of them always would poll each socket for each frame of any other.
- **Test:** `shard_that_is_ahead_leaves_a_silent_replica_while_the_tail_waits_for_another_shard`. On 44 machines at 20,000 tx/s, with four shards and 900 subscribers, a region's silent loss then delayed a row by at most 1,484 ms
  after its acknowledgement, and each attempt to return by about 800.
