# Sharded subscriptions took all sessions of an HTTP node

**Found by** a model testing the clients. With four shards and 1,024 open files, 64 subscriptions made every other bank's payments `unavailable`.

**Cause.** The limits assumed one session per subscription, but a merged tail has one per shard. A full replica that stands in for the shards had the same mistake, by reading: with 8 tails per client, three
subscriptions of four shards could each hold a part and wait for the rest.

**Fix.** A subscription reserves its sessions from half of the node's before it opens, or gets 503. A full replica counts a client's tails of each configured shard separately.

**Tests.** `node_keeps_sessions_for_payments_and_reports_that_it_is_cut_off` and `full_replica_limits_the_tails_of_each_shard_that_it_stands_in_for`.

**Cost.** That node serves 32 subscriptions instead of 64.
