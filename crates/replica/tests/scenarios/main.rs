//! Scenarios in virtual time: replicas against scripted lane members and summaries.

mod cluster;
mod divergence;
mod failover;
mod ordering;
mod result_file;
mod sessions;
mod source;
mod witness;
