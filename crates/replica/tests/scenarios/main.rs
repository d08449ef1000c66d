//! Scenarios in virtual time: one replica against scripted lane members and summaries.

mod cluster;
mod failover;
mod ordering;
mod sessions;
mod source;
mod witness;
