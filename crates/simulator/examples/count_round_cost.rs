//! Counts the messages, socket writes and role steps per round of a healthy simulated cluster.
//!
//!     cargo run -p lanecast-simulator --example count_round_cost
//!
//! The counts do not depend on the machine. Client sessions are left out, apart from their steps.
//! The CPU times of summaries do depend on it, and need `--release`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use lanecast_merge::{Aggregator, OrderView};
use lanecast_protocol::{
    AggregatorMessage, Input, NodeMessage, Outbox, Role, Timestamp, encode_to_vec,
};
use lanecast_simulator::{Cluster, Delivery, Load, MeasuredRun, Topology};

const SETTLING_TIME: Duration = Duration::from_secs(3);
const MEASURED_TIME: Duration = Duration::from_secs(2);
const ROLES: [Role; 4] = [Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica];

fn print_costs(name: &str, topology: Topology, rate: f64) {
    let step_duration_max = Duration::from_micros(100);
    let mut cluster = Cluster::start(Topology { step_duration_max, ..topology }, 1);
    cluster.start_load(Load { rate, retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(SETTLING_TIME);
    let envelopes = Rc::new(RefCell::new(Vec::new()));
    let recorded_envelopes = envelopes.clone();
    cluster.add_filter(move |envelope| {
        recorded_envelopes.borrow_mut().push(envelope.clone());
        Delivery::Deliver
    });
    let first_step_counts = ROLES.map(|role| cluster.get_step_count(role));
    // For each pair of roles: the number of writes, and of messages by variant.
    let mut counts = BTreeMap::<_, (u64, BTreeMap<String, u64>)>::new();
    for _ in 0..MEASURED_TIME.as_micros() / 10 {
        cluster.run_for(Duration::from_micros(10));
        let mut written_connections = BTreeSet::new();
        for envelope in envelopes.borrow_mut().drain(..) {
            let (source, destination) = (envelope.source, envelope.destination);
            let connection = (source, destination, envelope.message.get_channel());
            let (write_count, variants) =
                counts.entry((source.role, destination.role)).or_default();
            *write_count += u64::from(written_connections.insert(connection));
            *variants.entry(envelope.message.get_name().to_owned()).or_default() += 1;
        }
    }
    let round_count = MEASURED_TIME.div_duration_f64(cluster.get_config().get_round_duration());
    let divide = |count: u64| count as f64 / round_count;
    let write_count = divide(counts.values().map(|(write_count, _)| write_count).sum());
    println!("{name}: {write_count:.0} writes per round");
    for ((source, destination), (write_count, variants)) in counts {
        let variants = variants.iter().map(|(name, &count)| format!("{name} {:.1}", divide(count)));
        let variants = variants.collect::<Vec<_>>().join(", ");
        println!("  {source} to {destination}: {:.1} writes of {variants}", divide(write_count));
    }
    for (role, first_count) in ROLES.into_iter().zip(first_step_counts) {
        println!("  {role}: {:.1} steps", divide(cluster.get_step_count(role) - first_count));
    }
}

/// Prints the sizes of marks and summaries, and the CPU times of a root and of a receiver that replay them.
fn print_summary_costs(topology: Topology, rate: f64) {
    let mut cluster = Cluster::start(topology, 1);
    let config = cluster.get_config().clone();
    let root = config.find_node(cluster.list_nodes_with_role(Role::Aggregator)[0]).unwrap();
    let (root_id, lane_count) = (root.id, config.lanes.len());
    let envelopes = Rc::new(RefCell::new(Vec::new()));
    let recorded_envelopes = envelopes.clone();
    cluster.add_filter(move |envelope| {
        if let NodeMessage::Aggregator(
            AggregatorMessage::Marks { .. } | AggregatorMessage::SummaryRequest { .. },
        ) = envelope.message
            && envelope.destination.node == root_id
        {
            recorded_envelopes.borrow_mut().push(envelope.clone());
        }
        Delivery::Deliver
    });
    // The root asks for all headers after a restart, so the recording is complete.
    cluster.restart_node(root_id);
    cluster.start_load(Load { rate, retry_ratio: 0.0, conflict_ratio: 0.0, ..Load::default() });
    cluster.run_for(SETTLING_TIME);

    let now = Timestamp(0);
    let (mut aggregator, mut view) =
        (Aggregator::new(&config, root, now), OrderView::new(&config, root, now));
    let (mut root_time, mut view_time, mut mark_bytes) = (Duration::ZERO, Duration::ZERO, 0);
    let (mut summary_sizes, mut subscriber) = (Vec::new(), None);
    for envelope in envelopes.take() {
        let (source, destination) = (envelope.source, envelope.destination);
        if envelope.message.get_name() == "Marks" {
            mark_bytes += encode_to_vec(envelope.message.clone()).len();
        } else if subscriber.replace(source).is_some() {
            continue;
        }
        let (mut outbox, start) = (Outbox::default(), Instant::now());
        envelope.message.check_structure(source.role, lane_count).unwrap();
        let message = envelope.message.try_into().unwrap();
        aggregator.handle_input(now, Input::Message { source, message }, &mut outbox);
        aggregator.poll(now, &mut outbox);
        root_time += start.elapsed();
        for (_, message) in outbox.messages {
            let Some(summary) = message.as_summary() else { continue };
            let start = Instant::now();
            // The second copy is from another root.
            for _ in 0..2 {
                message.check_structure(Role::Aggregator, lane_count).unwrap();
                view.handle_summary(now, destination, summary);
            }
            view_time += start.elapsed();
            summary_sizes.push((summary.slots.len(), encode_to_vec(message).len()));
        }
    }
    summary_sizes.sort();
    let (slot_count, byte_count) = summary_sizes[summary_sizes.len() / 2];
    let round_count = SETTLING_TIME.div_duration_f64(config.get_round_duration()) as u32;
    println!("median of {} summaries: {slot_count} slots, {byte_count} bytes", summary_sizes.len());
    println!(
        "  per round: {} bytes of marks, {:.1?} in a root, {:.1?} in a receiver; end={:?}",
        mark_bytes / round_count as usize,
        root_time / round_count,
        view_time / round_count,
        view.get_end()
    );
}

/// Prints the latency of all regions' acknowledgements, without any cost of computation.
fn print_latency(mut topology: Topology, round_ms: u64) {
    topology.settings.round_ms = round_ms;
    let mut run = MeasuredRun::start(topology, 100, 1);
    let window = run.run_for(MEASURED_TIME);
    run.run_for(Duration::from_millis(200));
    let [p50, p99] = [0.5, 0.99].map(|quantile| run.measure_latency(window.clone(), quantile));
    println!("round_ms={round_ms}: p50={p50:.1?} p99={p99:.1?}");
}

fn main() {
    let peak =
        Topology { lane_count: 64, lane_node_count: 9, replica_count: 6, ..Topology::default() };
    let fleet =
        Topology { lane_node_count: 18, replica_count: 12, aggregator_count: 6, ..peak.clone() };
    print_costs("9 lane nodes, loaded", peak.clone(), 10_000.0);
    print_costs("9 lane nodes, idle", peak.clone(), 100.0);
    print_costs("18 lane nodes, loaded", fleet, 10_000.0);
    print_summary_costs(peak.clone(), 30_000.0);
    [4, 6, 8, 12, 16].into_iter().for_each(|round_ms| print_latency(peak.clone(), round_ms));
}
