//! Checkpoints, packing, trimming and scrubbing, none of which the writer waits for.
//!
//! The manifest is the commit point. The files that a new manifest needs are durable before it, and
//! those that it makes obsolete are removed after it, so a crash leaves at most unused files.
//!
//! The first checkpoint in each segment is kept as a *trim point*. The log is trimmed only to those,
//! so each lane has a *base* from which a peer can replay all of its retained entries.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanecast_protocol::{LaneCheckpoint, LaneId, LogIndex, NodeCheckpoint, Round, TrimLimits};

use super::cold_segment::{read_summary, write_index_file, write_packed_file};
use super::damage_marker::mark_if_damaged;
use super::error::WalError;
use super::framed_file::FramedFile;
use super::locations::{LocationIndex, ResidentSegment};
use super::manifest::Manifest;
use super::reader::WalReader;
use super::scrubber::Scrubber;
use super::segment::{FileKind, SegmentDirectory};
use crate::disk::OpenMode;

/// A packed file is built in memory, so a segment with more batch bytes is left as it is.
const PACKED_BYTES_MAX: u64 = 32 << 20;

/// Returns whether a segment is worth packing: mostly padding and skips.
pub(super) fn is_sparse(segment_bytes: u64, batch_bytes: u64) -> bool {
    batch_bytes <= (segment_bytes / 2).min(PACKED_BYTES_MAX)
}

/// The only handle that changes a log's manifest and removes its files.
pub struct WalMaintainer {
    directory: Arc<SegmentDirectory>,
    locations: Arc<LocationIndex>,
    manifest: Manifest,
    /// The sequence numbers of the trim points.
    trim_points: BTreeSet<u64>,
    obsolete_files: Vec<(u64, FileKind)>,
    scrubber: Scrubber,
}

impl WalMaintainer {
    /// Takes over from an earlier process, which has left `files`.
    pub(super) fn new(
        directory: Arc<SegmentDirectory>,
        locations: Arc<LocationIndex>,
        manifest: Manifest,
        files: &BTreeSet<(u64, FileKind)>,
    ) -> WalMaintainer {
        let is_obsolete = |&(sequence, kind): &(u64, FileKind)| {
            let is_replaced = kind == FileKind::Groups
                && sequence < manifest.replay_start.sequence
                && files.contains(&(sequence, FileKind::Packed));
            is_replaced || sequence < manifest.first_sequence
        };
        let obsolete_files = files.iter().copied().filter(is_obsolete).collect();
        let trim_points =
            files.iter().filter(|file| file.1 == FileKind::TrimPoint && !is_obsolete(file));
        let trim_points = trim_points.map(|file| file.0).collect();
        let scrubber = Scrubber::new(manifest.first_sequence..manifest.replay_start.sequence);
        WalMaintainer { directory, locations, manifest, trim_points, obsolete_files, scrubber }
    }

    /// Makes recovery start from `checkpoint`, whose records must be synced. The segments that it
    /// covers become cold, and are packed if they are mostly empty.
    pub fn store_checkpoint(&mut self, checkpoint: NodeCheckpoint) -> Result<(), WalError> {
        let record_count = checkpoint.record_count;
        let allowed = self.manifest.checkpoint.record_count..=self.locations.get_record_count();
        assert!(
            allowed.contains(&record_count),
            "record_count={record_count} is not in {allowed:?}"
        );
        let (segments, mut replay_start) = self.locations.find_segments_before(record_count);
        let mut packed_files = Vec::new();
        for ResidentSegment { start, index } in segments {
            let (directory, sequence) = (&*self.directory, start.sequence);
            let segment_bytes = directory.open_segment(sequence, OpenMode::Read)?.get_length()?;
            if is_sparse(segment_bytes, index.batch_bytes) {
                write_packed_file(directory, sequence, &index)?;
                packed_files.push((sequence, FileKind::Groups));
            } else {
                write_index_file(directory, sequence, &index)?;
            }
        }
        let sequence = replay_start.sequence;
        if sequence > self.manifest.replay_start.sequence {
            let path = self.directory.get_file_path(sequence, FileKind::TrimPoint);
            FramedFile::write(&self.directory, &path, sequence, &checkpoint, &[])?;
            self.trim_points.insert(sequence);
        }
        replay_start.advance_bases(self.manifest.replay_start.iter_bases());
        let first_sequence = self.manifest.first_sequence;
        self.commit_manifest(Manifest { first_sequence, replay_start, checkpoint }, packed_files)
    }

    /// Trims the log to the last trim point that `limits` and the stored checkpoint allow, and removes
    /// the segments that hold only trimmed entries.
    pub fn trim_segments(&mut self, limits: &TrimLimits) -> Result<(), WalError> {
        let Some((sequence, trim_point)) = self.select_trim_point(limits)? else { return Ok(()) };
        let mut manifest = self.manifest.clone();
        manifest.replay_start.advance_bases(trim_point.iter_lane_checkpoints());
        let later_trim_points = self.trim_points.split_off(&(sequence + 1));
        let passed_trim_points = std::mem::replace(&mut self.trim_points, later_trim_points);
        let mut files = Vec::from_iter(
            passed_trim_points.iter().map(|&sequence| (sequence, FileKind::TrimPoint)),
        );
        for sequence in manifest.first_sequence..manifest.replay_start.sequence {
            let summary = read_summary(&self.directory, sequence);
            let summary = mark_if_damaged(&self.directory, sequence, summary)?;
            let bounds = &manifest.replay_start.bounds;
            let mut spans = summary.iter().map(|(lane, span)| (bounds.get(lane), span.last_index));
            if spans.any(|(bounds, index)| {
                bounds.is_none_or(|bounds| bounds.has_entries_through(index))
            }) {
                break;
            }
            files.extend(
                [FileKind::Groups, FileKind::Index, FileKind::Packed].map(|kind| (sequence, kind)),
            );
            manifest.first_sequence += 1;
        }
        self.commit_manifest(manifest, files)
    }

    /// Verifies about `bytes_max` of the segments that recovery has skipped, and returns whether all
    /// of them are verified. Damage that it finds also fails the next recovery.
    pub fn scrub_segments(&mut self, bytes_max: usize) -> Result<bool, WalError> {
        self.scrubber.skip_segments_before(self.manifest.first_sequence);
        let result = self.scrubber.verify_entries(&self.directory, bytes_max);
        mark_if_damaged(&self.directory, self.scrubber.sequences.start, result)?;
        Ok(self.scrubber.sequences.is_empty())
    }

    /// Returns the lowest index that is not trimmed, of each lane that has been trimmed.
    pub fn iter_first_indexes(&self) -> impl Iterator<Item = (LaneId, LogIndex)> {
        self.manifest.replay_start.iter_bases().map(|base| (base.lane, base.point.id.index.next()))
    }

    fn select_trim_point(
        &self,
        limits: &TrimLimits,
    ) -> Result<Option<(u64, NodeCheckpoint)>, WalError> {
        let is_lane_covered = |LaneCheckpoint { lane, point, .. }: &LaneCheckpoint| {
            let stored = self
                .manifest
                .checkpoint
                .iter_lane_checkpoints()
                .find(|lane_checkpoint| lane_checkpoint.lane == *lane);
            point.round <= limits.last_round
                && limits.last_indexes.get(lane.to_index()) >= Some(&point.id.index)
                && stored.is_some_and(|stored| stored.point.id.index >= point.id.index)
        };
        let is_covered =
            |checkpoint: &NodeCheckpoint| checkpoint.iter_lane_checkpoints().all(is_lane_covered);
        let find_round = |checkpoint: &NodeCheckpoint| {
            let rounds = checkpoint
                .iter_lane_checkpoints()
                .map(|lane_checkpoint| lane_checkpoint.point.round);
            rounds.max().unwrap_or_default()
        };
        let Some((_, covered)) =
            self.find_last_trim_point(|checkpoint| Ok(is_covered(checkpoint)))?
        else {
            return Ok(None);
        };
        let last_round = find_round(&covered).0.checked_sub(limits.retained_round_count).map(Round);
        self.find_last_trim_point(|checkpoint| {
            Ok(is_covered(checkpoint)
                && Some(find_round(checkpoint)) <= last_round
                && !self.covers_recent_batch(checkpoint, limits)?)
        })
    }

    /// Returns whether the last batch of any lane in `checkpoint` has a commit time that `limits` retain.
    fn covers_recent_batch(
        &self,
        checkpoint: &NodeCheckpoint,
        limits: &TrimLimits,
    ) -> Result<bool, WalError> {
        let reader =
            WalReader { directory: self.directory.clone(), locations: self.locations.clone() };
        for LaneCheckpoint { lane, totals, .. } in checkpoint.iter_lane_checkpoints() {
            let index = totals.last_batch_index;
            if index == LogIndex(0) || limits.retained_unix_ms.is_empty() {
                continue;
            }
            let time = match reader.read_entries(*lane, index, index, 0) {
                Err(WalError::Trimmed { .. }) => None,
                result => result?[0].time,
            };
            if time.is_some_and(|time| limits.retained_unix_ms.contains(&time.to_unix_ms())) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Searches for the last trim point that `is_allowed`, assuming that all earlier ones are too.
    /// One that is damaged is skipped.
    fn find_last_trim_point(
        &self,
        is_allowed: impl Fn(&NodeCheckpoint) -> Result<bool, WalError>,
    ) -> Result<Option<(u64, NodeCheckpoint)>, WalError> {
        let (mut sequences, mut found) = (Vec::from_iter(self.trim_points.iter().copied()), None);
        while let Some(&sequence) = sequences.get(sequences.len() / 2) {
            let (middle, directory) = (sequences.len() / 2, &*self.directory);
            let path = directory.get_file_path(sequence, FileKind::TrimPoint);
            match FramedFile::open(directory, &path, sequence) {
                Ok(FramedFile { head, .. }) if is_allowed(&head)? => {
                    found = Some((sequence, head));
                    sequences.drain(..=middle);
                }
                Ok(_) => sequences.truncate(middle),
                Err(error) if error.is_data_loss() => drop(sequences.remove(middle)),
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    fn commit_manifest(
        &mut self,
        manifest: Manifest,
        obsolete_files: Vec<(u64, FileKind)>,
    ) -> Result<(), WalError> {
        manifest.write(&self.directory)?;
        self.locations.apply_manifest(&manifest);
        self.manifest = manifest;
        self.obsolete_files.extend(obsolete_files);
        self.directory.wait_for_readers();
        (self.obsolete_files.drain(..))
            .try_for_each(|(sequence, kind)| self.directory.remove_file(sequence, kind))
    }
}
