//! A leader's side of the limits that starved followers set; see [`crate::input_controller`].
//!
//! If the voters that are on time are no majority, the most advanced of the others are *required*: they have no
//! limit, and learn that this lane comes first. A limit only delays appends, so no safety rule depends on it.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_merge::is_majority;
use lanecast_protocol::{AppendDemand, LogIndex, MemberId, NodeId, Timestamp};

use crate::consensus::Member;

/// A limit ends after this time without a renewal. Those of a starved follower can be long under way.
const LIMIT_LEASE: Duration = Duration::from_secs(3);
/// A required follower is replaced only by one that is this many entries ahead of it.
const REQUIRED_LEAD_COUNT: u64 = 6;
/// A required follower that has synced nothing for this long, beyond the lateness of its connections, counts for no majority.
const STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// A follower's unused allowance is kept for this long.
const BURST_DURATION: Duration = Duration::from_millis(20);

/// How a voter keeps up, apart from its limit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timeliness {
    OnTime,
    /// With the lateness of the connections to and from it.
    Late(Duration),
    Silent,
}

#[derive(Default)]
struct Follower {
    demand: Option<AppendDemand>,
    synced_index: LogIndex,
    /// When it last synced an entry, or was not required.
    advanced_at: Timestamp,
}

#[derive(Default)]
pub struct AppendPacer {
    /// The bytes per second for each peer that has a limit, and the end of their lease.
    limits: BTreeMap<NodeId, (u64, Timestamp)>,
    /// Empty unless the member leads.
    followers: BTreeMap<NodeId, Follower>,
    updated_at: Timestamp,
}

impl AppendPacer {
    pub fn set_limit(&mut self, now: Timestamp, node: NodeId, bytes_per_s: Option<u64>) {
        match bytes_per_s {
            Some(bytes_per_s) => self.limits.insert(node, (bytes_per_s, now + LIMIT_LEASE)),
            None => self.limits.remove(&node),
        };
    }

    pub fn iter_demands(&self) -> impl Iterator<Item = (NodeId, AppendDemand)> {
        self.followers.iter().filter_map(|(&node, follower)| Some((node, follower.demand?)))
    }

    /// Updates the demands, and gives each follower of `member` its allowance. Call it once per tick.
    pub fn pace_followers(
        &mut self,
        now: Timestamp,
        member: &mut Member,
        get_timeliness: impl Fn(NodeId) -> Timeliness,
    ) {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        self.limits.retain(|_, &mut (_, lease_end)| now < lease_end);
        self.followers.retain(|&node, _| member.find_follower(node).is_some());
        if !member.is_leader() {
            return;
        }
        let last_index = member.get_log().get_last().id.index;
        for progress in member.get_followers() {
            let follower = self.followers.entry(progress.node).or_default();
            let index = progress.synced_index;
            if std::mem::replace(&mut follower.synced_index, index) != index
                || index == last_index
                || follower.demand != Some(AppendDemand::Required)
            {
                follower.advanced_at = now;
            }
        }
        self.update_demands(now, member, get_timeliness);
        for (&node, follower) in &self.followers {
            let limit =
                self.limits.get(&node).filter(|_| follower.demand != Some(AppendDemand::Required));
            let allowance = limit.map(|&(bytes_per_s, _)| {
                let count_bytes = |time: Duration| (bytes_per_s as f64 * time.as_secs_f64()) as u32;
                (count_bytes(elapsed), count_bytes(elapsed.max(BURST_DURATION)))
            });
            member.refill_allowance(node, allowance);
        }
    }

    fn update_demands(
        &mut self,
        now: Timestamp,
        member: &Member,
        get_timeliness: impl Fn(NodeId) -> Timeliness,
    ) {
        let (log, followers) = (member.get_log(), &self.followers);
        let is_on_time = |voter: MemberId| {
            get_timeliness(voter.node) == Timeliness::OnTime
                && !self.limits.contains_key(&voter.node)
        };
        let mut demands = Vec::new();
        if !is_majority(log.get_weighted_voters(), is_on_time) {
            let (mut quorum, mut candidates): (Vec<MemberId>, Vec<_>) =
                log.get_voters().iter().partition(|&&voter| is_on_time(voter));
            candidates.retain(|voter| get_timeliness(voter.node) != Timeliness::Silent);
            candidates.sort_by_key(|&voter| {
                let demand = followers.get(&voter.node).and_then(|follower| follower.demand);
                let lead_count =
                    REQUIRED_LEAD_COUNT * u64::from(demand == Some(AppendDemand::Required));
                std::cmp::Reverse(member.get_synced_index_of(voter).0 + lead_count)
            });
            for voter in candidates {
                let is_complete =
                    is_majority(log.get_weighted_voters(), |other| quorum.contains(&other));
                let follower = followers.get(&voter.node);
                let timeout = match get_timeliness(voter.node) {
                    Timeliness::Late(lateness) => STALL_TIMEOUT + lateness,
                    Timeliness::OnTime | Timeliness::Silent => STALL_TIMEOUT,
                };
                if follower.is_none_or(|follower| now < follower.advanced_at + timeout) {
                    quorum.push(voter);
                }
                let demand =
                    if is_complete { AppendDemand::Standby } else { AppendDemand::Required };
                demands.push((voter.node, demand));
            }
        }
        for (&node, follower) in &mut self.followers {
            follower.demand = demands.iter().find(|other| other.0 == node).map(|other| other.1);
        }
    }
}
