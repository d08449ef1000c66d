//! Defines every metric. Label values come from the cluster file and from enums, never from clients.

use std::time::Duration;

use heck::ToSnakeCase;
use lanecast_protocol::{
    AggregatorStatus, DegradationCause, ElectionCause, FeedCounters, GatewayStatus, HttpStatus,
    MemberStatus, NodeConfig, OrderPoint, OutdatedBinary, ProcessStatus, Refusal, ReplicaStatus,
    RoleLoad, RoleStatus, StageTimes, TailStatus, check_readiness, compute_round_lag,
    count_elections,
};
use lanecast_storage::IdIndexStatistics;

use crate::exposition::{MetricSet, Value};
use crate::sample::NodeSample;

/// `member_counts` is indexed by lane.
pub fn collect_metrics(node: &NodeConfig, member_counts: &[u64], sample: &NodeSample) -> MetricSet {
    let mut set = MetricSet::default();
    set.add_labeled("node", &node.name, |set| {
        set.add_labeled("region", &node.region, |set| {
            set.add_labeled("version", env!("CARGO_PKG_VERSION"), |set| {
                set.add_gauge("node_info", "Always 1.", true);
            });
        });
        let processes = sample.roles.iter().filter_map(|(_, answer)| Some(&answer.as_ref()?.1));
        if let Some(process) = processes.min_by_key(|process| process.revision) {
            add_process_metrics(set, process);
        }
        // While the node recovers its data, no role has an event loop.
        if sample.roles.is_empty() {
            for role in &node.roles {
                set.add_labeled("role", role, |set| add_readiness_metric(set, false));
            }
        }
        for (role, answer) in &sample.roles {
            set.add_labeled("role", role, |set| add_common_metrics(set, sample, answer.as_ref()));
            if let Some((status, _)) = answer {
                add_status_metrics(set, node, member_counts, sample, status);
            }
        }
        for (role, times) in &sample.stage_times {
            set.add_labeled("role", role, |set| add_stage_metrics(set, times));
        }
        // A node may be both a replica and a relay.
        let feeds = sample.roles.iter().filter_map(|(_, answer)| match &answer.as_ref()?.0 {
            RoleStatus::Replica(status) => Some(*status.feeds),
            RoleStatus::Relay(status) => Some(status.feeds),
            _ => None,
        });
        if let Some(counters) = feeds.reduce(FeedCounters::add_counters) {
            add_feed_metrics(set, &counters);
        }
    });
    set
}

fn add_process_metrics(set: &mut MetricSet, process: &ProcessStatus) {
    set.add_gauge("config_revision", "The revision of the cluster file in use.", process.revision);
    set.add_gauge("draining", "Whether the node is draining.", process.is_draining);
    if let Some(disk) = process.disk {
        set.add_gauge("disk_free_bytes", "Free space for the data directory.", disk.free_bytes);
        set.add_gauge("disk_capacity_bytes", "Size of that file system.", disk.capacity_bytes);
    }
    let help = "When the node's certificate expires.";
    set.add_gauge("certificate_expiry_timestamp_seconds", help, process.certificate_expiry_s);
}

fn add_common_metrics(
    set: &mut MetricSet,
    sample: &NodeSample,
    answer: Option<&(RoleStatus, ProcessStatus)>,
) {
    let is_ready = answer.is_some_and(|(status, process)| {
        check_readiness(status, process, sample.round_duration).is_ok()
    });
    set.add_gauge("role_live", "Whether the role's event loop answers.", answer.is_some());
    add_readiness_metric(set, is_ready);
    if let Some((_, process)) = answer {
        add_load_metrics(set, &process.load);
    }
}

fn add_readiness_metric(set: &mut MetricSet, is_ready: bool) {
    set.add_gauge("role_ready", "Whether the role is caught up.", is_ready);
}

fn add_load_metrics(set: &mut MetricSet, load: &RoleLoad) {
    let cpu_time = Value::MicrosecondCounter(load.cpu_time_us);
    set.add_value("role_cpu_seconds", "CPU time of the role's event loop.", cpu_time);
    set.add_counter("sent_messages", "Messages to nodes and clients.", load.sent_message_count);
    let help = "Messages from nodes and clients.";
    set.add_counter("received_messages", help, load.received_message_count);
    set.add_counter("sent_bytes", "Bytes of TLS records written.", load.sent_bytes);
    set.add_counter("received_bytes", "Bytes of TLS records read.", load.received_bytes);
    set.add_gauge("open_sockets", "Incoming and outgoing connections.", load.socket_count);
}

fn add_stage_metrics(set: &mut MetricSet, times: &StageTimes) {
    for (stage, histogram) in &times.0 {
        set.add_labeled("stage", stage, |set| {
            set.add_value("stage_seconds", "One stage of a transaction's path.", histogram.into());
        });
    }
}

fn add_id_index_metrics(set: &mut MetricSet, index: &IdIndexStatistics) {
    set.add_gauge("id_index_records", "IDs in the files of the index.", index.durable_record_count);
    set.add_gauge(
        "id_index_covered_records",
        "IDs that a disk filter covers.",
        index.covered_record_count,
    );
    set.add_gauge("id_filter_bytes", "Memory of the index's filters.", index.filter_bytes);
    set.add_gauge("id_filter_limit_bytes", "The limit of that memory.", index.filter_bytes_max);
    set.add_counter("id_index_reads", "Pages that lookups of IDs have read.", index.read_count);
}

fn add_status_metrics(
    set: &mut MetricSet,
    node: &NodeConfig,
    member_counts: &[u64],
    sample: &NodeSample,
    status: &RoleStatus,
) {
    let round_duration = sample.round_duration;
    match status {
        RoleStatus::Lane(members) => {
            let durations = Value::from(&sample.sync_durations);
            set.add_value("wal_sync_seconds", "Write and fsync of one group commit.", durations);
            add_id_index_metrics(set, &sample.id_index);
            add_health_metrics(set, members);
            for member in members {
                set.add_labeled("lane", member.lane, |set| {
                    let is_leader = member.leader == Some(node.id);
                    set.add_gauge("lane_leader", "Whether this member leads.", is_leader);
                    let member_count = member_counts[member.lane.to_index()];
                    set.add_gauge("lane_members", "Members in the cluster file.", member_count);
                    add_member_metrics(set, member, round_duration);
                });
            }
        }
        RoleStatus::Gateway(status) => add_gateway_metrics(set, status),
        RoleStatus::Aggregator(status) => add_aggregator_metrics(set, status, round_duration),
        RoleStatus::Replica(status) => add_replica_metrics(set, status, round_duration),
        RoleStatus::Relay(status) => {
            set.add_gauge("relay_lanes", "Lanes that the relay forwards.", status.lane_count);
            set.add_gauge("relay_consumers", "Consumers of the relay.", status.consumer_count);
        }
        RoleStatus::Http(status) => add_http_metrics(set, status),
    }
}

fn add_health_metrics(set: &mut MetricSet, members: &[MemberStatus]) {
    let Some(health) = members.first().map(|member| member.measurements.node_health) else {
        return;
    };
    for cause in DegradationCause::ALL {
        let degradation = health.degradation.filter(|degradation| degradation.cause == cause);
        set.add_labeled("cause", cause, |set| {
            set.add_gauge("degraded", "Whether the node is degraded.", degradation.is_some());
        });
    }
    let duration_ms = health.degradation.map_or(0, |degradation| degradation.duration_ms);
    let help = "Time since the node became degraded, or 0.";
    set.add_duration("degraded_seconds", help, Duration::from_millis(duration_ms));
    set.add_counter("degradations", "Changes from healthy to degraded.", health.degradation_count);
    let help = "Longest wait of the node's work in about the last second.";
    set.add_duration("lateness_seconds", help, Duration::from_micros(health.lateness_us));
    let timeout = Duration::from_micros(health.failure_timeout_us);
    set.add_duration(
        "failure_timeout_seconds",
        "Silence after which a peer is suspected.",
        timeout,
    );
    for cause in ElectionCause::ALL {
        set.add_labeled("cause", cause, |set| {
            set.add_counter(
                "elections",
                "Elections won, in all lanes.",
                count_elections(members, cause),
            );
        });
    }
}

fn add_member_metrics(set: &mut MetricSet, member: &MemberStatus, round_duration: Duration) {
    let values = member.measurements;
    let lag = compute_round_lag(values.synced_round, values.head_round, round_duration);
    let lookahead = Duration::from_micros(values.lookahead_us);
    set.add_gauge("lane_voter", "Whether this member votes.", member.is_voter);
    let help = "Whether this member waits for proof that its disk was not rolled back.";
    set.add_gauge("lane_disk_unproven", help, member.is_disk_unproven());
    set.add_duration("lane_member_lag_seconds", "From the synced log to the head.", lag);
    set.add_duration("lane_lookahead_seconds", "How early this leader closes rounds.", lookahead);
    set.add_counter("lane_batches", "Batches appended as the leader.", values.batch_count);
    set.add_counter(
        "lane_record_bytes",
        "Bytes of batches appended as the leader.",
        values.record_bytes,
    );
    set.add_counter(
        "lane_stored_bytes",
        "The same bytes in their stored form.",
        values.stored_bytes,
    );
    set.add_counter("lane_skips", "Skips appended as the leader.", values.skip_count);
    set.add_counter(
        "lane_leader_changes",
        "Elections won.",
        values.election_counts.iter().sum::<u64>(),
    );
    let help = "Suspected leaders that were heard within 100 ms.";
    set.add_counter("lane_false_suspicions", help, member.false_suspicion_count);
    let help = "Transactions in the committed log, trimmed ones included.";
    set.add_gauge("lane_transactions", help, member.transaction_count);
}

fn add_gateway_metrics(set: &mut MetricSet, status: &GatewayStatus) {
    // One session is the monitor's own.
    set.add_gauge("gateway_sessions", "Client sessions.", status.session_count.saturating_sub(1));
    let help = "Lanes whose leader the gateway does not know.";
    set.add_gauge("gateway_leaderless_lanes", help, status.leaderless_lane_count);
    let answers = &status.answers;
    let latency = Value::from(&answers.ordering_latency);
    set.add_value("ordering_latency_seconds", "From forwarding to the position.", latency);
    for (name, count) in [
        ("ordered", answers.ordered_count),
        ("duplicate", answers.duplicate_count),
        ("conflict", answers.conflict_count),
        ("unknown", answers.unknown_count),
        ("refused", answers.refusal_counts.iter().map(|(_, count)| count).sum()),
    ] {
        set.add_labeled("status", name, |set| {
            set.add_counter("answers", "Answers to attempts.", count);
        });
    }
    for &(refusal, count) in &answers.refusal_counts {
        set.add_labeled("reason", format_reason(refusal), |set| {
            set.add_counter("refusals", "Refused attempts.", count);
        });
    }
}

/// Returns the name of the variant, without any fields.
fn format_reason(refusal: Refusal) -> String {
    let text = format!("{refusal:?}");
    text.chars().take_while(char::is_ascii_alphanumeric).collect::<String>().to_snake_case()
}

fn add_aggregator_metrics(
    set: &mut MetricSet,
    status: &AggregatorStatus,
    round_duration: Duration,
) {
    let OrderPoint { round, position } = status.head;
    let compute_lag = |round| compute_round_lag(round, status.clock_round, round_duration);
    set.add_gauge("head_position", "Transactions in the global order.", position.0);
    // A leaf knows neither the lanes nor the round clock.
    if status.closed_rounds.is_empty() {
        return;
    }
    let help = "From the last complete round to the round clock.";
    set.add_duration("merge_lag_seconds", help, compute_lag(round));
    for (lane, &round) in status.closed_rounds.iter().enumerate() {
        set.add_labeled("lane", lane, |set| {
            let help = "From the lane's last committed round to the round clock.";
            set.add_duration("lane_lag_seconds", help, compute_lag(round));
        });
    }
}

fn add_replica_metrics(set: &mut MetricSet, status: &ReplicaStatus, round_duration: Duration) {
    let OrderPoint { round, position } = status.applied;
    let compute_lag = |round| compute_round_lag(round, status.head_round, round_duration);
    set.add_gauge("replica_position", "Transactions applied.", position.0);
    let help = "From the last applied round to the head.";
    set.add_duration("replica_lag_seconds", help, compute_lag(round));
    let count = status.head_position.0 - position.0;
    set.add_gauge("replica_lag_transactions", "Ordered transactions not applied.", count);
    let is_outdated = status.halt_reason.as_deref().map(OutdatedBinary::is_cause_of);
    set.add_gauge("replica_halted", "Whether it has diverged.", is_outdated == Some(false));
    let help = "Whether it has halted at a rule version that its binary lacks.";
    set.add_gauge("replica_outdated", help, is_outdated == Some(true));
    let count = status.differing_peers.len() as u64;
    set.add_gauge("replica_differing_peers", "Peers with other hashes.", count);
    let help = "Whether no peer has confirmed its results for 2 s.";
    set.add_gauge("replica_withholding_results", help, status.snapshots.is_withholding_results);
    add_tail_metrics(set, &status.tails);
    let snapshot = status.snapshots.latest.unwrap_or_default();
    let help = "From the newest snapshot to the head.";
    set.add_duration("snapshot_lag_seconds", help, compute_lag(snapshot.round));
    if let Some(base) = status.snapshots.base {
        let help = "From the base snapshot to the head.";
        set.add_duration("base_snapshot_lag_seconds", help, compute_lag(base.round));
    }
    let count = status.snapshots.lost_result_block_count;
    set.add_gauge("replica_lost_result_blocks", "Blocks of results that no source has.", count);
    if let Some(archive) = &status.archive {
        let lag = compute_lag(archive.end.unwrap_or_default().round);
        set.add_duration("archive_lag_seconds", "From the archive's end to the head.", lag);
        set.add_gauge("archive_failing", "Whether the archive fails.", archive.failure.is_some());
        let count = archive.differing_peers.len() as u64;
        set.add_gauge("archive_differing_peers", "Peers that use another archive.", count);
    }
}

fn add_tail_metrics(set: &mut MetricSet, status: &TailStatus) {
    for (state, count) in [
        ("live", status.live_count),
        ("history", status.history_count),
        ("blocked", status.blocked_count),
    ] {
        set.add_labeled("state", state, |set| {
            set.add_gauge("replica_tails", "Subscriptions and exports.", count);
        });
    }
    set.add_counter(
        "replica_history_scans",
        "Scans of history started.",
        status.started_scan_count,
    );
    set.add_gauge("replica_recent_bytes", "Applied batches in memory.", status.recent_bytes);
}

fn add_feed_metrics(set: &mut MetricSet, counters: &FeedCounters) {
    set.add_counter("feed_received_bytes", "Bytes of entries received.", counters.received_bytes);
    let help = "Bytes of entries that were fetched twice.";
    set.add_counter("feed_duplicate_bytes", help, counters.duplicate_bytes);
    for (cause, count) in counters.iter_changes() {
        set.add_labeled("cause", cause, |set| {
            set.add_counter("feed_source_changes", "Lanes asked of another source.", count);
        });
    }
}

fn add_http_metrics(set: &mut MetricSet, status: &HttpStatus) {
    set.add_gauge("http_connections", "Connections to the HTTP API.", status.connection_count);
    set.add_gauge("http_active_requests", "Requests in progress.", status.request_count);
    set.add_gauge("http_subscriptions", "Open subscriptions.", status.subscription_count);
    set.add_gauge("http_memory_bytes", "Memory reserved by requests.", status.memory_bytes);
    for (class, count) in ["2xx", "4xx", "5xx"].into_iter().zip(status.response_counts) {
        set.add_labeled("class", class, |set| {
            set.add_counter("http_responses", "Responses of the HTTP API.", count);
        });
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ForwarderStatus, Role};

    use super::*;

    fn encode_metrics(
        node: &NodeConfig,
        roles: Vec<(Role, Option<(RoleStatus, ProcessStatus)>)>,
    ) -> String {
        let sample = NodeSample { roles, ..NodeSample::default() };
        collect_metrics(node, &[5], &sample).encode_text()
    }

    #[test]
    fn recovering_node_exports_that_its_roles_are_not_ready() {
        let node = NodeConfig { roles: vec![Role::Replica], ..Default::default() };
        let text = encode_metrics(&node, Vec::new());
        assert!(text.contains("lanecast_role_ready{node=\"\",role=\"replica\"} 0"), "{text}");
    }

    #[test]
    fn member_exports_the_member_count_of_its_lane() {
        let status = RoleStatus::Lane(vec![MemberStatus::default()]);
        let roles = vec![(Role::Lane, Some((status, ProcessStatus::default())))];
        let text = encode_metrics(&NodeConfig::default(), roles);
        assert!(text.contains("lanecast_lane_members{node=\"\",lane=\"0\"} 5"), "{text}");
    }

    #[test]
    fn node_that_is_a_replica_and_a_relay_exports_the_sum_of_their_feeds_once() {
        let mut feeds = FeedCounters::default();
        feeds.received_bytes = 3;
        let replica =
            RoleStatus::Replica(ReplicaStatus { feeds: feeds.into(), ..Default::default() });
        let relay = RoleStatus::Relay(ForwarderStatus { feeds, ..Default::default() });
        let roles = [(Role::Replica, replica), (Role::Relay, relay)]
            .map(|(role, status)| (role, Some((status, ProcessStatus::default()))));
        let text = encode_metrics(&NodeConfig::default(), roles.into());
        let series =
            text.lines().filter(|line| line.starts_with("lanecast_feed_received_bytes_total"));
        assert_eq!(Vec::from_iter(series), ["lanecast_feed_received_bytes_total{node=\"\"} 6"]);
    }
}
