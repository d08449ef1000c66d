//! The operations on checkpoints.
//!
//! Invariants:
//! - A manifest is stored only after its parts are durable and were read back, and only if its number is unused.
//! - A checkpoint counts only while the archive has the segment that it names, so one of a discarded order is ignored.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use lanecast_protocol::{ClusterConfig, ClusterId, Position};

use crate::checkpoint::MANIFEST_BYTES_MAX;
use crate::codec::check_field;
use crate::names::{MANIFEST_TREE, PART_TREE, STATEMENT_REVISION_TREE, format_manifest_name};
use crate::transfer::spawn_read;
use crate::{
    Archive, ArchiveError, Checkpoint, CheckpointChain, FormatError, ObjectHash, PART_BYTES_MAX,
    Part, Segment,
};

/// The number of parts that are read ahead.
pub(crate) const PART_READ_COUNT: usize = 32;
/// About the most transactions that one checkpoint adds. It bounds the manifest and the temporary files.
const ADDED_POSITION_COUNT_MAX: u64 = 1 << 29;

/// The inputs of a new checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointPlan {
    pub number: u64,
    pub previous_number: Option<u64>,
    /// The last segment to cover.
    pub sequence: u64,
    /// Whether the archive has transactions after that segment.
    pub is_partial: bool,
}

impl Archive {
    /// Returns the checkpoint that extends the newest one towards the head, unless it would add no transaction.
    pub async fn plan_checkpoint(
        &self,
        cluster_id: ClusterId,
    ) -> Result<Option<CheckpointPlan>, ArchiveError> {
        let number = self.list_numbers(MANIFEST_TREE).await?.last().map_or(0, |last| last + 1);
        let previous = self.find_checkpoint(cluster_id, |_| true).await?.map(|found| found.0);
        let start = previous.as_ref().map_or(Position(0), |previous| previous.position);
        let head = self.read_head(cluster_id, None).await?;
        let Some(head) = head.filter(|head| head.get_end_position() > start) else {
            return Ok(None);
        };
        let end = head.get_end_position().0.min(start.0 + ADDED_POSITION_COUNT_MAX);
        let segment = self.find_segment(Position(end - 1), &head, head.clone()).await?;
        Ok(Some(CheckpointPlan {
            number,
            previous_number: previous.map(|previous| previous.number),
            sequence: segment.sequence,
            is_partial: segment.get_end_position() < head.get_end_position(),
        }))
    }

    /// Stores `bytes`, which `part` describes. They join the archive when a manifest lists the part.
    pub async fn write_part(&self, part: &Part, bytes: Bytes) -> Result<(), ArchiveError> {
        let name = part.format_name();
        self.retry_request(|| self.upload_object(&name, bytes.clone())).await
    }

    /// Reads the parts of `checkpoint` back, and then stores it. Returns false if another checkpoint has its number.
    pub async fn commit_checkpoint(
        &self,
        cluster_id: ClusterId,
        checkpoint: &Checkpoint,
    ) -> Result<bool, ArchiveError> {
        self.check_parts(&checkpoint.parts).await?;
        let first_name = Vec::from_iter(checkpoint.parts.first().map(Part::format_name));
        self.sync_directories(&first_name).await?;
        let (name, bytes) =
            (format_manifest_name(checkpoint.number), checkpoint.encode(cluster_id));
        self.retry_request(|| self.create_object(&name, bytes.clone())).await?;
        self.sync_directories(&[name]).await?;
        let archive = self.bypass_page_cache();
        Ok(archive.read_checkpoint(cluster_id, checkpoint.number).await? == *checkpoint)
    }

    pub async fn read_checkpoint(
        &self,
        cluster_id: ClusterId,
        number: u64,
    ) -> Result<Checkpoint, ArchiveError> {
        let name = format_manifest_name(number);
        (self.retry_request(|| self.read_object(&name, MANIFEST_BYTES_MAX)).await?)
            .and_then(|bytes| Checkpoint::decode(cluster_id, bytes))
            .and_then(|found| check_field("number", found.number, number).map(|()| found))
            .map_err(|cause| {
                cause.classify_object(name, |cause| {
                    ArchiveError::new_invalid_checkpoint(number, cause)
                })
            })
    }

    /// Returns the newest checkpoint that `is_eligible`, and its segment.
    pub async fn find_checkpoint(
        &self,
        cluster_id: ClusterId,
        is_eligible: impl Fn(&Checkpoint) -> bool,
    ) -> Result<Option<(Checkpoint, Arc<Segment>)>, ArchiveError> {
        self.search_checkpoints(cluster_id, is_eligible, Err).await
    }

    /// Does what [`Archive::find_checkpoint`] does, but adds a damaged manifest or segment to `damage`, and continues.
    pub async fn find_intact_checkpoint(
        &self,
        cluster_id: ClusterId,
        is_eligible: impl Fn(&Checkpoint) -> bool,
        damage: &mut Vec<ArchiveError>,
    ) -> Result<Option<(Checkpoint, Arc<Segment>)>, ArchiveError> {
        let handle_damage = |error| {
            damage.push(error);
            Ok(())
        };
        self.search_checkpoints(cluster_id, is_eligible, handle_damage).await
    }

    async fn search_checkpoints(
        &self,
        cluster_id: ClusterId,
        is_eligible: impl Fn(&Checkpoint) -> bool,
        mut handle_damage: impl FnMut(ArchiveError) -> Result<(), ArchiveError>,
    ) -> Result<Option<(Checkpoint, Arc<Segment>)>, ArchiveError> {
        let start = self.retry_request(|| self.read_archive_start()).await?;
        let first_number = start.map(|start| start.number);
        let mut numbers = self.list_numbers(MANIFEST_TREE).await?;
        // A pruned archive needs this manifest, so its absence is damage.
        numbers.extend(first_number);
        for &number in numbers.range(first_number.unwrap_or(0)..).rev() {
            let read_candidate = async {
                let checkpoint = self.read_checkpoint(cluster_id, number).await?;
                if !is_eligible(&checkpoint)
                    || !self.retry_request(|| self.has_segment(checkpoint.sequence)).await?
                {
                    return Ok(None);
                }
                let read_segment = || self.read_segment(Some(cluster_id), checkpoint.sequence);
                let segment = Arc::new(self.retry_request(read_segment).await?);
                Ok((segment.hash == checkpoint.segment_hash).then_some((checkpoint, segment)))
            };
            match read_candidate.await {
                Ok(None) => {}
                Err(error) if ArchiveError::is_invalid_object(&error) => handle_damage(error)?,
                result => return result,
            }
        }
        Ok(None)
    }

    /// Reads the predecessors of `last`.
    pub async fn read_checkpoint_chain(
        &self,
        cluster_id: ClusterId,
        last: Checkpoint,
    ) -> Result<CheckpointChain, ArchiveError> {
        let (checkpoints, failure) = self.read_checkpoint_suffix(cluster_id, last).await;
        failure.map_or(Ok(CheckpointChain(checkpoints)), |(_, error)| Err(error))
    }

    /// Returns `last` after those of its predecessors that can be read, oldest first, and the number and the
    /// error of the one that cannot.
    pub async fn read_checkpoint_suffix(
        &self,
        cluster_id: ClusterId,
        last: Checkpoint,
    ) -> (Vec<Checkpoint>, Option<(u64, ArchiveError)>) {
        let (mut checkpoints, mut failure) = (vec![last], None);
        while failure.is_none()
            && let Some((number, hash)) = checkpoints.last().and_then(|last| last.previous)
        {
            match self.read_linked_checkpoint(cluster_id, number, hash).await {
                Ok(checkpoint) => checkpoints.push(checkpoint),
                Err(error) => failure = Some((number, error)),
            }
        }
        checkpoints.reverse();
        (checkpoints, failure)
    }

    /// Reads the checkpoint that a successor names by `number` and `hash`.
    pub(crate) async fn read_linked_checkpoint(
        &self,
        cluster_id: ClusterId,
        number: u64,
        hash: ObjectHash,
    ) -> Result<Checkpoint, ArchiveError> {
        let checkpoint = self.read_checkpoint(cluster_id, number).await?;
        if checkpoint.compute_hash(cluster_id) != hash {
            let cause = "its successor has another previous_hash";
            return Err(ArchiveError::new_invalid_checkpoint(number, cause));
        }
        Ok(checkpoint)
    }

    /// Records that a replica keeps statements in the cluster file of `revision`.
    pub async fn record_statement_revision(&self, revision: u64) -> Result<(), ArchiveError> {
        let name = format!("{STATEMENT_REVISION_TREE}/{revision:020}");
        self.create_object(&name, Bytes::new()).await?;
        self.sync_directories(&[name]).await
    }

    /// Returns whether checkpoints must have statements: a replica keeps them in `config`, or in a later revision.
    pub async fn requires_statements(&self, config: &ClusterConfig) -> Result<bool, ArchiveError> {
        Ok(config.nodes.iter().any(|node| node.statements)
            || self.list_numbers(STATEMENT_REVISION_TREE).await?.last() > Some(&config.revision))
    }

    /// Returns each of `parts` with its verified bytes, in order.
    pub fn read_parts<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> impl Stream<Item = Result<(&'a Part, Bytes), ArchiveError>> {
        let read_part =
            async |part: &'a Part| Ok((part, self.spawn_part_read(part.clone()).await?));
        stream::iter(parts).map(read_part).buffered(PART_READ_COUNT)
    }

    pub(crate) fn spawn_part_read(
        &self,
        part: Part,
    ) -> impl Future<Output = Result<Bytes, ArchiveError>> + use<> {
        let archive = self.clone();
        spawn_read(self.is_retried(), move || {
            let (archive, part) = (archive.clone(), part.clone());
            async move { archive.read_part(&part).await }
        })
    }

    /// Reads `parts` from the device, and fails if one is missing or damaged.
    pub async fn check_parts(
        &self,
        parts: impl IntoIterator<Item = &Part>,
    ) -> Result<(), ArchiveError> {
        let archive = self.bypass_page_cache();
        let mut reads = pin!(archive.read_parts(parts));
        while reads.try_next().await?.is_some() {}
        Ok(())
    }

    /// Fails if one of `parts` is missing. It reads none of them.
    pub async fn check_part_presence(
        &self,
        parts: impl IntoIterator<Item = &Part>,
    ) -> Result<(), ArchiveError> {
        let names = self.retry_request(|| self.list_names(PART_TREE)).await?;
        let missing = parts.into_iter().find(|part| !names.contains(&part.format_name()));
        missing.map_or(Ok(()), |part| Err(describe_invalid_part(part, FormatError::Missing)))
    }

    async fn read_part(&self, part: &Part) -> Result<Bytes, ArchiveError> {
        let check_hash = |bytes: Bytes| match blake3::hash(&bytes) == part.hash {
            true => Ok(bytes),
            false => Err(FormatError::HashMismatch),
        };
        (self.read_object(&part.format_name(), PART_BYTES_MAX as u64).await?)
            .and_then(check_hash)
            .map_err(|cause| describe_invalid_part(part, cause))
    }

    async fn list_numbers(&self, tree: &str) -> Result<BTreeSet<u64>, ArchiveError> {
        let names = self.retry_request(|| self.list_names(tree)).await?;
        Ok(names.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect())
    }
}

fn describe_invalid_part(part: &Part, cause: FormatError) -> ArchiveError {
    ArchiveError::new_invalid_checkpoint(part.number, format!("in {}, {cause}", part.format_name()))
}
