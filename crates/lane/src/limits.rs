//! Bounds on the memory of a lane node. Each lane has its own share, so that lanes which are full
//! never block the one that the merge is waiting for. Skips and votes are exempt from admission.

use lanecast_protocol::limits::BATCH_BYTES_MAX;
use lanecast_protocol::{ClusterConfig, NodeId};

/// Entries are added to one message or disk read until they reach this size.
pub const MESSAGE_ENTRY_BYTES: usize = 1 << 20;
/// The most batches of one lane that may be waiting for their positions.
pub const PENDING_BATCH_COUNT_MAX: usize = 1024;
/// The most batch bytes that may be waiting for the ID index.
pub const ID_QUEUE_BYTES_MAX: usize = 128 << 20;
/// The most messages that wait for the next tick, which never comes if the clock has stopped.
pub const DEFERRED_MESSAGE_COUNT_MAX: usize = 4096;
/// The memory that the lanes of a node divide for their fragments.
const FRAGMENT_BYTES_MAX: usize = 1 << 30;

#[derive(Clone, Copy, Debug)]
pub struct LaneLimits {
    /// The entry bytes in flight to one follower.
    pub window_bytes: usize,
    /// The bytes admitted but not yet in the ID index. Above it, new IDs are refused as `busy`.
    pub pending_bytes: usize,
    /// The bytes waiting for this member's disk. Above it, a follower drops appends.
    pub unsynced_bytes: usize,
    /// The bytes of committed entries that stay in memory.
    pub cache_bytes: usize,
    /// The batches after the low watermark, whose headers and slots all roles retain. From this
    /// count on, new IDs are refused as `busy`.
    pub header_count: usize,
    /// The bytes of a follower's fragments, from which on its leader sends it only its backlog. All nodes have the
    /// same value.
    pub fragment_bytes: usize,
    /// The most lanes of any node.
    pub lane_count_max: usize,
}

impl LaneLimits {
    pub fn new(config: &ClusterConfig, node: NodeId) -> LaneLimits {
        let count_lanes =
            |node| config.lanes.iter().filter(|lane| lane.members.contains(&node)).count();
        let lane_count = count_lanes(node);
        let lane_count_max = config.nodes.iter().map(|node| count_lanes(node.id)).fold(1, Ord::max);
        let window_bytes = ((256 << 20) / config.lanes.len()).clamp(BATCH_BYTES_MAX, 64 << 20);
        LaneLimits {
            window_bytes,
            pending_bytes: 2 * window_bytes,
            unsynced_bytes: 2 * window_bytes,
            cache_bytes: ((config.settings.log_cache_mib as usize) << 20) / lane_count.max(1),
            header_count: ((1 << 21) / config.lanes.len()).clamp(1 << 12, 1 << 15),
            fragment_bytes: (FRAGMENT_BYTES_MAX / lane_count_max).max(window_bytes),
            lane_count_max,
        }
    }
}
