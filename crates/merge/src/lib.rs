//! Commit learning, the deterministic merge and round summaries. This crate does no I/O.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod aggregator;
mod commit_learner;
mod completion_estimator;
mod feed_server;
mod lane_spread;
mod levels;
mod merger;
mod order_view;
mod record_count_table;
mod root;
mod round_clock;
mod round_trip_table;
mod subscription;
mod summary_check;
mod summary_log;
mod summary_subscription;

pub use aggregator::Aggregator;
pub use commit_learner::{CommitLearner, HeaderGap, is_majority};
pub use feed_server::{FeedLog, FeedRead, FeedServer, StreamKey, answer_probes};
pub use levels::{rank_root_aggregators, rank_summary_sources};
pub use merger::{MergedBatch, Merger};
pub use order_view::OrderView;
pub use record_count_table::RecordCountTable;
pub use round_clock::RoundClock;
pub use subscription::{Subscribers, Subscription};
pub use summary_subscription::SummarySubscription;
