use std::time::Duration;

use lanecast_checker::{Timeline, TimelinePoint};
use lanecast_client::Event;
use lanecast_protocol::{
    ClientIdentity, LaneId, NodeConfig, NodeId, Position, ResultCode, Role, SubmitStatus,
};

use super::*;
use crate::cluster::ResourceUsage;
use crate::load::clock::{MILLISECOND, SECOND};
use crate::load::{AttemptKind, AttemptRecord, PostingGenerator, TransactionBuffer, record_event};
use crate::workload::Workload;

const DURATION_MS: u32 = 20_000;
const POSTING_SPACING_MS: u32 = 10;
/// Each node is the only member of one lane. `east-1` and `east-2` share the postings of east.
const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "01010101010101010101010101010101"
regions = ["east", "west"]
nodes = [
    { id = 1, name = "east-1", region = "east", address = "a:1", roles = ["lane", "gateway"] },
    { id = 2, name = "east-2", region = "east", address = "b:1", roles = ["lane", "aggregator"] },
    { id = 3, name = "west-1", region = "west", address = "c:1", roles = ["lane", "replica"] },
]
lanes = [
    { home_region = "east", members = [1] },
    { home_region = "east", members = [2] },
    { home_region = "west", members = [3] },
]
"#;

/// A run of 20 s with one posting every 10 ms, alternately from east and west, ordered as due.
struct TestRun {
    run: RunRecord,
    findings: Findings,
}

fn iter_due_times_ms() -> impl Iterator<Item = u32> {
    (0..DURATION_MS).step_by(POSTING_SPACING_MS as usize)
}

impl TestRun {
    /// `get_ack_ms` maps a region's index and a due time to the time of the acknowledgement.
    fn new(get_ack_ms: impl Fn(usize, u32) -> Option<u32>) -> TestRun {
        let workload = Workload::from_toml("seed = 1\nphases = [{ duration_s = 1, rate = 1 }]");
        let generator = PostingGenerator::new(&workload.unwrap(), 0);
        let mut banks = [0, 1].map(|region_index| BankLog {
            generator: generator.clone(),
            region_index,
            records: Vec::new(),
        });
        for (position, due_ms) in (0..).zip(iter_due_times_ms()) {
            let BankLog { region_index, records, .. } = &mut banks[position as usize % 2];
            let tag = position / 2;
            records.push(AttemptRecord::new(tag as u32, AttemptKind::First, due_ms * MILLISECOND));
            if let Some(ack_ms) = get_ack_ms(*region_index, due_ms) {
                let status = SubmitStatus::Ordered(Position(position));
                record_event(records, Event::Status { tag, status }, ack_ms * MILLISECOND);
                let result = Some(ResultCode::SUCCESS);
                record_event(records, Event::Result { tag, result }, (ack_ms + 5) * MILLISECOND);
            }
        }
        let phases = 0..DURATION_MS * MILLISECOND;
        let run = RunRecord {
            clock: RunClock::start(),
            config: Arc::new(ClusterConfig::from_toml(CLUSTER_FILE).unwrap()),
            drained_at: phases.end + SECOND,
            load: LoadOutcome { banks: banks.into(), ..LoadOutcome::default() },
            subscribers: Vec::new(),
            events: Vec::new(),
            event_leader_change_counts: Vec::new(),
            samples: [0, phases.end].map(|time| ResourceSample {
                time,
                nodes: vec![ResourceUsage::default(); 3],
                ..Default::default()
            }),
            trend: Vec::new(),
            phases,
            leader_change_count: 0,
            false_suspicion_count: 0,
            violations: Vec::new(),
        };
        let applied_count = iter_due_times_ms().count() as u64;
        TestRun { run, findings: Findings { applied_count, ..Findings::default() } }
    }

    /// Adds an incarnation of `replica`, which applies postings until `get_applied_ms` is `None`.
    fn add_timeline(&mut self, replica: &str, get_applied_ms: impl Fn(u32) -> Option<u32>) {
        let times_ms = iter_due_times_ms().map_while(get_applied_ms);
        let points = (1..).zip(times_ms).map(|(end_position, applied_ms)| TimelinePoint {
            end_position,
            applied_us: self.run.clock.to_monotonic_us(applied_ms * MILLISECOND),
        });
        let timelines = &mut self.findings.timelines;
        timelines.push(Timeline {
            replica: replica.to_owned(),
            incarnation: timelines.iter().filter(|other| other.replica == replica).count() as u32,
            first_position: 0,
            points: points.collect(),
        });
    }

    fn add_event(&mut self, node: &str, banks: AffectedBanks, period_ms: Window) {
        self.run.event_leader_change_counts.push(None);
        self.run.events.push(EventRecord {
            action: Action::Kill,
            subject: node.to_owned(),
            nodes: vec![node.to_owned()],
            banks,
            period: period_ms.start * MILLISECOND..period_ms.end * MILLISECOND,
        });
    }

    fn build_report(&self) -> Report {
        build_report(&self.run, &self.findings, None)
    }
}

/// Allows for the histogram's 3 significant digits.
#[track_caller]
fn assert_figure(actual: Option<f64>, expected: f64) {
    let is_near = actual.is_some_and(|actual| (actual - expected).abs() <= expected / 1000.0);
    assert!(is_near, "actual={actual:?}, expected={expected}");
}

/// Postings take 40 ms, except that nothing completes from 6.04 s until 6.34 s.
fn complete_around_stall(due_ms: u32) -> Option<u32> {
    Some(if (6000..6300).contains(&due_ms) { 6340 } else { due_ms + 40 })
}

#[test]
fn unaffected_lanes_are_measured_from_two_seconds_into_the_fault() {
    let mut test = TestRun::new(|_, due_ms| Some(due_ms + if due_ms < 6000 { 300 } else { 40 }));
    let (bank, config) = (&mut test.run.load.banks[0], &test.run.config);
    let (client_id, home_region) = (bank.generator.get_client_id(), "east".to_owned());
    let router = config.build_lane_router(&ClientIdentity { client_id, home_region });
    for record in &mut bank.records {
        let mut transaction = TransactionBuffer::default();
        bank.generator.write_posting(record.sequence, record.kind, &mut transaction);
        if router.select_lane(&transaction.id) == LaneId(0) {
            record.answered_at += 100 * MILLISECOND;
        }
    }
    for (node, end_ms) in [("east-1", 12_000), ("west-1", 12_000), ("east-1", 4300)] {
        test.add_event(node, AffectedBanks::None, 4000..end_ms);
    }
    let events = test.build_report().events;
    assert_figure(events[0].unaffected_ack_p99_ms["east"], 40.0);
    assert_figure(events[1].unaffected_ack_p99_ms["east"], 140.0);
    assert_eq!(events[1].unaffected_ack_p99_ms["west"], None);
    assert!(events[2].unaffected_ack_p99_ms.is_empty());
}

#[test]
fn settled_figures_cover_the_fault_from_its_third_second() {
    let compute_latency_ms = |due_ms| if (6000..12_000).contains(&due_ms) { 40 } else { 45 };
    let mut test = TestRun::new(|region_index, due_ms| {
        Some(due_ms + compute_latency_ms(due_ms) + 10 * region_index as u32)
    });
    test.add_timeline("replica", |due_ms| Some(due_ms + compute_latency_ms(due_ms) + 30));
    test.add_event("lane-node", AffectedBanks::None, 4000..12_000);
    test.add_event("lane-node", AffectedBanks::None, 15_000..16_000);
    let events = test.build_report().events;
    assert_figure(events[0].settled_ack_p99_ms, 50.0);
    assert_figure(events[0].settled_replica_lag_p99_ms, 70.0);
    assert_eq!((events[1].settled_ack_p99_ms, events[1].settled_replica_lag_p99_ms), (None, None));
}

#[test]
fn event_windows_are_kept_out_of_the_healthy_tables() {
    let mut test = TestRun::new(|_, due_ms| complete_around_stall(due_ms));
    test.add_timeline("replica", complete_around_stall);
    test.add_event("lane-node", AffectedBanks::None, 6000..6300);
    let report = test.build_report();
    assert_figure(report.ack_latency_ms["east"].max, 40.0);
    assert_figure(report.result_latency_ms["west"].max, 45.0);
    let event = &report.events[0];
    assert_eq!((event.at_s, event.duration_ms, event.catch_up_s), (6.0, 300.0, None));
    assert_figure(event.ack_max_ms, 340.0);
    // East has 250 postings in the window, so its p99 is the third slowest.
    assert_figure(event.ack_p99_ms, 300.0);
    assert_figure(event.recovery_ack_p99_ms, 40.0);
    // The last posting before the stall is applied at 6.03 s.
    assert_eq!((event.delivery_gap_ms, report.delivery_gap_ms), (310.0, Some(310.0)));
    assert_eq!(report.ack_gap["east"], AnswerGap { duration_ms: 320.0, at_s: 6.02 });
    assert_eq!(report.result_gap["west"].duration_ms, 310.0);
    assert_eq!(report.acknowledged_count_by_second[..2], [96, 100]);
    assert_figure(report.replica_lag_ms.max, 340.0);
    assert_figure(report.ack_latency_ms_by_second[6].max, 340.0);
    assert_figure(report.ack_latency_ms_by_second[7].max, 40.0);
}

#[test]
fn throughput_counts_only_acknowledgements_within_the_phases() {
    let report = TestRun::new(|_, due_ms| Some(due_ms + 1000)).build_report();
    assert_eq!((report.acknowledged_count, report.acknowledged_per_s), (2000, 95.0));
}

#[test]
fn unanswered_posting_is_infinitely_late_and_stays_outstanding() {
    let mut test = TestRun::new(|_, due_ms| (due_ms != 1000).then_some(due_ms + 40));
    test.add_timeline("replica", |due_ms| Some(due_ms + 40));
    let report = test.build_report();
    assert_eq!((report.submitted_count, report.unanswered_count), (2000, 1));
    assert_eq!(report.violations, ["liveness: 1 of 2000 postings were never acknowledged"]);
    assert_figure(report.ack_latency_ms["east"].p99, 40.0);
    assert_eq!(report.delivery_gap_ms, Some(21_000.0 - 20_030.0));
    assert_eq!(report.ack_gap["east"].duration_ms, 21_000.0 - 20_020.0);
    let json = serde_json::to_value(&report).unwrap();
    assert_eq!(json["ack_latency_ms"]["east"]["max"].as_f64(), Some(f64::MAX));
    assert!(report.to_string().contains("inf"), "{report}");
}

#[test]
fn banks_that_are_cut_off_are_reported_apart() {
    let mut test = TestRun::new(|region_index, due_ms| match region_index {
        0 => complete_around_stall(due_ms),
        _ => Some(due_ms + 50),
    });
    test.add_event("region:east", AffectedBanks::Region(0), 6000..6300);
    let event = &test.build_report().events[0];
    assert_figure(event.ack_max_ms, 50.0);
    assert_figure(event.excluded_ack_max_ms, 340.0);
}

#[test]
fn restarted_replica_has_a_catch_up_time_but_no_gap_or_lag() {
    let mut test = TestRun::new(|_, due_ms| Some(due_ms + 40));
    test.add_timeline("healthy", |due_ms| Some(due_ms + 40));
    test.add_timeline("killed", |due_ms| (due_ms + 40 < 3000).then_some(due_ms + 40));
    // From 5 s it replays at twice the rate of the stream, and is 1 s behind at 8.95 s.
    test.add_timeline("killed", |due_ms| Some((5000 + due_ms / 2).max(due_ms + 40)));
    test.add_event("killed", AffectedBanks::None, 3000..5000);
    let report = test.build_report();
    assert_eq!(report.events[0].catch_up_s, Some(3.95));
    assert_eq!((report.events[0].delivery_gap_ms, report.delivery_gap_ms), (10.0, Some(40.0)));
    assert_figure(report.replica_lag_ms.max, 40.0);
}

#[test]
fn replica_that_never_returns_never_catches_up() {
    let mut test = TestRun::new(|_, due_ms| Some(due_ms + 40));
    test.add_timeline("killed", |due_ms| (due_ms < 2000).then_some(due_ms + 40));
    test.add_event("killed", AffectedBanks::None, 3000..5000);
    assert_eq!(test.build_report().events[0].catch_up_s, Some(INFINITELY_LATE));
}

#[test]
fn schedule_is_kept_up_to_a_p99_lag_of_5_ms() {
    let mut test = TestRun::new(|_, due_ms| Some(due_ms));
    (0..99).for_each(|_| test.run.load.generator_lag.record_duration(4900));
    for expected in [true, false] {
        test.run.load.generator_lag.record_duration(5100);
        assert_eq!(test.build_report().schedule_kept, expected);
    }
}

#[test]
fn late_generator_gives_only_diagnostic_latencies() {
    let mut test = TestRun::new(|_, due_ms| Some(due_ms + 40));
    test.add_timeline("replica", |due_ms| Some(due_ms + 40));
    test.add_event("lane-node", AffectedBanks::None, 6000..6300);
    assert!(test.build_report().diagnostic_latencies.is_none());
    test.run.load.generator_lag.record_duration(6000);
    let json = serde_json::to_value(test.build_report()).unwrap();
    for pointer in [
        "/ack_latency_ms/east/p50",
        "/result_latency_ms/west/max",
        "/replica_lag_ms/p99",
        "/events/0/ack_p99_ms",
        "/events/0/ack_max_ms",
        "/events/0/recovery_ack_p99_ms",
        "/ack_latency_ms_by_second/3/p99",
    ] {
        assert!(json.pointer(pointer).unwrap().is_null(), "{pointer}");
        assert!(json["diagnostic_latencies"].pointer(pointer).unwrap().is_number(), "{pointer}");
    }
}

#[test]
fn resources_are_the_difference_between_the_samples() {
    let mut test = TestRun::new(|_, due_ms| Some(due_ms));
    Arc::make_mut(&mut test.run.config).nodes =
        Vec::from([Role::Lane, Role::Replica].map(|role| NodeConfig {
            id: NodeId(0),
            name: role.to_string(),
            region: "east".to_owned(),
            address: String::new(),
            roles: vec![role],
            ..Default::default()
        }));
    let build_usage =
        |cpu_s| ResourceUsage { cpu_time: Duration::from_secs(cpu_s), peak_rss_kib: 2048 };
    let [first, last] = &mut test.run.samples;
    (first.nodes, last.nodes) = ([7, 1].map(build_usage).into(), [47, 11].map(build_usage).into());
    (last.clients, last.link_emulator) = (build_usage(20), build_usage(5));
    (first.disk_bytes, last.disk_bytes, last.cross_region_bytes) = (1000, 1_601_000, 1_000_000);
    let report = test.build_report();
    let expected =
        CpuCores { total: 3.75, lane_nodes: 2.0, replicas: 0.5, clients: 1.0, link_emulator: 0.25 };
    assert_eq!(report.cpu_cores, Some(expected));
    assert_eq!(
        (report.disk_bytes_per_tx, report.cross_region_bytes_per_tx),
        (Some(800.0), Some(500.0))
    );
    assert_eq!(report.peak_rss_mib.unwrap()["replica"], 2);
}

#[test]
fn timeline_bins_latency_by_due_time_and_throughput_by_arrival() {
    let timeline = TestRun::new(|_, due_ms| complete_around_stall(due_ms)).build_report().timeline;
    assert_eq!((timeline.bin_ms, timeline.ack_p99_ms.len()), (20.0, 1000));
    assert_figure(timeline.ack_p99_ms[299], 40.0);
    assert_figure(timeline.ack_p99_ms[300], 340.0);
    assert_figure(timeline.ack_p50_ms[300], 330.0);
    assert_eq!(timeline.acknowledged_counts[301..=302], [2, 0]);
    assert_eq!(timeline.acknowledged_counts[316..=318], [0, 32, 2]);
}

#[test]
fn external_run_has_the_same_client_figures() {
    let mut test = TestRun::new(|_, due_ms| complete_around_stall(due_ms));
    test.add_event("leader", AffectedBanks::None, 6000..6300);
    let expected = test.build_report();
    let RunRecord { config, phases, drained_at, load, events, .. } = test.run;
    let regions = config.regions.clone();
    let LoadOutcome { banks: logs, generator_lag } = load;
    let report =
        ExternalRun { regions, phases, drained_at, logs, generator_lag, events }.build_report();
    assert_eq!(report.ack_latency_ms, expected.ack_latency_ms);
    assert_eq!(report.events[0].ack_p99_ms, expected.events[0].ack_p99_ms);
    assert_figure(Some(report.events[0].delivery_gap_ms), 320.0);
}
