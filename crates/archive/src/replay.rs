//! Applies archived batches to a state machine, and checks every result and hash that the archive holds.

use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use lanecast_protocol::{
    CommitTime, OrderChain, Position, ResultCode, Round, RuleVersion, StateMachine, StateSample,
    apply_ordered_batch, check_rule_version, find_activation,
};

use crate::{Archive, ArchiveError, ArchivedBatch, Checkpoint, Segment};

pub struct Replay<'a, S> {
    pub(crate) state_machine: &'a mut S,
    end_position: Option<Position>,
    pub(crate) segment: Option<Arc<Segment>>,
    pub(crate) has_own_segment: bool,
    /// The lowest round that the next batch may have.
    next_round: Round,
    time: Option<CommitTime>,
    rule_version: RuleVersion,
    pub(crate) position: Position,
    /// `None` once the replay has ended inside a batch.
    pub(crate) chain: Option<OrderChain>,
    pub(crate) refusal_count: u64,
    pub(crate) sample_count: u64,
    results: Vec<ResultCode>,
}

impl<'a, S: StateMachine> Replay<'a, S> {
    /// Starts at position 0 with the initial `state_machine`, and ignores the positions from `end_position` on.
    pub fn new(state_machine: &'a mut S, end_position: Option<Position>) -> Replay<'a, S> {
        Replay {
            state_machine,
            end_position,
            segment: None,
            has_own_segment: false,
            next_round: Round(0),
            time: None,
            rule_version: RuleVersion::FIRST,
            position: Position(0),
            chain: Some(OrderChain::default()),
            refusal_count: 0,
            sample_count: 0,
            results: Vec::new(),
        }
    }

    /// Continues from `checkpoint`, whose segment is `segment`. Requires a new replay.
    pub async fn load_checkpoint(
        &mut self,
        archive: &Archive,
        checkpoint: &Checkpoint,
        segment: Arc<Segment>,
    ) -> Result<(), ArchiveError> {
        let (number, name) = (checkpoint.number, self.state_machine.get_name());
        let rule_version = checkpoint.rule_version;
        let describe_obstacle = |cause: String| {
            ArchiveError::Setup(format!("this program cannot load checkpoint={number}: {cause}"))
        };
        if checkpoint.state_machine != name {
            let stored_name = &checkpoint.state_machine;
            return Err(describe_obstacle(format!("it has state_machine={stored_name:?}")));
        }
        check_rule_version(self.state_machine, rule_version)
            .map_err(|error| describe_obstacle(error.to_string()))?;
        let parts = checkpoint.iter_state_parts();
        let (mut reads, mut state) = (pin!(archive.read_parts(parts)), Vec::new());
        while let Some((_, bytes)) = reads.try_next().await? {
            state.extend_from_slice(&bytes);
        }
        (self.state_machine.restore_snapshot(&mut &state[..]))
            .map_err(|error| ArchiveError::new_invalid_checkpoint(number, error))?;
        self.state_machine.set_rule_version(rule_version);
        self.chain.iter_mut().for_each(|chain| chain.hash = checkpoint.chain_hash);
        (self.position, self.time) = (checkpoint.position, checkpoint.time);
        (self.segment, self.has_own_segment) = (Some(segment), true);
        (self.refusal_count, self.rule_version) = (checkpoint.refusal_count, rule_version);
        self.check_checkpoint(checkpoint)
    }

    /// Fails unless `checkpoint` describes the present state.
    pub(crate) fn check_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), ArchiveError> {
        let [stored, replayed] = [checkpoint, &self.describe_state()].map(|checkpoint| {
            let Checkpoint { position, chain_hash, state_digest, .. } = *checkpoint;
            StateSample { position, chain_hash, state_digest }
        });
        check_sample(stored, replayed)
            .map_err(|cause| ArchiveError::new_invalid_checkpoint(checkpoint.number, cause))
    }

    /// Returns the fields of a checkpoint that the replay determines. Requires that it is at the end of a segment.
    pub fn describe_state(&self) -> Checkpoint {
        let segment = self.segment.as_ref().expect("the replay has read a segment");
        Checkpoint {
            sequence: segment.sequence,
            segment_hash: segment.hash,
            position: self.position,
            time: self.time,
            state_machine: self.state_machine.get_name().to_owned(),
            chain_hash: self.chain.as_ref().expect("the replay is between batches").hash,
            state_digest: self.state_machine.compute_digest(),
            refusal_count: self.refusal_count,
            rule_version: self.rule_version,
            ..Checkpoint::default()
        }
    }

    pub fn start_segment(&mut self, segment: Arc<Segment>) -> Result<(), ArchiveError> {
        let build_error = |cause| ArchiveError::new_invalid_segment(segment.sequence, cause);
        self.has_own_segment |= self.is_own_segment(&segment);
        if let Some(previous) = &self.segment {
            let [last, round] =
                [previous, &segment].map(|segment| segment.contents.end.order_point.round);
            if round <= last && !segment.is_fence(previous) {
                return Err(build_error(format!("end_round={round} does not exceed {last}")));
            }
            self.next_round = Round(last.0 + 1);
        } else {
            self.rule_version =
                segment.cluster_id.get_initial_rule_version(self.state_machine.get_name());
            check_rule_version(self.state_machine, self.rule_version).map_err(|error| {
                ArchiveError::Setup(format!("this program cannot apply position=0: {error}"))
            })?;
            self.state_machine.set_rule_version(self.rule_version);
        }
        self.segment = Some(segment);
        Ok(())
    }

    /// The results and samples of another state machine, such as a former primary one, are not compared.
    fn is_own_segment(&self, segment: &Segment) -> bool {
        segment.contents.state_machine == self.state_machine.get_name()
    }

    /// Applies and checks the next batch of the last segment. Returns the results that the state machine has given.
    pub fn apply_batch(&mut self, archived: &ArchivedBatch) -> Result<&[ResultCode], ArchiveError> {
        let segment = self.segment.clone().expect("a segment precedes its blocks");
        self.results.clear();
        if Some(self.position) != self.end_position {
            find_activation(self.state_machine, &archived.batch).map_err(|error| {
                let position = archived.first_position;
                ArchiveError::Setup(format!(
                    "this program cannot apply position={position}: {error}"
                ))
            })?;
            (self.apply_transactions(&segment, archived))
                .and_then(|()| self.check_sample(&segment))
                .map_err(|cause| ArchiveError::new_invalid_segment(segment.sequence, cause))?;
        }
        Ok(&self.results)
    }

    fn apply_transactions(
        &mut self,
        segment: &Segment,
        archived: &ArchivedBatch,
    ) -> Result<(), String> {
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
        let activation =
            apply_ordered_batch(self.state_machine, first_position, &batch, &mut self.results)
                .expect("`apply_batch` has checked the batch");
        self.rule_version = activation.unwrap_or(self.rule_version);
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
