//! Checks each snapshot that a replica stores or restores against the global order.

use lanecast_protocol::{Position, RuleVersion, SnapshotManifest, StateDigest};

use super::Oracle;

impl Oracle {
    /// Checks a state that covers the positions below `position`.
    pub fn check_state(&self, position: Position, digest: StateDigest, version: RuleVersion) {
        let is_expected = self.find_digest(position) == Some(digest);
        require!(is_expected, "P7", "the state at position={position} is not that of the order");
        let expected = self.find_rule_version(position);
        require!(
            version == expected,
            "P7",
            "the state at position={position} has rule_version={version}; expected {expected}"
        );
    }

    /// Checks that the parts of `manifest` are of one point, and that it equals every other of its
    /// round.
    pub fn check_manifest(&mut self, manifest: &SnapshotManifest) {
        let (round, position) = (manifest.get_round(), manifest.order_point.position);
        self.check_state(position, manifest.state_digest, manifest.rule_version);
        let expected_position =
            self.get_order().partition_point(|transaction| transaction.round <= round) as u64;
        require!(
            round <= self.get_complete_round() && position.0 == expected_position,
            "P7",
            "the snapshot at round={round} has position={position}; expected {expected_position}"
        );
        let first = self.manifests.entry(round).or_insert_with(|| manifest.clone());
        require!(first == manifest, "P7", "{manifest:?} differs from {first:?}");
    }
}
