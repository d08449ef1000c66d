//! Fixtures, and the division of one input into a sequence of chunks.

use std::sync::{Arc, LazyLock};

use lanecast_protocol::{Batch, ClientId, ClusterConfig, Transaction};
use tempfile::TempDir;

/// Unlike a length prefix, a separator keeps the later chunks intact when bytes are inserted.
const SEPARATOR: &[u8] = b"\xfe||\xfe";

pub const CLUSTER_FILE: &str = "format_version = 1
cluster_id = '000102030405060708090a0b0c0d0e0f'
regions = ['east', 'west']
rtt_ms = { east-west = 80.5 }
settings = { round_ms = 5, failure_timeout_ms = 40, log_cache_mib = 1 }
proxy = { address = '127.0.0.1:3', scope = 'all' }
lanes = [{ home_region = 'east', members = [0] }]
nodes = [
  { id = 0, name = 'a', region = 'east', address = '127.0.0.1:1', roles = ['lane', 'gateway', 'aggregator'] },
  { id = 1, name = 'b', region = 'west', address = '127.0.0.1:2', roles = ['replica'] },
]";

/// Its addresses are never dialed.
pub static CONFIG: LazyLock<Arc<ClusterConfig>> =
    LazyLock::new(|| Arc::new(ClusterConfig::from_toml(CLUSTER_FILE).unwrap()));

/// Returns at least one chunk.
pub fn split_chunks(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let bytes = rest?;
        let end = bytes.windows(SEPARATOR.len()).position(|window| window == SEPARATOR);
        rest = end.map(|end| &bytes[end + SEPARATOR.len()..]);
        Some(&bytes[..end.unwrap_or(bytes.len())])
    })
}

/// Returns the first byte and the other bytes of each chunk that is not empty.
pub fn split_tagged_chunks(input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    split_chunks(input).filter_map(<[u8]>::split_first).map(|(&tag, body)| (tag, body))
}

pub fn join_chunks(chunks: &[Vec<u8>]) -> Vec<u8> {
    chunks.join(SEPARATOR)
}

pub fn build_tagged_chunk(tag: u8, body: &[u8]) -> Vec<u8> {
    [&[tag], body].concat()
}

pub fn build_batch(client_id: ClientId) -> Batch {
    [b"a", b"b"].map(|id| Transaction { client_id, id, payload: b"payload" }).into_iter().collect()
}

/// Prefers a file system in memory, on which a sync takes no time.
pub fn create_temporary_directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap()
}
