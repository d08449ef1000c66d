//! A gateway or replica that stops answering, and a lane that loses its majority.

use std::time::{Duration, Instant};

use lanecast_client::ClientOptions;
use lanecast_protocol::{LaneId, Position, Refusal, Role, SubmitStatus};
use lanecast_testbed::link_emulator::{Command, IsolationTarget};
use lanecast_testbed::workload::Topology;

use crate::support::*;

/// A client's gateway stops answering without a reset, and new clients find their first address
/// silent and then dead. Every posting is acknowledged within 2 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_leave_a_silent_or_dead_gateway_within_the_bound() {
    // The only gateway of the home region of banks 1 and 4.
    const GATEWAY: &str = "lane-east-1";
    let mut cluster = TestCluster::start().await;
    let load = Load::start(&cluster, "load", LoadOptions::default());
    load.wait_for_acknowledgements(1000).await;
    cluster.pause_node(GATEWAY).unwrap();
    let mut calls = cluster.submit_postings(build_transfers(1, "silent", 100)).await;
    // The calls end before the kill resets any connection.
    calls.extend(load.finish_calls().await);
    cluster.kill_node(GATEWAY).unwrap();
    calls.extend(cluster.submit_postings(build_transfers(1, "dead", 100)).await);
    assert_all_acknowledged(&calls);
    assert_prompt_answers(&calls);
    cluster.verify_order(&calls).await;
}

/// East's bank uses only central's gateway, which reaches east's leaders only through west's followers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bank_outside_its_home_region_is_served_across_a_cut() {
    let mut cluster = TestCluster::start().await;
    let mut session = GatewaySession::open(&cluster, 1, "lane-central-1").await;
    let target = IsolationTarget::RegionPair(["east", "central"].map(String::from));
    cluster.control_links(&Command::Isolate { target: target.clone(), enabled: true }).unwrap();
    session.send_batch(&build_transfers(1, "relayed", 100)).await;
    let calls = session.finish_calls().await;
    assert_all_acknowledged(&calls);
    cluster.control_links(&Command::Isolate { target, enabled: false }).unwrap();
    cluster.verify_order(&calls).await;
}

/// The replica of a tail is paused with its sockets open. The tail yields the next posting within 2 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tail_leaves_a_paused_replica_within_the_bound() {
    // The only replica of the home region of bank 1.
    const REPLICA: &str = "replica-east-1";
    let mut cluster = TestCluster::start().await;
    let mut tail = cluster.open_reader(1).tail(Position(0));
    tail.receive().await.unwrap();
    cluster.pause_node(REPLICA).unwrap();
    let paused_at = Instant::now();
    let receive_posting = async {
        while !tail
            .receive()
            .await
            .unwrap()
            .iter()
            .any(|(_, transaction, _)| transaction.id == b"paused-0")
        {}
        paused_at.elapsed()
    };
    let postings = build_transfers(1, "paused", 1);
    let (delay, calls) = tokio::join!(receive_posting, cluster.submit_postings(postings));
    eprintln!("delay={delay:?}");
    assert!(delay <= RESUME_BOUND, "delay={delay:?}");
    cluster.resume_node(REPLICA).unwrap();
    cluster.verify_order(&calls).await;
}

/// Submits each of the `postings` of bank 1 to each running gateway, over sessions that never fail
/// over, and expects a prompt `unavailable`.
async fn assert_unavailable_at_all_gateways(
    cluster: &TestCluster,
    postings: &[Posting],
) -> Vec<Call> {
    let (down_nodes, mut calls) = (cluster.list_down_nodes(), Vec::new());
    for node in &cluster.get_config().nodes {
        if node.roles.contains(&Role::Gateway) && !down_nodes.contains(&node.id) {
            let mut session = GatewaySession::open(cluster, 1, &node.name).await;
            for posting in postings {
                calls.push(session.submit_attempt(posting.clone()).await);
            }
        }
    }
    assert_eq!(count_statuses(&calls), [("unavailable", calls.len())].into());
    assert_prompt_answers(&calls);
    calls
}

/// Some of 64 lanes have no majority for 40 s under 48 MB/s of load. They answer `unavailable`
/// promptly, the others fill their bounded buffers and answer `busy`, and memory stops growing.
/// Once the members return, every lane admits again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn lane_without_a_majority_refuses_promptly_and_recovers() {
    const FILL_DURATION: Duration = Duration::from_secs(25);
    const MEASURED_DURATION: Duration = Duration::from_secs(15);
    const GROWTH_KIB_MAX: u64 = 32 << 10;
    const ANNOUNCEMENT_DELAY_MAX: Duration = Duration::from_millis(200);
    const RESIGNATION_BOUND: Duration = Duration::from_secs(6);
    let topology = Topology { replica_count: 3, ..Topology::default() };
    let mut cluster = TestCluster::start_with_topology(topology).await;
    let config = cluster.get_config().clone();
    let followers = &config.lanes[0].members[1..];
    let names: Vec<_> = followers.iter().map(|&node| cluster.get_node_name(node)).collect();
    let deadline = Duration::from_secs(3);
    let client = ClientOptions { deadline, retry_refusals: false, ..ClientOptions::default() };
    let options = LoadOptions { memo_bytes: 16_000, client, ..LoadOptions::default() };
    let load = Load::start(&cluster, "outage", options.clone());
    load.wait_for_acknowledgements(1000).await;

    cluster.kill_nodes(&names).unwrap();
    let killed_at = Instant::now();
    // A leader whose followers were late before they died takes longer to resign.
    for (lane, lane_config) in config.iter_lanes() {
        let mut survivors = lane_config.members.iter().filter(|node| !followers.contains(node));
        let (Some(&node), None) = (survivors.next(), survivors.next()) else { continue };
        let name = cluster.get_node_name(node);
        wait_until("the leader resigns", async || {
            let members = cluster.fetch_members(&name).await;
            members.iter().any(|member| member.lane == lane && member.leader != Some(node))
        })
        .await;
    }
    let resigned_at = Instant::now() + ANNOUNCEMENT_DELAY_MAX;
    assert!(resigned_at < killed_at + RESIGNATION_BOUND, "{:?}", resigned_at - killed_at);
    tokio::time::sleep_until((killed_at + FILL_DURATION).into()).await;
    let usage_before = cluster.read_node_usage();
    tokio::time::sleep(MEASURED_DURATION).await;
    cluster.assert_memory_growth(&usage_before, GROWTH_KIB_MAX);
    let mut calls = load.finish_calls().await;

    let routers: Vec<_> = BANKS
        .map(|bank| config.build_lane_router(cluster.load_credentials(bank).get_identity()))
        .collect();
    let has_majority = |call: &&Call| {
        let lane = routers[call.posting.client as usize - 1].select_lane(&call.posting.id);
        !followers.iter().all(|node| config.lanes[lane.to_index()].members.contains(node))
    };
    let (live_calls, stopped_calls): (Vec<_>, Vec<_>) = calls
        .iter()
        .filter(|call| call.submitted_at > killed_at + RESUME_BOUND)
        .partition(has_majority);
    // A call that the client moved to its other gateway is `unknown`, although that one refused it.
    // Until its leader has resigned, a lane is refused like the others.
    let mut statuses = count_statuses(stopped_calls.iter().copied().filter(|call| {
        call.submitted_at > resigned_at || call.status != SubmitStatus::Refused(Refusal::Stalled)
    }));
    eprintln!("statuses of the stopped lanes: {statuses:?}");
    let unknown_count = statuses.remove("unknown").unwrap_or(0);
    assert!(unknown_count <= stopped_calls.len() / 100, "unknown_count={unknown_count}");
    assert_eq!(Vec::from_iter(statuses.into_keys()), ["unavailable"]);
    assert_prompt_answers(stopped_calls);
    assert!(live_calls.iter().all(|call| !call.status.is_acknowledged()));
    let late_calls =
        live_calls.into_iter().filter(|call| call.submitted_at > killed_at + FILL_DURATION);
    assert!(late_calls.clone().any(|call| call.status == SubmitStatus::Refused(Refusal::Stalled)));
    assert_prompt_answers(late_calls.filter(|call| call.status != SubmitStatus::Unknown));

    let mut probes = build_transfers(1, "probe", 100);
    probes.retain(|posting| routers[0].select_lane(&posting.id) == LaneId(0));
    calls.extend(assert_unavailable_at_all_gateways(&cluster, &probes).await);

    names.iter().for_each(|name| cluster.restart_node(name).unwrap());
    for name in &names {
        cluster.wait_until_rejoined(name).await;
    }
    let load = Load::start(&cluster, "recovered", options);
    load.wait_for_acknowledgements(6000).await;
    let recovered_calls = load.finish_calls().await;
    assert_eq!(count_statuses(&recovered_calls).get("busy"), None);
    calls.extend(recovered_calls);
    cluster.verify_order(&calls).await;
}
