//! What a client sent and received in one call.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The bits of a payload's hash that a trace record holds.
pub(crate) const PAYLOAD_FINGERPRINT_MASK: u64 = (1 << 48) - 1;

/// Returns the fingerprint under which traces record the transaction `id` of `client_id`.
#[inline]
pub fn compute_id_fingerprint(client_id: u32, id: &[u8]) -> u64 {
    // XXH3 combines a short input with its seed by XOR, so similar seeds would collide.
    xxh3_64_with_seed(id, xxh3_64(&client_id.to_le_bytes()))
}

/// Returns the 48-bit fingerprint under which traces record `payload`.
#[inline]
pub fn compute_payload_fingerprint(payload: &[u8]) -> u64 {
    xxh3_64(payload) & PAYLOAD_FINGERPRINT_MASK
}

/// The answer to a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Ordered,
    Duplicate,
    Conflict,
    /// Certainly not recorded: `invalid`, `unauthorized`, `too_old`, `busy` or `unavailable`.
    Refused,
    /// Possibly recorded: `unknown`, or no answer at all.
    Unknown,
}

impl Status {
    /// Parses a status name of command output and history files.
    pub fn from_name(name: &str) -> Option<Status> {
        match name {
            "ordered" => Some(Status::Ordered),
            "duplicate" => Some(Status::Duplicate),
            "conflict" => Some(Status::Conflict),
            "invalid" | "unauthorized" | "too_old" | "busy" | "unavailable" => {
                Some(Status::Refused)
            }
            "unknown" => Some(Status::Unknown),
            _ => None,
        }
    }

    /// Returns whether this status states the position of the transaction ID.
    pub(crate) fn has_position(self) -> bool {
        matches!(self, Status::Ordered | Status::Duplicate | Status::Conflict)
    }
}

/// One call of a client. Times are microseconds on the clock that the replicas' logs use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attempt {
    pub id_fingerprint: u64,
    pub payload_fingerprint: u64,
    /// Read before the request was sent.
    pub start_us: u64,
    /// Read after the status arrived. Unused for `Refused` and `Unknown`.
    pub end_us: u64,
    pub status: Status,
    /// Required for `Ordered`, `Duplicate` and `Conflict`.
    pub position: Option<u64>,
    /// The state machine's result code, if it arrived.
    pub result: Option<u16>,
}
