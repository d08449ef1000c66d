//! Finds in the checkpoints what a running replica lacks: statements, results, or a state from which to replay.
//!
//! A damaged object costs only what it holds. The answer names it.

use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use lanecast_protocol::{ClusterId, Position};

use crate::checkpoint_store::PART_READ_COUNT;
use crate::{Archive, ArchiveError, Checkpoint, ObjectHash, Part, PartKind, Segment};

/// An answer ends with the statement file that brings it to this size.
const STATEMENT_BYTES_MAX: usize = 64 << 20;
/// A block of the result log spans at most two parts.
const RESULT_PART_COUNT_MAX: usize = 4;

#[derive(Clone, Debug)]
pub enum CheckpointQuery {
    /// The last statement files that hold any of these positions.
    Statements(Range<Position>),
    /// The first parts of the result log that hold any of `blocks`.
    Results { blocks: Range<u64>, block_bytes: u64 },
    /// The newest unpruned state at or before the start of these positions, or else the oldest one within them.
    StateForPositions(Range<Position>),
    /// The same for these blocks of the result log.
    StateForResults(Range<u64>),
}

#[derive(Debug)]
pub enum CheckpointData {
    /// The name and the parts of each intact file, newest first. `start` is the first position of the files read.
    Statements {
        files: Vec<(String, Vec<Bytes>)>,
        start: Position,
    },
    /// Bytes of the result log from `offset` on, with zeros in place of a damaged part.
    Results {
        offset: u64,
        bytes: Vec<u8>,
    },
    State {
        checkpoint: Box<Checkpoint>,
        segment: Box<Segment>,
        bytes: Vec<u8>,
    },
}

#[derive(Debug, Default)]
pub struct CheckpointAnswer {
    /// `None` if the checkpoints have nothing for the query.
    pub data: Option<CheckpointData>,
    /// The objects that the search has skipped.
    pub damage: Vec<ArchiveError>,
}

impl CheckpointAnswer {
    /// Returns `None` for damage, and fails for a failure of the store.
    fn skip_damage<T>(
        &mut self,
        result: Result<T, ArchiveError>,
    ) -> Result<Option<T>, ArchiveError> {
        match result {
            Err(error) if error.is_invalid_object() => {
                self.damage.push(error);
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

/// What a search needs of a manifest, whose list of parts is too large to keep.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CheckpointSummary {
    number: u64,
    hash: ObjectHash,
    previous: Option<(u64, ObjectHash)>,
    position: Position,
    first_statement_position: Option<Position>,
    result_block_count: u64,
    added_result_bytes: u64,
}

/// The chain of the last search, oldest first.
pub(crate) type SummaryCache = Mutex<Arc<Vec<CheckpointSummary>>>;

fn iter_result_parts(checkpoint: &Checkpoint) -> impl Iterator<Item = &Part> {
    checkpoint.parts.iter().filter(|part| part.kind == PartKind::Results)
}

/// Returns the name of the statement file of `part`, and the first position, with which that starts.
fn parse_statement_part(part: &Part) -> Option<(&String, Position)> {
    let PartKind::Statements { file_name } = &part.kind else { return None };
    Some((file_name, Position(file_name.split_once('.')?.0.parse().ok()?)))
}

impl CheckpointSummary {
    fn new(cluster_id: ClusterId, checkpoint: &Checkpoint) -> CheckpointSummary {
        let first_file = checkpoint.parts.iter().find_map(parse_statement_part);
        let result_sizes = iter_result_parts(checkpoint).map(|part| u64::from(part.byte_count));
        CheckpointSummary {
            number: checkpoint.number,
            hash: checkpoint.compute_hash(cluster_id),
            previous: checkpoint.previous,
            position: checkpoint.position,
            first_statement_position: first_file.map(|(_, position)| position),
            result_block_count: checkpoint.result_block_count,
            added_result_bytes: result_sizes.sum(),
        }
    }
}

struct CheckpointSearch {
    archive: Archive,
    cluster_id: ClusterId,
    answer: CheckpointAnswer,
}

impl Archive {
    /// Searches the checkpoints of `state_machine` through `head`. It fails at once if the store does.
    pub async fn query_checkpoints(
        &self,
        head: &Segment,
        state_machine: &str,
        query: CheckpointQuery,
    ) -> Result<CheckpointAnswer, ArchiveError> {
        let (archive, cluster_id) = (self.disable_retries(), head.cluster_id);
        let mut search = CheckpointSearch { archive, cluster_id, answer: Default::default() };
        let chain = search.summarize_chain(head, state_machine).await?;
        let data = match query {
            CheckpointQuery::Statements(positions) => {
                search.read_statements(&chain, positions).await?
            }
            CheckpointQuery::Results { blocks, block_bytes } => {
                search.read_results(&chain, blocks, block_bytes).await?
            }
            CheckpointQuery::StateForPositions(Range { start, end }) => {
                search.read_state(&chain, start.0..end.0, |summary| summary.position.0).await?
            }
            CheckpointQuery::StateForResults(blocks) => {
                search.read_state(&chain, blocks, |summary| summary.result_block_count).await?
            }
        };
        Ok(CheckpointAnswer { data, ..search.answer })
    }
}

impl CheckpointSearch {
    /// Returns the newest checkpoint and its predecessors, oldest first, as far back as their manifests are intact.
    async fn summarize_chain(
        &mut self,
        head: &Segment,
        state_machine: &str,
    ) -> Result<Arc<Vec<CheckpointSummary>>, ArchiveError> {
        let (archive, cluster_id) = (self.archive.clone(), self.cluster_id);
        let is_eligible = |checkpoint: &Checkpoint| {
            checkpoint.sequence <= head.sequence && checkpoint.state_machine == state_machine
        };
        let damage = &mut self.answer.damage;
        let found = archive.find_intact_checkpoint(cluster_id, is_eligible, damage).await?;
        let Some((newest, _)) = found else { return Ok(Arc::default()) };
        // Its manifest shows the order only of an archive that still has `head`.
        archive.read_head(cluster_id, Some(head)).await?;
        let lock_cache = || archive.summary_cache.lock().expect("no holder of the lock panics");
        let (cached, mut chain) = (lock_cache().clone(), Vec::new());
        let mut next = Some(CheckpointSummary::new(cluster_id, &newest));
        while let Some(summary) = next.take() {
            chain.push(summary);
            let Some((number, hash)) = summary.previous else { break };
            let index = cached.binary_search_by_key(&number, |summary| summary.number);
            next = index.ok().map(|index| cached[index]).filter(|summary| summary.hash == hash);
            if next.is_none() {
                let previous = self.read_manifest(number, hash).await?;
                next = previous.map(|previous| CheckpointSummary::new(cluster_id, &previous));
            }
        }
        chain.reverse();
        let chain = Arc::new(chain);
        *lock_cache() = chain.clone();
        Ok(chain)
    }

    async fn read_manifest(
        &mut self,
        number: u64,
        hash: ObjectHash,
    ) -> Result<Option<Checkpoint>, ArchiveError> {
        let result = self.archive.read_linked_checkpoint(self.cluster_id, number, hash).await;
        self.answer.skip_damage(result)
    }

    /// Returns the bytes of each of `parts`, or `None` for a damaged one.
    async fn read_parts(&mut self, parts: &[Part]) -> Result<Vec<Option<Bytes>>, ArchiveError> {
        let reads =
            Vec::from_iter(parts.iter().map(|part| self.archive.spawn_part_read(part.clone())));
        let (mut reads, mut contents) =
            (pin!(stream::iter(reads).buffered(PART_READ_COUNT)), Vec::new());
        while let Some(result) = reads.next().await {
            contents.push(self.answer.skip_damage(result)?);
        }
        Ok(contents)
    }

    async fn read_statements(
        &mut self,
        chain: &[CheckpointSummary],
        positions: Range<Position>,
    ) -> Result<Option<CheckpointData>, ArchiveError> {
        for summary in chain.iter().rev().take_while(|summary| summary.position > positions.start) {
            if summary.first_statement_position.is_none_or(|start| start >= positions.end) {
                continue;
            }
            let Some(checkpoint) = self.read_manifest(summary.number, summary.hash).await? else {
                continue;
            };
            let (mut selected, mut start, mut byte_count) = (Vec::new(), positions.end, 0);
            for parts in checkpoint.parts.chunk_by(|first, second| first.kind == second.kind).rev()
            {
                if let Some((name, position)) = parse_statement_part(&parts[0])
                    && (position < start && start > positions.start)
                    && byte_count < STATEMENT_BYTES_MAX
                {
                    byte_count += parts.iter().map(|part| part.byte_count as usize).sum::<usize>();
                    start = position;
                    selected.push((name.clone(), parts.to_vec()));
                }
            }
            let parts = Vec::from_iter(selected.iter().flat_map(|(_, parts)| parts.clone()));
            let (mut contents, mut files) =
                (self.read_parts(&parts).await?.into_iter(), Vec::new());
            for (name, parts) in selected {
                let file_contents = Vec::from_iter(contents.by_ref().take(parts.len()));
                files.extend(Option::from_iter(file_contents).map(|parts| (name, parts)));
            }
            return Ok(Some(CheckpointData::Statements { files, start }));
        }
        Ok(None)
    }

    async fn read_results(
        &mut self,
        chain: &[CheckpointSummary],
        blocks: Range<u64>,
        block_bytes: u64,
    ) -> Result<Option<CheckpointData>, ArchiveError> {
        let [start, end] = [blocks.start, blocks.end].map(|index| index * block_bytes);
        for summary in chain.iter().filter(|summary| summary.result_block_count > blocks.start) {
            let mut offset = (summary.result_block_count * block_bytes)
                .saturating_sub(summary.added_result_bytes);
            if offset >= end {
                break;
            }
            let Some(checkpoint) = self.read_manifest(summary.number, summary.hash).await? else {
                continue;
            };
            let (mut parts, mut part_end) = (Vec::new(), offset);
            for part in iter_result_parts(&checkpoint) {
                let part_start = part_end;
                part_end += u64::from(part.byte_count);
                if part_end <= start {
                    offset = part_end;
                } else if part_start < end && parts.len() < RESULT_PART_COUNT_MAX {
                    parts.push(part.clone());
                }
            }
            let mut bytes = Vec::new();
            for (part, content) in parts.iter().zip(self.read_parts(&parts).await?) {
                let length = bytes.len() + part.byte_count as usize;
                bytes.extend_from_slice(&content.unwrap_or_default());
                bytes.resize(length, 0);
            }
            if !bytes.is_empty() {
                return Ok(Some(CheckpointData::Results { offset, bytes }));
            }
        }
        Ok(None)
    }

    async fn read_state(
        &mut self,
        chain: &[CheckpointSummary],
        keys: Range<u64>,
        get_key: fn(&CheckpointSummary) -> u64,
    ) -> Result<Option<CheckpointData>, ArchiveError> {
        let first_number = self.archive.read_archive_start().await?.map_or(0, |start| start.number);
        let chain = &chain[chain.partition_point(|summary| summary.number < first_number)..];
        let chain = &chain[..chain.partition_point(|summary| get_key(summary) < keys.end)];
        let (earlier, later) =
            chain.split_at(chain.partition_point(|summary| get_key(summary) <= keys.start));
        for summary in earlier.iter().rev().chain(later) {
            let Some(checkpoint) = self.read_manifest(summary.number, summary.hash).await? else {
                continue;
            };
            let segment = self.archive.read_segment(Some(self.cluster_id), checkpoint.sequence);
            let segment = self.answer.skip_damage(segment.await)?;
            let parts = Vec::from_iter(checkpoint.iter_state_parts().cloned());
            let contents: Option<Vec<Bytes>> = self.read_parts(&parts).await?.into_iter().collect();
            if let Some((segment, contents)) = segment.zip(contents) {
                let (checkpoint, segment) = (Box::new(checkpoint), Box::new(segment));
                let bytes = contents.concat();
                return Ok(Some(CheckpointData::State { checkpoint, segment, bytes }));
            }
        }
        Ok(None)
    }
}
