//! A leader that is slow, or stops for moments, without failing.

use std::time::Duration;

use lanecast_simulator::{Cluster, Host, Load, Topology};

use crate::support::*;

/// Pauses the leader of [`LANE`] for each of `pauses`, while only that lane of 64 has load. Nobody
/// may take over, and no posting may wait much longer than a pause.
fn pause_leader_repeatedly(pauses: impl Iterator<Item = Duration>) {
    let topology = Topology { lane_count: 64, replica_count: 1, ..Topology::default() };
    let mut cluster = Cluster::start(separate_roles(topology), 1);
    let leader = cluster.get_leader(LANE);
    let term = get_term(&cluster, leader);
    for pause in pauses {
        cluster.pause_node(leader);
        let calls: Vec<_> = (0..100).map(|_| cluster.submit_to_lane(LANE)).collect();
        cluster.run_for(pause);
        cluster.resume_node(leader);
        cluster.wait_until(Duration::from_millis(200), "the postings are delivered", |cluster| {
            calls.iter().rev().all(|&call| cluster.is_delivered(call))
        });
        assert_eq!(get_term(&cluster, leader), term, "pause={pause:?}");
    }
    assert_recovery(&mut cluster);
}

/// The silence is the pause plus up to one round, against a failure timeout of 40 ms.
#[test]
fn repeated_pauses_just_under_the_timeout_delay_delivery_by_one_pause() {
    pause_leader_repeatedly(std::iter::repeat_n(Duration::from_millis(33), 15));
}

/// Each pause raises the adaptive timeout, and the next one stays just under it, up to its limit.
#[test]
fn growing_pauses_just_under_the_adaptive_timeout_keep_the_bound() {
    let pauses_ms = [33, 50, 75, 110, 160, 230, 330, 470, 660, 750];
    pause_leader_repeatedly(pauses_ms.into_iter().map(Duration::from_millis));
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
        for current_delay in (1..).map(|count| step * count).take_while(|&it| it <= delay) {
            for host in cluster.list_hosts().into_iter().filter(|&it| it != Host::Node(leader)) {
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
