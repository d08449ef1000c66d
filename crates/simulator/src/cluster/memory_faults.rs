//! An aggregator with damaged memory: the marks that it has received and the summaries that it has built change.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    AggregatorMessage, Endpoint, GatewayMessage, Input, LaneMessage, MarkReport, MemberId, NodeId,
    NodeMessage, ReplicaMessage, Role, Slot, Summary,
};
use rand::{RngExt, SeedableRng};

use super::Cluster;
use crate::{Delivery, Envelope, Random};

impl Cluster {
    /// Runs for `duration`, and damages `damage_ratio` of the marks and summaries in the aggregator of `node`.
    /// A damaged message arrives at once, so it precedes the other copies. Returns their number.
    pub fn run_with_damaged_aggregator(
        &mut self,
        node: NodeId,
        duration: Duration,
        damage_ratio: f64,
    ) -> usize {
        tracing::info!(%node, ?duration, damage_ratio, "damaged aggregator");
        let aggregator = Endpoint { node, role: Role::Aggregator };
        let mutants = Rc::new(RefCell::new(Vec::new()));
        let (writer, mut random) = (mutants.clone(), Random::from_rng(&mut self.random));
        let filter = self.add_filter(move |envelope| {
            let is_selected = match envelope.message.as_summary() {
                Some(_) => envelope.source == aggregator,
                None => envelope.destination == aggregator,
            };
            if !is_selected || !random.random_bool(damage_ratio) {
                return Delivery::Deliver;
            }
            let mut mutant = envelope.clone();
            damage_message(&mut mutant.message, &mut random);
            if mutant.message == envelope.message {
                return Delivery::Deliver;
            }
            writer.borrow_mut().push(mutant);
            Delivery::Drop
        });
        let (end_time, mut mutant_count) = (self.get_time() + duration, 0);
        while self.run_until(end_time - self.get_time(), |_| !mutants.borrow().is_empty()) {
            for mutant in mutants.take() {
                mutant_count += 1;
                match mutant {
                    // These marks change after the driver's check. A leaf forwards none from an aggregator.
                    Envelope { source, destination, message, .. } if destination == aggregator => {
                        let source = Endpoint { role: Role::Aggregator, ..source };
                        self.deliver_input(destination, Input::Message { source, message });
                    }
                    _ => self.inject_message(mutant),
                }
            }
        }
        self.remove_filter(filter);
        mutant_count
    }
}

fn damage_message(message: &mut NodeMessage, random: &mut Random) {
    match message {
        NodeMessage::Aggregator(AggregatorMessage::Marks { node, reports, .. })
            if !reports.is_empty() =>
        {
            let index = random.random_range(0..reports.len());
            damage_report(&mut Arc::make_mut(reports)[index], *node, random);
        }
        NodeMessage::Lane(LaneMessage::Summary(summary))
        | NodeMessage::Gateway(GatewayMessage::Summary(summary))
        | NodeMessage::Aggregator(AggregatorMessage::Summary(summary))
        | NodeMessage::Replica(ReplicaMessage::Summary(summary)) => damage_summary(summary, random),
        _ => {}
    }
}

fn damage_report(report: &mut MarkReport, node: NodeId, random: &mut Random) {
    match (random.random_range(0..8), report.headers.last_mut()) {
        (0, Some(header)) => header.count += 7,
        (1, Some(header)) => header.term.0 += 1,
        (2, Some(_)) => _ = report.headers.pop(),
        // These two would commit an entry that only one member has.
        (3, _) => report.voters = [MemberId { node, incarnation: report.incarnation }][..].into(),
        (4, _) => report.commit = report.mark,
        (5, _) => report.mark.round.0 += 1,
        (6, _) => report.order_point.position.0 += 7,
        _ => report.low_watermark.position.0 += 7,
    }
}

/// Keeps the positions contiguous. Unless the first position changes, the checksum of the fields is that
/// of the damaged summary, so that only the members' checksum reveals the damage.
fn damage_summary(summary: &mut Summary, random: &mut Random) {
    let Summary { slots, end, .. } = summary;
    let mut position = slots.first().map_or(end.position, |slot| slot.position);
    let (kind, index) = (random.random_range(0..7), random.random_range(0..slots.len().max(1)));
    match (kind, slots.get_mut(index)) {
        (0, _) => {
            position.0 += 7;
            summary.low_watermark.position.0 += 7;
        }
        (1, Some(slot)) => slot.header.count += 7,
        (2, Some(slot)) => slot.header.index.0 += 1,
        (3, Some(_)) => _ = slots.remove(index),
        (4, Some(_)) => slots.rotate_left(1),
        (5, Some(&mut slot)) => {
            end.round.0 += 1;
            let mut header = slot.header;
            header.round = end.round;
            slots.push(Slot { header, ..slot });
        }
        _ => end.round.0 += 1,
    }
    for slot in slots {
        slot.position = position;
        position.0 += u64::from(slot.header.count);
    }
    end.position = position;
    if kind != 0 {
        summary.checksums.fields = summary.compute_checksums().fields;
    }
}
