//! The manifest: each lane's runs, and the log index through which they are complete.
//!
//! The file is `"LCIM", version: u16, cluster_id: [u8; 16], body, checksum: u64`, little-endian.
//! The body is [`Manifest`] in postcard encoding; the checksum is XXH3 of all preceding bytes.

use std::collections::BTreeSet;
use std::path::Path;

use lanecast_protocol::{ClusterId, IdGap, LogIndex, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::error::{IdIndexError, Result};
use super::run::RunDescriptor;

/// The version of the manifest, page, run and filter formats.
pub(super) const FORMAT_VERSION: u16 = 1;
const MAGIC: &[u8; 4] = b"LCIM";

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Indexed by lane.
    pub lanes: Vec<LaneManifest>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LaneManifest {
    pub indexed_through: LogIndex,
    pub runs: Vec<RunDescriptor>,
    pub end_position: Position,
    pub gaps: Vec<IdGap>,
}

impl Manifest {
    pub fn list_file_numbers(&self) -> BTreeSet<u64> {
        self.lanes.iter().flat_map(|lane| &lane.runs).map(|run| run.file_number).collect()
    }

    pub fn encode(&self, cluster_id: ClusterId) -> Vec<u8> {
        let mut bytes = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &cluster_id.0].concat();
        postcard::to_extend(self, &mut bytes).expect("the manifest is serializable");
        bytes.extend_from_slice(&xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8], cluster_id: ClusterId, path: &Path) -> Result<Manifest> {
        let Some((version, actual_cluster_id, body)) = split_verified_fields(bytes) else {
            return Err(IdIndexError::from_corruption(path, "checksum or magic mismatch"));
        };
        if version != FORMAT_VERSION {
            let (path, expected, actual) = (path.to_owned(), FORMAT_VERSION, version);
            return Err(IdIndexError::UnsupportedVersion { path, expected, actual });
        }
        if actual_cluster_id != cluster_id {
            let (path, expected, actual) = (path.to_owned(), cluster_id, actual_cluster_id);
            return Err(IdIndexError::ClusterMismatch { path, expected, actual });
        }
        postcard::from_bytes(body)
            .map_err(|error| IdIndexError::from_corruption(path, error.to_string()))
    }
}

fn split_verified_fields(bytes: &[u8]) -> Option<(u16, ClusterId, &[u8])> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (version, rest) = content.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (cluster_id, body) = rest.split_first_chunk()?;
    let fields = (u16::from_le_bytes(*version), ClusterId(*cluster_id), body);
    (xxh3_64(content) == u64::from_le_bytes(*checksum)).then_some(fields)
}
