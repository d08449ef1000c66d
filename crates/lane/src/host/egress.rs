//! Divides the node's egress. Appends are never held back, and everything that can wait shares one spare rate:
//! the backlogs of followers, ID chunks, and then the backlogs of feeds. See `journal/egress-budget.md`.

use std::time::Duration;

use lanecast_merge::is_majority;
use lanecast_protocol::{Entry, IdChunk, LaneId, LogIndex, MemberId, NodeId, Round, Timestamp};

use super::LaneHost;
use crate::TransferCommand;
use crate::catch_up::ChunkRequest;
use crate::consensus::Member;
use crate::effects::{Consumer, DiskRead, Effects};
use crate::expiry::find_logged_expiry;
use crate::peer_monitor::{PeerMonitor, Suspicion, convert_to_us};

/// A rise of the round trip counts as a longer path up to this, and beyond it as a queue that small messages share.
const PATH_RISE_MAX: Duration = Duration::from_millis(200);

/// Returns whether the lane that `member` leads commits nothing until the follower `node` has its backlog.
fn is_follower_required(member: &Member, node: NodeId, peers: &PeerMonitor) -> bool {
    let log = member.get_log();
    let is_current = |voter: MemberId| {
        member.find_follower(voter.node).is_none_or(|follower| {
            peers.find_suspicion(voter.node) != Some(Suspicion::Silent)
                && !log.is_historical(follower.get_sent_index().next())
        })
    };
    log.get_voters().iter().any(|voter| voter.node == node)
        && (log.is_commit_stalled() || !is_majority(log.get_weighted_voters(), is_current))
}

/// Returns whether a backlog that `member` sends waits for longer than `failure_timeout_ms` on its connection, or
/// for its follower's disk.
fn has_late_backlog(member: &Member, peers: &PeerMonitor) -> bool {
    member.get_followers().iter().any(|follower| {
        member.get_log().is_historical(follower.get_sent_index().next())
            && peers.find_live_report(follower.node).is_some_and(|report| {
                report.receiver_lateness_us.max(report.sync_wait_us)
                    > convert_to_us(peers.get_timeout_min())
            })
    })
}

impl LaneHost {
    pub(super) fn get_path_rise(&self, node: NodeId) -> Duration {
        self.get_round_trip_rise(node).min(PATH_RISE_MAX)
    }

    /// Adapts the spare rate, and gives the members that are behind their share of it. Call it once per tick.
    pub(super) fn divide_egress(&mut self, now: Timestamp, ended_round: Round) {
        let (ticks, peers) = (&self.context.ticks, &self.context.peers);
        let lag_count = ended_round.0.saturating_sub(self.context.order.get_end().round.0);
        let is_order_late = self.order_lag.record_lag(now, lag_count, 2 * ticks.get_round_count());
        // A lag of the order becomes the usual one, but this does not. The node is degraded at twice as much.
        let lateness = peers.measure_sending_lateness(|node| self.get_path_rise(node) / 2);
        let are_appends_late = lateness > peers.get_timeout_min() / 2;
        // On a full disk the order waits for a trim, and that for the backlogs of replicas.
        self.feeds.adapt_rate(!self.is_disk_full && (is_order_late || are_appends_late));
        self.feeds.adapt_link_rate(now, are_appends_late);

        let is_any_follower_late =
            self.iter_members().any(|member| has_late_backlog(member, peers));
        let get_live_bytes = |lane: LaneId| {
            let index = self.lane_indexes[lane.to_index()].expect("the lane is hosted");
            let log = self.lanes[index].get_member().get_log();
            log.iter_after(LogIndex(0)).next_back().map_or(0, Entry::estimate_bytes)
        };
        let tick = (self.context.config.get_round_duration(), ticks.get_round_count());
        let spare_bytes_per_s = self.feeds.get_spare_rate();
        self.catch_up.refill_budget(tick, spare_bytes_per_s, is_any_follower_late, get_live_bytes);
    }

    /// Moves the reads of backlogs from `effects` to their queue, starting at `first_index`. Then starts every
    /// queued read that the order waits for. Any other read is live traffic, which a small cache has evicted.
    pub(super) fn pace_follower_reads(&mut self, first_index: usize, effects: &mut Effects) {
        let get_member = |read: &DiskRead| {
            let index = self.lane_indexes[read.lane.to_index()].expect("the lane is hosted");
            self.lanes[index].get_member()
        };
        // A hole leaves its entries with a copy fewer, so only its window limits it.
        let is_backlog = |read: &mut DiskRead| {
            matches!(read.consumer, Consumer::Follower(_))
                && get_member(read).get_log().is_historical(read.first_index)
        };
        for read in effects.disk_reads.extract_if(first_index.., is_backlog) {
            self.catch_up.queue_read(read);
        }
        let is_urgent = |read: &DiskRead| {
            matches!(read.consumer, Consumer::Follower(node)
                if is_follower_required(get_member(read), node, &self.context.peers))
        };
        self.catch_up.take_urgent_reads(is_urgent, &mut effects.disk_reads);
    }

    /// Starts the reads and exports that the budget allows. Reads of cached entries finish at once.
    pub(super) fn start_catch_up_reads(&mut self, now: Timestamp, effects: &mut Effects) {
        while let Some(read) = self.catch_up.take_read() {
            let lane = self.find_lane(read.lane).expect("the read is of a hosted lane");
            match lane.get_member().get_log().read_cache(read.first_index, read.bytes_max) {
                Some(entries) => self.finish_read(now, read, entries, effects),
                None => effects.disk_reads.push(read),
            }
        }
        while let Some(ChunkRequest { peer, gap, first_key }) = self.catch_up.take_chunk_request() {
            let lane = self.find_lane(gap.lane).expect("the request was for a hosted lane");
            let is_retired = lane.get_member().is_retired();
            effects.transfer_commands.push(TransferCommand::Export {
                peer,
                gap,
                first_key,
                is_retired,
            });
        }
    }

    pub(super) fn handle_chunk_request(&mut self, request: ChunkRequest) {
        if !self.catch_up.contains_chunk_request(&request)
            && (self.find_lane(request.gap.lane))
                .is_some_and(|lane| lane.backfill.accept_request(request.peer))
        {
            self.catch_up.queue_chunk_request(request);
        }
    }

    pub(super) fn finish_chunk_request(
        &mut self,
        (lane, peer): (LaneId, NodeId),
        chunk: Option<Box<IdChunk>>,
        effects: &mut Effects,
    ) {
        let byte_count = chunk.as_ref().map_or(0, |chunk| chunk.get_record_bytes());
        self.catch_up.finish_chunk_request(byte_count);
        self.feeds.take_spare_bytes(byte_count);
        let lane = self.find_lane(lane).expect("the request was for a hosted lane");
        let horizon = find_logged_expiry(lane.get_member().get_log()).horizon;
        lane.backfill.handle_exported(peer, chunk, horizon, &mut effects.outbox);
    }
}
