//! Scenarios in virtual time: replicas against scripted lane members and summaries.

mod archived_results;
mod base_snapshot;
mod cluster;
mod confirmation;
mod divergence;
mod failover;
mod index_requests;
mod later_format;
mod ordering;
mod query_limits;
mod recovery_probe;
mod result_repair;
mod result_scrub;
mod sessions;
mod shard_tails;
mod shared_history;
mod source;
mod stalled_tails;
mod timers;
mod unconfirmed_state;
