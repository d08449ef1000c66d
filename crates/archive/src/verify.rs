//! Checks an archive by a replay, and the parts of its newest checkpoint.

use std::pin::pin;

use futures_util::TryStreamExt;
use lanecast_protocol::{ClusterId, Position, StateDigest, StateMachine};

use crate::{Archive, ArchiveError, ArchiveStart, Checkpoint, ObjectHash, Replay, ScanItem};

#[derive(Clone, Copy, Debug, Default)]
pub struct VerifyOptions {
    /// The cluster to which the archive must belong. By default, that of its first segment.
    pub cluster_id: Option<ClusterId>,
    /// Replay only the positions below this one, all of which the archive must hold.
    pub end_position: Option<Position>,
    /// Start at the newest checkpoint, instead of the archive's start, and only check that its older parts exist.
    pub from_checkpoint: bool,
}

/// The state after a successful replay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    pub cluster_id: ClusterId,
    pub segment_count: u64,
    /// The hash of the last segment read, which covers all that precedes it.
    pub segment_hash: ObjectHash,
    /// The position at which the replay has started.
    pub start_position: Position,
    /// The position after the last transaction.
    pub position: Position,
    pub refusal_count: u64,
    /// The number of the writers' samples whose hashes the replay reproduced.
    pub sample_count: u64,
    /// What a replica reports at `position`; `None` if `position` is inside a batch.
    pub chain_hash: Option<[u8; 32]>,
    pub state_digest: StateDigest,
}

/// Replays `archive` into the initial `state_machine`. `report_progress` gets the position after
/// each block, and the last position to be replayed if that is known. If a prune removes what it has yet to read, it
/// begins again at the new start.
pub async fn verify_archive(
    archive: &Archive,
    options: VerifyOptions,
    state_machine: &mut impl StateMachine,
    mut report_progress: impl FnMut(Position, Option<Position>),
) -> Result<Verification, ArchiveError> {
    let archive = &archive.bypass_page_cache();
    let read_start = || archive.retry_request(|| archive.read_archive_start());
    loop {
        let start = read_start().await?;
        match verify_from_start(archive, start, options, state_machine, &mut report_progress).await
        {
            Err(error) if error.is_invalid_object() && read_start().await? != start => {}
            result => return result,
        }
    }
}

async fn verify_from_start(
    archive: &Archive,
    start: Option<ArchiveStart>,
    options: VerifyOptions,
    state_machine: &mut impl StateMachine,
    mut report_progress: impl FnMut(Position, Option<Position>),
) -> Result<Verification, ArchiveError> {
    let segment_count = archive.retry_request(|| archive.count_segments()).await?;
    let Some(last_sequence) = segment_count.checked_sub(1) else {
        return Err(ArchiveError::Setup("it has no segment".to_owned()));
    };
    let end = options.end_position.unwrap_or(Position(u64::MAX));
    if let Some(start) = start.filter(|start| end < start.position) {
        return Err(start.describe_pruned_position(Position(end.0.saturating_sub(1))));
    }
    let read_segment = |cluster_id, sequence| {
        archive.retry_request(move || archive.read_segment(cluster_id, sequence))
    };
    let first_sequence = start.map_or(0, |start| start.sequence);
    let cluster_id = read_segment(options.cluster_id, first_sequence).await?.cluster_id;
    // An invalid last segment is reported when the replay reaches it.
    let head = read_segment(Some(cluster_id), last_sequence).await.ok();
    let expected_end = options.end_position.or(head.map(|head| head.get_end_position()));

    let is_reached = |checkpoint: &Checkpoint| {
        checkpoint.sequence <= last_sequence && checkpoint.position <= end
    };
    let newest = archive.find_checkpoint(cluster_id, is_reached).await?;
    let first = match start {
        _ if options.from_checkpoint => newest.clone(),
        Some(start) => {
            archive.find_checkpoint(cluster_id, |found| found.number == start.number).await?
        }
        None => None,
    };
    let name = state_machine.get_name().to_owned();
    let mut replay = Replay::new(state_machine, options.end_position);
    if let Some((checkpoint, segment)) = &first {
        replay.load_checkpoint(archive, checkpoint, segment.clone()).await?;
    }
    let start_position = replay.position;
    let previous = first.map(|(_, segment)| segment);
    let mut items = pin!(archive.scan_segments(cluster_id, previous, segment_count));
    while (replay.position != end || replay.segment.is_none())
        && let Some(item) = items.try_next().await?
    {
        match item {
            ScanItem::Segment(segment) => replay.start_segment(segment)?,
            ScanItem::Block(block) => {
                block.batches.iter().try_for_each(|batch| replay.apply_batch(batch).map(drop))?;
                if let Some((checkpoint, _)) = &newest
                    && (checkpoint.position, &checkpoint.state_machine) == (replay.position, &name)
                {
                    replay.check_checkpoint(checkpoint)?;
                }
            }
        }
        report_progress(replay.position, expected_end);
    }
    if let Some(end) = options.end_position.filter(|&end| replay.position < end) {
        let position = Position(end.0 - 1);
        return Err(ArchiveError::PositionNotArchived { position, end: replay.position });
    }
    let segment = replay.segment.expect("the archive has a segment");
    if !replay.has_own_segment {
        return Err(ArchiveError::Setup(format!(
            "segment={} has the results of state_machine={:?}; expected {name:?}",
            segment.sequence, segment.contents.state_machine
        )));
    }
    if let Some((checkpoint, segment)) = newest {
        let chain = archive.read_checkpoint_chain(cluster_id, checkpoint).await?;
        let parts = chain.iter_parts(&segment.contents.id_expiry);
        match options.from_checkpoint {
            true => archive.check_part_presence(parts).await?,
            false => archive.check_parts(parts).await?,
        }
    }
    Ok(Verification {
        cluster_id,
        segment_count: segment.sequence + 1,
        segment_hash: segment.hash,
        start_position,
        position: replay.position,
        refusal_count: replay.refusal_count,
        sample_count: replay.sample_count,
        chain_hash: replay.chain.map(|chain| chain.hash),
        state_digest: replay.state_machine.compute_digest(),
    })
}
