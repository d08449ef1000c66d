use lanecast_client::ClientError;
use lanecast_protocol::*;

use super::collection::Answers;
use super::merge_report::Cause;
use super::report::build_report;
use super::text::{TableFlags, write_text};

const HEAD: OrderPoint = OrderPoint { round: Round(1000), position: Position(5) };
const LANE_COUNT: u16 = 333;
const AGGREGATOR: Endpoint = Endpoint { node: NodeId(999), role: Role::Aggregator };
const REPLICA: Endpoint = Endpoint { node: AGGREGATOR.node, role: Role::Replica };

/// Returns a healthy cluster of 1,000 nodes. Node `3 * N` leads lane N, and the next two follow it.
fn build_cluster() -> (ClusterConfig, Answers) {
    let (mut config, mut answers) = (ClusterConfig::default(), Answers::new());
    for id in (0..1000).map(NodeId) {
        let (role, status) = if id == AGGREGATOR.node {
            let closed_rounds = vec![HEAD.round; LANE_COUNT.into()];
            let status = AggregatorStatus {
                frontiers: Vec::new(),
                head: HEAD,
                closed_rounds,
                clock_round: HEAD.round,
            };
            (Role::Aggregator, RoleStatus::Aggregator(status))
        } else {
            (Role::Lane, RoleStatus::Lane(vec![build_member(LaneId(id.0 / 3))]))
        };
        let (name, address, roles) = (format!("node-{id}"), format!("host-{id}:7400"), vec![role]);
        config.nodes.push(NodeConfig { id, name, address, roles, ..NodeConfig::default() });
        answers.insert(Endpoint { node: id, role }, Ok((status, Some(ProcessStatus::default()))));
    }
    config.nodes[usize::from(REPLICA.node.0)].roles.push(Role::Replica);
    let status = RoleStatus::Replica(build_replica());
    answers.insert(REPLICA, Ok((status, Some(ProcessStatus::default()))));
    for lane in 0..LANE_COUNT {
        let members = (3 * lane..3 * lane + 3).map(NodeId).collect();
        config.lanes.push(LaneConfig {
            home_region: "east".to_owned(),
            members,
            moves: Default::default(),
        });
    }
    (config, answers)
}

fn build_replica() -> ReplicaStatus {
    let state_machine = "ledger".to_owned();
    ReplicaStatus { applied: HEAD, head_round: HEAD.round, state_machine, ..Default::default() }
}

fn build_member(lane: LaneId) -> MemberStatus {
    let (head_round, synced_round) = (HEAD.round, HEAD.round);
    MemberStatus {
        lane,
        leader: Some(NodeId(3 * lane.0)),
        is_voter: true,
        closed_round: HEAD.round,
        measurements: MemberMeasurements { head_round, synced_round, ..Default::default() },
        ..MemberStatus::default()
    }
}

fn find_answer(answers: &mut Answers, node: u16) -> &mut super::collection::Answer {
    answers.get_mut(&Endpoint { node: NodeId(node), role: Role::Lane }).unwrap()
}

fn find_member(answers: &mut Answers, node: u16) -> &mut MemberStatus {
    let Ok((RoleStatus::Lane(members), _)) = find_answer(answers, node) else { panic!() };
    &mut members[0]
}

/// Lets the clock and all other lanes advance by 8 s.
fn stall_lane(answers: &mut Answers, lane: usize) {
    let Some(Ok((RoleStatus::Aggregator(status), _))) = answers.get_mut(&AGGREGATOR) else {
        panic!()
    };
    status.clock_round = Round(2000);
    status.closed_rounds.fill(Round(2000));
    status.closed_rounds[lane] = HEAD.round;
}

fn format_text(config: &ClusterConfig, answers: &Answers, flags: TableFlags) -> String {
    let mut output = Vec::new();
    write_text(&mut output, &build_report(config, answers, false), flags).unwrap();
    String::from_utf8(output).unwrap()
}

#[test]
fn large_cluster_lists_only_the_exceptions() {
    let (config, mut answers) = build_cluster();
    assert!(build_report(&config, &answers, false).is_ready);
    assert!(!format_text(&config, &answers, TableFlags::default()).contains("NODE"));

    stall_lane(&mut answers, 7);
    for node in [21, 22] {
        *find_answer(&mut answers, node) = Err(ClientError::Unreachable("no answer".into()));
    }
    let process = ProcessStatus { is_draining: true, revision: 4, ..ProcessStatus::default() };
    find_answer(&mut answers, 5).as_mut().unwrap().1 = Some(process);
    let text = format_text(&config, &answers, TableFlags::default());
    let names = text.lines().filter_map(|line| line.strip_prefix("node-")?.split(' ').next());
    assert_eq!(Vec::from_iter(names), ["21", "22", "999", "5"], "{text}");
    for expected in [
        "4 DRAINING",
        "NOT READY: no new round of the order has arrived for 8.0s",
        "Ready: lane 997/999, aggregator 0/1, replica 1/1.",
        "STALLED at position=5, 8000 ms behind the round clock. It waits for lane 7:",
        "node-22 (host-22:7400) does not answer",
    ] {
        assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
    }
}

#[test]
fn leader_is_reported_while_a_majority_has_its_term() {
    let (config, mut answers) = build_cluster();
    for (node, expected) in [(2, Some("node-0")), (1, None)] {
        let member = find_member(&mut answers, node);
        (member.term, member.leader) = (Term(7), None);
        assert_eq!(super::lane_report::build_lane_reports(&config, &answers)[0].leader, expected);
    }
}

#[test]
fn degraded_node_is_listed_with_its_cause_and_duration() {
    let (config, mut answers) = build_cluster();
    let measurements = &mut find_member(&mut answers, 4).measurements;
    let (cause, duration_ms) = (DegradationCause::Disk, 12_300);
    measurements.node_health.degradation =
        Some(Degradation { cause, duration_ms, remaining_hold_off_ms: 8500 });
    measurements.election_counts[ElectionCause::Failover as usize] = 2;
    let text = format_text(&config, &answers, TableFlags::default());
    let line = text.lines().find(|line| line.starts_with("node-4 ")).expect(&text);
    assert!(line.ends_with("DEGRADED for 12 s, cause=disk, hold-off 9 s"), "{line}");
    let json = serde_json::to_value(build_report(&config, &answers, false)).unwrap();
    let role = &json["nodes"][4]["roles"]["lane"];
    assert_eq!(
        (&role["degradation"]["cause"], &role["election_counts"]["failover"]),
        (&"disk".into(), &2.into())
    );
}

#[test]
fn output_stays_short_when_every_lane_node_has_failed() {
    let (config, mut answers) = build_cluster();
    for node in 0..3 * LANE_COUNT {
        *find_answer(&mut answers, node) = Err(ClientError::Unreachable("no answer".into()));
    }
    let text = format_text(&config, &answers, TableFlags::default());
    assert!(text.lines().count() < 60 && text.contains("979 more nodes"), "{text}");
    let text = format_text(&config, &answers, TableFlags { nodes: true, lanes: false });
    assert_eq!(text.lines().filter(|line| line.starts_with("node-")).count(), 1000);
}

#[test]
fn stall_is_attributed_to_faulty_members_before_the_leader() {
    let (config, mut answers) = build_cluster();
    let list_causes = |answers: &Answers| {
        let nodes = build_report(&config, answers, false).merge.unwrap().blocking_nodes;
        Vec::from_iter(nodes.iter().map(|node| (node.name[5..].parse().unwrap(), node.cause)))
    };
    stall_lane(&mut answers, 1);
    assert_eq!(list_causes(&answers), [(3u16, Cause::Leader)]);
    find_member(&mut answers, 4).closed_round = Round(10);
    assert_eq!(list_causes(&answers), [(4, Cause::BehindLeader)]);
    find_member(&mut answers, 3).leader = None;
    assert_eq!(list_causes(&answers), [3, 4, 5].map(|node| (node, Cause::NoLeader)));
    find_member(&mut answers, 4).is_voter = false;
    find_member(&mut answers, 5).measurements.synced_round = Round(900);
    assert_eq!(list_causes(&answers), [(4, Cause::NotVoting), (5, Cause::DiskStalled)]);
}

#[test]
fn node_is_ready_only_if_its_member_votes_and_has_caught_up() {
    let changes: [fn(&mut MemberStatus); 5] = [
        |member| member.is_voter = false,
        |member| member.id_copy_percent = Some(99),
        |member| member.measurements.is_leader_suspected = true,
        |member| member.measurements.synced_round = Round(950),
        |member| member.measurements.head_round = Round(0),
    ];
    for (index, change_member) in changes.into_iter().enumerate() {
        let (config, mut answers) = build_cluster();
        change_member(find_member(&mut answers, 1));
        let report = build_report(&config, &answers, false);
        assert!(
            report.is_healthy && !report.is_ready && !report.nodes[1].is_ready,
            "index={index}"
        );
    }
}

#[test]
fn cluster_without_a_serving_replica_is_not_healthy() {
    let (config, mut answers) = build_cluster();
    for replica in [
        ReplicaStatus { applied: OrderPoint::default(), ..build_replica() },
        ReplicaStatus { head_round: Round(0), ..build_replica() },
        ReplicaStatus { state_machine: "key-value".to_owned(), ..build_replica() },
    ] {
        answers.get_mut(&REPLICA).unwrap().as_mut().unwrap().0 = RoleStatus::Replica(replica);
        assert!(!build_report(&config, &answers, false).is_healthy);
        let text = format_text(&config, &answers, TableFlags::default());
        assert!(text.contains("no result is served"), "{text}");
    }
}

#[test]
fn cluster_with_a_lane_node_that_receives_no_round_is_not_healthy() {
    let (config, mut answers) = build_cluster();
    for (silence_us, expected) in [(1_900_000, true), (2_100_000, false)] {
        let process = ProcessStatus { silence_us, ..ProcessStatus::default() };
        find_answer(&mut answers, 4).as_mut().unwrap().1 = Some(process);
        assert_eq!(build_report(&config, &answers, false).is_healthy, expected);
    }
    let text = format_text(&config, &answers, TableFlags::default());
    assert!(text.contains("node-4 ") && text.contains("is cut off from the aggregators"), "{text}");
}

#[test]
fn replica_that_rebuilds_statements_serves_results_but_is_not_ready() {
    let ((config, mut answers), mut replica) = (build_cluster(), build_replica());
    replica.snapshots.is_rebuilding_statements = true;
    answers.get_mut(&REPLICA).unwrap().as_mut().unwrap().0 = RoleStatus::Replica(replica);
    let report = build_report(&config, &answers, false);
    assert!(report.is_healthy && !report.is_ready);
    let text = format_text(&config, &answers, TableFlags::default());
    assert!(text.contains("REBUILDING statements"), "{text}");
}

#[test]
fn node_without_a_member_that_the_cluster_file_lists_is_not_ready() {
    let (mut config, answers) = build_cluster();
    assert!(config.lanes[0].move_member(NodeId(2), NodeId(4)));
    let report = build_report(&config, &answers, false);
    assert!(report.is_healthy && !report.is_ready && !report.nodes[4].is_ready);
    let text = format_text(&config, &answers, TableFlags::default());
    assert!(text.contains("NOT READY: the node has not joined lane 0"), "{text}");
}

#[test]
fn lane_that_waits_for_ids_is_not_healthy_and_names_its_absent_member() {
    let (config, mut answers) = build_cluster();
    find_member(&mut answers, 3).id_copy_percent = Some(0);
    assert!(!build_report(&config, &answers, false).is_healthy);
    for node in [5, 8] {
        *find_answer(&mut answers, node) = Err(ClientError::Unreachable("no answer".into()));
    }
    let text = format_text(&config, &answers, TableFlags::default());
    assert!(text.contains("Nothing is admitted in lane 1 until the IDs"), "{text}");
    assert!(text.contains("upgrade, waits for node-5.") && !text.contains("for node-8."), "{text}");
}

#[test]
fn replica_that_does_not_report_to_the_lanes_ends_no_wait_for_trimming() {
    let (mut config, mut answers) = build_cluster();
    config.retention.history = HistoryPolicy::Discard;
    for node in 7..12 {
        config.nodes[usize::from(node)].roles.push(Role::Replica);
        config.nodes[usize::from(node)].region = "west".to_owned();
        let answer = match node {
            11 => Ok((RoleStatus::Replica(build_replica()), Some(ProcessStatus::default()))),
            _ => Err(ClientError::Unreachable("no answer".into())),
        };
        answers.insert(Endpoint { node: NodeId(node), role: Role::Replica }, answer);
    }
    let wait = build_report(&config, &answers, false).trim_wait.expect("no wait is reported");
    assert!(wait.starts_with("replicas in two regions: node-7 does not answer"), "{wait}");
    config.nodes[7].draining = true;
    assert_eq!(build_report(&config, &answers, false).trim_wait, None);
}

#[test]
fn missing_second_copy_is_named_as_the_cause_of_a_wait_for_trimming() {
    let (mut config, mut answers) = build_cluster();
    let describe_wait = |config: &_, answers: &_| build_report(config, answers, false).trim_wait;
    assert_eq!(describe_wait(&config, &answers), None);
    config.retention.history = HistoryPolicy::Discard;
    let text = format_text(&config, &answers, TableFlags::default());
    assert!(
        text.contains("Trimming waits for two replicas: the cluster file lists fewer"),
        "{text}"
    );
    for node in [7, 8] {
        config.nodes[usize::from(node)].roles.push(Role::Replica);
        config.nodes[usize::from(node)].statements = true;
        let answer = Ok((RoleStatus::Replica(build_replica()), Some(ProcessStatus::default())));
        answers.insert(Endpoint { node: NodeId(node), role: Role::Replica }, answer);
    }
    assert_eq!(describe_wait(&config, &answers), None);
    let error = ClientError::Unreachable("no answer".into());
    answers.insert(Endpoint { node: NodeId(8), role: Role::Replica }, Err(error));
    let expected = "two replicas with statements: node-8 does not answer";
    assert_eq!(describe_wait(&config, &answers).as_deref(), Some(expected));
}
