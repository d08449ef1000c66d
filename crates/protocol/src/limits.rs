//! Size limits that are part of the wire and disk formats.

use std::time::Duration;

/// A transaction ID has 1 to `TRANSACTION_ID_BYTES_MAX` bytes, besides its date.
pub const TRANSACTION_ID_BYTES_MAX: usize = 64;
/// The largest transaction payload.
pub const PAYLOAD_BYTES_MAX: usize = 32 << 10;
/// What a record of a batch has besides its ID and payload.
pub const RECORD_HEADER_BYTES: usize = 7;
/// The largest valid record.
pub const RECORD_BYTES_MAX: usize = RECORD_HEADER_BYTES
    + crate::BusinessDate::ID_PREFIX_BYTES
    + TRANSACTION_ID_BYTES_MAX
    + PAYLOAD_BYTES_MAX;
/// The credit of a session until its gateway grants another.
pub const INITIAL_CREDIT_BYTES: u64 = 256 << 10;
/// How much longer a gateway may be silent while its credit reports congestion.
pub const CONGESTED_SILENCE: Duration = Duration::from_millis(80);
/// The largest batch in one log entry, as rows. Columns add 3 bytes per transaction and a header.
pub const BATCH_BYTES_MAX: usize = 4 << 20;
/// The largest frame that a node accepts from a client.
pub const REQUEST_FRAME_BYTES_MAX: usize = 1 << 20;
/// The largest frame that a node sends to a client or to another node.
pub const FRAME_BYTES_MAX: usize = 16 << 20;
/// The largest answer of a state machine to a query.
pub const QUERY_RESPONSE_BYTES_MAX: usize = FRAME_BYTES_MAX / 2;
/// The largest number of lanes in a cluster.
pub const LANE_COUNT_MAX: usize = 1024;
/// The most slots in one summary. A round has at most one per lane.
pub const SUMMARY_SLOT_COUNT_MAX: usize = 32 * LANE_COUNT_MAX;
/// The most headers in one mark report. A report with this many covers only the rounds through its
/// last header. It is above what a lane retains while the low watermark advances.
pub const MARK_HEADER_COUNT_MAX: usize = 640;
