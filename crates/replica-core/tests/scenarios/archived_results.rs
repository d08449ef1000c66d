//! Which results the archive's writer appends, and which a replica takes from the checkpoints.

use lanecast_archive::{
    ArchiveReply, ArchiveRequest, CheckpointAnswer, CheckpointData, CheckpointQuery, Segment,
    encode_block,
};
use lanecast_protocol::*;

use crate::divergence::{Replicas, SECOND};
use crate::result_repair::{BLOCK_BYTES, check_results, damage_blocks};
use crate::unconfirmed_state::{copy_state, pause_all_except};

/// Runs with a store that accepts the first replica's writes. Returns the end of the archive.
fn run_with_archive(replicas: &mut Replicas, round_count: u64) -> Position {
    serve_archive(replicas, round_count, |_| {}, |_| None)
}

fn serve_archive(
    replicas: &mut Replicas,
    round_count: u64,
    mut inspect_segment: impl FnMut(&Segment),
    answer_query: impl Fn(CheckpointQuery) -> Option<CheckpointData>,
) -> Position {
    for _ in 0..round_count {
        replicas.run_rounds(1);
        let cluster = &mut replicas.clusters[0];
        for request in Vec::from_iter(cluster.replica.take_archive_requests()) {
            let reply = match request {
                ArchiveRequest::ReadHead { known } => ArchiveReply::Head(Ok(known)),
                ArchiveRequest::AppendSegment(segment) => {
                    inspect_segment(&segment);
                    ArchiveReply::Head(Ok(Some(segment)))
                }
                ArchiveRequest::WriteBlock { request_id, batches } => {
                    let (reference, _) = encode_block(ClusterId([0; 16]), &batches);
                    ArchiveReply::BlockWritten { request_id, result: Ok(reference) }
                }
                ArchiveRequest::QueryCheckpoints { request_id, query, .. } => {
                    let answer = CheckpointAnswer { data: answer_query(query), damage: Vec::new() };
                    ArchiveReply::CheckpointsQueried { request_id, result: Ok(answer) }
                }
                _ => continue,
            };
            let now = Timestamp(cluster.now_ms * 1000);
            cluster.replica.handle_archive_reply(now, reply, &mut Outbox::default());
        }
    }
    replicas.clusters[0].replica.build_status().archive.unwrap().end.unwrap_or_default().position
}

fn enable_archive(replicas: &mut Replicas) {
    replicas.clusters[0].update_config(|config| {
        config.retention.history = HistoryPolicy::Archive;
        config.retention.archive_url = Some("memory".to_owned());
    });
    replicas.clusters[0].restart_replica();
}

fn check_diverged_writer(are_peers_silent: bool) {
    let mut replicas = Replicas::new(3);
    enable_archive(&mut replicas);
    assert!(run_with_archive(&mut replicas, 3 * SECOND) > Position(0));
    let diverged_position = replicas.clusters[0].get_applied();
    replicas.clusters[0].counter.faults.lock().unwrap().is_next_result_wrong = true;
    for is_paused in [are_peers_silent, false] {
        replicas.clusters[1..].iter_mut().for_each(|peer| peer.is_replica_paused = is_paused);
        let end = run_with_archive(&mut replicas, 4 * SECOND);
        assert!(
            end <= diverged_position,
            "a wrong result is archived: position={diverged_position} end={end}"
        );
    }
    assert_eq!(replicas.list_halted(), [0]);
}

#[test]
fn diverged_writer_with_answering_peers_archives_no_wrong_result() {
    check_diverged_writer(false);
}

#[test]
fn diverged_writer_with_silent_peers_archives_no_wrong_result() {
    check_diverged_writer(true);
}

#[test]
fn copy_of_a_diverged_writer_confirms_no_segment() {
    let mut replicas = copy_state(true);
    enable_archive(&mut replicas);
    assert_eq!(run_with_archive(&mut replicas, 4 * SECOND), Position(0));
}

#[test]
fn writer_needs_one_peer_of_its_state_machine_if_the_cluster_has_any() {
    let cases: [(&[&str], &[usize]); 3] =
        [(&["counter"], &[0]), (&["counter"; 3], &[0, 2]), (&["counter", "other", "other"], &[0])];
    for (names, running) in cases {
        let mut replicas = Replicas::from_names(names);
        replicas.run_rounds(SECOND);
        pause_all_except(&mut replicas, running);
        enable_archive(&mut replicas);
        let expected = replicas.clusters[0].get_head();
        assert!(run_with_archive(&mut replicas, 3 * SECOND) > expected, "names={names:?}");
    }
}

#[test]
fn blocks_that_no_peer_and_no_replay_gives_are_copied_from_the_checkpoints() {
    let mut replicas = Replicas::new(2);
    enable_archive(&mut replicas);
    run_with_archive(&mut replicas, 15 * SECOND);
    let log = replicas.clusters[0].disk.read_file("/replica/results".as_ref()).unwrap();
    for cluster in &replicas.clusters {
        cluster.counter.faults.lock().unwrap().lacks_initial_state = true;
        damage_blocks(cluster, &[1, 4]);
    }
    assert_eq!(check_results(&mut replicas.clusters[0]), 2);
    // A part starts and ends within a block.
    serve_archive(
        &mut replicas,
        12 * SECOND,
        |_| {},
        |query| {
            let CheckpointQuery::Results { blocks, .. } = query else { return None };
            let offset = blocks.start as usize * BLOCK_BYTES - 100;
            let bytes = log[offset..][..BLOCK_BYTES + 200].to_vec();
            Some(CheckpointData::Results { offset: offset as u64, bytes })
        },
    );
    assert_eq!(check_results(&mut replicas.clusters[0]), 0);
}

#[test]
#[should_panic(expected = "the backlog has a later horizon")]
fn backlog_of_the_archive_has_no_later_id_horizon() {
    let mut replicas = Replicas::new(2);
    enable_archive(&mut replicas);
    run_with_archive(&mut replicas, 3 * SECOND);
    // The store stalls.
    replicas.run_rounds(5 * SECOND);
    let position = replicas.clusters[0].get_applied();
    replicas.run_rounds(5 * SECOND);
    let message = ReplicaMessage::IdExpiry(IdExpiry { horizon: IdTime(1), ..Default::default() });
    let source = Endpoint { node: NodeId(0), role: Role::Lane };
    replicas.clusters[0].deliver_input(Input::Message { source, message });
    let check_segment = |segment: &Segment| {
        let is_later = segment.first_position > position;
        assert!(
            is_later || segment.contents.id_expiry.is_empty(),
            "the backlog has a later horizon"
        );
    };
    assert!(serve_archive(&mut replicas, 5 * SECOND, check_segment, |_| None) > position);
}
