//! A leader's deduplication and open batch, for one term.
//!
//! Invariant: every ID in the leader's log or open batch is either in `pending` or visible to each
//! lookup that is answered from now on. It holds because a lookup sees each insert that completes
//! before it: an ID leaves `pending` only when its insert has completed, and lookups issued before
//! the term began, or while the ID index had a gap, are refused. The state is discarded at the end
//! of the term, so an overwritten entry's IDs are forgotten. Expired IDs are the exception;
//! `expiry` refuses them before they get here.

use std::collections::VecDeque;

use lanecast_protocol::limits::BATCH_BYTES_MAX;
use lanecast_protocol::{
    AdmissionResult, Batch, BatchBuilder, ControlRecord, DuplicateStatus, Entry, IdHasher, IdKey,
    IdQueryResult, LogIndex, NodeId, PayloadHash, RecordChecksum, Refusal, Term, Transaction,
};

use crate::credit_account::CreditAccount;
use crate::limits::PENDING_BATCH_COUNT_MAX;
use crate::pending_ids::PendingIds;

struct PendingBatch {
    term: Term,
    index: LogIndex,
    /// The number of IDs that were added to `pending` before the end of this batch.
    end_count: u64,
    byte_count: usize,
}

pub struct Admission {
    term: Term,
    /// `None` until the host has opened it, in the step of the election.
    pub credit: Option<CreditAccount>,
    first_lookup_sequence: u64,
    /// The IDs of `pending_batches` and `open_batch`, in that order.
    pending: PendingIds,
    /// The number of IDs that have left `pending`.
    released_count: u64,
    pending_batches: VecDeque<PendingBatch>,
    pending_bytes: usize,
    pending_bytes_max: usize,
    /// The revision of the last control record that was admitted in this term, or 0.
    control_revision: u64,
    /// That record and its hashes, while it waits for an empty `open_batch`.
    waiting_record: Option<(Batch, (IdKey, PayloadHash))>,
    /// Becomes the entry at `open_index`, the next one in the log.
    open_batch: BatchBuilder,
    /// The gateways' checksum of each record of `open_batch`.
    open_checksums: Vec<RecordChecksum>,
    open_index: LogIndex,
}

/// Classifies a transaction whose ID is already known.
pub fn compare_payloads(original: PayloadHash, retry: PayloadHash) -> DuplicateStatus {
    if original == retry { DuplicateStatus::Duplicate } else { DuplicateStatus::Conflict }
}

impl Admission {
    pub fn new(
        term: Term,
        open_index: LogIndex,
        first_lookup_sequence: u64,
        pending_bytes_max: usize,
    ) -> Admission {
        Admission {
            term,
            credit: None,
            first_lookup_sequence,
            pending: PendingIds::new(),
            released_count: 0,
            pending_batches: VecDeque::new(),
            pending_bytes: 0,
            pending_bytes_max,
            control_revision: 0,
            waiting_record: None,
            open_batch: BatchBuilder::default(),
            open_checksums: Vec::new(),
            open_index,
        }
    }

    pub fn get_term(&self) -> Term {
        self.term
    }

    /// Accepts the results of the lookups from `first_lookup_sequence` on, unless it already
    /// accepts earlier ones.
    pub fn start_admitting(&mut self, first_lookup_sequence: u64) {
        self.first_lookup_sequence = self.first_lookup_sequence.min(first_lookup_sequence);
    }

    pub fn has_started(&self) -> bool {
        self.first_lookup_sequence != u64::MAX
    }

    /// Adds a batch of an earlier term for which no insert has been issued. Requires log order.
    pub fn inherit_batch(&mut self, entry: &Entry, hasher: &IdHasher) {
        let batch = entry.batch.to_batch();
        for (key, payload_hash) in
            batch.iter().map(|transaction| hasher.hash_transaction(transaction))
        {
            self.pending.push_id(key, payload_hash);
        }
        self.record_batch(entry.term, entry.index, &batch);
    }

    /// Prepares the CPU cache for the admission of `key`.
    #[inline]
    pub fn prefetch_id(&self, key: IdKey) {
        self.pending.prefetch_bucket(key);
    }

    #[inline]
    pub fn is_pending(&self, key: IdKey) -> bool {
        self.pending.find_id(key).is_some()
    }

    /// Decides on a transaction that the lookup `lookup_sequence` did not find in the index. With `None`,
    /// only a pending ID is not refused.
    #[inline]
    pub fn admit_transaction(
        &mut self,
        lookup_sequence: Option<u64>,
        (transaction, checksum): (Transaction<'_>, RecordChecksum),
        (key, payload_hash): (IdKey, PayloadHash),
    ) -> AdmissionResult {
        if let Some((pending_index, original_hash)) = self.pending.find_id(key) {
            let (term, index, offset) = self.locate_id(pending_index);
            let duplicate_status = compare_payloads(original_hash, payload_hash);
            return AdmissionResult::Pending { duplicate_status, term, index, offset };
        }
        if lookup_sequence.is_none_or(|sequence| sequence < self.first_lookup_sequence) {
            return AdmissionResult::Refused(Refusal::Unavailable);
        }
        let open_bytes = self.open_batch.get_byte_count() + transaction.get_record_bytes();
        if open_bytes > BATCH_BYTES_MAX
            || self.pending_bytes + open_bytes > self.pending_bytes_max
            || self.pending_batches.len() >= PENDING_BATCH_COUNT_MAX
        {
            return AdmissionResult::Refused(Refusal::Busy);
        }
        let (term, index, offset) = (self.term, self.open_index, self.open_batch.get_count());
        self.open_batch.push(transaction);
        self.open_checksums.push(checksum);
        self.pending.push_id(key, payload_hash);
        AdmissionResult::Pending {
            duplicate_status: DuplicateStatus::Original,
            term,
            index,
            offset,
        }
    }

    /// Makes `record` the first transaction of this batch or the next, unless its revision is taken. No
    /// limit applies, so that a stalled order cannot block its own repair. Requires that the revision
    /// follows the last one in the log; its ID is then new.
    pub fn admit_control_record(&mut self, record: &ControlRecord, hasher: &IdHasher) {
        if record.revision > self.control_revision {
            tracing::info!(?record, "admitted a control record");
            let batch = record.to_batch();
            let hashes = hasher.hash_transaction(batch.get_transaction_at(0));
            (self.control_revision, self.waiting_record) = (record.revision, Some((batch, hashes)));
            self.push_waiting_record();
        }
    }

    fn push_waiting_record(&mut self) {
        if self.open_batch.is_empty()
            && let Some((batch, (key, payload_hash))) = self.waiting_record.take()
        {
            let transaction = batch.get_transaction_at(0);
            self.open_batch.push(transaction);
            self.open_checksums.push(RecordChecksum::from_transaction(transaction));
            self.pending.push_id(key, payload_hash);
        }
    }

    /// Reports on an ID that the lookup `lookup_sequence` did not find in the index.
    pub fn find_id(&self, lookup_sequence: u64, key: IdKey) -> IdQueryResult {
        match self.pending.find_id(key) {
            Some((pending_index, _)) => {
                let (term, index, offset) = self.locate_id(pending_index);
                IdQueryResult::Pending { term, index, offset }
            }
            None if lookup_sequence < self.first_lookup_sequence => IdQueryResult::Unavailable,
            None => IdQueryResult::Absent,
        }
    }

    /// Returns the batch, possibly empty, of the entry at `index`. Requires a call for every entry
    /// of the term, because admission results have already named that index.
    ///
    /// Panics if a record has changed since its admission. The next leader then gets it again from its client.
    pub fn seal_batch(&mut self, index: LogIndex) -> Batch {
        assert_eq!(index, self.open_index, "an entry was appended without the open batch");
        self.open_index = index.next();
        if self.open_batch.is_empty() {
            return Batch::default();
        }
        let batch = self.open_batch.take_batch();
        assert!(
            batch.iter().map(RecordChecksum::from_transaction).eq(self.open_checksums.drain(..)),
            "the batch of index={index} does not match its records' checksums; check this machine's memory"
        );
        self.record_batch(self.term, index, &batch);
        self.push_waiting_record();
        batch
    }

    /// Charges the credit of `gateway` for a record of `byte_count` bytes that has got `result`.
    #[inline]
    pub fn record_forward(&mut self, gateway: NodeId, byte_count: usize, result: AdmissionResult) {
        if let Some(account) = &mut self.credit {
            account.record_forward(gateway, byte_count, result, self.open_index);
        }
    }

    /// Returns the record bytes that may still be admitted before the ID index releases some.
    pub fn count_free_bytes(&self) -> usize {
        self.pending_bytes_max.saturating_sub(self.pending_bytes + self.open_batch.get_byte_count())
    }

    pub fn has_open_batch(&self) -> bool {
        !self.open_batch.is_empty()
    }

    /// Forgets the batches through `index`, which the ID index now holds.
    pub fn release_batches(&mut self, index: LogIndex) {
        while let Some(batch) = self.pending_batches.pop_front_if(|batch| batch.index <= index) {
            self.pending_bytes -= batch.byte_count;
            self.pending.remove_oldest((batch.end_count - self.released_count) as usize);
            self.released_count = batch.end_count;
        }
    }

    /// Requires that the IDs of `batch` are the newest in `pending`.
    fn record_batch(&mut self, term: Term, index: LogIndex, batch: &Batch) {
        let byte_count = batch.as_bytes().len();
        let end_count = self.released_count + self.pending.get_count() as u64;
        self.pending_batches.push_back(PendingBatch { term, index, end_count, byte_count });
        self.pending_bytes += byte_count;
    }

    /// Returns the entry that holds the ID at `pending_index`, and its offset there.
    fn locate_id(&self, pending_index: usize) -> (Term, LogIndex, u32) {
        let earlier_count = self.released_count + pending_index as u64;
        let batches = &self.pending_batches;
        let batch_index = batches.partition_point(|batch| batch.end_count <= earlier_count);
        let start_count = (batch_index.checked_sub(1))
            .map_or(self.released_count, |previous_index| batches[previous_index].end_count);
        let (term, index) = (batches.get(batch_index))
            .map_or((self.term, self.open_index), |batch| (batch.term, batch.index));
        (term, index, (earlier_count - start_count) as u32)
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClientId, LaneId, Round};

    use super::*;

    const BUSY: AdmissionResult = AdmissionResult::Refused(Refusal::Busy);
    const PAYLOAD: [u8; 1000] = [0; 1000];

    fn build_transaction(id: &[u8; 8]) -> Transaction<'_> {
        Transaction { client_id: ClientId(1), id, payload: &PAYLOAD }
    }

    fn get_record_bytes() -> usize {
        build_transaction(&[0; 8]).get_record_bytes()
    }

    fn admit_id(admission: &mut Admission, id: u64) -> AdmissionResult {
        let id = id.to_le_bytes();
        let transaction = build_transaction(&id);
        let hashes = IdHasher::new(&[0; 16]).hash_transaction(transaction);
        let checksum = RecordChecksum::from_transaction(transaction);
        admission.admit_transaction(Some(0), (transaction, checksum), hashes)
    }

    /// Admits IDs from `first_id` until one is `busy`, sealing a batch after each, and returns how
    /// many were admitted.
    fn fill_with_batches(admission: &mut Admission, first_id: u64) -> usize {
        let ids = (first_id..).take(2 * PENDING_BATCH_COUNT_MAX);
        ids.take_while(|&id| {
            let admission_result = admit_id(admission, id);
            admission.seal_batch(admission.open_index);
            admission_result != BUSY
        })
        .count()
    }

    /// Expects `capacity` batches to fit, a retry to get its admission result at the limit, and each release
    /// to return exactly its quota.
    fn assert_capacity(pending_bytes_max: usize, capacity: usize) {
        let mut admission = Admission::new(Term(1), LogIndex(1), 0, pending_bytes_max);
        assert_eq!(fill_with_batches(&mut admission, 0), capacity);
        let admission_result = admit_id(&mut admission, 0);
        assert!(matches!(
            admission_result,
            AdmissionResult::Pending { duplicate_status: DuplicateStatus::Duplicate, .. }
        ));

        admission.release_batches(LogIndex(1));
        assert_eq!(fill_with_batches(&mut admission, 10_000), 1);
        admission.release_batches(admission.open_index);
        assert_eq!((admission.pending.get_count(), admission.pending_bytes), (0, 0));
        assert_eq!(fill_with_batches(&mut admission, 20_000), capacity);
    }

    #[test]
    fn retries_name_the_entry_and_offset_of_their_originals() {
        let mut admission = Admission::new(Term(2), LogIndex(2), 0, usize::MAX);
        let ids = [100_u64, 101].map(u64::to_le_bytes);
        let batch = Batch::from_iter(ids.iter().map(build_transaction));
        let entry = Entry::new(LaneId(0), Term(1), Default::default(), Round(1), None, batch);
        admission.inherit_batch(&entry, &IdHasher::new(&[0; 16]));
        let mut expected = vec![(100, 1, 1, 0), (101, 1, 1, 1)];
        for (index, count) in [(2, 3), (3, 0), (4, 1), (5, 2)] {
            if index > 2 {
                admission.seal_batch(LogIndex(index - 1));
            }
            for offset in 0..count {
                let id = 10 * index + u64::from(offset);
                admit_id(&mut admission, id);
                expected.push((id, 2, index, offset));
            }
        }
        for released_index in 0..=4 {
            admission.release_batches(LogIndex(released_index));
            for &(id, term, index, offset) in
                expected.iter().filter(|(_, _, index, _)| *index > released_index)
            {
                let (duplicate_status, term, index) =
                    (DuplicateStatus::Duplicate, Term(term), LogIndex(index));
                let admission_result =
                    AdmissionResult::Pending { duplicate_status, term, index, offset };
                assert_eq!(admit_id(&mut admission, id), admission_result, "id={id}");
            }
        }
    }

    #[test]
    #[should_panic(expected = "does not match its records' checksums")]
    fn open_batch_with_a_flipped_bit_is_not_sealed() {
        let mut admission = Admission::new(Term(1), LogIndex(1), 0, usize::MAX);
        admit_id(&mut admission, 0);
        admission.open_batch = BatchBuilder::default();
        admission.open_batch.push(build_transaction(&1_u64.to_le_bytes()));
        admission.seal_batch(LogIndex(1));
    }

    #[test]
    fn batch_count_limit_refuses_new_ids_until_batches_are_released() {
        assert_capacity(usize::MAX, PENDING_BATCH_COUNT_MAX);
    }

    #[test]
    fn byte_limit_refuses_new_ids_until_batches_are_released() {
        assert_capacity(10 * get_record_bytes(), 10);
        assert_capacity(10 * get_record_bytes() - 1, 9);
    }

    #[test]
    fn full_open_batch_refuses_new_ids_until_it_is_sealed() {
        let mut admission = Admission::new(Term(1), LogIndex(1), 0, usize::MAX);
        let capacity = (BATCH_BYTES_MAX / get_record_bytes()) as u64;
        assert_eq!((0..=capacity).find(|&id| admit_id(&mut admission, id) == BUSY), Some(capacity));
        admission.seal_batch(LogIndex(1));
        let admission_result = admit_id(&mut admission, capacity);
        assert!(matches!(
            admission_result,
            AdmissionResult::Pending { duplicate_status: DuplicateStatus::Original, .. }
        ));
    }
}
