//! The segments with which a cluster continues its archive after a restore or a forced recovery.
//!
//! Only that of a rollback has blocks. Each has the ID of its epoch as `generation_id`, as every later segment does. A
//! replica uses no head with an ID that its cluster file lacks, so earlier processes append nothing.
//!
//! - A *restore segment* fixes the position from which a restore from the archive continues, and the
//!   entry after which each lane's new log starts.
//! - A *fence* repeats the end of its predecessor. It is written whatever order the archive holds.

use std::sync::Arc;

use bytes::Buf;
use lanecast_protocol::{
    ChainHash, ClusterConfig, EntryId, LaneConfig, LogIndex, OrderPoint, Position, Round,
};

use crate::{Archive, ArchiveError, Segment, SegmentContents, SegmentEnd};

impl Segment {
    /// Returns the fence of the last epoch of `config` that follows `head`, unless `head` is of that
    /// epoch. Requires that `head` passes [`Segment::check_generation`].
    pub fn build_fence(config: &ClusterConfig, head: Option<&Segment>) -> Option<Segment> {
        let generation_id = config.get_fence_id();
        let previous = head.map(|head| &head.contents);
        if generation_id == previous.and_then(|previous| previous.generation_id) {
            return None;
        }
        let contents = previous.cloned().unwrap_or_else(|| SegmentContents {
            state_machine: config.settings.state_machine.clone(),
            end: SegmentEnd {
                order_point: OrderPoint::default(),
                entries: vec![EntryId::default(); config.lanes.len()],
            },
            ..SegmentContents::default()
        });
        let contents =
            SegmentContents { blocks: Vec::new(), sample: None, generation_id, ..contents };
        Some(Segment::new(config.cluster_id, head, contents))
    }

    /// Fails unless this segment has the results of the primary state machine of `config`.
    pub fn check_state_machine(&self, config: &ClusterConfig) -> Result<(), ArchiveError> {
        let (stored, configured) = (&self.contents.state_machine, &config.settings.state_machine);
        if stored == configured {
            return Ok(());
        }
        Err(ArchiveError::InvalidSegment {
            sequence: self.sequence,
            cause: format!(
                "it has the results of state_machine={stored:?}, but the cluster file has \
                 settings.state_machine={configured:?}, which cannot change"
            ),
        })
    }

    /// Returns whether this segment is a fence after `previous`.
    pub fn is_fence(&self, previous: &Segment) -> bool {
        self.contents.end == previous.contents.end
            && self.contents.generation_id != previous.contents.generation_id
    }

    /// Returns the segment after this one that starts the generation `generation_id`.
    ///
    /// Each lane's new index exceeds its old one, so every earlier cursor counts as trimmed. It also
    /// exceeds every archived position, so a new ID index can number its batches by position.
    pub fn build_restore_segment(&self, config: &ClusterConfig, generation_id: u64) -> Segment {
        let OrderPoint { round, position } = self.contents.end.order_point;
        let entries =
            self.contents.end.entries.iter().zip(&config.lanes).map(|(entry, lane)| EntryId {
                index: LogIndex(entry.index.0.max(position.0) + 1),
                hash: compute_start_hash(lane, generation_id),
            });
        let order_point = OrderPoint { round: Round(round.0 + 1), position };
        let contents = SegmentContents {
            state_machine: self.contents.state_machine.clone(),
            blocks: Vec::new(),
            end: SegmentEnd { order_point, entries: entries.collect() },
            sample: None,
            generation_id: Some(generation_id),
            id_expiry: self.contents.id_expiry.clone(),
        };
        Segment::new(self.cluster_id, Some(self), contents)
    }

    /// Returns whether this is a segment of [`Segment::build_restore_segment`] for the lane members of
    /// `config`. Nodes that were restored with different members could form two majorities.
    pub fn has_members_of(&self, config: &ClusterConfig) -> bool {
        let mut pairs = self.contents.end.entries.iter().zip(&config.lanes);
        (self.contents.generation_id)
            .is_some_and(|id| pairs.all(|(entry, lane)| entry.hash == compute_start_hash(lane, id)))
    }

    /// Checks that this segment has one entry for each lane of `config`.
    pub fn check_lane_count(&self, config: &ClusterConfig) -> Result<(), ArchiveError> {
        let (count, expected) = (self.contents.end.entries.len(), config.lanes.len());
        if count == expected {
            return Ok(());
        }
        let cause = format!("the object has lane_count={count}; expected {expected}");
        Err(ArchiveError::new_invalid_segment(self.sequence, cause))
    }

    /// Checks that the last epoch of `config` may read this head and append to it. The restore of a
    /// cold backup and a forced recovery continue the archive of an earlier epoch.
    pub fn check_generation(&self, config: &ClusterConfig) -> Result<(), ArchiveError> {
        let generation_id = self.contents.generation_id;
        let restores = config.find_restores_through(generation_id);
        let cause = match (generation_id, config.get_archive_restore()) {
            (Some(id), _) if restores.is_none() => format!(
                "it is of a restore with generation_id={id}, which the cluster file does not list; \
                 stop the processes from before that restore"
            ),
            (_, Some(restore)) if !restores.unwrap_or_default().contains(restore) => format!(
                "it is from before the restore of epoch={}; use the archive from which the cluster \
                 was restored",
                restore.epoch
            ),
            _ => return Ok(()),
        };
        Err(ArchiveError::new_invalid_segment(self.sequence, cause))
    }
}

impl Archive {
    /// Returns the position below which the archive through `head` holds the order of the last epoch of
    /// `config`.
    pub async fn find_first_lost_position(
        &self,
        config: &ClusterConfig,
        head: &Segment,
    ) -> Result<Position, ArchiveError> {
        let read_segment = |sequence| self.read_segment(Some(config.cluster_id), sequence);
        let find_restores =
            |segment: &Segment| config.find_restores_through(segment.contents.generation_id);
        // Nothing relates the order to `config` from the first epoch on that `config` lacks.
        let mut count = head.sequence + 1;
        // The first segment of a pruned archive has had blocks, so it is no fence.
        let first_sequence = self.read_archive_start().await?.map_or(0, |start| start.sequence);
        if find_restores(head).is_none() {
            let mut high = head.sequence;
            count = first_sequence;
            while count < high {
                let middle = count.midpoint(high);
                match find_restores(&read_segment(middle).await?) {
                    Some(_) => count = middle + 1,
                    None => high = middle,
                }
            }
        }
        for sequence in (first_sequence..count).rev() {
            let segment = read_segment(sequence).await?;
            if let Some(restores) = find_restores(&segment)
                && (sequence == first_sequence
                    || !segment.is_fence(&read_segment(sequence - 1).await?))
            {
                return Ok(config.find_first_lost_position(restores, segment.get_end_position()));
            }
        }
        Ok(Position(0))
    }

    /// Appends the fence of the last epoch of `config` after `head`, or after any later head. Returns
    /// the new head.
    pub async fn append_fence(
        &self,
        config: &ClusterConfig,
        mut head: Option<Arc<Segment>>,
    ) -> Result<Option<Arc<Segment>>, ArchiveError> {
        loop {
            if let Some(head) = &head {
                head.check_lane_count(config).and_then(|()| head.check_generation(config))?;
            }
            let Some(fence) = Segment::build_fence(config, head.as_deref()) else {
                return Ok(head);
            };
            head = self.append_segment(Arc::new(fence)).await?;
        }
    }
}

fn compute_start_hash(lane: &LaneConfig, generation_id: u64) -> ChainHash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&generation_id.to_le_bytes());
    lane.members.iter().for_each(|node| _ = hasher.update(&node.0.to_le_bytes()));
    ChainHash(hasher.finalize().as_bytes().as_slice().get_u64_le())
}
