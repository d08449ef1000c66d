//! Removes the history before a checkpoint.
//!
//! Invariants:
//! - The *start marker* names that checkpoint, and is durable before anything is removed. The highest one counts.
//! - The checkpoint's segment stays, as does every part that it or a later checkpoint needs.
//! - What is removed follows from the marker and a listing, so a repetition completes an interrupted call.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use lanecast_protocol::{ClusterId, Position};

use crate::names::{
    PART_TREE, START_TREE, format_manifest_name, parse_block_position, parse_part_number,
    parse_segment_name,
};
use crate::{Archive, ArchiveError, Checkpoint, Part};

const DELETE_REQUEST_COUNT: usize = 32;

/// Returns whether to remove an object, or `None` for a name of another form.
type NameFilter<'a> = &'a dyn Fn(&str) -> Option<bool>;

/// The checkpoint at which a pruned archive starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArchiveStart {
    pub number: u64,
    /// The first segment. Its blocks are pruned.
    pub sequence: u64,
    /// The first position.
    pub position: Position,
}

impl ArchiveStart {
    fn format_name(self) -> String {
        let ArchiveStart { number, sequence, position } = self;
        format!("{START_TREE}/{number:020}-{sequence:020}-{:020}", position.0)
    }

    fn parse_name(name: &str) -> Option<ArchiveStart> {
        let mut fields = name.rsplit('/').next()?.split('-').map(|field| field.parse().ok());
        let [number, sequence, position] = [fields.next()??, fields.next()??, fields.next()??];
        Some(ArchiveStart { number, sequence, position: Position(position) })
    }

    /// Returns the error for a read of the pruned `position`.
    pub(crate) fn describe_pruned_position(self, position: Position) -> ArchiveError {
        let cause = ArchiveError::PositionPruned { position, start: self.position };
        ArchiveError::InvalidRange { end: self.position, cause: Box::new(cause) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PruneOutcome {
    /// `None` if the archive still starts at position 0.
    pub start: Option<ArchiveStart>,
    pub removed_object_count: usize,
}

impl Archive {
    /// Returns `None` if the archive was never pruned.
    pub async fn read_archive_start(&self) -> Result<Option<ArchiveStart>, ArchiveError> {
        let names = self.list_names(START_TREE).await?;
        Ok(names.iter().filter_map(|name| ArchiveStart::parse_name(name)).max())
    }

    /// Makes the archive start at the last checkpoint that `is_eligible`, among the newest one and its predecessors.
    /// If it `requires_statements`, it refuses to remove history whose checkpoint has none.
    pub async fn prune_history(
        &self,
        cluster_id: ClusterId,
        requires_statements: bool,
        is_eligible: impl Fn(&Checkpoint) -> bool,
    ) -> Result<PruneOutcome, ArchiveError> {
        self.bypass_page_cache().move_start(cluster_id, requires_statements, is_eligible).await
    }

    async fn move_start(
        &self,
        cluster_id: ClusterId,
        requires_statements: bool,
        is_eligible: impl Fn(&Checkpoint) -> bool,
    ) -> Result<PruneOutcome, ArchiveError> {
        let old_number = self.read_archive_start().await?.map(|start| start.number);
        let Some((newest, _)) = self.find_checkpoint(cluster_id, |_| true).await? else {
            return Err(ArchiveError::Setup("it has no checkpoint".to_owned()));
        };
        let mut chain = self.read_checkpoint_chain(cluster_id, newest).await?;
        let is_start = |checkpoint: &Checkpoint| {
            Some(checkpoint.number) == old_number || is_eligible(checkpoint)
        };
        let Some(index) = chain.0.iter().rposition(is_start) else {
            return Ok(PruneOutcome::default());
        };
        chain.0.truncate(index + 1);
        let lacks_statements = |checkpoint: &Checkpoint| {
            Some(checkpoint.number) > old_number
                && checkpoint.iter_statement_parts().next().is_none()
        };
        if requires_statements && let Some(index) = chain.0.iter().position(lacks_statements) {
            let (number, positions) = (chain.0[index].number, chain.get_added_positions(index));
            return Err(ArchiveError::StatementsNotArchived { number, positions });
        }
        let Checkpoint { number, sequence, position, segment_hash, .. } = *chain.get_last();
        let segment = self.retry_request(|| self.read_segment(Some(cluster_id), sequence)).await?;
        if segment.hash != segment_hash {
            let cause = format!("segment={sequence} has been replaced");
            return Err(ArchiveError::new_invalid_checkpoint(number, cause));
        }
        let parts = Vec::from_iter(chain.iter_parts(&segment.contents.id_expiry));
        // The blocks from which these parts can be computed again are about to be removed. An interrupted call has
        // left some before its marker.
        let block_names = self.retry_request(|| self.list_names("blocks")).await?;
        let first_position = block_names.iter().filter_map(|name| parse_block_position(name)).min();
        let first_replaced = chain.0.iter().find(|checkpoint| {
            Some(checkpoint.number) > old_number
                || first_position.is_some_and(|position| position < checkpoint.position)
        });
        let first_number = first_replaced.map_or(u64::MAX, |checkpoint| checkpoint.number);
        self.check_parts(parts.iter().copied().filter(|part| part.number >= first_number)).await?;
        self.check_part_presence(parts.iter().copied()).await?;

        let start = ArchiveStart { number, sequence, position };
        let marker_name = start.format_name();
        self.retry_request(|| self.create_object(&marker_name, Bytes::new())).await?;
        self.sync_directories(&[format_manifest_name(number), marker_name]).await?;
        let removed_object_count = self.remove_unneeded_objects(start, &parts).await?;
        Ok(PruneOutcome { start: Some(start), removed_object_count })
    }

    /// Returns their count.
    async fn remove_unneeded_objects(
        &self,
        start: ArchiveStart,
        needed_parts: &[&Part],
    ) -> Result<usize, ArchiveError> {
        let needed_names = BTreeSet::from_iter(needed_parts.iter().map(|part| part.format_name()));
        let trees: [(&str, NameFilter<'_>); 4] = [
            ("segments", &|name| Some(parse_segment_name(name)? < start.sequence)),
            ("blocks", &|name| Some(parse_block_position(name)? < start.position)),
            (PART_TREE, &|name| {
                Some(parse_part_number(name)? <= start.number && !needed_names.contains(name))
            }),
            (START_TREE, &|name| Some(ArchiveStart::parse_name(name)? < start)),
        ];
        let mut removed_count = 0;
        for (tree, is_unneeded) in trees {
            let (names, kept_names): (BTreeSet<_>, BTreeSet<_>) = (self.list_names(tree).await?)
                .into_iter()
                .partition(|name| is_unneeded(name) == Some(true));
            let deletions = stream::iter(&names).map(|name| self.delete_object(name));
            deletions.buffer_unordered(DELETE_REQUEST_COUNT).try_collect::<()>().await?;
            #[cfg(feature = "io")]
            let names = {
                let is_abandoned = |name: &str, object_name: &str| {
                    is_unneeded(name).or(is_unneeded(object_name)) == Some(true)
                };
                let staged_names = self.remove_staged_files(tree, is_abandoned).await?;
                BTreeSet::from_iter(names.into_iter().chain(staged_names))
            };
            self.remove_empty_directories(&names, kept_names.last());
            removed_count += names.len();
        }
        Ok(removed_count)
    }
}
