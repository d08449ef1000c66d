//! The checksums of the messages on an attempt's path: from the client through a gateway to the leader, and back.

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::{
    AdmissionResult, AttemptTag, LaneId, Refusal, ResultCode, SubmitStatus, Transaction,
    WordChecksum,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordChecksum(u32);

impl RecordChecksum {
    #[inline]
    pub fn from_transaction(transaction: Transaction<'_>) -> RecordChecksum {
        let seed = XxHash3_64::oneshot_with_seed(transaction.client_id.0.into(), transaction.id);
        RecordChecksum(XxHash3_64::oneshot_with_seed(seed, transaction.payload) as u32)
    }
}

/// Covers the tags and records of one [`crate::Request::CheckedSubmit`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmitChecksum(WordChecksum);

impl SubmitChecksum {
    pub fn from_attempts(
        attempts: impl IntoIterator<Item = (AttemptTag, RecordChecksum)>,
    ) -> SubmitChecksum {
        let mut checksum = SubmitChecksum::default();
        attempts.into_iter().for_each(|(tag, record)| checksum.add_attempt(tag, record));
        checksum
    }

    #[inline]
    pub fn add_attempt(&mut self, tag: AttemptTag, record: RecordChecksum) {
        self.0.add_word(tag);
        self.0.add_word(record.0.into());
    }
}

/// Binds the checksums of a connection's frames to its first `CheckedSubmit`. Tags repeat between connections, so
/// a frame that is attributed to another one must not match.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConnectionBinding {
    first_checksum: Option<WordChecksum>,
}

impl ConnectionBinding {
    /// Returns the value that the connection's next `CheckedSubmit` carries for attempts with `checksum`.
    pub fn bind_submit(&mut self, mut checksum: SubmitChecksum) -> SubmitChecksum {
        match self.first_checksum {
            Some(first_checksum) => checksum.0.add_word(first_checksum.to_word()),
            None => self.first_checksum = Some(checksum.0),
        }
        checksum
    }

    /// Returns the checksum of a frame without answers, once the connection has had a `CheckedSubmit`.
    pub fn start_answers(&self) -> Option<AnswerChecksum> {
        self.first_checksum.map(AnswerChecksum)
    }

    pub fn verify_answers(
        &self,
        statuses: &[(AttemptTag, SubmitStatus)],
        results: &[(AttemptTag, ResultCode)],
        expected: AnswerChecksum,
    ) -> bool {
        let Some(mut checksum) = self.start_answers() else { return false };
        statuses.iter().for_each(|&status| checksum.add_status(status));
        results.iter().for_each(|&result| checksum.add_result(result));
        checksum == expected
    }
}

/// Covers the records of one `Forward` request, their order, their lanes and the request's ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForwardChecksum(WordChecksum);

impl ForwardChecksum {
    pub fn from_records(
        lanes: &[LaneId],
        records: impl IntoIterator<Item = RecordChecksum>,
    ) -> ForwardChecksum {
        let mut checksum = ForwardChecksum::default();
        for (&lane, record) in lanes.iter().zip(records) {
            checksum.add_record(lane, record);
        }
        checksum
    }

    #[inline]
    pub fn add_record(&mut self, lane: LaneId, record: RecordChecksum) {
        self.0.add_word(u64::from(lane.0) << 32 | u64::from(record.0));
    }

    /// Completes the checksum, after all records are added.
    pub fn bind_request(mut self, request_id: u64) -> ForwardChecksum {
        self.0.add_word(request_id);
        self
    }
}

/// Covers the `request_id` and the `admission_results` of [`crate::GatewayMessage::AdmissionResults`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionChecksum(WordChecksum);

impl AdmissionChecksum {
    pub fn from_results(request_id: u64, results: &[AdmissionResult]) -> AdmissionChecksum {
        let mut checksum = WordChecksum::default();
        checksum.add_word(request_id);
        for &result in results {
            match result {
                AdmissionResult::Pending { duplicate_status, term, index, offset } => {
                    checksum.add_word(u64::from(offset) << 16 | (duplicate_status as u64) << 8);
                    checksum.add_word(term.0);
                    checksum.add_word(index.0);
                }
                AdmissionResult::Final { duplicate_status, position } => {
                    checksum.add_word((duplicate_status as u64) << 8 | 1);
                    checksum.add_word(position.0);
                }
                AdmissionResult::Refused(refusal) => {
                    checksum.add_word(get_refusal_index(refusal) << 8 | 2);
                }
            }
        }
        AdmissionChecksum(checksum)
    }
}

/// Covers the statuses, and then the results, of one [`crate::Response::CheckedAnswers`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerChecksum(WordChecksum);

impl AnswerChecksum {
    #[inline]
    pub fn add_status(&mut self, (tag, status): (AttemptTag, SubmitStatus)) {
        let (status_index, argument) = match status {
            SubmitStatus::Ordered(position) => (0, position.0),
            SubmitStatus::Duplicate(position) => (1, position.0),
            SubmitStatus::Conflict(position) => (2, position.0),
            SubmitStatus::Refused(refusal) => (3, get_refusal_index(refusal)),
            SubmitStatus::Unknown => (4, 0),
        };
        self.0.add_word(tag);
        self.0.add_word(status_index);
        self.0.add_word(argument);
    }

    #[inline]
    pub fn add_result(&mut self, (tag, result): (AttemptTag, ResultCode)) {
        self.0.add_word(tag);
        self.0.add_word(result.0.into());
    }
}

/// Returns the index by which `refusal` is encoded.
fn get_refusal_index(refusal: Refusal) -> u64 {
    match refusal {
        Refusal::InvalidId => 0,
        Refusal::PayloadTooLarge => 1,
        Refusal::Unauthorized => 2,
        Refusal::TooOld => 3,
        Refusal::Busy => 4,
        Refusal::Unavailable => 5,
        Refusal::DiskFull => 6,
        Refusal::Stalled => 7,
        Refusal::RateLimited { .. } => 8,
        Refusal::DateRequired => 9,
        Refusal::DateNotAllowed => 10,
        Refusal::DateTooFar => 11,
    }
}
