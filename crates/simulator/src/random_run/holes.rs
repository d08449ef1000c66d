//! Makes lanes commit with voters that lack their backlog, so that the other faults of a run meet logs with holes.

use std::time::Duration;

use lanecast_protocol::{ConsensusMessage, LaneMessage, NodeMessage};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::injector::FaultInjector;
use super::{choose_item, draw_duration};
use crate::Delivery;

/// The seeds from this one on have [`open_hole`] among their faults. The load of a run is too light for a backlog to
/// last, so it is rare in the others.
pub const FIRST_HOLE_SEED: u64 = 1 << 40;

/// Lets a minority of a lane fall behind, stops as many other members, and withholds the backlog for a while.
pub fn open_hole(injector: &mut FaultInjector<'_>) {
    let lane = choose_item(injector.random, &injector.cluster.list_lanes());
    let Some(leader) = injector.cluster.find_leader(lane) else { return };
    let mut members = injector.cluster.list_members(lane);
    members.shuffle(injector.random);
    members.sort_by_key(|&node| node == leader);
    let lagging_nodes = Vec::from_iter(members.drain(..members.len() / 2));
    if lagging_nodes.is_empty() {
        return;
    }
    let drop_messages = |injector: &mut FaultInjector<'_>,
                         is_dropped: fn(&ConsensusMessage) -> bool| {
        let nodes = lagging_nodes.clone();
        injector.cluster.add_filter(move |envelope| match &envelope.message {
            NodeMessage::Lane(LaneMessage::Consensus { lane: id, message, .. })
                if *id == lane
                    && is_dropped(message)
                    && nodes.contains(&envelope.destination.node) =>
            {
                Delivery::Drop
            }
            _ => Delivery::Deliver,
        })
    };
    let append_filter = drop_messages(
        injector,
        |message| matches!(message, ConsensusMessage::Append { entries, .. } if !entries.is_empty()),
    );
    let backlog_filter =
        drop_messages(injector, |message| matches!(message, ConsensusMessage::Backlog { .. }));
    let entry_count = injector.cluster.get_committed_entries(lane).len() + 60;
    injector.run_until(Duration::from_secs(3), |cluster| {
        cluster.get_committed_entries(lane).len() > entry_count
    });

    members.shuffle(injector.random);
    members.truncate(lagging_nodes.len());
    members.iter().for_each(|&node| injector.cluster.crash_node(node));
    // The appends that would end the backlog are lost, so the leader keeps going back for them.
    injector.run_until(Duration::from_secs(2), |cluster| {
        let mut members = lagging_nodes.iter().filter_map(|&node| cluster.find_member(node, lane));
        members.any(|member| member.has_fragments())
    });
    injector.cluster.remove_filter(append_filter);
    let duration = draw_duration(injector.random, 10, 640);
    injector.run_until(duration, |_| false);
    for node in members {
        injector.schedule_repair(move |injector| injector.cluster.start_node(node));
    }
    let is_long = injector.random.random();
    injector.schedule_repair(move |injector| match is_long {
        true => {
            injector.schedule_repair(move |injector| injector.cluster.remove_filter(backlog_filter))
        }
        false => injector.cluster.remove_filter(backlog_filter),
    });
}
