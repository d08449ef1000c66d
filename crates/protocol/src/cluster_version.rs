//! The version that gates every format that nodes exchange or store.
//!
//! A binary reads the formats of all versions that it supports, and writes those of the active one. A
//! control record raises that version, and each node learns it from lane 0 or from a peer. Learning it
//! late is safe, because the earlier formats stay readable. So a gate may choose between encodings, but
//! must not decide a result, a position or a digest; those need a [`crate::RuleVersion`].

use std::fmt;

use serde::{Deserialize, Serialize};

/// It has the number of the node wire version that it makes mandatory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ClusterVersion(pub u16);

impl ClusterVersion {
    /// The version of a cluster that 0.4.0 or an earlier release created, until a control record raises it. Earlier releases have no cluster version.
    pub const FIRST: ClusterVersion = ClusterVersion(3);
    /// The highest version of the previous release. Its nodes can run beside this binary.
    pub const LOWEST: ClusterVersion = ClusterVersion(3);
    /// Raise it when a release adds a message between nodes or a stored format.
    pub const HIGHEST: ClusterVersion = ClusterVersion(4);

    /// Checks that `subject`, which supports the versions up to `highest`, may run under this version.
    pub fn check_support(self, subject: &str, highest: ClusterVersion) -> Result<(), String> {
        if self <= highest {
            return Ok(());
        }
        Err(format!(
            "{subject} does not support cluster_version={self}, only those up to {highest}; \
             replace its binary with a later one"
        ))
    }
}

impl Default for ClusterVersion {
    fn default() -> ClusterVersion {
        ClusterVersion::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What one node reports to the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterVersionStatus {
    /// The highest version that the process has learned to be committed.
    pub active: ClusterVersion,
    pub highest: ClusterVersion,
}
