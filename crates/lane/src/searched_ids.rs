//! The keys under which a lane searches the IDs of a batch, and what it has found.
//!
//! A dated ID has two keys: its own, and that of the ID without the date, which its client may have
//! submitted before it used dates. At most one of them is in the lane's log; see [`crate::expiry`].

use lanecast_protocol::{Batch, IdHasher, IdKey, IdLookup, IdRecord, LaneId, PayloadHash};

use crate::admission::Admission;

type Hashes = (IdKey, PayloadHash);

#[derive(Debug, Default)]
pub struct SearchedIds {
    /// One element per transaction. They are those without the date if the index has that record.
    pub hashes: Vec<Hashes>,
    /// One element per transaction, after `take_records`.
    pub records: Vec<Option<IdRecord>>,
    /// The hashes without the date of each dated transaction, by its index.
    undated_hashes: Vec<(usize, Hashes)>,
}

impl SearchedIds {
    /// Appends to `keys` what the ID index must look up. `lanes` has the lane of each transaction.
    pub fn new(
        batch: &Batch,
        lanes: impl Iterator<Item = LaneId>,
        hasher: &IdHasher,
        keys: &mut Vec<IdLookup>,
    ) -> SearchedIds {
        let mut ids = SearchedIds::default();
        ids.hashes.reserve_exact(batch.get_count() as usize);
        let mut undated_keys = Vec::new();
        for (index, (transaction, lane)) in batch.iter().zip(lanes).enumerate() {
            let hashes = hasher.hash_transaction(transaction);
            ids.hashes.push(hashes);
            keys.push(IdLookup::new(lane, hashes));
            if let Some(undated) = transaction.strip_id_date() {
                let hashes = hasher.hash_transaction(undated);
                ids.undated_hashes.push((index, hashes));
                undated_keys.push(IdLookup::new(lane, hashes));
            }
        }
        keys.append(&mut undated_keys);
        ids
    }

    /// Takes the answers for the keys that `new` has appended.
    pub fn take_records(&mut self, records: &mut impl Iterator<Item = Option<IdRecord>>) {
        self.records = records.take(self.hashes.len()).collect();
        for (&(index, hashes), record) in self.undated_hashes.iter().zip(records) {
            if record.is_some() {
                (self.hashes[index], self.records[index]) = (hashes, record);
            }
        }
    }

    /// Returns the hashes of the transaction `index`: those without its date if `admission` has them pending.
    #[inline]
    pub fn select_hashes(&self, index: usize, admission: &Admission) -> Hashes {
        let undated_index = self.undated_hashes.binary_search_by_key(&index, |item| item.0);
        let undated = undated_index.ok().map(|undated_index| self.undated_hashes[undated_index].1);
        undated.filter(|&(key, _)| admission.is_pending(key)).unwrap_or(self.hashes[index])
    }
}
