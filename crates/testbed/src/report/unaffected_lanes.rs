//! The latency of the lanes in which no member is under an event's fault, once the others have
//! adapted to it.

use std::collections::BTreeMap;

use lanecast_protocol::{ClientIdentity, ClusterConfig, NodeId};
use rayon::prelude::*;

use super::window::EventRecord;
use crate::histogram::LatencyHistogram;
use crate::load::{AttemptLog, BankLog, TransactionBuffer};

/// Returns each region's p99 acknowledgement latency in those lanes during the steady window. It
/// is empty if the event has no such window or affects no lane.
pub fn measure_unaffected_p99s(
    config: &ClusterConfig,
    banks: &[BankLog],
    event: &EventRecord,
) -> BTreeMap<String, Option<f64>> {
    let is_faulty =
        |&id: &NodeId| config.find_node(id).is_some_and(|node| event.nodes.contains(&node.name));
    let is_affected: Vec<_> =
        config.lanes.iter().map(|lane| lane.members.iter().any(is_faulty)).collect();
    let window = event.get_steady_window();
    if window.is_empty() || !is_affected.contains(&true) {
        return BTreeMap::new();
    }
    let record_bank = |mut histogram: LatencyHistogram, bank: &BankLog| {
        let home_region = config.regions[bank.region_index].clone();
        let router = config
            .build_lane_router(&ClientIdentity { client_id: bank.get_client_id(), home_region });
        let mut transaction = TransactionBuffer::default();
        let postings = bank.iter_postings().zip(bank.iter_outcomes());
        for (records, outcome) in postings.filter(|(_, outcome)| window.contains(&outcome.due_at)) {
            bank.write_transaction(&records[0], &mut transaction);
            if !is_affected[router.select_lane(&transaction.id).to_index()] {
                histogram.record_interval(outcome.due_at, outcome.acknowledged_at);
            }
        }
        histogram
    };
    let measure_region = |(index, name): (usize, &String)| {
        let banks = banks.iter().filter(|bank| bank.region_index == index).par_bridge();
        let histograms = banks.fold(LatencyHistogram::default, record_bank);
        let total = histograms.reduce(LatencyHistogram::default, |mut total, histogram| {
            total.merge(&histogram);
            total
        });
        (name.clone(), total.compute_quantile_ms(0.99))
    };
    config.regions.iter().enumerate().map(measure_region).collect()
}
