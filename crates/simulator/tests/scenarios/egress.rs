//! What a lane node sends to members and replicas that are behind, and a crash while one of them catches up.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use lanecast_protocol::{Channel, ConsensusMessage, LaneMessage, NodeId, NodeMessage, Role};
use lanecast_simulator::{Cluster, Delivery, Load, NodeLimits, Topology};

use crate::support::*;

const SECOND: Duration = Duration::from_secs(1);
const MIB: usize = 1 << 20;

/// Orders about 16 MB per second of `duration` while `node` is down.
fn create_backlog(cluster: &mut Cluster, node: NodeId, duration: Duration) {
    cluster.crash_node(node);
    cluster.start_load(Load { rate: 2000.0, memo_bytes_max: 16_000, ..Load::default() });
    cluster.run_for(duration);
    cluster.stop_load();
    cluster.start_load(Load { rate: 2000.0, memo_bytes_max: 0, ..Load::default() });
    cluster.run_for(SECOND);
}

/// Records the size of each append to `follower`.
fn record_append_sizes(cluster: &mut Cluster, follower: NodeId) -> Rc<RefCell<Vec<usize>>> {
    record_messages(cluster, move |envelope| match &envelope.message {
        NodeMessage::Lane(LaneMessage::Consensus {
            message: ConsensusMessage::Append { entries, .. },
            ..
        }) if envelope.destination.node == follower => Some(count_entry_bytes(entries)),
        _ => None,
    })
}

/// Runs for 2 s, and returns the highest sum of `sizes` in any quarter of a second, as MiB per second.
fn measure_peak_rate(cluster: &mut Cluster, sizes: &RefCell<Vec<usize>>) -> usize {
    let rates = Vec::from_iter((0..8).map(|_| {
        cluster.run_for(SECOND / 4);
        4 * sizes.take().iter().sum::<usize>() / MIB
    }));
    println!("rates={rates:?}");
    rates.into_iter().max().unwrap()
}

/// Delays the appends and health reports of `source` to every other lane node, but not its small messages.
fn delay_appends(cluster: &mut Cluster, source: NodeId, delay: Duration) {
    cluster.add_filter(move |envelope| {
        let is_queued = envelope.source.node == source
            && [envelope.source.role, envelope.destination.role] == [Role::Lane; 2]
            && envelope.message.get_channel() == Channel::Bulk;
        if is_queued { Delivery::Delay(delay) } else { Delivery::Deliver }
    });
}

/// Returns a cluster in which the member at `member_index` has received the start of a long backlog.
fn start_catch_up(member_index: usize, limits: NodeLimits) -> Cluster {
    let mut cluster = Cluster::start(separate_roles(build_single_lane_topology()), 1);
    let lagging = get_members(&cluster)[member_index];
    create_backlog(&mut cluster, lagging, 5 * SECOND);
    cluster.set_node_limits(lagging, limits);
    let sizes = record_append_sizes(&mut cluster, lagging);
    cluster.start_node(lagging);
    cluster.wait_until(TIMEOUT, "the backlog starts", |_| {
        sizes.borrow().iter().sum::<usize>() >= 4 * MIB
    });
    cluster
}

#[test]
fn designated_successor_that_is_catching_up_delays_no_election() {
    let mut cluster = start_catch_up(1, NodeLimits::default());
    let [leader, _, follower] = get_members(&cluster);
    cluster.crash_node(leader);
    let duration = cluster.wait_until(TIMEOUT, "the other follower leads", |cluster| {
        cluster.find_leader(LANE) == Some(follower)
    });
    // A pre-vote round starts after 200 ms at the earliest.
    assert!(duration < SECOND / 5, "duration={duration:?}");
    assert_recovery(&mut cluster);
}

#[test]
fn only_running_follower_gets_its_backlog_before_the_commits_count_as_stalled() {
    let mut cluster = start_catch_up(2, NodeLimits::default());
    use_consensus_of_version_3(&mut cluster);
    let [_, follower, lagging] = get_members(&cluster);
    let sizes = record_append_sizes(&mut cluster, lagging);
    cluster.crash_node(follower);
    cluster.run_for(SECOND / 4);
    let sent_bytes = sizes.take().iter().sum::<usize>();
    assert!(sent_bytes > 48 * MIB, "sent_bytes={sent_bytes}");
    assert_recovery(&mut cluster);
}

#[test]
fn only_running_follower_commits_before_the_commits_count_as_stalled() {
    let mut cluster = start_catch_up(2, NodeLimits::default());
    cluster.crash_node(get_members(&cluster)[1]);
    let time = measure_delivery(&mut cluster);
    assert!(time < SECOND / 4, "time={time:?}");
    assert_recovery(&mut cluster);
}

#[test]
fn follower_gets_the_spare_rate_only_while_it_is_on_time() {
    let measure_rate = |disk_bytes_per_s| {
        let mut cluster =
            start_catch_up(1, NodeLimits { disk_bytes_per_s, ..NodeLimits::default() });
        let lagging = get_members(&cluster)[1];
        let sizes = record_append_sizes(&mut cluster, lagging);
        measure_peak_rate(&mut cluster, &sizes)
    };
    let rates = [None, Some(20 << 20)].map(measure_rate);
    assert!(rates[0] > 100 && rates[1] < 64, "rates={rates:?}");
}

/// Makes every round trip of `node` 50 ms longer, for small messages too.
fn lengthen_round_trips(cluster: &mut Cluster, node: NodeId) {
    let own_hosts =
        cluster.list_hosts_in_region(&cluster.get_config().find_node(node).unwrap().region.clone());
    for other in cluster.list_hosts().into_iter().filter(|host| !own_hosts.contains(host)) {
        for &own in &own_hosts {
            cluster.set_link_delay(own, other, Duration::from_millis(25));
            cluster.set_link_delay(other, own, Duration::from_millis(25));
        }
    }
}

#[test]
fn longer_round_trips_slow_no_backlog() {
    let topology = Topology { replica_count: 1, ..separate_roles(build_single_lane_topology()) };
    let mut cluster = Cluster::start(topology, 1);
    let (member, replica) =
        (get_members(&cluster)[0], cluster.list_nodes_with_role(Role::Replica)[0]);
    lengthen_round_trips(&mut cluster, member);
    create_backlog(&mut cluster, replica, 5 * SECOND);
    cluster.run_for(30 * SECOND);
    let sizes = record_messages(&mut cluster, move |envelope| {
        let feed = envelope.message.as_feed().filter(|_| envelope.source.node == member)?;
        Some(count_entry_bytes(&feed.entries))
    });
    cluster.start_node(replica);
    assert!(measure_peak_rate(&mut cluster, &sizes) > 100);
}

/// The delay lasts for long enough to become the usual lag of the order.
#[test]
fn node_whose_appends_stay_late_sends_a_replica_its_backlog_at_the_least_rate() {
    let measure_rate = |delay| {
        let topology =
            Topology { replica_count: 1, ..separate_roles(build_single_lane_topology()) };
        let mut cluster = Cluster::start(topology, 1);
        let (leader, replica) =
            (cluster.get_leader(LANE), cluster.list_nodes_with_role(Role::Replica)[0]);
        delay_appends(&mut cluster, leader, delay);
        create_backlog(&mut cluster, replica, 5 * SECOND);
        cluster.run_for(30 * SECOND);
        let sizes = record_messages(&mut cluster, move |envelope| {
            let feed = envelope.message.as_feed().filter(|_| envelope.source.node == leader)?;
            Some(count_entry_bytes(&feed.entries))
        });
        cluster.start_node(replica);
        measure_peak_rate(&mut cluster, &sizes)
    };
    let rates = [Duration::ZERO, Duration::from_millis(20)].map(measure_rate);
    // The first quarter of a second includes the burst of 8 MiB.
    assert!(rates[0] > 100 && rates[1] <= 16 + 4 * 8, "rates={rates:?}");
}
