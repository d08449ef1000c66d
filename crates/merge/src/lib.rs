//! Commit learning, the deterministic merge and round summaries. This crate does no I/O.

mod aggregator;
mod commit_learner;
mod merger;
mod order_view;
mod round_clock;
mod round_trip_table;
mod subscription;
mod witness;

pub use aggregator::Aggregator;
pub use commit_learner::{CommitLearner, HeaderGap, is_majority};
pub use merger::{MergedBatch, Merger};
pub use order_view::OrderView;
pub use round_clock::RoundClock;
pub use subscription::{Subscribers, Subscription};
pub use witness::Witness;
