//! What is shown of each role, as JSON and as one line of text.

use std::collections::BTreeMap;

use lanecast_client::ClientError;
use lanecast_protocol::{
    ArchiveStatus, ClusterConfig, Degradation, DegradationCause, ElectionCause, ForwarderStatus,
    HttpStatus, NodeHealth, OutdatedBinary, Position, RoleStatus, Round, count_elections,
};
use serde::Serialize;

use super::snapshot_report::SnapshotReport;
use crate::commands::output::escape_message;

/// The hex digits of a hash that the text form shows.
const HASH_PREFIX_DIGITS: usize = 16;

#[derive(Serialize)]
#[serde(untagged)]
pub enum RoleReport {
    Unreachable {
        error: String,
    },
    Lane {
        lane_count: usize,
        led_lane_count: usize,
        voter_lane_count: usize,
        /// The lanes whose IDs this node still copies from a peer, and their mean progress.
        copying_lane_count: usize,
        id_copy_percent: Option<usize>,
        #[serde(flatten)]
        health: NodeHealth,
        /// The elections that this process has won, by cause.
        election_counts: BTreeMap<ElectionCause, u64>,
    },
    Gateway {
        head_position: Position,
        head_round: Round,
        session_count: u32,
        leaderless_lane_count: u32,
    },
    Aggregator {
        head_position: Position,
        head_round: Round,
    },
    Replica {
        position: Position,
        head_position: Position,
        chain_hash: String,
        state_digest: String,
        state_machine: String,
        archive: Option<Box<ArchiveStatus>>,
        snapshots: Box<SnapshotReport>,
        differing_peers: Vec<String>,
        halt_reason: Option<String>,
    },
    Relay(ForwarderStatus),
    Http(HttpStatus),
}

impl RoleReport {
    pub fn is_reachable(&self) -> bool {
        !matches!(self, RoleReport::Unreachable { .. })
    }

    pub fn has_diverged(&self) -> bool {
        matches!(self, RoleReport::Replica { halt_reason, differing_peers, .. }
            if halt_reason.as_deref().is_some_and(|reason| !OutdatedBinary::is_cause_of(reason)) || !differing_peers.is_empty())
    }

    pub fn is_degraded(&self) -> bool {
        matches!(self, RoleReport::Lane { health, .. } if health.degradation.is_some())
    }

    pub fn has_archive_failure(&self) -> bool {
        matches!(self, RoleReport::Replica { archive: Some(archive), .. }
            if archive.failure.is_some() || !archive.differing_peers.is_empty())
    }
}

pub fn build_role_report(
    config: &ClusterConfig,
    answer: Result<&RoleStatus, &ClientError>,
    led_lane_count: usize,
) -> RoleReport {
    match answer {
        Err(error) => RoleReport::Unreachable { error: error.to_string() },
        Ok(RoleStatus::Lane(members)) => {
            let voter_lane_count = members.iter().filter(|member| member.is_voter).count();
            let percents =
                members.iter().filter_map(|member| member.id_copy_percent).map(usize::from);
            let copying_lane_count = percents.clone().count();
            let id_copy_percent = percents.sum::<usize>().checked_div(copying_lane_count);
            RoleReport::Lane {
                lane_count: members.len(),
                led_lane_count,
                voter_lane_count,
                copying_lane_count,
                id_copy_percent,
                health: members
                    .first()
                    .map(|member| member.measurements.node_health)
                    .unwrap_or_default(),
                election_counts: ElectionCause::ALL
                    .map(|cause| (cause, count_elections(members, cause)))
                    .into(),
            }
        }
        Ok(RoleStatus::Gateway(status)) => RoleReport::Gateway {
            head_position: status.head.position,
            head_round: status.head.round,
            session_count: status.session_count,
            leaderless_lane_count: status.leaderless_lane_count,
        },
        Ok(RoleStatus::Aggregator(status)) => RoleReport::Aggregator {
            head_position: status.head.position,
            head_round: status.head.round,
        },
        Ok(RoleStatus::Relay(status)) => RoleReport::Relay(status.clone()),
        Ok(RoleStatus::Http(status)) => RoleReport::Http(status.clone()),
        Ok(RoleStatus::Replica(status)) => RoleReport::Replica {
            position: status.applied.position,
            head_position: status.head_position,
            chain_hash: hex::encode(status.chain_hash),
            state_digest: hex::encode(status.state_digest),
            state_machine: status.state_machine.clone(),
            archive: status.archive.clone(),
            snapshots: Box::new(SnapshotReport::new(config, &status.snapshots)),
            differing_peers: (status.differing_peers.iter())
                .map(|&id| config.find_node(id).map_or(id.to_string(), |node| node.name.clone()))
                .collect(),
            halt_reason: status.halt_reason.clone(),
        },
    }
}

fn describe_archive(status: &ArchiveStatus) -> String {
    let position = status.end.unwrap_or_default().position;
    match &status.failure {
        _ if !status.differing_peers.is_empty() => {
            let peers = escape_message(&status.differing_peers.join(", "));
            format!(" archived={position} ARCHIVE DIFFERS from that of {peers}")
        }
        Some(cause) => format!(" archived={position} ARCHIVE FAILS: {}", escape_message(cause)),
        None if status.is_writing => format!(" archived={position} (writer)"),
        None => format!(" archived={position}"),
    }
}

pub fn describe_role(report: &RoleReport) -> String {
    match report {
        RoleReport::Unreachable { error } => format!("unreachable: {}", escape_message(error)),
        RoleReport::Lane {
            lane_count,
            led_lane_count,
            voter_lane_count,
            copying_lane_count,
            id_copy_percent,
            health,
            ..
        } => {
            let health_text = health.degradation.map_or(String::new(), |degradation| {
                let Degradation { cause, duration_ms, remaining_hold_off_ms } = degradation;
                let (duration_s, hold_off_s) =
                    (duration_ms / 1000, remaining_hold_off_ms.div_ceil(1000));
                let detail = match cause {
                    DegradationCause::UnconfirmedClock => {
                        "refuses new transactions, or those without a client's clock".to_owned()
                    }
                    DegradationCause::WrongClock => "uses the time of its peers".to_owned(),
                    DegradationCause::Cpu if remaining_hold_off_ms == 0 => {
                        "stutters, and keeps its lanes".to_owned()
                    }
                    _ => format!("hold-off {hold_off_s} s"),
                };
                format!("; DEGRADED for {duration_s} s, cause={cause}, {detail}")
            });
            let copy_text = id_copy_percent.map_or(String::new(), |percent| {
                format!(", copies the IDs of {copying_lane_count} ({percent}%)")
            });
            format!(
                "leads {led_lane_count} of its {lane_count} lanes, votes in {voter_lane_count}{copy_text}{health_text}"
            )
        }
        RoleReport::Gateway { head_position, session_count, leaderless_lane_count, .. } => format!(
            "head_position={head_position} sessions={session_count} leaderless_lanes={leaderless_lane_count}"
        ),
        RoleReport::Aggregator { head_position, head_round } => {
            format!("head_position={head_position} head_round={head_round}")
        }
        RoleReport::Relay(status) => {
            format!("lane_count={} consumer_count={}", status.lane_count, status.consumer_count)
        }
        RoleReport::Http(HttpStatus { connection_count, subscription_count, .. }) => {
            format!("connections={connection_count} subscriptions={subscription_count}")
        }
        RoleReport::Replica { position, halt_reason: Some(reason), .. } => {
            format!("HALTED at position={position}: {}", escape_message(reason))
        }
        RoleReport::Replica {
            position,
            head_position,
            chain_hash,
            state_digest,
            state_machine,
            archive,
            snapshots,
            differing_peers,
            halt_reason: None,
        } => format!(
            "position={position} lag={} chain_hash={} state_digest={} state_machine={}{snapshots}{}{}",
            head_position.0.saturating_sub(position.0),
            &chain_hash[..HASH_PREFIX_DIGITS],
            &state_digest[..HASH_PREFIX_DIGITS],
            escape_message(state_machine),
            archive.as_deref().map(describe_archive).unwrap_or_default(),
            match differing_peers.is_empty() {
                true => String::new(),
                false => format!(" DIFFERS from {}", differing_peers.join(", ")),
            },
        ),
    }
}
