//! The tails of a replica that passes no round, or passes rounds too slowly.

use lanecast_protocol::*;

use crate::cluster::{Cluster, Counter, FIRST_REPLICA_ID, ROUND_MS};
use crate::sessions::start_tail;

/// Starts the first of as many replicas as `regions` has elements, and applies some rounds.
fn start_replica(regions: &[&str]) -> Cluster {
    let mut cluster = Cluster::with_peers(4, 0, regions.len(), Counter::new("counter"));
    cluster.update_config(|config| {
        let replicas = config.nodes[usize::from(FIRST_REPLICA_ID)..].iter_mut();
        replicas.zip(regions).for_each(|(node, &region)| node.region = region.to_owned());
    });
    cluster.restart_replica();
    cluster.run_rounds(10);
    cluster.wait_until_applied(1000);
    if regions.len() > 1 {
        report_position(&mut cluster, NodeId(FIRST_REPLICA_ID + 1), 0);
    }
    cluster
}

/// Delivers the hashes of the peer `node`, which is `lead` positions ahead. Without a lead, they release the results.
pub fn report_position(cluster: &mut Cluster, node: NodeId, lead: u64) {
    let (position, status) =
        (Position(cluster.get_head().0 + lead), cluster.replica.build_status());
    let hashes =
        vec![AppliedHashes { position, chain_hash: status.chain_hash, state_digest: None }];
    let message =
        ReplicaMessage::Hashes { state_machine: status.state_machine, origin: None, hashes };
    cluster
        .deliver_input(Input::Message { source: Endpoint { node, role: Role::Replica }, message });
}

/// Opens a tail at the head, and returns whether its frame after 1 s presents the order as idle. The replicas
/// with the indexes `peers` answer meanwhile, `lead` positions ahead of this one.
fn is_order_idle(cluster: &mut Cluster, peers: &[u16], lead: u64) -> bool {
    let head = cluster.get_head();
    let session = start_tail(cluster, cluster.now_ms, ClientId(1), head.0);
    cluster.peer_messages.clear();
    for _ in 0..100 {
        cluster.advance_time(10);
        for (node, request) in std::mem::take(&mut cluster.peer_messages) {
            if matches!(request, ReplicaMessage::HashesRequest { .. })
                && peers.contains(&(node.0 - FIRST_REPLICA_ID))
            {
                report_position(cluster, node, lead);
            }
        }
    }
    let mut frames = cluster.take_responses(session);
    frames.retain(|frame| *frame != Response::TailPing);
    match frames.pop().unwrap() {
        Response::Transactions { end, .. } if end == head => true,
        Response::TailWaiting { has_progress: false } => false,
        frame => panic!("unexpected frame {frame:?}"),
    }
}

#[test]
fn stalled_full_replica_does_not_present_the_order_as_idle() {
    let mut cluster = start_replica(&["east", "central", "west"]);
    assert!(is_order_idle(&mut cluster, &[], 0));
    cluster.advance_time(1000);
    assert!(!is_order_idle(&mut cluster, &[], 0));
}

#[test]
fn stalled_order_is_idle_only_while_a_majority_answers_and_is_not_ahead() {
    let (one_region, three_regions) = (["east"; 5], ["east", "east", "east", "central", "west"]);
    for (regions, peers, lead, expected) in [
        (&three_regions[..], &[1, 2, 4][..], 0, true),
        (&three_regions, &[1, 2], 0, false),
        (&three_regions, &[3, 4], 1, false),
        (&["east", "central", "central", "central", "west"], &[3], 0, true),
        (&one_region, &[1, 4], 0, true),
        (&one_region, &[1], 0, false),
        (&["east"], &[], 0, true),
    ] {
        let mut cluster = start_replica(regions);
        cluster.advance_time(2000);
        assert_eq!(is_order_idle(&mut cluster, peers, lead), expected, "{regions:?} {peers:?}");
        cluster.advance_time(1000);
        assert_eq!(is_order_idle(&mut cluster, &[], 0), regions.len() == 1, "{regions:?}");
    }
}

#[test]
fn replica_that_falls_behind_ends_a_tail_of_all_lanes() {
    let mut cluster = start_replica(&["east"]);
    let head = cluster.get_head();
    let session = start_tail(&mut cluster, 1, ClientId(1), head.0);
    cluster.run_rounds(4000 / ROUND_MS);
    cluster.sources.iter_mut().for_each(|source| source.is_paused = true);
    cluster.run_rounds(1100 / ROUND_MS);
    let error = cluster.take_responses(session).pop().unwrap();
    assert!(format!("{error:?}").contains("the replica lags"), "{error:?}");
}
