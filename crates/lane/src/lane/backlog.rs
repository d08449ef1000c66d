//! When a leader lets a follower defer its backlog, how fast it sends backlogs, and how fast a follower merges its
//! fragments. No safety rule depends on it. See `docs/failover.md`, "Deferred backlogs".

use std::time::Duration;

use lanecast_protocol::{AppendDemand, ConsensusMessage, Entry, LogIndex, NodeId, Timestamp};

use super::Lane;
use crate::backlog_window::BacklogWindow;
use crate::catch_up::count_entry_bytes;
use crate::host_context::HostContext;

/// An offer is repeated after this time, since it may be lost.
const OFFER_INTERVAL: Duration = Duration::from_millis(200);
/// The queue that a backlog may cause. It is part of the stall after another member's crash.
const QUEUE_TARGET: Duration = Duration::from_millis(100);
/// The same for a deferred backlog, behind which all commits wait.
const DEFERRED_QUEUE_TARGET: Duration = Duration::from_millis(30);
/// Each sync merges this much more than the fragments have grown since the last one, up to the maximum.
const MERGE_BYTES_MIN: usize = 256 << 10;
const MERGE_BYTES_MAX: usize = 8 << 20;

/// What a leader holds for one follower.
pub(super) struct BacklogSender {
    window: BacklogWindow,
    /// Whether `window` has `Backlog` messages instead of appends.
    is_deferred: bool,
    next_offer_time: Timestamp,
    /// While commits wait for the follower's backlog: the appends after this index follow an offer.
    offer_index: Option<LogIndex>,
    /// The leader's last index when it learned of the follower's fragments.
    resumption_index: LogIndex,
}

/// Returns the least window of a deferred backlog. On a saturated link it gets a fifth at first, and ever more as the
/// fragments approach their limit, so the order slows down instead of stopping there.
fn compute_window_min(
    append_bytes: usize,
    fragment_bytes: u64,
    fragment_bytes_max: usize,
) -> usize {
    let usage = (fragment_bytes as f64 / fragment_bytes_max as f64).min(0.9);
    (append_bytes as f64 * (0.25 + usage) / (1.0 - usage)) as usize
}

impl Lane {
    /// Offers a fragment to each follower whose backlog the commits wait for. Call it once per tick.
    pub(super) fn offer_fragments(&mut self, now: Timestamp, context: &HostContext) {
        let Some(leadership) = &mut self.leadership else { return };
        let (member, log) = (&self.member, self.member.get_log());
        leadership.backlogs.retain(|&node, _| member.find_follower(node).is_some());
        for follower in member.get_followers() {
            let node = follower.node;
            let is_blocking = log.is_historical(follower.get_missing_index())
                && follower.get_member_id().is_some_and(|id| log.get_voters().contains(&id))
                && self.pacer.iter_demands().any(|demand| demand == (node, AppendDemand::Required));
            let sender = leadership.backlogs.entry(node).or_insert_with(|| BacklogSender {
                window: BacklogWindow::new(context.limits.lane_count_max),
                is_deferred: false,
                next_offer_time: now,
                offer_index: None,
                resumption_index: LogIndex(0),
            });
            let offer_index = sender.offer_index.unwrap_or(follower.get_sent_index());
            sender.offer_index = is_blocking.then_some(offer_index);
            if is_blocking && now >= sender.next_offer_time {
                sender.next_offer_time = now + OFFER_INTERVAL;
                member.offer_fragment(node, &mut self.output);
            }
        }
    }

    /// Sets the size of each follower's next historical message. Call it before the member sends appends.
    pub(super) fn limit_backlogs(&mut self, now: Timestamp, context: &HostContext) {
        let Some(leadership) = &mut self.leadership else { return };
        for (&node, sender) in &mut leadership.backlogs {
            let Some(follower) = self.member.find_follower(node) else { continue };
            if std::mem::replace(&mut sender.is_deferred, follower.backlog.is_some())
                != sender.is_deferred
            {
                sender.window.discard_messages();
                sender.resumption_index = self.member.get_log().get_last().id.index;
            }
            for (_, message) in self.output.messages.iter().filter(|message| message.0 == node) {
                let entries = match message {
                    ConsensusMessage::Backlog { entries, .. } => entries,
                    ConsensusMessage::Append { entries, .. } if !sender.is_deferred => entries,
                    _ => continue,
                };
                if let Some(last) = entries.last() {
                    sender.window.record_message(now, last.index, count_entry_bytes(entries));
                }
            }
            let (bytes_max, round_trip) =
                (context.limits.fragment_bytes, context.get_round_trip_to(node));
            let (mut window_min, mut is_full, mut is_paused) = (0, false, false);
            if let Some(backlog) = &follower.backlog {
                sender.window.discard_after(backlog.get_sent_index());
                sender.window.record_sync(
                    now,
                    backlog.synced_index,
                    round_trip,
                    DEFERRED_QUEUE_TARGET,
                );
                let append_bytes = follower.get_in_flight_bytes();
                window_min = compute_window_min(append_bytes, backlog.fragment_bytes, bytes_max);
                is_full = backlog.fragment_bytes >= bytes_max as u64;
                // The entries that have piled up since the failure come first.
                let log = self.member.get_log();
                let gets_appends = !is_full && !log.is_historical(follower.get_sent_index().next());
                is_paused = gets_appends && log.get_commit_index() < sender.resumption_index;
            } else {
                sender.window.discard_after(follower.get_sent_index());
                sender.window.record_sync(now, follower.synced_index, round_trip, QUEUE_TARGET);
                // The appends after the offer have arrived without it, as below cluster version 4. Nothing can
                // overtake the backlog then, so a window would only prolong the stall.
                sender.offer_index = sender.offer_index.min(Some(follower.get_sent_index()));
                if sender.offer_index.is_some_and(|index| index < follower.synced_index) {
                    window_min = context.limits.window_bytes;
                }
            }
            let bytes_max = if is_paused { 0 } else { sender.window.get_message_bytes(window_min) };
            self.member.limit_backlog(node, bytes_max, is_full);
        }
    }

    pub fn handle_backlog_read(&mut self, follower: NodeId, entries: Vec<Entry>) {
        self.member.handle_backlog_read(follower, entries, &mut self.output);
    }

    /// Copies the next part of the fragments, once the last one is synced.
    pub fn merge_fragments(&mut self) {
        let log = self.member.get_contiguous_log();
        if self.member.has_fragments() && log.get_synced_index() == log.get_last().id.index {
            let bytes_max = MERGE_BYTES_MIN + std::mem::take(&mut self.fragment_growth_bytes);
            self.member.merge_fragments(bytes_max.min(MERGE_BYTES_MAX), &mut self.output);
        }
    }
}
