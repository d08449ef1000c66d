//! The `[retention]` table of cluster and workload files, and the limits that follow from it.

use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, ConfigError, LogIndex, NodeConfig, Role, Round};

/// The limit on each duration: 10 years.
const DURATION_S_MAX: f64 = 315_360_000.0;
/// The replicas per region that report their snapshots, each of which costs every lane node a socket.
const REPORTER_COUNT: usize = 4;
const WORKER_REPORTER_COUNT: usize = 3;

/// What happens to the part of the log that snapshots cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryPolicy {
    /// Nothing is deleted.
    #[default]
    Keep,
    /// Lanes delete it once the archive holds it.
    Archive,
    /// Lanes delete it.
    Discard,
}

impl FromStr for HistoryPolicy {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<HistoryPolicy, Self::Err> {
        HistoryPolicy::deserialize(text.into_deserializer())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct RetentionConfig {
    pub history: HistoryPolicy,
    /// A directory or an `s3://` URL. [`HistoryPolicy::Archive`] requires it.
    pub archive_url: Option<String>,
    /// The duration of log that is retained behind the trimmable point, so that replicas can replay
    /// it.
    pub log_retention_s: f64,
    /// Replicas take snapshots at the rounds that are multiples of this.
    pub snapshot_interval_s: f64,
    /// The time between the checkpoints from which a lane node restarts.
    pub checkpoint_interval_s: f64,
}

impl Default for RetentionConfig {
    fn default() -> RetentionConfig {
        RetentionConfig {
            history: HistoryPolicy::Keep,
            archive_url: None,
            log_retention_s: 60.0,
            snapshot_interval_s: 60.0,
            checkpoint_interval_s: 5.0,
        }
    }
}

/// A relative `archive_url` as the cluster file states it, once loading has replaced it with a path on
/// this machine. It is not part of the configuration's value, so all are equal.
#[derive(Clone, Debug, Default, Eq)]
pub struct RelativeArchiveUrl(pub Option<String>);

impl PartialEq for RelativeArchiveUrl {
    fn eq(&self, _: &RelativeArchiveUrl) -> bool {
        true
    }
}

impl ClusterConfig {
    /// Returns whether the replica `node` tells the lanes how far they may trim: fewer than four replicas of its
    /// region precede it, not counting draining ones. With an archive, whose blocks a reporter must get read back,
    /// only full replicas count, and the region's first three [workers](Self::list_archive_workers) report too.
    pub fn is_retention_reporter(&self, node: &NodeConfig) -> bool {
        let has_archive = self.retention.get_archive_url().is_some();
        let is_excluded = |replica: &NodeConfig| has_archive && replica.apply_only;
        if is_excluded(node) {
            let mut workers = self.list_archive_workers().into_iter();
            return workers
                .any(|(index, worker)| worker.id == node.id && index < WORKER_REPORTER_COUNT);
        }
        let predecessors = self.nodes.iter().take_while(|peer| peer.id != node.id).filter(|peer| {
            peer.region == node.region && peer.roles.contains(&Role::Replica) && !peer.draining
        });
        predecessors.filter(|peer| !is_excluded(peer)).count() < REPORTER_COUNT
    }
}

impl RetentionConfig {
    /// Returns the archive that replicas write, if the policy has one.
    pub fn get_archive_url(&self) -> Option<&str> {
        self.archive_url.as_deref().filter(|_| self.history == HistoryPolicy::Archive)
    }

    pub fn get_log_retention(&self) -> Duration {
        Duration::from_secs_f64(self.log_retention_s)
    }

    /// Returns `log_retention_s` in rounds.
    pub fn count_retained_rounds(&self, round_duration: Duration) -> u64 {
        self.get_log_retention().as_micros().div_ceil(round_duration.as_micros()) as u64
    }

    pub fn get_snapshot_interval(&self) -> Duration {
        Duration::from_secs_f64(self.snapshot_interval_s)
    }

    pub fn get_checkpoint_interval(&self) -> Duration {
        Duration::from_secs_f64(self.checkpoint_interval_s)
    }

    pub fn validate(&self) -> Result<(), ConfigError> {
        for (name, value, min) in [
            ("log_retention_s", self.log_retention_s, 0.0),
            ("snapshot_interval_s", self.snapshot_interval_s, 0.01),
            ("checkpoint_interval_s", self.checkpoint_interval_s, 0.01),
        ] {
            if !(min..=DURATION_S_MAX).contains(&value) {
                return Err(ConfigError::Invalid(format!(
                    "retention.{name}={value} is outside {min}..={DURATION_S_MAX}"
                )));
            }
        }
        let has_archive_url = self.archive_url.as_ref().is_some_and(|url| !url.is_empty());
        if self.history == HistoryPolicy::Archive && !has_archive_url {
            let message = "retention.history=\"archive\" requires retention.archive_url";
            return Err(ConfigError::Invalid(message.to_owned()));
        }
        Ok(())
    }
}

/// How far a node may trim its write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrimLimits {
    /// The last entry that may be removed, indexed by lane.
    pub last_indexes: Vec<LogIndex>,
    /// No entry of a later round may be removed.
    pub last_round: Round,
    /// The number of rounds whose entries are retained behind the point that the other fields
    /// allow.
    pub retained_round_count: u64,
    /// No batch whose commit time is in this range may be removed. The round clock can jump ahead, so
    /// rounds alone do not prove a batch's age.
    pub retained_unix_ms: Range<u64>,
}
