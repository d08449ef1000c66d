//! Remembers how far each lane node has claimed that its disk was synced.

use std::collections::{BTreeMap, VecDeque};

use lanecast_protocol::{DiskStamp, Incarnation, NodeId};

/// The most recent incarnations that are remembered per node.
const INCARNATION_COUNT_MAX: usize = 4;

#[derive(Debug, Default)]
pub struct Witness {
    stamps: BTreeMap<NodeId, VecDeque<DiskStamp>>,
}

impl Witness {
    pub fn record_stamp(&mut self, node: NodeId, stamp: DiskStamp) {
        let stamps = self.stamps.entry(node).or_default();
        match stamps.iter_mut().find(|known| known.incarnation == stamp.incarnation) {
            Some(known) => known.record_count = known.record_count.max(stamp.record_count),
            None => {
                stamps.truncate(INCARNATION_COUNT_MAX - 1);
                stamps.push_front(stamp);
            }
        }
    }

    /// Returns the highest record count seen from this incarnation of `node`, or 0.
    pub fn get_record_count(&self, node: NodeId, incarnation: Incarnation) -> u64 {
        let mut stamps = self.stamps.get(&node).into_iter().flatten();
        stamps.find(|stamp| stamp.incarnation == incarnation).map_or(0, |stamp| stamp.record_count)
    }
}
