//! The query with which `lanecast node remove` makes a replica verify all its segments.

use std::ops::Range;

use lanecast_protocol::{Position, QueryError};
use serde::{Deserialize, Serialize};

/// Follows the tags of the ledger's queries.
const VERIFICATION_TAG: u8 = 4;
/// The last gap of a status extends over all further ones.
const GAP_COUNT_MAX: usize = 1024;

/// Starts a verification, unless the last one has this `request_id`, and returns its status.
#[derive(Clone, Copy, Debug)]
pub struct VerificationQuery {
    pub request_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VerificationStatus {
    Running {
        verified_bytes: u64,
    },
    /// `gaps` are the indexed positions that no intact segment has, in ascending order.
    Complete {
        gaps: Vec<Range<Position>>,
    },
}

impl VerificationQuery {
    pub fn encode(self) -> Vec<u8> {
        [&[VERIFICATION_TAG][..], &self.request_id.to_le_bytes()].concat()
    }

    /// Returns `None` if `request` is another kind of query.
    pub(crate) fn decode(request: &[u8]) -> Option<Result<VerificationQuery, QueryError>> {
        let bytes = request.strip_prefix(&[VERIFICATION_TAG])?;
        Some(match bytes.try_into() {
            Ok(bytes) => Ok(VerificationQuery { request_id: u64::from_le_bytes(bytes) }),
            Err(_) => {
                Err(QueryError::Invalid(format!("request_id has {} bytes, not 8", bytes.len())))
            }
        })
    }
}

impl VerificationStatus {
    pub(crate) fn from_gaps(mut gaps: Vec<Range<Position>>) -> VerificationStatus {
        if gaps.len() > GAP_COUNT_MAX {
            gaps[GAP_COUNT_MAX - 1].end = gaps[gaps.len() - 1].end;
            gaps.truncate(GAP_COUNT_MAX);
        }
        VerificationStatus::Complete { gaps }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("a status is serializable")
    }

    pub fn decode(response: &[u8]) -> Option<VerificationStatus> {
        postcard::from_bytes(response).ok()
    }
}
