//! Commit learning, the deterministic merge and round summaries. This crate does no I/O.

mod merger;
mod subscription;

pub use merger::{MergedBatch, Merger};
pub use subscription::{Subscribers, Subscription};
