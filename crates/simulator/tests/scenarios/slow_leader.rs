//! A leader that is slow, or stops for moments, without failing.

use std::time::Duration;

use lanecast_protocol::{ConsensusMessage, LaneMessage, NodeId, NodeMessage, Settings};
use lanecast_simulator::{Cluster, Host, Load, Topology};

use crate::support::*;

/// Pauses the leader of [`LANE`] for each of `pauses`, while only that lane of 64 has load. No
/// delivery may wait much longer than a pause, and no acknowledgement longer than a failover. Returns
/// the number of that lane's elections.
fn pause_leader_repeatedly(pauses: impl Iterator<Item = Duration>) -> u64 {
    let topology = Topology { lane_count: 64, replica_count: 1, ..Topology::default() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let leader = cluster.get_leader(LANE);
    let count_terms =
        |cluster: &Cluster| cluster.find_member_status(leader, LANE).unwrap().term_count;
    let term_count = count_terms(&cluster);
    let heartbeats = record_messages(&mut cluster, |envelope| match envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            lane: LANE,
            message: ConsensusMessage::Heartbeat { .. },
            ..
        }) => Some(()),
        _ => None,
    });
    for pause in pauses {
        // The pause starts with a heartbeat, so that it is the whole silence.
        let heartbeat_count = heartbeats.borrow().len();
        cluster.wait_until(TIMEOUT, "a heartbeat", |_| heartbeats.borrow().len() > heartbeat_count);
        cluster.pause_node(leader);
        let calls: Vec<_> = (0..100).map(|_| cluster.submit_to_lane(LANE)).collect();
        cluster.run_for(pause);
        cluster.resume_node(leader);
        cluster.wait_until(Duration::from_millis(200), "the postings are delivered", |cluster| {
            calls.iter().rev().all(|&call| cluster.is_delivered(call))
        });
        for call in calls.into_iter().map(|call| cluster.get_call(call)) {
            let latency = call.status_time.expect("the call is answered") - call.start_time;
            assert!(latency <= Duration::from_millis(250), "pause={pause:?} latency={latency:?}");
        }
    }
    cluster.run_for(Duration::from_secs(1));
    let election_count = count_terms(&cluster) - term_count;
    assert_recovery(&mut cluster);
    election_count
}

fn get_longest_tolerated_pause() -> Duration {
    Duration::from_millis(Settings::default().failure_timeout_ms - 1)
}

#[test]
fn repeated_pauses_just_under_the_timeout_delay_delivery_by_one_pause() {
    assert_eq!(pause_leader_repeatedly(std::iter::repeat_n(get_longest_tolerated_pause(), 15)), 0);
}

#[test]
fn growing_pauses_cost_the_lane_once_and_then_delay_nothing() {
    let pauses = (0..).map(|step| get_longest_tolerated_pause().mul_f64(1.2_f64.powi(step)));
    let pauses = pauses.take_while(|&pause| pause < Duration::from_millis(800));
    assert_eq!(pause_leader_repeatedly(pauses.flat_map(|pause| [pause; 2])), 1);
}

#[test]
fn pauses_just_over_the_timeout_keep_the_bound() {
    for pauses_ms in [vec![33; 15], vec![33, 50, 75, 110, 160, 230, 330, 470, 660, 750]] {
        pause_leader_repeatedly(pauses_ms.into_iter().map(Duration::from_millis));
    }
}

#[test]
fn leader_with_a_frozen_disk_is_replaced_within_the_bound() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let leader = cluster.get_leader(LANE);
    cluster.start_load(Load::default());
    cluster.stall_disk(leader);
    assert_continuous_delivery(&mut cluster, Duration::from_secs(8));
    assert!(cluster.is_syncing(leader));
    assert_ne!(cluster.get_leader(LANE), leader);
    assert_recovery(&mut cluster);
}

/// The healthy latency is 1 ms.
#[test]
fn leader_with_a_slow_disk_keeps_the_bound() {
    for latency in [50, 250, 500, 700, 1000, 3000].map(Duration::from_millis) {
        println!("latency={latency:?}");
        let mut cluster = Cluster::start(Topology::default(), 1);
        let leader = cluster.get_leader(LANE);
        cluster.set_disk_latency(leader, latency);
        cluster.set_id_latency(leader, latency);
        let delivery_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(8));
        assert!(delivery_time > latency.min(Duration::from_millis(200)));
        assert_recovery(&mut cluster);
    }
}

#[test]
fn leader_with_slow_links_keeps_the_bound() {
    for delay in [20, 100, 200, 300, 450, 700, 2000].map(Duration::from_millis) {
        println!("delay={delay:?}");
        let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
        let leader = cluster.get_leader(LANE);
        let healthy_time = measure_delivery(&mut cluster);
        // The delay rises gradually, so that no silence reaches the failure timeout.
        let step = Duration::from_millis(10);
        for current_delay in
            (1..).map(|count| step * count).take_while(|&step_delay| step_delay <= delay)
        {
            for host in cluster.list_hosts().into_iter().filter(|&host| host != Host::Node(leader))
            {
                cluster.set_link_delay(leader, host, current_delay);
                cluster.set_link_delay(host, leader, current_delay);
            }
            cluster.run_for(step);
            assert!(current_delay > 20 * step || cluster.get_leader(LANE) == leader);
        }
        let delivery_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(8));
        assert!(delivery_time > healthy_time);
        assert_recovery(&mut cluster);
    }
}

/// Delays the links of `nodes` in steps that no failure detector mistakes for a failure.
fn slow_links_gradually(cluster: &mut Cluster, nodes: &[NodeId], delay: Duration) {
    let step = Duration::from_millis(5);
    for current_delay in
        (1..).map(|count| step * count).take_while(|&step_delay| step_delay <= delay)
    {
        for &node in nodes {
            for host in cluster.list_hosts().into_iter().filter(|&host| host != Host::Node(node)) {
                cluster.set_link_delay(node, host, current_delay);
            }
        }
        cluster.run_for(4 * step);
    }
}

fn slow_disks(cluster: &mut Cluster, nodes: &[NodeId], latency: Duration) {
    for &node in nodes {
        cluster.set_disk_latency(node, latency);
        cluster.set_id_latency(node, latency);
    }
}

type SlowNodes = fn(&mut Cluster, &[NodeId], Duration);
const LASTING_FAULTS: [SlowNodes; 2] = [slow_links_gradually, slow_disks];
const LASTING_DELAY: Duration = Duration::from_millis(250);

#[test]
fn leader_that_stays_slow_hands_over_once_and_returns_after_the_repair() {
    for slow_nodes in LASTING_FAULTS {
        let mut cluster = Cluster::start(separate_roles(Topology::default()), 1);
        let [leader, ..] = get_members(&cluster);
        let healthy_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(2));
        slow_nodes(&mut cluster, &[leader], LASTING_DELAY);
        let transfer_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(1));
        let successor = cluster.get_leader(LANE);
        let term = get_term(&cluster, successor);
        let settled_time = assert_continuous_delivery(&mut cluster, Duration::from_secs(15));
        println!("times={:?}", [healthy_time, transfer_time, settled_time]);
        assert_ne!(successor, leader);
        assert_eq!(get_term(&cluster, successor), term);
        assert!(settled_time <= Duration::from_millis(125), "settled_time={settled_time:?}");
        assert!(
            settled_time < healthy_time + Duration::from_millis(60),
            "settled_time={settled_time:?} healthy_time={healthy_time:?}"
        );
        assert_recovery(&mut cluster);
        cluster.wait_until(TIMEOUT, "the lane returns", |cluster| {
            cluster.find_leader(LANE) == Some(leader)
        });
    }
}

#[test]
fn leader_keeps_its_lane_if_no_member_is_faster() {
    for (slow_nodes, first_index) in
        LASTING_FAULTS.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)])
    {
        let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
        let members = get_members(&cluster);
        let term = get_term(&cluster, members[0]);
        slow_nodes(&mut cluster, &members[first_index..], LASTING_DELAY);
        assert_continuous_delivery(&mut cluster, Duration::from_secs(12));
        assert_eq!(get_term(&cluster, members[0]), term, "first_index={first_index}");
    }
}
