//! Compares the members' ID stores with the order.

use lanecast_lane::IdStore;
use lanecast_protocol::{IdHasher, IdRecord, LaneId, LogIndex, NodeId, Position, Transaction};

use super::{Cluster, to_index};

pub(super) const ID_HASH_KEY: [u8; 16] = [2; 16];

impl Cluster {
    /// Requires that each full voter holds the record of every unexpired ID in the batches that it has indexed.
    pub fn check_id_stores(&self) {
        for (lane, config) in self.config.iter_lanes() {
            for &node in config.members.iter().filter(|&&node| self.is_full_voter(node)) {
                let last_index = self.nodes[to_index(node)].disk.id_store.get_indexed_through(lane);
                let position = self.find_missing_id(node, lane, last_index);
                assert!(
                    position.is_none(),
                    "violation of P3: node={node} lacks the ID at {position:?}"
                );
            }
        }
    }

    /// Returns the first position in the batches of `lane` through `last_index` whose record the ID
    /// store of `node` lacks.
    fn find_missing_id(
        &self,
        node: NodeId,
        lane: LaneId,
        last_index: LogIndex,
    ) -> Option<Position> {
        let (store, hasher) =
            (&self.nodes[to_index(node)].disk.id_store, IdHasher::new(&ID_HASH_KEY));
        let mut order = self.get_order().iter().zip((0..).map(Position));
        let missing = order.find(|&(it, position)| {
            it.lane == lane
                && it.entry.index <= last_index
                && !self.oracle.is_expired(lane, &it.id)
                && {
                    let transaction =
                        Transaction { client_id: it.client_id, id: &it.id, payload: &it.payload };
                    let (key, payload_hash) = hasher.hash_transaction(transaction);
                    store.find_record(lane, key) != Some(IdRecord { position, payload_hash })
                }
        });
        missing.map(|(_, position)| position)
    }
}
