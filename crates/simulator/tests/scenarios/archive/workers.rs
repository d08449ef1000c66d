//! The archive of a cluster whose apply-only replicas divide the uploads and the read-backs.

use std::collections::BTreeSet;

use lanecast_protocol::{ArchiveJobMessage, LogIndex, NodeMessage, ReplicaMessage};
use lanecast_simulator::{Delivery, Envelope, NodeLimits, UploadFault};

use super::faults::{list_first_indexes, measure_archive_lag};
use super::*;

const LAG_MAX: Duration = Duration::from_secs(2);
/// About 1 MB/s.
const LARGE_LOAD: Load =
    Load { rate: 100.0, memo_bytes_max: 20_000, retry_ratio: 0.05, conflict_ratio: 0.02 };

/// Returns the cluster, its three full replicas and its nine workers.
fn start_divided_cluster(load: Load) -> (Cluster, Vec<NodeId>, Vec<NodeId>) {
    let mut retention = build_retention(HistoryPolicy::Archive);
    (retention.snapshot_interval_s, retention.log_retention_s) = (1.0, 2.0);
    let topology = Topology {
        retention,
        wal_segment_bytes: 16 << 10,
        replica_count: 12,
        apply_only_replica_count: 9,
        ..Topology::default()
    };
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(load);
    cluster.run_for(Duration::from_secs(3));
    let mut full_replicas = cluster.list_nodes_with_role(Role::Replica);
    let workers = full_replicas.split_off(3);
    (cluster, full_replicas, workers)
}

fn get_job_message(envelope: &Envelope) -> Option<&ArchiveJobMessage> {
    match &envelope.message {
        NodeMessage::Replica(ReplicaMessage::ArchiveJob(message)) => Some(message),
        _ => None,
    }
}

#[track_caller]
fn assert_archive_lag(cluster: &mut Cluster, duration_s: u32) {
    let lag = measure_archive_lag(cluster, duration_s);
    assert!(lag <= LAG_MAX, "lag={lag:?}");
}

#[track_caller]
fn wait_until_trimmed(cluster: &mut Cluster) {
    let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
    cluster.wait_until(3 * TIMEOUT, "the lanes trim", |cluster| {
        list_first_indexes(cluster).iter().all(|&first| first > index)
    });
}

#[test]
fn archive_and_trimming_keep_up_with_a_stream_that_no_full_replica_can_receive() {
    let (mut cluster, full_replicas, workers) = start_divided_cluster(LARGE_LOAD);
    let limits = NodeLimits { cpu_bytes_per_s: Some(2_000_000), ..NodeLimits::default() };
    workers.iter().for_each(|&worker| cluster.set_node_limits(worker, limits));
    let limits = NodeLimits { cpu_bytes_per_s: Some(550_000), ..limits };
    full_replicas.iter().for_each(|&replica| cluster.set_node_limits(replica, limits));
    assert_archive_lag(&mut cluster, 20);
    wait_until_trimmed(&mut cluster);
}

#[test]
fn archive_stays_current_through_the_loss_of_its_writer_and_of_a_region() {
    let (mut cluster, full_replicas, workers) = start_divided_cluster(Load::default());
    assert_eq!(list_writers(&cluster, &workers), workers[..1]);
    cluster.crash_node(workers[0]);
    assert_archive_lag(&mut cluster, 5);
    assert_eq!(list_writers(&cluster, &workers[1..]), workers[1..2]);

    cluster.isolate_region("central");
    for replica in [full_replicas[1], workers[1], workers[4], workers[7]] {
        cluster.set_archive_link(replica, UNREACHABLE);
    }
    assert_archive_lag(&mut cluster, 5);
    cluster.heal_all();
    cluster.run_for(Duration::from_secs(5));
    wait_until_trimmed(&mut cluster);
}

#[test]
fn workers_that_pause_or_have_bad_links_to_the_store_are_bypassed() {
    let (mut cluster, _, workers) = start_divided_cluster(Load::default());
    cluster.pause_node(workers[3]);
    cluster.set_archive_link(workers[4], UNREACHABLE);
    let slow_link = ArchiveLink { delay_max: Duration::from_secs(20), failure_ratio: 0.0 };
    cluster.set_archive_link(workers[8], slow_link);
    assert_archive_lag(&mut cluster, 20);
    wait_until_trimmed(&mut cluster);
}

#[test]
fn slow_member_delays_only_the_first_span_of_each_worker() {
    let (mut cluster, _, workers) = start_divided_cluster(Load::default());
    let member = get_members(&cluster)[0];
    cluster.add_filter(move |envelope| match envelope.message.as_feed() {
        Some(_) if envelope.source.node == member => Delivery::Delay(Duration::from_secs(3)),
        _ => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(10));
    let starts = record_messages(&mut cluster, |envelope| match get_job_message(envelope)? {
        ArchiveJobMessage::UploadRequest { spans, .. } => {
            Some((spans.first()?.start.order_point.round, envelope.destination.node))
        }
        _ => None,
    });
    cluster.run_for(Duration::from_secs(10));
    let assignments = BTreeSet::from_iter(starts.take());
    let rounds = BTreeSet::from_iter(assignments.iter().map(|&(round, _)| round));
    assert_eq!(assignments.len(), rounds.len(), "a span was repeated: {assignments:?}");
    assert!(assignments.iter().any(|&(_, worker)| worker == workers[3]), "{assignments:?}");
}

/// The jobs' messages are dropped before cluster version 4 is active.
#[test]
fn writer_and_reporters_work_alone_if_no_worker_answers() {
    let (mut cluster, ..) = start_divided_cluster(Load::default());
    cluster.add_filter(|envelope| match get_job_message(envelope) {
        Some(_) => Delivery::Drop,
        None => Delivery::Deliver,
    });
    cluster.run_for(Duration::from_secs(5));
    assert_archive_lag(&mut cluster, 10);
    wait_until_trimmed(&mut cluster);
}

#[test]
fn full_replica_takes_over_when_all_workers_are_down() {
    let (mut cluster, _, workers) = start_divided_cluster(Load::default());
    workers.iter().for_each(|&worker| cluster.crash_node(worker));
    cluster.run_for(Duration::from_secs(15));
    assert_archive_lag(&mut cluster, 5);
    wait_until_trimmed(&mut cluster);
}

#[test]
fn full_replica_uploads_while_the_uploads_of_all_workers_fail_or_hang() {
    for fault in [UploadFault::Refused, UploadFault::Unanswered] {
        let (mut cluster, _, workers) = start_divided_cluster(Load::default());
        workers.iter().for_each(|&worker| cluster.set_upload_fault(worker, fault));
        let lag = measure_archive_lag(&mut cluster, 12);
        assert!(lag <= Duration::from_secs(10), "fault={fault:?} lag={lag:?}");
        assert_archive_lag(&mut cluster, 20);
    }
}

#[test]
fn backlog_of_large_transactions_is_uploaded_in_parts() {
    let (mut cluster, full_replicas, workers) = start_divided_cluster(LARGE_LOAD);
    for &replica in full_replicas.iter().chain(&workers) {
        cluster.set_archive_link(replica, UNREACHABLE);
    }
    // The next writer does not know the size of the transactions, and requests all in one span.
    cluster.crash_node(workers[0]);
    cluster.run_for(Duration::from_secs(45));
    let sizes = record_messages(&mut cluster, |envelope| match get_job_message(envelope)? {
        ArchiveJobMessage::UploadReply { spans } => spans.iter().map(|span| span.byte_count).max(),
        _ => None,
    });
    // The last three never write, and are ready before any writer starts.
    workers[6..]
        .iter()
        .for_each(|&worker| cluster.set_archive_link(worker, ArchiveLink::default()));
    cluster.run_for(Duration::from_secs(2));
    workers.iter().for_each(|&worker| cluster.set_archive_link(worker, ArchiveLink::default()));
    wait_until_archived(&mut cluster, 10);
    let byte_count = sizes.take().into_iter().max().unwrap();
    assert!((32 << 20..37 << 20).contains(&byte_count), "byte_count={byte_count}");
}

/// Replaces each message for which `modify_message` returns true, for `duration`.
fn modify_job_messages(
    cluster: &mut Cluster,
    duration: Duration,
    modify_message: fn(&mut ArchiveJobMessage) -> bool,
) {
    let build_mutant = move |envelope: &Envelope| {
        let mut message = get_job_message(envelope)?.clone();
        let is_modified = modify_message(&mut message);
        let message = ReplicaMessage::ArchiveJob(message).into();
        is_modified.then(|| Envelope { message, ..envelope.clone() })
    };
    let mutants = record_messages(cluster, build_mutant);
    let (end_time, mut mutant_count) = (cluster.get_time() + duration, 0);
    while cluster.get_time() < end_time {
        cluster.run_until(Duration::from_millis(100), |_| !mutants.borrow().is_empty());
        for mutant in mutants.take() {
            cluster.inject_message(mutant);
            mutant_count += 1;
        }
    }
    assert!(mutant_count > 0);
}

#[test]
fn blocks_with_other_results_than_the_writers_are_not_listed() {
    let (mut cluster, ..) = start_divided_cluster(Load::default());
    // The oracle fails on a segment that lists a block with the changed hash.
    modify_job_messages(&mut cluster, Duration::from_secs(12), |message| match message {
        ArchiveJobMessage::UploadReply { spans } if !spans.is_empty() => {
            spans[0].result_checksum ^= 1;
            spans[0].blocks.iter_mut().for_each(|(_, hash)| hash[31] ^= 1);
            true
        }
        _ => false,
    });
    assert_archive_lag(&mut cluster, 5);
}

#[test]
fn reporter_reads_the_blocks_if_a_worker_has_read_another_segment() {
    let (mut cluster, full_replicas, workers) = start_divided_cluster(Load::default());
    // The workers get no request, and claim to have read segments with another hash.
    cluster.add_filter(|envelope| match get_job_message(envelope) {
        Some(ArchiveJobMessage::CheckRequest { .. }) => Delivery::Drop,
        _ => Delivery::Deliver,
    });
    let requests = record_messages(&mut cluster, |envelope| match get_job_message(envelope)? {
        ArchiveJobMessage::CheckRequest { sequences } => {
            let segments = sequences.iter().map(|&sequence| (sequence, Some([7; 32]))).collect();
            let message = ReplicaMessage::ArchiveJob(ArchiveJobMessage::CheckReply { segments });
            let (source, destination) = (envelope.destination, envelope.source);
            Some(Envelope { source, destination, message: message.into(), ..envelope.clone() })
        }
        _ => None,
    });
    let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
    for _ in 0..1000 {
        cluster.run_for(Duration::from_millis(10));
        requests.take().into_iter().for_each(|reply| cluster.inject_message(reply));
    }
    // The oracle has checked that two regions have read all that is trimmed.
    assert!(list_first_indexes(&cluster).iter().all(|&first| first > index));
    assert_eq!(list_writers(&cluster, &[full_replicas, workers].concat()).len(), 1);
}

#[test]
fn block_that_a_worker_finds_damaged_stops_trimming_until_it_is_replaced() {
    let (mut cluster, _, workers) = start_divided_cluster(Load::default());
    let position = cluster.get_archived_position();
    cluster.wait_until(TIMEOUT, "a segment", |cluster| cluster.get_archived_position() > position);
    let index = LogIndex(cluster.get_committed_entries(LANE).len() as u64);
    let (name, former_bytes) = cluster.damage_archived_block(position, Some(vec![1]));
    cluster.run_for(Duration::from_secs(20));
    super::faults::assert_failures(&cluster, &workers[..3], &name);
    let firsts = list_first_indexes(&cluster);
    assert!(firsts.iter().all(|&first| first <= index), "{firsts:?} > {index}");
    cluster.replace_archive_object(&name, Some(former_bytes));
    wait_until_trimmed(&mut cluster);
}
