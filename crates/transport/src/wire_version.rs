//! The wire versions that a hello offers, and the selection of one for the connection.
//!
//! Clients and nodes have separate versions, and the dialer's certificate decides which apply. A node
//! version includes the client messages, because an `http` node sends those too.

use std::ops::RangeInclusive;

use lanecast_protocol::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::Subject;

/// Raise the end when a release adds a client message, and the start when it drops or changes one.
pub(crate) const CLIENT_WIRE_VERSIONS: RangeInclusive<u16> = 2..=4;
/// A version only appends variants and extensions, and a node sends those only once that cluster version is active. So
/// a queued message is valid on any connection that the [`crate::version_gate`] permits.
pub(crate) const NODE_WIRE_VERSIONS: RangeInclusive<u16> =
    ClusterVersion::LOWEST.0..=ClusterVersion::HIGHEST.0;

/// The first field of a hello. Releases up to 0.3.0 read its tag as a version number.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum VersionOffer {
    Version0,
    Version1,
    Version2,
    /// Answered with [`crate::hello::HelloReply::Version`].
    Range {
        min: u16,
        max: u16,
    },
}

impl VersionOffer {
    /// A client may send any request of its release, so it offers only the versions that have them all.
    pub const CLIENT: VersionOffer =
        VersionOffer::Range { min: 3, max: *CLIENT_WIRE_VERSIONS.end() };
    pub const NODE: VersionOffer =
        VersionOffer::Range { min: *NODE_WIRE_VERSIONS.start(), max: *NODE_WIRE_VERSIONS.end() };

    pub fn to_range(self) -> RangeInclusive<u16> {
        match self {
            VersionOffer::Version0 => 0..=0,
            VersionOffer::Version1 => 1..=1,
            VersionOffer::Version2 => 2..=2,
            VersionOffer::Range { min, max } => min..=max,
        }
    }

    /// Returns the highest offered version that this node supports for `dialer`, or the refusal's cause.
    pub fn select_version(self, dialer: &Subject) -> Result<u16, String> {
        let (peer_kind, supported) = match dialer {
            Subject::Client(_) => ("client", CLIENT_WIRE_VERSIONS),
            Subject::Node { .. } => ("node", NODE_WIRE_VERSIONS),
        };
        let offered = self.to_range();
        find_highest_common(&offered, &supported).ok_or_else(|| {
            format!(
                "{peer_kind} wire_version={} is not supported; expected {} (Lanecast {})",
                format_versions(&offered),
                format_versions(&supported),
                env!("CARGO_PKG_VERSION")
            )
        })
    }
}

fn find_highest_common(left: &RangeInclusive<u16>, right: &RangeInclusive<u16>) -> Option<u16> {
    let version = *left.end().min(right.end());
    (left.contains(&version) && right.contains(&version)).then_some(version)
}

fn format_versions(versions: &RangeInclusive<u16>) -> String {
    match (versions.start(), versions.end()) {
        (min, max) if min == max => min.to_string(),
        (min, max) => format!("{min} to {max}"),
    }
}

#[cfg(test)]
mod tests;
