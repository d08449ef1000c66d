//! The recent batches of a member's log, from which a forced recovery recomputes positions.

use serde::{Deserialize, Serialize};

use crate::{LaneId, LogEnd, OrderPoint, Position, Round};

/// The batches of one log after its low watermark, committed or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneBatches {
    pub lane: LaneId,
    pub last: LogEnd,
    pub low_watermark: OrderPoint,
    /// `batches` is complete through this round.
    pub last_round: Round,
    /// The round and the transaction count of each batch, and its position if a cached entry states that.
    pub batches: Vec<(Round, u32, Option<Position>)>,
}
