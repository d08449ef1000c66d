//! Adds the segments of the archive's checkpoints to the directory of a stopped replica.
//!
//! They enter through the catalog, as a peer's do, so the directory loses no position. An interrupted import leaves
//! a valid directory, and a repetition continues it.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, Position};
use lanecast_storage::disk::Disk;

use crate::catalog::{Catalog, is_damage};
use crate::coverage::SegmentName;
use crate::format::build_error;

pub struct SegmentImport(Catalog);

impl SegmentImport {
    /// Quarantines the unconfirmed positions of `directory`, and verifies the blocks of the others.
    pub fn open(
        disk: Arc<dyn Disk>,
        directory: PathBuf,
        config: &ClusterConfig,
    ) -> io::Result<SegmentImport> {
        let catalog = Catalog::new(disk, directory, config.cluster_id, u64::MAX);
        catalog.load_segments(Position(0), Position(0), Some(config))?;
        for segment in catalog.list_segments().iter() {
            match catalog.verify_segment(segment.name) {
                Err(error) if is_damage(&error) => catalog.record_read_error(segment, &error),
                outcome => _ = outcome?,
            }
        }
        Ok(SegmentImport(catalog))
    }

    /// Returns whether intact segments hold `positions` and their opening balances.
    pub fn covers_positions(&self, positions: &Range<Position>) -> bool {
        self.0.covers_segment(SegmentName::new(positions.start, true), positions.end)
    }

    /// Requires that the segment `bytes` is confirmed, and of the order of the last epoch.
    pub fn add_segment(&self, file_name: &str, bytes: &[u8]) -> io::Result<()> {
        let name = SegmentName::parse(file_name)
            .ok_or_else(|| build_error("a checkpoint has an invalid name for it"))?;
        self.0.import_segment(name, bytes)
    }

    /// Records that the size limit excludes the positions below `trimmed_end`. Fails unless the confirmation of all
    /// added segments is durable.
    pub fn commit_segments(self, trimmed_end: Position) -> io::Result<()> {
        self.0.flush_confirmation(trimmed_end)
    }
}
