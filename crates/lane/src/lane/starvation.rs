//! What a lane does while one of its members is starved: its leader paces that follower, and the follower itself
//! sends its readers to other members.

use lanecast_protocol::{LogIndex, Round, Timestamp};

use super::Lane;
use crate::append_pacer::Timeliness;
use crate::host_context::HostContext;
use crate::peer_monitor::{Suspicion, convert_to_us};

impl Lane {
    /// Call it once per tick, before the round's entry is sent.
    pub fn pace_followers(&mut self, now: Timestamp, context: &HostContext) {
        let (own_node, leadership) = (self.member.get_id().node, self.leadership.as_ref());
        self.pacer.pace_followers(now, &mut self.member, |node| {
            let excess = leadership.map(|state| state.replication.get_excess(node, context));
            if node != own_node && context.peers.find_suspicion(node) == Some(Suspicion::Silent) {
                Timeliness::Silent
            } else if excess > Some(context.peers.get_timeout_min()) {
                Timeliness::Late(context.peers.get_round_trip_lateness(node))
            } else {
                Timeliness::OnTime
            }
        });
        self.offer_fragments(now, context);
    }

    /// Returns whether this node's messages reach a healthy member late. Its own egress then delays the commits, and a
    /// demand would only pause the followers' other lanes.
    pub fn is_late_at_healthy_peer(&self, context: &HostContext) -> bool {
        let lateness_us_max = convert_to_us(3 * context.peers.get_timeout_min());
        let mut reports =
            self.member.iter_peers().filter_map(|node| context.peers.find_live_report(node));
        reports.any(|report| {
            !report.is_degraded
                && !report.is_catching_up
                && report.receiver_lateness_us > lateness_us_max
        })
    }

    /// Returns the number of committed entries that this follower lacks, or zero if they are only live traffic.
    /// It is zero with fragments too, which gives their lane priority: they delay the node's checkpoints.
    pub fn count_backlog_entries(&self) -> u64 {
        let count = self.member.get_log().count_backlog_entries(self.leader_commit_index);
        if self.member.has_fragments() { 0 } else { count }
    }

    /// Hides the entries after `last_round` from feeds, provided that another member hides none.
    pub fn limit_feeds(&mut self, last_round: Option<Round>, context: &HostContext) {
        let (log, leader) = (self.member.get_contiguous_log(), self.member.get_leader());
        // A degraded leader hides entries only if it has a healthy follower.
        let can_feed = |node| {
            context.peers.find_live_report(node).is_some_and(|report| {
                !report.is_catching_up && (!report.is_degraded || leader == Some(node))
            })
        };
        let last_round = last_round.filter(|_| self.member.iter_peers().any(can_feed));
        self.feed_end_index = last_round.and_then(|round| {
            let entries = log.iter_after(LogIndex(0)).rev().take_while(|entry| entry.round > round);
            entries.last().map(|entry| LogIndex(entry.index.0 - 1))
        });
    }

    /// Returns the last entry that feeds may send.
    pub fn get_feed_end_index(&self) -> LogIndex {
        let last_index = self.member.get_contiguous_log().get_last().id.index;
        self.feed_end_index.map_or(last_index, |index| index.min(last_index))
    }
}
