//! Replays an archive into a state machine, and checks every result and hash that the archive
//! holds.

use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use lanecast_protocol::{
    ClusterId, CommitTime, OrderChain, Position, ResultCode, Round, StateDigest, StateMachine,
    StateSample, apply_ordered_batch, find_activation,
};

use crate::{Archive, ArchiveError, ArchivedBatch, ObjectHash, ScanItem, Segment};

#[derive(Clone, Copy, Debug, Default)]
pub struct VerifyOptions {
    /// The cluster to which the archive must belong. By default, that of its first segment.
    pub cluster_id: Option<ClusterId>,
    /// Replay only the positions below this one, all of which the archive must hold.
    pub end_position: Option<Position>,
}

/// The state after a successful replay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    pub cluster_id: ClusterId,
    pub segment_count: u64,
    /// The hash of the last segment read, which covers all that precedes it.
    pub segment_hash: ObjectHash,
    /// The number of transactions replayed.
    pub position: Position,
    pub refusal_count: u64,
    /// The number of the writers' samples whose hashes the replay reproduced.
    pub sample_count: u64,
    /// What a replica reports at `position`; `None` if `position` is inside a batch.
    pub chain_hash: Option<[u8; 32]>,
    pub state_digest: StateDigest,
}

/// Replays `archive` into the initial `state_machine`. `report_progress` gets the position after
/// each block, and the last position to be replayed if that is known.
pub async fn verify_archive(
    archive: &Archive,
    options: VerifyOptions,
    state_machine: &mut impl StateMachine,
    mut report_progress: impl FnMut(Position, Option<Position>),
) -> Result<Verification, ArchiveError> {
    let segment_count = archive.retry_request(|| archive.count_segments()).await?;
    let Some(last_sequence) = segment_count.checked_sub(1) else {
        return Err(ArchiveError::Setup("it has no segment".to_owned()));
    };
    let cluster_id =
        archive.retry_request(|| archive.read_segment(options.cluster_id, 0)).await?.cluster_id;
    // An invalid last segment is reported when the replay reaches it.
    let head =
        archive.retry_request(|| archive.read_segment(Some(cluster_id), last_sequence)).await.ok();
    let expected_end = options.end_position.or(head.map(|head| head.get_end_position()));
    let mut replay = Replay::new(state_machine, options.end_position);
    let mut items = pin!(archive.scan_segments(cluster_id, segment_count));
    while let Some(item) = items.try_next().await? {
        match item {
            ScanItem::Segment(segment) => replay.start_segment(segment)?,
            ScanItem::Block(block) => replay.apply_block(&block.batches)?,
        }
        report_progress(replay.position, expected_end);
        if Some(replay.position) == options.end_position {
            break;
        }
    }
    if let Some(end) = options.end_position.filter(|&end| replay.position < end) {
        let position = Position(end.0 - 1);
        return Err(ArchiveError::PositionNotArchived { position, end: replay.position });
    }
    if let Some(segment) = replay.segment.as_ref().filter(|_| !replay.has_own_segment) {
        return Err(ArchiveError::Setup(format!(
            "segment={} has the results of state_machine={:?}; expected {:?}",
            segment.sequence,
            segment.contents.state_machine,
            replay.state_machine.get_name()
        )));
    }
    Ok(replay.build_verification())
}

struct Replay<'a, S> {
    state_machine: &'a mut S,
    end_position: Option<Position>,
    segment: Option<Arc<Segment>>,
    has_own_segment: bool,
    /// The lowest round that the next batch may have.
    next_round: Round,
    time: Option<CommitTime>,
    position: Position,
    /// `None` once the replay has ended inside a batch.
    chain: Option<OrderChain>,
    refusal_count: u64,
    sample_count: u64,
    results: Vec<ResultCode>,
}

impl<'a, S: StateMachine> Replay<'a, S> {
    fn new(state_machine: &'a mut S, end_position: Option<Position>) -> Replay<'a, S> {
        Replay {
            state_machine,
            end_position,
            segment: None,
            has_own_segment: false,
            next_round: Round(0),
            time: None,
            position: Position(0),
            chain: Some(OrderChain::default()),
            refusal_count: 0,
            sample_count: 0,
            results: Vec::new(),
        }
    }

    fn start_segment(&mut self, segment: Arc<Segment>) -> Result<(), ArchiveError> {
        let build_error = |cause| ArchiveError::new_invalid_segment(segment.sequence, cause);
        self.has_own_segment |= self.is_own_segment(&segment);
        if let Some(previous) = &self.segment {
            let [last, round] =
                [previous, &segment].map(|segment| segment.contents.end.order_point.round);
            if round <= last && !segment.is_fence(previous) {
                return Err(build_error(format!("end_round={round} does not exceed {last}")));
            }
            self.next_round = Round(last.0 + 1);
        } else if self.position == Position(0) {
            let version =
                segment.cluster_id.get_initial_rule_version(self.state_machine.get_name());
            lanecast_protocol::check_rule_version(self.state_machine, version).map_err(
                |error| {
                    ArchiveError::Setup(format!("this program cannot apply position=0: {error}"))
                },
            )?;
            self.state_machine.set_rule_version(version);
        }
        self.segment = Some(segment);
        Ok(())
    }

    /// The results and samples of another state machine, such as a former primary one, are not compared.
    fn is_own_segment(&self, segment: &Segment) -> bool {
        segment.contents.state_machine == self.state_machine.get_name()
    }

    fn apply_block(&mut self, batches: &[ArchivedBatch]) -> Result<(), ArchiveError> {
        let segment = self.segment.clone().expect("a segment precedes its blocks");
        for archived in batches {
            if Some(self.position) != self.end_position {
                find_activation(self.state_machine, &archived.batch).map_err(|error| {
                    let position = archived.first_position;
                    ArchiveError::Setup(format!(
                        "this program cannot apply position={position}: {error}"
                    ))
                })?;
                (self.apply_batch(&segment, archived))
                    .and_then(|()| self.check_sample(&segment))
                    .map_err(|cause| ArchiveError::new_invalid_segment(segment.sequence, cause))?;
            }
        }
        Ok(())
    }

    fn apply_batch(&mut self, segment: &Segment, archived: &ArchivedBatch) -> Result<(), String> {
        let ArchivedBatch { round, first_position, entry_hash, time, .. } = *archived;
        let rounds = self.next_round.0..=segment.contents.end.order_point.round.0;
        if !rounds.contains(&round.0) {
            return Err(format!(
                "the batch at position={first_position} has round={round}, outside {rounds:?}"
            ));
        }
        if time < self.time {
            return Err(format!("the commit time decreases at position={first_position}"));
        }
        (self.next_round, self.time) = (round, time);
        time.into_iter().for_each(|time| self.state_machine.set_commit_time(time));
        let mut batch = archived.batch.clone();
        if let Some(end) = self.end_position.filter(|&end| end < archived.get_end_position()) {
            batch = batch.iter().take((end.0 - first_position.0) as usize).collect();
            self.chain = None;
        }
        self.results.clear();
        apply_ordered_batch(self.state_machine, first_position, &batch, &mut self.results)
            .expect("`apply_block` has checked the batch");
        if self.is_own_segment(segment) {
            archived.check_results(&self.results)?;
        }
        let refusals = self
            .results
            .iter()
            .filter(|result| ![ResultCode::SUCCESS, ResultCode::CONTROL_RECORD].contains(result));
        self.refusal_count += refusals.count() as u64;
        self.position.0 += u64::from(batch.get_count());
        if let Some(chain) = &mut self.chain {
            chain.push_batch(first_position, entry_hash, &self.results);
        }
        Ok(())
    }

    fn check_sample(&mut self, segment: &Segment) -> Result<(), String> {
        let sample = segment.contents.sample.filter(|sample| sample.position == self.position);
        let sample = sample.filter(|_| self.is_own_segment(segment));
        let (Some(sample), Some(chain)) = (sample, &self.chain) else { return Ok(()) };
        let state_digest = self.state_machine.compute_digest();
        check_sample(sample, StateSample { chain_hash: chain.hash, state_digest, ..sample })?;
        self.sample_count += 1;
        Ok(())
    }

    fn build_verification(self) -> Verification {
        let segment = self.segment.expect("the archive has a segment");
        Verification {
            cluster_id: segment.cluster_id,
            segment_count: segment.sequence + 1,
            segment_hash: segment.hash,
            position: self.position,
            refusal_count: self.refusal_count,
            sample_count: self.sample_count,
            chain_hash: self.chain.map(|chain| chain.hash),
            state_digest: self.state_machine.compute_digest(),
        }
    }
}

/// Compares a segment's sample with the hashes that a replay has at the same position.
pub fn check_sample(stored: StateSample, replayed: StateSample) -> Result<(), String> {
    let position = stored.position;
    for (name, stored, replayed) in [
        ("chain_hash", stored.chain_hash, replayed.chain_hash),
        ("state_digest", stored.state_digest, replayed.state_digest),
    ] {
        if stored != replayed {
            let [stored, replayed] = [stored, replayed].map(hex::encode);
            return Err(format!(
                "its sample at position={position} has {name}={stored}, but the replay gives {replayed}"
            ));
        }
    }
    Ok(())
}
