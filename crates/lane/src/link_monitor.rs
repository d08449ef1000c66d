//! Whether a lane node is disconnected from the aggregators or the gateways.
//!
//! Such a node still commits entries, so its followers find nothing wrong. As a leader, it learns no
//! positions or receives no transactions. It compares itself with the other lane nodes, so a failure of
//! the aggregators or gateways themselves disconnects nobody. Times are on the clock of the peer monitor.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{
    ClusterConfig, Endpoint, GatewayMessage, HealthReport, LaneId, NodeId, Outbox, Round, Timestamp,
};

use crate::peer_monitor::PeerMonitor;

/// A gateway counts as connected for this long after its reply. It is probed every 200 ms.
const GATEWAY_TIMEOUT: Duration = Duration::from_millis(500);
/// Two nodes notice the same start or failure of a gateway up to this far apart.
const GATEWAY_SKEW_MAX: Duration = Duration::from_millis(500);
/// Summaries reach two healthy nodes up to this far apart.
const SUMMARY_SKEW_MAX: Duration = Duration::from_millis(250);
/// A subscriber replaces its aggregators in less than this time.
const SUMMARY_TIMEOUT: Duration = Duration::from_millis(600);
/// Summaries that keep arriving may be this late: half of the time after which a leader that has a batch
/// in each default round reaches `PENDING_BATCH_COUNT_MAX`.
const SUMMARY_DELAY_MAX: Duration = Duration::from_secs(4);

fn get_region_bit(region_index: usize) -> u64 {
    1u64.rotate_left(region_index as u32)
}

/// Returns the regions whose clients submit to `lane`.
pub fn compute_client_region_mask(config: &ClusterConfig, lane: LaneId) -> u64 {
    let regions = config.regions.iter().enumerate();
    let regions =
        regions.filter(|(_, region)| config.iter_region_lanes(region).any(|id| id == lane));
    regions.fold(0, |mask, (index, _)| mask | get_region_bit(index))
}

#[derive(Default)]
pub struct LinkMonitor {
    /// The gateways that have replied since their last probe.
    answering_gateways: BTreeSet<NodeId>,
    gateway_reply_times: BTreeMap<NodeId, Timestamp>,
    /// Since when a peer has reached more than twice as many gateways.
    gateway_deficit_start: Option<Timestamp>,
    gateway_region_mask: u64,
    /// Since when a peer has reached a gateway in a region in which this node reaches none.
    region_deficit_start: Option<Timestamp>,
    lacks_region: bool,
    /// The last complete round that this node knows, and when it learned that.
    complete_round: (Round, Timestamp),
    /// A round that a peer knows to be complete and this node does not, and since when.
    missing_round: Option<(Round, Timestamp)>,
    is_disconnected: bool,
}

impl LinkMonitor {
    pub fn send_probe(&mut self, gateway: Endpoint, outbox: &mut Outbox) {
        let is_answered = self.answering_gateways.remove(&gateway.node);
        outbox.send_message(gateway, GatewayMessage::LinkProbe { is_answered });
    }

    pub fn record_reply(&mut self, time: Timestamp, gateway: NodeId) {
        self.answering_gateways.insert(gateway);
        self.gateway_reply_times.insert(gateway, time);
    }

    /// Compares this node, whose summaries end with `complete_round`, with its peers. Call it at each tick.
    pub fn update_state(
        &mut self,
        complete_round: Round,
        config: &ClusterConfig,
        peers: &PeerMonitor,
    ) {
        let time = peers.get_time();
        self.gateway_reply_times.retain(|&node, replied_at| {
            time < *replied_at + GATEWAY_TIMEOUT && config.find_node(node).is_some()
        });
        let regions = self.gateway_reply_times.keys().map(|&node| config.get_region_index(node));
        self.gateway_region_mask = regions.fold(0, |mask, index| mask | get_region_bit(index));
        let (gateway_count, region_mask) = (self.count_gateways(), self.gateway_region_mask);
        self.lacks_region = check_deficit(&mut self.region_deficit_start, peers, |report| {
            report.gateway_region_mask & !region_mask != 0
        });
        let lacks_gateways = check_deficit(&mut self.gateway_deficit_start, peers, |report| {
            report.gateway_count > 2 * gateway_count
        });
        let lacks_summaries =
            self.check_summaries(complete_round, config.get_round_duration(), peers);
        let is_disconnected = lacks_gateways || lacks_summaries;
        match (std::mem::replace(&mut self.is_disconnected, is_disconnected), is_disconnected) {
            (false, true) => tracing::warn!(lacks_gateways, lacks_summaries, "node disconnected"),
            (true, false) => tracing::info!("node connected again"),
            _ => {}
        }
    }

    /// Returns whether a peer has summaries that this node has awaited for too long.
    fn check_summaries(
        &mut self,
        round: Round,
        round_duration: Duration,
        peers: &PeerMonitor,
    ) -> bool {
        let time = peers.get_time();
        if round > self.complete_round.0 {
            self.complete_round = (round, time);
        }
        let skew_count = SUMMARY_SKEW_MAX.div_duration_f64(round_duration).ceil() as u64;
        let peer_rounds = peers.iter_live_reports().map(|(_, report)| report.complete_round);
        let Some(peer_round) = peer_rounds.max().filter(|other| other.0 > round.0 + skew_count)
        else {
            self.missing_round = None;
            return false;
        };
        self.missing_round.take_if(|missing| missing.0 <= round);
        let &mut (_, missing_since) = self.missing_round.get_or_insert((peer_round, time));
        time >= missing_since.max(self.complete_round.1) + SUMMARY_TIMEOUT
            || time >= missing_since + SUMMARY_DELAY_MAX
    }

    /// Returns the number of gateways that answer this node's probes.
    pub fn count_gateways(&self) -> u32 {
        self.gateway_reply_times.len() as u32
    }

    pub fn get_gateway_region_mask(&self) -> u64 {
        self.gateway_region_mask
    }

    /// Returns whether a peer reaches a gateway in a region in which this node reaches none.
    pub fn lacks_region(&self) -> bool {
        self.lacks_region
    }

    pub fn is_disconnected(&self) -> bool {
        self.is_disconnected
    }
}

/// Returns whether `is_better` has held for some peer's report since `start_time`, and holds for one
/// that was sent [`GATEWAY_SKEW_MAX`] later.
fn check_deficit(
    start_time: &mut Option<Timestamp>,
    peers: &PeerMonitor,
    is_better: impl Fn(&HealthReport) -> bool,
) -> bool {
    let reports = peers.iter_live_reports().filter(|(_, report)| is_better(report));
    let Some(sent_at) = reports.map(|(sent_at, _)| sent_at).max() else {
        *start_time = None;
        return false;
    };
    sent_at >= *start_time.get_or_insert(peers.get_time()) + GATEWAY_SKEW_MAX
}
