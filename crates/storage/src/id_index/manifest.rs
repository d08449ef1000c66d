//! The manifest: each lane's runs, and the log index through which they are complete.
//!
//! The file is `"LCIM", version: u16, cluster_id: [u8; 16], body, checksum: u64`, little-endian.
//! The body is [`Manifest`] in postcard encoding; the checksum is XXH3 of all preceding bytes.

use std::collections::BTreeSet;
use std::path::Path;

use lanecast_protocol::{ClusterId, IdGap, LogIndex, Position};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::disk_filter::DiskFilterDescriptor;
use super::error::{IdIndexError, Result};
use super::hours::HourSet;
use super::run::RunDescriptor;

/// Version 3 has the same fields, but none of its records has `can_expire`.
const FORMAT_VERSION: u16 = 4;
const MAGIC: &[u8; 4] = b"LCIM";

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Indexed by lane.
    pub lanes: Vec<LaneManifest>,
    /// The check value of the key under which the IDs are hashed. Versions 1 and 2 lack it.
    pub key_check: Option<u64>,
    /// Whether it was read in version 1 or 2.
    #[serde(skip)]
    pub is_outdated: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LaneManifest {
    pub indexed_through: LogIndex,
    pub runs: Vec<RunManifest>,
    pub end_position: Position,
    pub gaps: Vec<IdGap>,
    pub disk_filter: Option<DiskFilterDescriptor>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RunManifest {
    pub descriptor: RunDescriptor,
    pub hours: HourSet,
    pub is_covered: bool,
}

/// Version 1 has no disk filters, and does not state the hours of a run.
fn convert_version_1(lanes: Vec<(LogIndex, Vec<RunDescriptor>, Position, Vec<IdGap>)>) -> Manifest {
    let convert_run =
        |descriptor| RunManifest { descriptor, hours: HourSet::ALL, is_covered: false };
    let lanes = lanes.into_iter().map(|(indexed_through, runs, end_position, gaps)| {
        let runs = runs.into_iter().map(convert_run).collect();
        LaneManifest { indexed_through, runs, end_position, gaps, disk_filter: None }
    });
    Manifest { lanes: lanes.collect(), key_check: None, is_outdated: true }
}

impl Manifest {
    pub fn list_file_numbers(&self) -> BTreeSet<u64> {
        let runs = self.lanes.iter().flat_map(|lane| &lane.runs);
        let filter_numbers =
            self.lanes.iter().filter_map(|lane| Some(lane.disk_filter?.file_number));
        runs.map(|run| run.descriptor.file_number).chain(filter_numbers).collect()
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
        if !(1..=FORMAT_VERSION).contains(&version) {
            let (path, expected, actual) = (path.to_owned(), FORMAT_VERSION, version);
            return Err(IdIndexError::UnsupportedVersion { path, expected, actual });
        }
        if actual_cluster_id != cluster_id {
            let (path, expected, actual) = (path.to_owned(), cluster_id, actual_cluster_id);
            return Err(IdIndexError::ClusterMismatch { path, expected, actual });
        }
        let result = match version {
            1 => postcard::from_bytes(body).map(convert_version_1),
            2 => postcard::from_bytes(body).map(|lanes| Manifest {
                lanes,
                key_check: None,
                is_outdated: true,
            }),
            _ => postcard::from_bytes(body),
        };
        result.map_err(|error| IdIndexError::from_corruption(path, error.to_string()))
    }
}

fn split_verified_fields(bytes: &[u8]) -> Option<(u16, ClusterId, &[u8])> {
    let (content, checksum) = bytes.split_last_chunk()?;
    let (version, rest) = content.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (cluster_id, body) = rest.split_first_chunk()?;
    let fields = (u16::from_le_bytes(*version), ClusterId(*cluster_id), body);
    (xxh3_64(content) == u64::from_le_bytes(*checksum)).then_some(fields)
}
