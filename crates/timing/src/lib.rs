//! Clock calibration, adaptive timeouts, the cutoff of a round and the retries of a transfer, which several
//! roles use. This crate does no I/O: each function takes the time as an argument.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod calibrated_clock;
mod chunk_fetcher;
mod failure_detector;
mod reply_timeout;
mod round_cutoff;

pub use calibrated_clock::CalibratedClock;
pub use chunk_fetcher::ChunkFetcher;
pub use failure_detector::{AdaptiveTimeout, DetectorClock};
pub use reply_timeout::ReplyTimeout;
pub use round_cutoff::RoundCutoff;
