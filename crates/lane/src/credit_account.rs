//! Divides the [`CommitWindow`] of one lane and term among the gateways.
//!
//! A gateway's share follows its recent use, and each also gets an equal part. Gateways that use their whole share
//! therefore converge to equal ones, and the others keep what they use. The sum of the shares is fixed, so a
//! gateway that has just started adds nothing to it.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::limits::BATCH_BYTES_MAX;
use lanecast_protocol::{
    AdmissionResult, DuplicateStatus, LaneCredit, LaneId, LogIndex, NodeId, Term, Timestamp,
};

use crate::commit_window::{Commit, CommitWindow};

/// The equal parts together, relative to the parts that follow the use.
const EQUAL_WEIGHT: f64 = 0.25;
/// The sum of the shares, because the equal parts are mostly unused. No credit exceeds what the whole window has left.
const OVERCOMMIT_FACTOR: f64 = 1.0 + EQUAL_WEIGHT;
/// The time constant of a gateway's recent use.
const USE_PERIOD_S: f64 = 0.15;
/// A new lane takes its share of the link within this time.
const START_TIME: Duration = Duration::from_secs(1);

struct GatewayUse {
    node: NodeId,
    uncommitted_bytes: usize,
    /// The decaying sum of its forwarded bytes.
    recent_bytes: f64,
}

/// What one gateway has in one entry.
struct AdmittedBytes {
    index: LogIndex,
    gateway_index: usize,
    byte_count: usize,
    /// The part of `byte_count` that the entry holds.
    new_bytes: usize,
}

/// The state of a leader's node that all of its lanes share.
#[derive(Clone, Copy)]
pub struct CreditContext {
    /// The lanes that the node leads.
    pub lane_count: usize,
    pub local_gateway_count: usize,
    pub round_duration: Duration,
}

/// A lane at a tick, after its open batch has been appended.
#[derive(Clone, Copy)]
pub struct LaneTick {
    pub last_index: LogIndex,
    pub commit_index: LogIndex,
    /// The time between ticks, by which a commit is noticed late.
    pub interval: Duration,
    /// See [`Commit`] for these five.
    pub has_other_traffic: bool,
    pub shared_rates: [f64; 2],
    pub reply_queue: Duration,
    pub connection_lateness: Duration,
    pub is_fleet_late: bool,
    pub probe_index: u64,
}

pub struct CreditAccount {
    window: CommitWindow,
    gateways: Vec<GatewayUse>,
    /// In log order, until they commit.
    admissions: VecDeque<AdmittedBytes>,
    uncommitted_bytes: usize,
    /// The part of `uncommitted_bytes` that is in the log or the open batch.
    new_bytes: usize,
    /// The uncommitted bytes of earlier terms, which commit with the first entry of this one.
    inherited_bytes: usize,
    /// The last index after each tick that has uncommitted entries, and the time of that tick.
    appends: VecDeque<(LogIndex, Timestamp)>,
    appended_index: LogIndex,
    ticked_at: Timestamp,
    opened_at: Timestamp,
}

impl CreditAccount {
    pub fn new(now: Timestamp, inherited_rate: f64, inherited_bytes: usize) -> CreditAccount {
        CreditAccount {
            window: CommitWindow::new(now, inherited_rate),
            gateways: Vec::new(),
            admissions: VecDeque::new(),
            uncommitted_bytes: 0,
            new_bytes: 0,
            inherited_bytes,
            appends: VecDeque::new(),
            appended_index: LogIndex(0),
            ticked_at: now,
            opened_at: now,
        }
    }

    /// Returns whether the lane's rate may still be rising from its election.
    pub fn is_new(&self, now: Timestamp) -> bool {
        now < self.opened_at + START_TIME
    }

    pub fn get_saturated_rates(&self) -> [f64; 2] {
        self.window.get_saturated_rates()
    }

    /// Returns whether a gateway that gets no credit must be refused.
    pub fn is_full(&self, lane_count: usize) -> bool {
        (self.new_bytes + self.inherited_bytes) as f64 >= self.window.get_refusal_bytes(lane_count)
    }

    /// Records that `gateway` has forwarded `byte_count` bytes with `result`, while the entry `index` was open. A
    /// resend or a refused record occupies the window until that entry commits, as a new one does, but proves no rate.
    #[inline]
    pub fn record_forward(
        &mut self,
        gateway: NodeId,
        byte_count: usize,
        result: AdmissionResult,
        index: LogIndex,
    ) {
        let last_index = self.admissions.back().map(|last| last.gateway_index);
        let gateway_index = (last_index.filter(|&index| self.gateways[index].node == gateway))
            .or_else(|| self.gateways.iter().position(|other| other.node == gateway))
            .unwrap_or_else(|| {
                let unused = GatewayUse { node: gateway, uncommitted_bytes: 0, recent_bytes: 0.0 };
                self.gateways.push(unused);
                self.gateways.len() - 1
            });
        self.gateways[gateway_index].recent_bytes += byte_count as f64;
        let new_bytes = match result {
            AdmissionResult::Final { .. } => return,
            AdmissionResult::Pending { duplicate_status: DuplicateStatus::Original, .. } => {
                byte_count
            }
            AdmissionResult::Pending { .. } | AdmissionResult::Refused(_) => 0,
        };
        self.gateways[gateway_index].uncommitted_bytes += byte_count;
        self.uncommitted_bytes += byte_count;
        self.new_bytes += new_bytes;
        match self.admissions.back_mut() {
            Some(last) if (last.index, last.gateway_index) == (index, gateway_index) => {
                last.byte_count += byte_count;
                last.new_bytes += new_bytes;
            }
            _ => self.admissions.push_back(AdmittedBytes {
                index,
                gateway_index,
                byte_count,
                new_bytes,
            }),
        }
    }

    /// `get_forward_queue` returns how long the requests of a gateway queue on their way to this node.
    pub fn record_tick(
        &mut self,
        now: Timestamp,
        tick: LaneTick,
        get_forward_queue: impl Fn(NodeId) -> Duration,
    ) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.ticked_at, now));
        let decay = (-elapsed.as_secs_f64().min(USE_PERIOD_S) / USE_PERIOD_S).exp();
        let (mut recent_bytes, mut weighted_queue_s) = (1.0, 0.0);
        for gateway in &mut self.gateways {
            // The truncation to 0 avoids subnormal numbers.
            gateway.recent_bytes = (gateway.recent_bytes * decay).floor();
            recent_bytes += gateway.recent_bytes;
            weighted_queue_s +=
                gateway.recent_bytes * get_forward_queue(gateway.node).as_secs_f64();
        }
        if std::mem::replace(&mut self.appended_index, tick.last_index) < tick.last_index {
            self.appends.push_back((tick.last_index, now));
        }
        let count = self.appends.partition_point(|&(index, _)| index <= tick.commit_index);
        let Some((_, appended_at)) = self.appends.drain(..count).next_back() else { return };
        let mut byte_count = 0;
        while let Some(bytes) =
            self.admissions.pop_front_if(|bytes| bytes.index <= tick.commit_index)
        {
            self.gateways[bytes.gateway_index].uncommitted_bytes -= bytes.byte_count;
            self.uncommitted_bytes -= bytes.byte_count;
            self.new_bytes -= bytes.new_bytes;
            byte_count += bytes.new_bytes;
        }
        self.inherited_bytes = 0;
        let commit = Commit {
            byte_count,
            appended_at,
            duration: now.duration_since(appended_at).saturating_sub(tick.interval / 2),
            forward_queue: Duration::from_secs_f64(weighted_queue_s / recent_bytes),
            reply_queue: tick.reply_queue,
            connection_lateness: tick.connection_lateness,
            is_fleet_late: tick.is_fleet_late,
            has_other_traffic: tick.has_other_traffic,
            shared_rates: tick.shared_rates,
            uncommitted_bytes: self.uncommitted_bytes,
            probe_index: tick.probe_index,
        };
        self.window.record_commit(now, commit);
    }

    /// Returns the credit of `gateway`, and whether it has used over half of its share. The lane's memory has room for
    /// `free_bytes` more.
    pub fn compute_credit(
        &self,
        (lane, term): (LaneId, Term),
        gateway: NodeId,
        free_bytes: usize,
        context: CreditContext,
    ) -> (LaneCredit, bool) {
        let users = self.gateways.iter().filter(|other| other.recent_bytes > 0.0);
        let (user_count, recent_bytes) =
            users.fold((0, 0.0), |(count, sum), user| (count + 1, sum + user.recent_bytes));
        let own = self.gateways.iter().find(|other| other.node == gateway);
        let (own_bytes, uncommitted_bytes) =
            own.map_or((0.0, 0), |own| (own.recent_bytes, own.uncommitted_bytes));
        // Until a round's worth of the least window has arrived, the first gateway must not get all of it.
        let equal_bytes = EQUAL_WEIGHT * recent_bytes + f64::from(16 << 10);
        let gateway_count = context.local_gateway_count.max(user_count).max(1) as f64;
        let share = (own_bytes + equal_bytes / gateway_count) / (recent_bytes + equal_bytes);

        let share = (OVERCOMMIT_FACTOR * share).min(1.0);
        let window_bytes =
            (self.window.get_bytes(context.lane_count) - self.inherited_bytes as f64).max(1.0);
        let share_bytes = share * window_bytes.min((self.uncommitted_bytes + free_bytes) as f64);
        let pace_max = BATCH_BYTES_MAX as f64 / context.round_duration.as_secs_f64();
        let pace = self.window.get_pace(context.lane_count, context.round_duration).min(pace_max);
        // Another gateway may hold more than its share, if that has fallen.
        let available_bytes = (share_bytes - uncommitted_bytes as f64)
            .min(window_bytes - self.uncommitted_bytes as f64)
            .ceil();
        let credit = LaneCredit {
            lane,
            term,
            available_bytes: available_bytes as i32,
            bytes_per_s: (share * pace).ceil() as u32,
        };
        (credit, available_bytes < share_bytes / 2.0)
    }
}
