//! Inspects the members' ID indexes, and compares them with the order.

use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{IdHasher, IdLookup, LaneId, NodeId, Position, Transaction};
use lanecast_storage::disk::Disk;
use lanecast_storage::{ID_INDEX_DIRECTORY_NAME, IdIndex};

use super::{Cluster, to_index};
use crate::DATA_PATH;

pub(super) const ID_HASH_KEY: [u8; 16] = [2; 16];

impl Cluster {
    /// Returns the number of durable records of `lane` in the ID index of `node`, which must be running.
    pub fn count_id_records(&self, node: NodeId, lane: LaneId) -> usize {
        self.get_id_index(node).scan_lane(lane).expect("the index is intact").1.count()
    }

    /// Runs until the ID indexes have flushed the IDs that have positions. A later ID then gets a run
    /// of its own, which is purged as soon as that ID expires.
    pub fn wait_for_id_flush(&mut self) {
        self.run_for(5 * self.topology.id_index.memtable_age_max);
    }

    /// Kills the process of `node`, and leaves its ID index with only `lane`, whose IDs below `end` are hashed
    /// under a wrong key. An index of 0.2.0 has no check value of the key.
    pub fn rehash_ids(&mut self, node: NodeId, lane: LaneId, end: Position, has_key_check: bool) {
        let (last_index, scan) = self.get_id_index(node).scan_lane(lane).unwrap();
        let mut records = Vec::from_iter(scan.map(Result::unwrap));
        records.sort_by_key(|(_, record)| record.get_position());
        for (key, _) in records.iter_mut().filter(|(_, record)| record.get_position() < end) {
            key.0 = !key.0;
        }
        self.crash_node(node);
        let disk = Arc::new(self.nodes[to_index(node)].disk.files.clone());
        let path = Path::new(DATA_PATH).join(ID_INDEX_DIRECTORY_NAME);
        for name in disk.list_directory(&path).unwrap() {
            disk.remove_file(&path.join(name)).unwrap();
        }
        let (cluster_id, options) = (self.config.cluster_id, self.topology.id_index);
        let mut index = IdIndex::open_on_disk(&path, cluster_id, options, disk).unwrap();
        if has_key_check {
            index.set_key_check(IdHasher::new(&ID_HASH_KEY).compute_key_check());
        }
        index.insert_batch(lane, last_index, &records).unwrap();
        index.flush_batches().unwrap();
    }

    /// Requires that each full voter finds the record of every unexpired ID in the batches that it has indexed.
    pub fn check_id_stores(&mut self) {
        for (lane, config) in self.config.clone().iter_lanes() {
            for &node in &config.members {
                if self.is_full_voter(node) {
                    self.check_lane_ids(node, lane);
                }
            }
        }
    }

    fn check_lane_ids(&mut self, node: NodeId, lane: LaneId) {
        let last_index = self.get_id_index(node).get_indexed_through(lane);
        let (hasher, mut keys, mut expected) =
            (IdHasher::new(&ID_HASH_KEY), Vec::new(), Vec::new());
        for (ordered, position) in self.get_order().iter().zip((0..).map(Position)) {
            if ordered.lane == lane
                && ordered.entry.index <= last_index
                && !self.oracle.is_expired(lane, ordered.client_id, &ordered.id)
            {
                let transaction = Transaction {
                    client_id: ordered.client_id,
                    id: &ordered.id,
                    payload: &ordered.payload,
                };
                let (key, payload_hash) = hasher.hash_transaction(transaction);
                keys.push(IdLookup::new(lane, (key, payload_hash)));
                expected.push((position, payload_hash));
            }
        }
        let process = self.nodes[to_index(node)].process.as_mut();
        let role =
            process.and_then(|process| process.lane.as_mut()).expect("a full voter is running");
        let mut answers = Vec::new();
        role.workers.get_id_index_mut().look_up(&keys, &mut answers).expect("the index is intact");
        for (answer, record) in answers.into_iter().zip(expected) {
            assert_eq!(
                answer.map(|record| (record.get_position(), record.payload_hash)),
                Some(record),
                "violation of P3: node={node} lacks an ID of lane={lane}"
            );
        }
    }

    fn get_id_index(&self, node: NodeId) -> &IdIndex {
        let process = self.nodes[to_index(node)].process.as_ref();
        process
            .and_then(|process| process.lane.as_ref())
            .expect("the lane node is running")
            .workers
            .get_id_index()
    }
}
