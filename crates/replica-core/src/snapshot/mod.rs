//! Snapshots: taking them, giving them to peers, and catching up from a peer's.
//!
//! Everything but `store` and the restore itself is sans-I/O: it queues [`DiskTask`]s, which run in
//! order on another thread, and is given their [`DiskCompletion`]s. See `docs/retention.md`.

pub(crate) mod backfill;
pub(crate) mod catalog;
mod cost;
pub(crate) mod donor;
mod download;
pub(crate) mod fetcher;
pub(crate) mod format;
mod import;
pub(crate) mod offers;
pub(crate) mod producer;
pub(crate) mod read_back;
pub(crate) mod result_scrub;
pub(crate) mod store;
mod writer;

use std::time::Duration;

use lanecast_protocol::{
    Endpoint, NodeId, Outbox, ReplicaMessage, Role, SnapshotMessage, Timestamp,
};

pub(crate) use cost::Lag;
pub(crate) use import::describe_checkpoint;
pub use import::{ResultRecorder, SnapshotImport};
pub use store::{DiskCompletion, DiskTask, SnapshotStore};

/// The rate at which a replica writes a snapshot that someone waits for, and at which it sends
/// chunks to all of its peers together.
const TRANSFER_BYTES_PER_S: u64 = 256 << 20;

/// The sizes that a simulation reduces, so that small states take every path.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotOptions {
    /// The unit of checksums and of transfer.
    pub chunk_bytes: u32,
    /// A replica that has less than this to replay does not look for a snapshot.
    pub replay_bytes_min: u64,
}

impl Default for SnapshotOptions {
    fn default() -> SnapshotOptions {
        SnapshotOptions { chunk_bytes: 256 << 10, replay_bytes_min: 256 << 20 }
    }
}

/// Limits a rate of bytes. Time that goes unused earns only a short burst.
#[derive(Default)]
struct Pacer {
    ready_at: Timestamp,
}

impl Pacer {
    const BURST_US: u64 = 10_000;

    fn is_ready(&self, now: Timestamp) -> bool {
        now >= self.ready_at
    }

    fn record_bytes(&mut self, now: Timestamp, byte_count: usize, bytes_per_s: u64) {
        let start = self.ready_at.max(Timestamp(now.0.saturating_sub(Pacer::BURST_US)));
        self.ready_at = start + Duration::from_micros(byte_count as u64 * 1_000_000 / bytes_per_s);
    }
}

pub(crate) fn send_to_peer(node: NodeId, message: SnapshotMessage, outbox: &mut Outbox) {
    outbox.send_message(Endpoint { node, role: Role::Replica }, ReplicaMessage::Snapshot(message));
}
