//! What clients sent and received.

use lanecast_client::Event;
use lanecast_protocol::{ClientId, Position, ResultCode, SubmitStatus};

use super::clock::{NEVER, RunTime};
use super::posting::{PostingGenerator, TransactionBuffer};

/// The reason for a call. A call that is resent for lack of an answer keeps its kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AttemptKind {
    First,
    /// The same ID and payload again.
    Retry,
    /// The same ID with another payload.
    Conflict,
}

/// One call of a client. Its index in the client's log is its tag in the pipeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptRecord {
    /// Identifies the transaction within its log.
    pub sequence: u32,
    pub kind: AttemptKind,
    /// Whether the call is sent and has not ended.
    pub is_in_flight: bool,
    pub due_at: RunTime,
    /// [`NEVER`] if the client library never accepted the call.
    pub sent_at: RunTime,
    /// When the status arrived, or when the call was abandoned.
    pub answered_at: RunTime,
    pub status: SubmitStatus,
    pub result_at: RunTime,
    /// Meaningless while `result_at` is [`NEVER`].
    result: ResultCode,
}

const _: () = assert!(size_of::<AttemptRecord>() == 40);

impl AttemptRecord {
    pub fn new(sequence: u32, kind: AttemptKind, due_at: RunTime) -> AttemptRecord {
        AttemptRecord {
            sequence,
            kind,
            is_in_flight: false,
            due_at,
            sent_at: NEVER,
            answered_at: NEVER,
            status: SubmitStatus::Unknown,
            result_at: NEVER,
            result: ResultCode::SUCCESS,
        }
    }

    pub fn mark_sent(&mut self, now: RunTime) {
        (self.sent_at, self.is_in_flight) = (now, true);
    }

    pub fn is_sent(&self) -> bool {
        self.sent_at != NEVER
    }

    pub fn get_result(&self) -> Option<ResultCode> {
        (self.result_at != NEVER).then_some(self.result)
    }

    /// Returns whether the call has an answer that another call would not improve.
    pub fn is_conclusive(&self) -> bool {
        match self.status {
            SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_) => self.result_at != NEVER,
            SubmitStatus::Conflict(_) => true,
            SubmitStatus::Refused(refusal) => !refusal.is_transient(),
            SubmitStatus::Unknown => false,
        }
    }
}

/// Stores `event` in the record that its tag selects, and returns that record.
#[inline]
pub fn record_event(records: &mut [AttemptRecord], event: Event, now: RunTime) -> AttemptRecord {
    let (Event::Status { tag, .. } | Event::Result { tag, .. }) = event;
    let record = &mut records[tag as usize];
    record.is_in_flight = false;
    match event {
        Event::Status { status, .. } => {
            (record.status, record.answered_at) = (status, now);
            record.is_in_flight = status.is_acknowledged();
        }
        Event::Result { result: Some(result), .. } => {
            (record.result, record.result_at) = (result, now)
        }
        Event::Result { result: None, .. } => {}
    }
    *record
}

/// The calls of one client, with the means to reproduce their bytes.
pub trait AttemptLog: Sync {
    fn get_client_id(&self) -> ClientId;

    fn get_records(&self) -> &[AttemptRecord];

    /// Replaces `buffer` with what `record` submitted.
    fn write_transaction(&self, record: &AttemptRecord, buffer: &mut TransactionBuffer);

    /// Returns the result that the ledger must give the transaction of `record`.
    fn predict_result(&self, record: &AttemptRecord) -> ResultCode;
}

/// The calls of one bank. Once the load has ended, its records are in order of `sequence`.
pub struct BankLog {
    pub generator: PostingGenerator,
    pub region_index: usize,
    pub records: Vec<AttemptRecord>,
}

/// The earliest answers to one posting, over all calls with its original payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PostingOutcome {
    pub due_at: RunTime,
    pub acknowledged_at: RunTime,
    pub result_at: RunTime,
    pub position: Option<Position>,
}

impl BankLog {
    /// Returns the records of each posting, in order of due time. The first call comes first.
    pub fn iter_postings(&self) -> impl Iterator<Item = &[AttemptRecord]> {
        self.records.chunk_by(|first, second| first.sequence == second.sequence)
    }

    /// Returns one outcome per posting, in order of `due_at`.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = PostingOutcome> {
        self.iter_postings().map(|records| {
            let mut outcome = PostingOutcome {
                due_at: records[0].due_at,
                acknowledged_at: NEVER,
                result_at: NEVER,
                position: None,
            };
            for record in records {
                if record.kind != AttemptKind::Conflict && record.status.is_acknowledged() {
                    outcome.acknowledged_at = outcome.acknowledged_at.min(record.answered_at);
                    outcome.result_at = outcome.result_at.min(record.result_at);
                    outcome.position = record.status.get_position();
                }
            }
            outcome
        })
    }
}

impl AttemptLog for BankLog {
    fn get_client_id(&self) -> ClientId {
        self.generator.get_client_id()
    }

    fn get_records(&self) -> &[AttemptRecord] {
        &self.records
    }

    fn write_transaction(&self, record: &AttemptRecord, buffer: &mut TransactionBuffer) {
        self.generator.write_posting(record.sequence, record.kind, buffer);
    }

    fn predict_result(&self, record: &AttemptRecord) -> ResultCode {
        self.generator.predict_result(record.sequence)
    }
}
