//! Answers the peers' comparisons, stores their outcome, and drops the history that they have not confirmed
//! when a peer's snapshot replaces the state.

use std::io;

use lanecast_protocol::{
    Position, ReplicaMessage, Round, SnapshotManifest, StateMachine, StateOrigin, StateSample,
    Timestamp,
};

use super::Replica;
use crate::snapshot::DiskTask;
use crate::snapshot::fetcher::DownloadedSnapshot;
use crate::standing::Standing;

/// An offer has several stored samples, since some are of snapshots that the receiver has not taken.
const OFFERED_SAMPLE_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct StandingService {
    /// The argument of the last [`DiskTask::StoreStanding`], or else the file's content.
    pub stored: Option<Standing>,
    /// The round of an installed snapshot that is not durable yet, and the position up to which the state
    /// that it replaced was confirmed.
    pub pending_install: Option<(Round, Position)>,
}

impl<S: StateMachine> Replica<S> {
    pub(super) fn build_sample_reply(
        &self,
        now: Timestamp,
        state_machine: &str,
        position: Position,
    ) -> ReplicaMessage {
        let (is_halted, fetcher) = (self.halt_reason.is_some(), &self.snapshots.fetcher);
        let is_comparable = state_machine == self.state.state_machine.get_name();
        let has_vote = is_comparable && !is_halted && !fetcher.is_replay_suspended(now);
        let samples = has_vote.then_some(&self.comparator.samples);
        // Such a replica can get a state only from a peer.
        let is_stateless = self.state.get_position() == Position(0)
            && self.archiver.is_none()
            && !self.stream.list_trimmed_lanes(now).is_empty();
        ReplicaMessage::SampleReply {
            sample: samples.and_then(|samples| samples.find_sample(position)),
            latest_position: samples
                .and_then(|samples| Some(samples.get_latest_sample()?.position)),
            origin: self.comparator.standing.origin.map(|origin| origin.node),
            has_withdrawn: is_halted || is_stateless || !is_comparable,
        }
    }

    /// Stores the standing of the state that a restart would continue from, if it has changed, and pins the newest
    /// confirmed snapshot.
    pub(super) fn poll_standing(&mut self) {
        let catalog = &mut self.snapshots.producer.catalog;
        let latest = catalog.get_latest().map(|manifest| manifest.order_point).unwrap_or_default();
        if let Some((round, confirmed_position)) = self.standing_service.pending_install {
            if latest.round < round {
                return;
            }
            self.standing_service.pending_install = None;
            catalog.remove_snapshots(|manifest| {
                manifest.get_round() < round && manifest.order_point.position > confirmed_position
            });
            let standing = &mut self.comparator.standing;
            if standing.origin.is_none() && latest.round == round {
                // The donors that have confirmed the snapshot may fail before they confirm a later state.
                standing.confirmed_position = standing.confirmed_position.max(latest.position);
            }
        }
        self.snapshots.producer.catalog.confirmed_round =
            self.find_confirmed_snapshot().map(SnapshotManifest::get_round);
        let standing = &self.comparator.standing;
        self.store_standing(Standing {
            confirmed_position: standing.confirmed_position.min(latest.position),
            ..standing.clone()
        });
    }

    /// Returns the newest confirmed snapshot. Requires that no installed snapshot is pending.
    pub(super) fn find_confirmed_snapshot(&self) -> Option<&SnapshotManifest> {
        let standing = &self.comparator.standing;
        (self.snapshots.producer.catalog.iter_manifests())
            .rfind(|manifest| standing.is_snapshot_confirmed(manifest.order_point.position))
    }

    pub(super) fn store_standing(&mut self, standing: Standing) {
        if self.standing_service.stored.as_ref() != Some(&standing) {
            self.snapshots.tasks.push(DiskTask::StoreStanding(standing.clone()));
            self.standing_service.stored = Some(standing);
        }
    }

    /// Returns the samples with which a peer at `position` can confirm its history.
    pub(super) fn list_ancestor_samples(&self, position: Position) -> Vec<StateSample> {
        let stored = self.state.snapshot_samples.iter_last_samples(position);
        let recent = self.comparator.samples.find_last_sample(position);
        stored.take(OFFERED_SAMPLE_COUNT).chain(recent).collect()
    }

    /// Returns the position up to which the present history survives `snapshot`, and the result blocks
    /// below it.
    pub(super) fn find_confirmed_history(
        &mut self,
        snapshot: &DownloadedSnapshot,
    ) -> io::Result<(Position, u64)> {
        let DownloadedSnapshot { manifest, origin, ancestor_samples, .. } = snapshot;
        let own_sample = self.state.build_sample();
        let own_logs = [&self.state.snapshot_samples, &self.comparator.samples];
        let samples = ancestor_samples.values().copied().chain([manifest.to_sample()]);
        let shared_samples = samples.filter(|&sample| {
            sample == own_sample
                || own_logs.iter().any(|log| log.find_sample(sample.position) == Some(sample))
        });
        // The snapshot continues this replica's own state from there.
        let copied_position = origin.filter(|origin| origin.node == self.node.id);
        let position = (self.comparator.standing.confirmed_position)
            .max(copied_position.map_or(Position(0), |origin| origin.position))
            .max(shared_samples.map(|sample| sample.position).max().unwrap_or_default())
            .min(own_sample.position);
        Ok((position, self.state.result_log.count_blocks_below(position)?))
    }

    /// Drops the results and the indexed history that the replaced state has computed from `position` on.
    /// It may have diverged there, and the hashes of the snapshot of `manifest` do not cover them. Call it
    /// before that snapshot is committed.
    pub(super) fn discard_unconfirmed_history(
        &mut self,
        (position, block_count): (Position, u64),
        manifest: &SnapshotManifest,
        origin: Option<StateOrigin>,
    ) -> io::Result<()> {
        self.state.result_log.truncate_file(block_count)?;
        self.state.snapshot_samples.remove_samples_after(position);
        self.confirm_indexed_positions(position);
        if let Some(index) = self.state.state_machine.get_history_index() {
            index.discard_unconfirmed_positions();
        }
        self.record_detached_index(position);
        self.comparator.replace_state(position, origin);
        // A tie stays in the file until the replaced state is gone from the disk.
        let Standing { origin, index_detach_position, .. } = self.comparator.standing;
        let stored = self.standing_service.stored.clone().unwrap_or_default();
        self.store_standing(Standing { origin, index_detach_position, ..stored });
        let earlier = self.standing_service.pending_install.map(|(_, position)| position);
        self.standing_service.pending_install =
            Some((manifest.get_round(), earlier.unwrap_or(position)));
        Ok(())
    }
}
