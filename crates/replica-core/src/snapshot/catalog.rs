//! The durable snapshots of a replica, and how long each is kept.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use lanecast_protocol::{Round, SnapshotManifest, StateMachine, Timestamp, check_rule_version};

use lanecast_storage::disk::DiskFile;

use super::SnapshotStore;
use super::format::StoredSnapshot;
use crate::applied_state::AppliedState;
use crate::stream::StreamCursor;

/// The newest snapshots that are always kept. The older one is used if the newer one is damaged.
const RETAINED_COUNT_MIN: usize = 2;
/// The most snapshots that are kept, with those that peers are downloading.
const RETAINED_COUNT_MAX: usize = 6;
/// A snapshot is kept this long after a peer has asked for it.
const LEASE_DURATION: Duration = Duration::from_secs(10);
/// After an offer, this many more snapshots are kept for this long, until the peer has selected one.
const OFFERED_COUNT_EXTRA: usize = 2;
const OFFER_DURATION: Duration = Duration::from_secs(1);

/// What [`Catalog::restore_previous`] needs once the store has moved to its thread.
#[derive(Default)]
pub(crate) struct Fallback {
    state_files: BTreeMap<Round, Box<dyn DiskFile>>,
}

#[derive(Default)]
pub(crate) struct Catalog {
    /// Each snapshot with the end of its lease, oldest first.
    snapshots: Vec<(StoredSnapshot, Timestamp)>,
    offered_until: Timestamp,
    /// The newest state file that has no manifest.
    pub partial_round: Option<Round>,
    /// The base and its candidate, which do not expire.
    pub pinned_rounds: [Option<Round>; 2],
    /// The newest confirmed snapshot, which does not expire either. A peer that restores it is no copy.
    pub confirmed_round: Option<Round>,
}

impl Catalog {
    /// Restores the newest usable snapshot in `store` into the initial `state`, and truncates the
    /// result log to it. Damaged snapshots are renamed. One of a later format, or without permission to read it, is
    /// an error.
    pub fn load(
        store: &SnapshotStore,
        state: &mut AppliedState<impl StateMachine>,
    ) -> io::Result<(Catalog, Fallback)> {
        let (rounds, state_rounds) = store.list_rounds()?;
        let partial_round = state_rounds.into_iter().rfind(|round| !rounds.contains(round));
        let mut catalog = Catalog { partial_round, ..Catalog::default() };
        let mut fallback = Fallback::default();
        for &round in rounds.iter().rev() {
            let snapshot = store.read_manifest(round);
            if let Ok(StoredSnapshot { manifest, .. }) = &snapshot {
                check_state_machine(manifest, state.state_machine.get_name())?;
                // The snapshot is valid, so it must not be rejected.
                check_rule_version(&state.state_machine, manifest.rule_version).map_err(
                    |error| {
                        io::Error::other(format!(
                            "cannot restore the snapshot at round={round}: {error}"
                        ))
                    },
                )?;
            }
            let snapshot = snapshot.and_then(|snapshot| {
                let file = store.open_committed_state(round)?;
                if catalog.snapshots.is_empty() {
                    state.restore_snapshot(&snapshot, &*file)?;
                }
                fallback.state_files.insert(round, file);
                Ok(snapshot)
            });
            match snapshot {
                Ok(snapshot) => catalog.snapshots.insert(0, (snapshot, Timestamp(0))),
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::Unsupported | ErrorKind::PermissionDenied
                    ) =>
                {
                    let message = format!("cannot restore the snapshot at round={round}: {error}");
                    return Err(io::Error::new(error.kind(), message));
                }
                Err(error) => {
                    tracing::error!(%round, %error, "rejected a snapshot");
                    store.reject_snapshots(|other| other == round)?;
                }
            }
        }
        if catalog.snapshots.is_empty() && !rounds.is_empty() {
            state.restore_initial_state()?;
        }
        state.result_log.truncate_file(state.result_log.get_block_count())?;
        Ok((catalog, fallback))
    }

    /// Drops the newest snapshot, and restores the next usable one or else the initial state. Returns the
    /// cursor of that snapshot. Requires that no snapshot has been added since `load`.
    pub fn restore_previous(
        &mut self,
        fallback: &Fallback,
        state: &mut AppliedState<impl StateMachine>,
    ) -> io::Result<Option<StreamCursor>> {
        loop {
            self.snapshots.pop();
            let Some((snapshot, _)) = self.snapshots.last() else {
                state.restore_initial_state()?;
                break;
            };
            let round = snapshot.manifest.get_round();
            match state.restore_snapshot(snapshot, &*fallback.state_files[&round]) {
                Ok(()) => break,
                Err(error) => tracing::error!(%round, %error, "rejected a snapshot"),
            }
        }
        state.result_log.truncate_file(state.result_log.get_block_count())?;
        Ok(self.get_latest().map(Into::into))
    }

    pub fn iter_manifests(&self) -> impl DoubleEndedIterator<Item = &SnapshotManifest> {
        self.snapshots.iter().map(|(snapshot, _)| &snapshot.manifest)
    }

    pub fn find_snapshot(&self, round: Round) -> Option<&StoredSnapshot> {
        let mut snapshots = self.snapshots.iter().map(|(snapshot, _)| snapshot);
        snapshots.find(|snapshot| snapshot.manifest.get_round() == round)
    }

    /// Returns the snapshots to offer to a peer.
    pub fn list_offered_manifests(&mut self, now: Timestamp) -> Vec<SnapshotManifest> {
        self.offered_until = now + OFFER_DURATION;
        self.iter_manifests().cloned().collect()
    }

    pub fn get_latest(&self) -> Option<&SnapshotManifest> {
        self.iter_manifests().next_back()
    }

    /// Returns the newest snapshot whose results are all on this disk too.
    pub fn find_latest_complete(&self) -> Option<&SnapshotManifest> {
        let mut snapshots = self.snapshots.iter().map(|(snapshot, _)| snapshot);
        let found = snapshots.rfind(|snapshot| {
            snapshot.complete_block_count == snapshot.manifest.result_block_count
        });
        found.map(|snapshot| &snapshot.manifest)
    }

    /// Returns the snapshot at `round`, and keeps it for [`LEASE_DURATION`].
    pub fn renew_lease(&mut self, now: Timestamp, round: Round) -> Option<&SnapshotManifest> {
        let (snapshot, lease_end) = self
            .snapshots
            .iter_mut()
            .find(|(snapshot, _)| snapshot.manifest.get_round() == round)?;
        *lease_end = now + LEASE_DURATION;
        Some(&snapshot.manifest)
    }

    pub fn insert_snapshot(&mut self, snapshot: StoredSnapshot) {
        self.partial_round.take_if(|round| *round <= snapshot.manifest.get_round());
        self.snapshots.push((snapshot, Timestamp(0)));
    }

    /// Returns whether there was a snapshot that `is_removed`.
    pub fn remove_snapshots(&mut self, is_removed: impl Fn(&SnapshotManifest) -> bool) -> bool {
        self.snapshots.extract_if(.., |(snapshot, _)| is_removed(&snapshot.manifest)).count() > 0
    }

    /// Drops the old snapshots that are neither pinned nor leased. If too many remain, it drops one that no peer
    /// has asked for within [`OFFER_DURATION`], or else the newest, whose downloads have made the least progress.
    pub fn remove_expired_snapshots(&mut self, now: Timestamp) {
        let kept_count =
            RETAINED_COUNT_MIN + usize::from(now < self.offered_until) * OFFERED_COUNT_EXTRA;
        let old_count = self.snapshots.len().saturating_sub(kept_count);
        let is_pinned = |snapshot: &StoredSnapshot| {
            let round = Some(snapshot.manifest.get_round());
            self.pinned_rounds.contains(&round) || self.confirmed_round == round
        };
        (self.snapshots)
            .extract_if(..old_count, |(snapshot, lease_end)| {
                now >= *lease_end && !is_pinned(snapshot)
            })
            .for_each(drop);
        if self.snapshots.len() > RETAINED_COUNT_MAX {
            let old = &self.snapshots[..self.snapshots.len() - RETAINED_COUNT_MIN];
            let is_idle = |lease_end: Timestamp| lease_end + OFFER_DURATION < now + LEASE_DURATION;
            let unpinned = old.iter().enumerate().filter(|(_, (snapshot, _))| !is_pinned(snapshot));
            let dropped =
                unpinned.max_by_key(|&(index, &(_, lease_end))| (is_idle(lease_end), index));
            self.snapshots.remove(dropped.expect("at most three are pinned").0);
        }
    }
}

/// Refuses a snapshot of another state machine, which more likely indicates a configuration error
/// than the intent to discard the old state.
fn check_state_machine(manifest: &SnapshotManifest, name: &str) -> io::Result<()> {
    let stored_name = &manifest.state_machine;
    if stored_name == name {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "it holds snapshots of state_machine={stored_name:?}; expected {name:?}. Remove the \
         directory to change the replica's state machine"
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leases_of_finished_downloads_do_not_displace_a_running_one() {
        let (mut catalog, now) = (Catalog::default(), Timestamp(0) + 3 * OFFER_DURATION);
        for round in (1..=7).map(Round) {
            let manifest = SnapshotManifest {
                rule_version: Default::default(),
                state_machine: String::new(),
                order_point: lanecast_protocol::OrderPoint { round, ..Default::default() },
                entries: Vec::new(),
                chain_hash: [0; 32],
                state_digest: [0; 32],
                result_block_count: 0,
                last_result_records: Vec::new(),
                state_bytes: 0,
                chunk_bytes: 1,
                content_checksum: 0,
            };
            catalog.insert_snapshot(StoredSnapshot { manifest, complete_block_count: 0 });
        }
        catalog.pinned_rounds = [Some(Round(1)), Some(Round(2))];
        for (round, time) in [(3, Timestamp(0)), (4, Timestamp(0)), (5, now)] {
            catalog.renew_lease(time, Round(round)).unwrap();
        }
        catalog.remove_expired_snapshots(now);
        let rounds = catalog.iter_manifests().map(|manifest| manifest.get_round().0);
        assert_eq!(Vec::from_iter(rounds), [1, 2, 3, 5, 6, 7]);
    }
}
