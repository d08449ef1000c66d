//! What a lane node states about its own timeliness, and why leaders change. None of it affects the order.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{LaneId, MemberStatus, NodeId, Round, Timestamp};

/// One reading of both clocks of a lane node. A peer echoes it, to bound the age of its own wall clock reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStamp {
    pub time: Timestamp,
    pub unix_ms: u64,
}

/// Lane to lane. It follows the sender's appends on their connection, so it is as late as they are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// Marks a copy that overtakes the appends, and so shows the sender's state but not its lateness.
    pub is_urgent: bool,
    /// The time of sending, on the round clock.
    pub clock_us: u64,
    /// The next report to this receiver follows within this time.
    pub interval_us: u32,
    /// The sender's highest lateness in about the last second.
    pub lateness_us: u32,
    /// The sender's mean lateness in the last few seconds.
    pub mean_lateness_us: u32,
    /// The recent share of the time for which the sender's tick was overdue.
    pub overdue_percent: u8,
    /// How long the oldest record of the sender's last completed sync waited.
    pub sync_wait_us: u32,
    /// How late the receiver's reports are at the sender.
    pub receiver_lateness_us: u32,
    /// The failure timeout that the sender derives from the gaps that it has seen.
    pub timeout_us: u32,
    pub is_degraded: bool,
    /// Whether the sender lacks more committed entries of some lane than an election would give it.
    #[serde(skip)]
    pub is_catching_up: bool,
    /// The last round of the sender's summaries.
    pub complete_round: Round,
    /// The number of gateways that answer the sender.
    pub gateway_count: u32,
    /// The regions of those gateways: one bit for each index in the cluster file.
    pub gateway_region_mask: u64,
    /// Whether another lane node reaches a gateway in a further region.
    pub lacks_region: bool,
    /// Whether the sender lacks the summaries or the gateways that another lane node has.
    pub is_disconnected: bool,
    /// The time since the sender's hold-off ended, if it has. A new process starts with one.
    pub healthy_ms: Option<u32>,
    /// The lane nodes that the sender finds silent or late.
    pub suspects: Vec<NodeId>,
    /// The sender's clocks, from which only commit times are derived.
    pub stamp: ClockStamp,
    /// The `stamp` of the receiver's last report.
    pub echoed_stamp: Option<ClockStamp>,
    /// Whether the sender lacks a commit time, because the wall clocks that it hears do not agree.
    pub is_clock_unconfirmed: bool,
    /// The lanes that the sender leads.
    pub led_lanes: Vec<LaneId>,
}

/// The part of a lane node's work that is late, or the fault of its wall clock. Through `Cpu`, a later
/// variant can cause the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DegradationCause {
    /// Its followers have left it, or it is disconnected from the aggregators or gateways, although none
    /// of its work was late.
    #[default]
    Network,
    /// Its entries reach the followers late.
    Sending,
    /// The messages of several peers reach it late.
    Receiving,
    /// Its ID lookups.
    IdIndex,
    /// The syncs of its write-ahead log.
    Disk,
    /// Its ticks: it is paused or lacks CPU time.
    Cpu,
    /// The wall clocks that it hears do not agree, or it hears none, so it admits no transaction. Or only those of
    /// its own machine agree, so it admits only those that a client's clock confirms.
    UnconfirmedClock,
    /// Its wall clock differs from those that agree, whose time it uses.
    WrongClock,
}

impl DegradationCause {
    pub const ALL: [DegradationCause; 8] = [
        DegradationCause::Network,
        DegradationCause::Sending,
        DegradationCause::Receiving,
        DegradationCause::IdIndex,
        DegradationCause::Disk,
        DegradationCause::Cpu,
        DegradationCause::UnconfirmedClock,
        DegradationCause::WrongClock,
    ];
}

impl fmt::Display for DegradationCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Degradation {
    pub cause: DegradationCause,
    /// The time since the node became degraded.
    pub duration_ms: u64,
    /// The time after which it is healthy again, unless it is late before then.
    pub remaining_hold_off_ms: u64,
}

/// The health of a lane node, for monitoring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeHealth {
    pub degradation: Option<Degradation>,
    /// How often this process has become degraded.
    pub degradation_count: u64,
    pub lateness_us: u64,
    /// The silence after which this node suspects a peer.
    pub failure_timeout_us: u64,
}

/// Why a member became the leader of its lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ElectionCause {
    /// The lane had no leader, as after a start or a failover that did not complete.
    #[default]
    NoLeader,
    /// The followers found the leader silent or late.
    Failover,
    /// The leader renewed its term, because a follower had left it.
    Reelection,
    /// The leader was degraded.
    Degraded,
    /// The leader was draining, or a move had replaced it.
    Drain,
    /// The leader lacked IDs.
    MissingIds,
    /// The lane returned to its preferred leader or its home region.
    Return,
}

impl ElectionCause {
    /// In the order of their discriminants.
    pub const ALL: [ElectionCause; 7] = [
        ElectionCause::NoLeader,
        ElectionCause::Failover,
        ElectionCause::Reelection,
        ElectionCause::Degraded,
        ElectionCause::Drain,
        ElectionCause::MissingIds,
        ElectionCause::Return,
    ];
}

/// Returns the elections that `members` have won for `cause`.
pub fn count_elections(members: &[MemberStatus], cause: ElectionCause) -> u64 {
    members.iter().map(|member| member.measurements.election_counts[cause as usize]).sum()
}

impl fmt::Display for ElectionCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
