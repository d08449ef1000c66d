//! An ID store in memory. Like the index on disk, it loses a suffix of its inserts at a crash.

use std::cell::RefCell;
use std::rc::Rc;

use hashbrown::HashMap;
use lanecast_lane::IdStore;
use lanecast_protocol::{IdKey, IdRecord, LaneId, LogIndex};
use lanecast_storage::IdIndexError;
use rand::RngExt;

use crate::Random;

#[derive(Clone, Default)]
struct Contents {
    records: HashMap<(LaneId, IdKey), IdRecord>,
    inserts: Vec<(LaneId, LogIndex, Vec<IdKey>)>,
}

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryIdStore(Rc<RefCell<Contents>>);

impl MemoryIdStore {
    pub fn copy_store(&self) -> MemoryIdStore {
        MemoryIdStore(Rc::new(RefCell::new(self.0.borrow().clone())))
    }

    pub fn clear_records(&self) {
        self.0.take();
    }

    /// Keeps all inserts, or a random prefix of them.
    pub fn lose_recent_inserts(&self, random: &mut Random) {
        let Contents { records, inserts } = &mut *self.0.borrow_mut();
        let kept_count = inserts.len().min(random.random_range(0..=inserts.len() * 3 / 2));
        for (lane, _, keys) in inserts.drain(kept_count..) {
            for key in keys {
                records.remove(&(lane, key));
            }
        }
    }
}

impl IdStore for MemoryIdStore {
    type Error = IdIndexError;

    fn get_indexed_through(&self, lane: LaneId) -> LogIndex {
        let contents = self.0.borrow();
        contents.inserts.iter().rfind(|insert| insert.0 == lane).map_or(LogIndex(0), |it| it.1)
    }

    fn insert_batch(
        &mut self,
        lane: LaneId,
        index: LogIndex,
        records: &[(IdKey, IdRecord)],
    ) -> Result<(), IdIndexError> {
        let last_index = self.get_indexed_through(lane);
        assert!(index > last_index, "lane={lane} inserts index={index} after index={last_index}");
        let mut contents = self.0.borrow_mut();
        contents.records.extend(records.iter().map(|&(key, record)| ((lane, key), record)));
        contents.inserts.push((lane, index, records.iter().map(|record| record.0).collect()));
        Ok(())
    }

    fn look_up(
        &mut self,
        keys: &[(LaneId, IdKey)],
        records: &mut Vec<Option<IdRecord>>,
    ) -> Result<(), IdIndexError> {
        let contents = self.0.borrow();
        records.extend(keys.iter().map(|key| contents.records.get(key).copied()));
        Ok(())
    }
}
