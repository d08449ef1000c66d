//! The end-to-end checksum of [`crate::GatewayMessage::Results`], in which a missing rejection means success,
//! and of [`crate::GatewayMessage::ResultLookupReply`].

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{CommitTime, Position, ResultCode};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultChecksum(u64);

impl ResultChecksum {
    pub fn from_rejections(range: Range<Position>, rejections: &[(Position, ResultCode)]) -> Self {
        rejections.iter().copied().fold(Self::default(), Self::add_rejection).add_range(range)
    }

    /// Adds the rejections among a state machine's `results`, which start at `first_position`.
    pub fn add_results(self, first_position: Position, results: &[ResultCode]) -> Self {
        let results = (first_position.0..).map(Position).zip(results.iter().copied());
        results.filter(|&(_, result)| result != ResultCode::SUCCESS).fold(self, Self::add_rejection)
    }

    /// Completes the checksum, after all results of `range` are added.
    pub fn add_range(self, range: Range<Position>) -> Self {
        self.add_words([range.start.0, range.end.0])
    }

    pub fn add_lookup_result(
        self,
        (position, result, time): (Position, ResultCode, Option<CommitTime>),
    ) -> Self {
        self.add_words([position.0, result.0.into()])
            .add_words([time.map_or(0, CommitTime::to_unix_ms), 0])
    }

    fn add_rejection(self, (position, result): (Position, ResultCode)) -> Self {
        self.add_words([position.0, result.0.into()])
    }

    fn add_words(self, words: [u64; 2]) -> Self {
        Self(xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), self.0))
    }
}
