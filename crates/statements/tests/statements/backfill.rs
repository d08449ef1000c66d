//! Which statements survive a restart, and how gaps are filled. The tests act as the replica.

mod holds;
mod import;
mod later_format;
mod partial_sources;
mod read_back;

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lanecast_ledger::{AccountId, StatementQuery};
use lanecast_protocol::*;
use lanecast_statements::{StatementOptions, VerificationQuery, VerificationStatus};
use lanecast_storage::disk::{Disk, MemoryDisk, read_file};

use crate::support::*;
use crate::{BATCH_COUNT, build_query, count_refused_statements, get_earliest_position};

const TIMEOUT: Duration = Duration::from_secs(60);

fn build_config(restores: Vec<Restore>) -> Arc<ClusterConfig> {
    let text = "format_version = 1
        cluster_id = '00000000000000000000000000000000'
        regions = ['east']
        lanes = [{ home_region = 'east', members = [0] }]
        nodes = [{ id = 0, name = 'a', region = 'east', address = '127.0.0.1:1', roles = ['lane', 'gateway', 'aggregator', 'replica'] }]";
    Arc::new(ClusterConfig { restores, ..ClusterConfig::from_toml(text).unwrap() })
}

fn open_index(replica: &mut TestReplica) {
    replica.ledger.open_index(Order::get_position(replica.batch_count), build_config(Vec::new()));
}

fn start_replica(disk: &MemoryDisk, options: StatementOptions) -> TestReplica {
    let mut replica = TestReplica::open(disk, options);
    open_index(&mut replica);
    replica
}

fn restore_snapshot(replica: &mut TestReplica, snapshot: &Snapshot) {
    replica.restore_snapshot(snapshot);
    open_index(replica);
}

/// Returns a replica that has stored and confirmed `batch_count` batches, and its snapshot.
fn build_peer(
    order: &Order,
    batch_count: usize,
    segment_entry_count: usize,
) -> (TestReplica, Snapshot) {
    let mut peer =
        start_replica(&MemoryDisk::default(), StatementOptions { segment_entry_count, ..OPTIONS });
    peer.apply_until(order, batch_count);
    peer.ledger.confirm_positions(Order::get_position(batch_count));
    let snapshot = peer.take_snapshot();
    (peer, snapshot)
}

/// What the backfill can read.
struct Sources<'a> {
    order: &'a Order,
    has_log: bool,
    peer: Option<&'a mut TestReplica>,
}

impl Sources<'_> {
    fn serve_request(&mut self, request: BackfillRequest) {
        match request {
            BackfillRequest::ListPeers { has_statements, reply } => {
                let is_listed = has_statements && self.peer.is_some();
                reply.send(Vec::from_iter(is_listed.then_some(NodeId(1)))).unwrap()
            }
            BackfillRequest::AskPeer { request, reply, .. } => {
                let answer = self.peer.as_mut().unwrap().ledger.answer_peer(request).unwrap();
                reply.send(answer.recv().unwrap().unwrap().into()).ok();
            }
            BackfillRequest::OpenSnapshots { .. }
            | BackfillRequest::ReadCheckpointFiles { .. }
            | BackfillRequest::OpenCheckpoint { .. } => unreachable!("take_request answers it"),
            BackfillRequest::ReadHistory { positions, groups } => {
                for (index, (time, batch)) in
                    self.order.batches.iter().enumerate().filter(|_| self.has_log)
                {
                    let [first_position, end] = [index, index + 1].map(Order::get_position);
                    if first_position < positions.end && positions.start < end {
                        let results =
                            self.order.results[first_position.0 as usize..end.0 as usize].to_vec();
                        groups
                            .send(vec![HistoryBatch {
                                first_position,
                                time: *time,
                                batch: batch.clone(),
                                results,
                            }])
                            .ok();
                    }
                }
            }
        }
    }

    /// Serves the backfill until `replica` has a final answer to `query`.
    fn wait_for_statement(
        &mut self,
        replica: &mut TestReplica,
        query: StatementQuery,
    ) -> Result<(), QueryError> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match replica.check_statement(self.order, query) {
                Err(QueryError::Unavailable(message)) => {
                    assert!(Instant::now() < deadline, "{message}")
                }
                outcome => return outcome,
            }
            match replica.take_request() {
                Some(request) => self.serve_request(request),
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    /// Serves the backfill only while it is pending.
    fn wait_until_ready(&mut self, replica: &mut TestReplica) {
        let deadline = Instant::now() + TIMEOUT;
        while replica.ledger.is_backfill_pending() {
            assert!(Instant::now() < deadline, "the backfill is still pending");
            match replica.take_request() {
                Some(request) => self.serve_request(request),
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
    }

    /// Serves the backfill until it is no longer pending, or repeats an attempt on the same gap. Returns
    /// whether it is pending. `is_listed` is the peer's `statements` key in the replica's cluster file.
    fn serve_until_retry(
        &mut self,
        replica: &mut TestReplica,
        is_listed: bool,
        is_silent: bool,
    ) -> bool {
        let (deadline, mut unanswered) = (Instant::now() + TIMEOUT, Vec::new());
        let mut previous_paths = None;
        while replica.ledger.is_backfill_pending() {
            assert!(Instant::now() < deadline, "the backfill has neither ended nor retried");
            match replica.take_request() {
                Some(BackfillRequest::ListPeers { has_statements, reply }) => {
                    let paths = replica.list_files();
                    reply
                        .send(Vec::from_iter((has_statements == is_listed).then_some(NodeId(1))))
                        .unwrap();
                    if has_statements && previous_paths.replace(paths.clone()) == Some(paths) {
                        break;
                    }
                }
                Some(request @ BackfillRequest::AskPeer { .. }) if is_silent => {
                    unanswered.push(request)
                }
                Some(request) => self.serve_request(request),
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
        replica.ledger.is_backfill_pending()
    }

    fn wait_until_complete(&mut self, replica: &mut TestReplica) {
        for account in (0..ACCOUNT_COUNT).map(AccountId) {
            self.wait_for_statement(replica, StatementQuery::new(account)).unwrap();
        }
        replica.check_all_statements(self.order);
    }
}

#[test]
fn confirmed_statements_survive_a_restart_that_a_peers_snapshot_follows() {
    let order = Order::generate(20, BATCH_COUNT);
    for replayed_count in [0, 1, 40] {
        let disk = MemoryDisk::default();
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&order, 100);
        let old_snapshot = replica.take_snapshot();
        replica.apply_until(&order, 300);
        let peer_snapshot = replica.take_snapshot();
        replica.ledger.confirm_positions(Order::get_position(300));
        drop(replica);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &old_snapshot);
        replica.apply_until(&order, 100 + replayed_count);
        restore_snapshot(&mut replica, &peer_snapshot);
        replica.apply_until(&order, BATCH_COUNT);
        replica.check_all_statements(&order);
    }
}

#[test]
fn unconfirmed_or_reassigned_statements_do_not_survive_a_peers_snapshot() {
    let order = Order::generate(21, BATCH_COUNT);
    let mut discarded_order = Order::generate(21, BATCH_COUNT);
    discarded_order.batches[153..]
        .iter_mut()
        .for_each(|(_, batch)| *batch = order.batches[152].1.clone());
    let (end, (_, peer_snapshot)) = (Order::get_position(153), build_peer(&order, 350, 60));
    for cause in ["outvoted", "restored", "disputed"] {
        let disk = MemoryDisk::default();
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&discarded_order, 300);
        replica.take_snapshot();
        replica.ledger.confirm_positions(if cause == "restored" {
            Order::get_position(300)
        } else {
            end
        });
        if cause != "disputed" {
            drop(replica);
            replica = TestReplica::open(&disk, OPTIONS);
            let restore = Restore {
                epoch: 5,
                first_position: end,
                generation_id: None,
                archive_segment: None,
            };
            replica.ledger.open_index(
                Position(0),
                build_config(Vec::from_iter((cause == "restored").then_some(restore))),
            );
        }
        replica.restore_snapshot(&peer_snapshot);
        if cause == "disputed" {
            replica.ledger.discard_unconfirmed_positions();
        }
        open_index(&mut replica);
        assert_eq!(
            replica.read_page(0, &build_query(Position(0))).unwrap().end,
            end,
            "cause={cause}"
        );
        assert!(count_refused_statements(&replica, &order) > 0);
        Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
    }
}

#[test]
fn unconfirmed_statements_are_kept_on_disk_until_they_are_rebuilt() {
    let order = Order::generate(29, BATCH_COUNT);
    let (_, peer_snapshot) = build_peer(&order, BATCH_COUNT, 60);
    let list_quarantined_files = |replica: &TestReplica| {
        let paths = replica.list_files().into_iter();
        Vec::from_iter(paths.filter(|path| path.extension().unwrap() == "unconfirmed"))
    };
    for has_log in [false, true] {
        let disk = MemoryDisk::default();
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&order, BATCH_COUNT);
        replica.ledger.confirm_positions(Order::get_position(153));
        replica.restore_snapshot(&peer_snapshot);
        replica.ledger.discard_unconfirmed_positions();
        drop(replica);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &peer_snapshot);
        let (mut sources, query) =
            (Sources { order: &order, has_log, peer: None }, build_query(Position(0)));
        if has_log {
            sources.wait_until_complete(&mut replica);
            assert_eq!(list_quarantined_files(&replica), [] as [PathBuf; 0]);
            continue;
        }
        let outcome = sources.wait_for_statement(&mut replica, query);
        assert_eq!(get_earliest_position(outcome), Order::get_position(BATCH_COUNT));
        // The operator restores the files' names.
        let paths = list_quarantined_files(&replica);
        drop(replica);
        for path in paths {
            disk.rename_file(&path, &path.with_extension("").with_extension("")).unwrap();
        }
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &peer_snapshot);
        replica.check_all_statements(&order);
    }
}

#[test]
fn forced_recovery_after_the_start_removes_the_statements_that_it_has_reassigned() {
    let order = Order::generate(28, BATCH_COUNT);
    let mut discarded_order = Order::generate(28, BATCH_COUNT);
    discarded_order.batches[153..]
        .iter_mut()
        .for_each(|(_, batch)| *batch = order.batches[152].1.clone());
    let first_position = Order::get_position(153);
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    // The new cluster file arrives before or after the new order's first batches.
    for applied_count in [100, 153, 250] {
        let disk = MemoryDisk::default();
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&discarded_order, 100);
        let snapshot = replica.take_snapshot();
        replica.apply_until(&discarded_order, 300);
        replica.take_snapshot();
        replica.ledger.confirm_positions(Order::get_position(300));
        drop(replica);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &snapshot);
        replica.apply_until(&order, applied_count);
        replica.ledger.open_index(Order::get_position(applied_count), build_config(vec![restore]));
        replica.apply_until(&order, BATCH_COUNT);
        Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
    }
}

#[test]
fn skipped_positions_come_back_from_the_log_or_a_peer_and_stay_after_a_restart() {
    let order = Order::generate(22, BATCH_COUNT);
    // The last accounts are opened in the batch 60.
    for (applied_count, has_log) in
        [0, 58, 150].into_iter().flat_map(|count| [(count, false), (count, true)])
    {
        let ((mut peer, snapshot), disk) = (build_peer(&order, 250, 97), MemoryDisk::default());
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&order, applied_count);
        restore_snapshot(&mut replica, &snapshot);
        replica.apply_until(&order, BATCH_COUNT);
        Sources { order: &order, has_log, peer: (!has_log).then_some(&mut peer) }
            .wait_until_complete(&mut replica);
        let snapshot = replica.take_snapshot();
        drop(replica);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &snapshot);
        replica.check_all_statements(&order);
    }
}

#[test]
fn gap_is_final_only_after_every_source_has_failed_and_is_retried() {
    let order = Order::generate(23, BATCH_COUNT);
    let ((_, snapshot), (mut peer, _)) = (build_peer(&order, 250, 60), build_peer(&order, 100, 60));
    // The peer has skipped the same positions.
    restore_snapshot(&mut peer, &snapshot);
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    let query = build_query(Position(0));
    assert!(matches!(replica.check_statement(&order, query), Err(QueryError::Unavailable(_))));
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    assert_eq!(
        get_earliest_position(sources.wait_for_statement(&mut replica, query)),
        Order::get_position(250)
    );
    assert!(
        (Position(1)..=Order::get_position(100))
            .contains(&replica.read_page(0, &query).unwrap().end)
    );
    sources.has_log = true;
    let deadline = Instant::now() + TIMEOUT;
    while replica.check_statement(&order, query).is_err() {
        assert!(Instant::now() < deadline);
        replica.take_request().into_iter().for_each(|request| sources.serve_request(request));
        std::thread::sleep(Duration::from_millis(1));
    }
    replica.check_all_statements(&order);
}

#[test]
fn gap_is_not_final_while_a_peer_is_silent_or_has_not_confirmed_its_segments() {
    let order = Order::generate(26, BATCH_COUNT);
    let ((_, snapshot), (mut peer, _)) = (build_peer(&order, 250, 60), build_peer(&order, 100, 60));
    peer.apply_until(&order, 250);
    peer.take_snapshot();
    for is_silent in [true, false] {
        let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
        restore_snapshot(&mut replica, &snapshot);
        let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
        // The second read of the log follows the verdict on the first one.
        let (deadline, mut read_count, mut unanswered) = (Instant::now() + TIMEOUT, 0, Vec::new());
        while read_count < 2 {
            let outcome = replica.check_statement(&order, build_query(Position(0)));
            assert!(matches!(outcome, Err(QueryError::Unavailable(_))), "{outcome:?}");
            assert!(Instant::now() < deadline);
            match replica.take_request() {
                Some(request @ BackfillRequest::AskPeer { .. }) if is_silent => {
                    unanswered.push(request)
                }
                Some(request) => {
                    read_count +=
                        usize::from(matches!(request, BackfillRequest::ReadHistory { .. }));
                    sources.serve_request(request);
                }
                None => std::thread::sleep(Duration::from_millis(1)),
            }
        }
        if !is_silent {
            sources.peer.as_mut().unwrap().ledger.confirm_positions(Order::get_position(250));
            sources.wait_until_complete(&mut replica);
        }
    }
}

#[test]
fn statements_without_a_confirmation_file_survive_a_peers_snapshot() {
    let (order, disk) = (Order::generate(27, BATCH_COUNT), MemoryDisk::default());
    let mut replica = start_replica(&disk, OPTIONS);
    replica.apply_until(&order, 200);
    let (snapshot, paths) = (replica.take_snapshot(), replica.list_files());
    drop(replica);
    disk.remove_file(&paths[0].with_file_name("confirmed")).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    replica.restore_snapshot(&snapshot);
    replica.ledger.discard_unconfirmed_positions();
    open_index(&mut replica);
    replica.check_all_statements(&order);
}

#[test]
fn earlier_restore_removes_no_statements_that_lack_a_confirmation_file() {
    let (order, disk) = (Order::generate(27, BATCH_COUNT), MemoryDisk::default());
    let mut replica = start_replica(&disk, OPTIONS);
    replica.apply_until(&order, 200);
    let (snapshot, paths) = (replica.take_snapshot(), replica.list_files());
    drop(replica);
    disk.remove_file(&paths[0].with_file_name("confirmed")).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.restore_snapshot(&snapshot);
    let first_position = Order::get_position(50);
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    let config = build_config(vec![restore]);
    replica.ledger.open_index(Order::get_position(200), config.clone());
    replica.restore_snapshot(&snapshot);
    replica.ledger.discard_unconfirmed_positions();
    replica.ledger.open_index(Order::get_position(200), config);
    replica.check_all_statements(&order);
}

#[test]
fn statements_without_a_confirmation_file_outlive_their_snapshot_below_the_first_lost_position() {
    let (order, disk) = (Order::generate(27, BATCH_COUNT), MemoryDisk::default());
    let mut replica = start_replica(&disk, OPTIONS);
    replica.apply_until(&order, 200);
    replica.take_snapshot();
    let path = replica.list_files()[0].with_file_name("confirmed");
    drop(replica);
    disk.remove_file(&path).unwrap();
    let (mut replica, expected) = (TestReplica::open(&disk, OPTIONS), Order::get_position(153));
    replica.ledger.confirm_positions(expected);
    open_index(&mut replica);
    replica.restore_snapshot(&build_peer(&order, 350, 60).1);
    replica.ledger.discard_unconfirmed_positions();
    open_index(&mut replica);
    assert_eq!(replica.read_page(0, &build_query(Position(0))).unwrap().end, expected);
}

#[test]
fn damaged_files_and_failed_writes_are_repaired() {
    let order = Order::generate(24, BATCH_COUNT);
    for has_log in [false, true] {
        let ((mut peer, _), disk) = (build_peer(&order, BATCH_COUNT, 97), MemoryDisk::default());
        let mut replica = start_replica(&disk, OPTIONS);
        replica.apply_until(&order, 300);
        replica.take_snapshot();
        for (index, path) in replica.list_files().iter().enumerate() {
            let damage_file = |bytes: &mut Vec<u8>| match index % 9 {
                0 | 1 => bytes[5] ^= 1,
                4 => bytes.truncate(40),
                _ => {}
            };
            disk.modify_file(path, damage_file).unwrap();
        }
        disk.inject_failure(0, ErrorKind::StorageFull);
        replica.apply_until(&order, 350);
        replica.take_snapshot();
        disk.clear_failure();
        replica.apply_until(&order, BATCH_COUNT);
        Sources { order: &order, has_log, peer: (!has_log).then_some(&mut peer) }
            .wait_until_complete(&mut replica);
    }
}

#[test]
fn statements_that_the_size_limit_has_removed_are_not_rebuilt_after_a_restart() {
    let (order, disk) = (Order::generate(25, BATCH_COUNT), MemoryDisk::default());
    let options = StatementOptions { bytes_max: 40_000, ..OPTIONS };
    let mut replica = start_replica(&disk, options);
    replica.apply_until(&order, BATCH_COUNT);
    let (snapshot, paths) = (replica.take_snapshot(), replica.list_files());
    drop(replica);
    let mut replica = TestReplica::open(&disk, options);
    restore_snapshot(&mut replica, &snapshot);
    let deadline = Instant::now() + TIMEOUT;
    while !matches!(
        replica.read_page(0, &build_query(Position(0))),
        Err(QueryError::HistoryUnavailable { .. })
    ) {
        assert!(Instant::now() < deadline && replica.take_request().is_none());
    }
    assert_eq!(replica.list_files(), paths);
}

#[test]
fn backfill_is_pending_until_the_replica_has_all_statements() {
    let order = Order::generate(30, BATCH_COUNT);
    for has_log in [false, true] {
        let (mut peer, snapshot) = build_peer(&order, BATCH_COUNT, 97);
        let mut sources = Sources { order: &order, has_log, peer: (!has_log).then_some(&mut peer) };
        let disk = MemoryDisk::default();
        let mut replica = start_replica(&disk, OPTIONS);
        sources.wait_until_ready(&mut replica);
        restore_snapshot(&mut replica, &snapshot);
        sources.wait_until_ready(&mut replica);
        replica.check_all_statements(&order);

        // Only the footer of the previous segment shows this gap.
        let paths = replica.list_files();
        drop(replica);
        disk.remove_file(&paths[2]).unwrap();
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &snapshot);
        sources.wait_until_ready(&mut replica);
        replica.check_all_statements(&order);
    }
}

#[test]
fn gap_without_a_source_is_pending_again_once_it_grows() {
    let order = Order::generate(31, BATCH_COUNT);
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    for batch_count in [100, 250] {
        restore_snapshot(&mut replica, &build_peer(&order, batch_count, 60).1);
        let outcome = replica.check_statement(&order, build_query(Position(0)));
        assert!(matches!(outcome, Err(QueryError::Unavailable(_))), "{outcome:?}");
        assert!(replica.ledger.is_backfill_pending());
        Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
        let outcome = replica.check_statement(&order, build_query(Position(0)));
        assert_eq!(get_earliest_position(outcome), Order::get_position(batch_count));
    }
}

#[test]
fn statements_beyond_the_size_limit_are_not_pending() {
    let (order, disk) = (Order::generate(32, BATCH_COUNT), MemoryDisk::default());
    let (mut peer, snapshot) = build_peer(&order, BATCH_COUNT, 60);
    // The starts are with an empty directory, with all files, and with those of version 0.2.0.
    for keeps_confirmation in [true, false, true] {
        let mut replica =
            TestReplica::open(&disk, StatementOptions { bytes_max: 40_000, ..OPTIONS });
        restore_snapshot(&mut replica, &snapshot);
        Sources { order: &order, has_log: false, peer: Some(&mut peer) }
            .wait_until_ready(&mut replica);
        let start =
            get_earliest_position(replica.check_statement(&order, build_query(Position(0))));
        assert!(start < Order::get_position(BATCH_COUNT));
        replica.check_statement(&order, build_query(start)).unwrap();
        let path = replica.list_files()[0].with_file_name("confirmed");
        drop(replica);
        if !keeps_confirmation {
            disk.remove_file(&path).unwrap();
        }
    }
}

fn check_copy_from_peer_without_prefix(is_stored: bool) {
    let order = Order::generate(33, BATCH_COUNT);
    let options = StatementOptions { segment_entry_count: 1 << 20, ..OPTIONS };
    let mut peer = start_replica(&MemoryDisk::default(), options);
    restore_snapshot(&mut peer, &build_peer(&order, 100, 60).1);
    peer.apply_until(&order, 101);
    let query = build_query(Order::get_position(100));
    peer.check_statement(&order, query).unwrap();
    if is_stored {
        peer.take_snapshot();
    }
    assert_eq!(peer.list_files().len(), usize::from(is_stored));
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &build_peer(&order, 101, 60).1);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    assert!(sources.serve_until_retry(&mut replica, true, false), "ready without statements");
    peer.take_snapshot();
    peer.ledger.confirm_positions(Order::get_position(101));
    peer.check_statement(&order, query).unwrap();
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut replica);
    replica.check_statement(&order, query).unwrap();
}

#[test]
fn gap_is_pending_while_a_peers_unconfirmed_segment_starts_within_it() {
    check_copy_from_peer_without_prefix(true);
}

#[test]
fn gap_is_pending_while_a_peers_open_segment_starts_within_it() {
    check_copy_from_peer_without_prefix(false);
}

fn check_copy_from_unlisted_peer(is_silent: bool) {
    let order = Order::generate(34, BATCH_COUNT);
    let (mut peer, snapshot) = build_peer(&order, BATCH_COUNT, 97);
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    let is_pending = sources.serve_until_retry(&mut replica, false, is_silent);
    if is_silent {
        assert!(is_pending, "ready without statements");
    } else {
        assert!(!is_pending);
        replica.check_all_statements(&order);
    }
}

#[test]
fn statements_are_copied_from_a_peer_that_lacks_the_key_in_an_old_cluster_file() {
    check_copy_from_unlisted_peer(false);
}

#[test]
fn gap_is_pending_while_an_unlisted_statement_peer_is_silent() {
    check_copy_from_unlisted_peer(true);
}

#[test]
fn missing_range_is_not_pending_after_a_restart_with_a_silent_peer() {
    let (order, disk) = (Order::generate(35, BATCH_COUNT), MemoryDisk::default());
    let snapshot = build_peer(&order, 100, 60).1;
    let mut peer = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut peer, &snapshot);
    Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut peer);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    sources.wait_until_ready(&mut replica);
    drop(replica);
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    assert!(
        !sources.serve_until_retry(&mut replica, true, true),
        "the missing range is pending again"
    );
}

/// Returns a replica that has found no source for the first 100 batches, and a peer that has them.
fn store_missing_range(order: &Order, disk: &MemoryDisk) -> (TestReplica, TestReplica, Snapshot) {
    let (peer, snapshot) = build_peer(order, 100, 60);
    let mut replica = TestReplica::open(disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    Sources { order, has_log: false, peer: None }.wait_until_ready(&mut replica);
    (replica, peer, snapshot)
}

#[test]
fn missing_range_that_was_rebuilt_and_lost_again_waits_for_a_silent_peer() {
    let (order, disk) = (Order::generate(36, BATCH_COUNT), MemoryDisk::default());
    let (mut replica, mut peer, snapshot) = store_missing_range(&order, &disk);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    for is_silent in [false, true] {
        let paths = replica.list_files();
        drop(replica);
        paths.iter().for_each(|path| disk.remove_file(path).unwrap());
        replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &snapshot);
        assert_eq!(sources.serve_until_retry(&mut replica, true, is_silent), is_silent);
        assert_eq!(replica.list_files().is_empty(), is_silent);
    }
}

#[test]
fn missing_range_of_an_earlier_epoch_waits_for_a_silent_peer() {
    let (order, disk) = (Order::generate(37, BATCH_COUNT), MemoryDisk::default());
    let (replica, mut peer, snapshot) = store_missing_range(&order, &disk);
    drop(replica);
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.restore_snapshot(&snapshot);
    let first_position = Order::get_position(100);
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    replica.ledger.open_index(first_position, build_config(vec![restore]));
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    assert!(sources.serve_until_retry(&mut replica, true, true));
}

/// Returns a disk with 300 batches that differ from `order` after 153, and are confirmed through `confirmed_count`.
fn store_discarded_order(seed: u64, order: &Order, confirmed_count: usize) -> MemoryDisk {
    let (mut discarded_order, disk) = (Order::generate(seed, BATCH_COUNT), MemoryDisk::default());
    discarded_order.batches[153..]
        .iter_mut()
        .for_each(|(_, batch)| *batch = order.batches[152].1.clone());
    let mut replica = start_replica(&disk, OPTIONS);
    replica.apply_until(&discarded_order, 300);
    replica.take_snapshot();
    replica.ledger.confirm_positions(Order::get_position(confirmed_count));
    disk
}

fn assert_statement_is_unavailable(replica: &TestReplica) {
    let outcome = replica.read_page(0, &build_query(Order::get_position(100)));
    assert!(matches!(outcome, Err(QueryError::Unavailable(_))), "the statement is not refused");
}

#[test]
fn snapshot_of_a_later_epoch_keeps_no_statements_of_the_discarded_order() {
    let (order, first_position) = (Order::generate(38, BATCH_COUNT), Order::get_position(153));
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    for (batch_count, has_second_restore) in [(250, false), (350, false), (250, true)] {
        let mut replica = TestReplica::open(&store_discarded_order(38, &order, 300), OPTIONS);
        replica.restore_snapshot(&build_peer(&order, batch_count, 60).1);
        let (position, mut restores) = (Order::get_position(batch_count), vec![restore]);
        if has_second_restore {
            restores.push(Restore { epoch: 9, first_position: position, ..restore });
            replica.ledger.confirm_positions(position);
        }
        replica.ledger.open_index(position, build_config(restores));
        Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
    }
}

#[test]
fn snapshot_that_has_survived_a_restore_keeps_its_statements_beyond_the_first_position() {
    let (order, disk) = (Order::generate(39, BATCH_COUNT), MemoryDisk::default());
    let mut replica = start_replica(&disk, OPTIONS);
    replica.apply_until(&order, 200);
    let snapshot = replica.take_snapshot();
    let [first_position, position] = [153, 200].map(Order::get_position);
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    for is_first_start in [true, false] {
        drop(replica);
        replica = TestReplica::open(&disk, OPTIONS);
        replica.restore_snapshot(&snapshot);
        if is_first_start {
            replica.ledger.confirm_positions(position);
        }
        replica.ledger.open_index(position, build_config(vec![restore]));
        replica.check_all_statements(&order);
    }
}

#[test]
fn failed_open_is_repeated_and_loses_no_statements() {
    let (order, disk) = (Order::generate(40, BATCH_COUNT), MemoryDisk::default());
    disk.inject_failure(0, ErrorKind::OutOfMemory);
    let mut replica = start_replica(&disk, OPTIONS);
    replica.apply_until(&order, 200);
    assert_statement_is_unavailable(&replica);
    assert!(replica.ledger.is_backfill_pending());
    disk.clear_failure();
    replica.take_snapshot();
    replica.check_all_statements(&order);
    assert!(!replica.ledger.is_backfill_pending());
}

#[test]
fn quarantine_that_fails_midway_is_completed() {
    let (order, first_position) = (Order::generate(41, BATCH_COUNT), Order::get_position(153));
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    let snapshots = [100, 350].map(|batch_count| build_peer(&order, batch_count, 60).1);
    for success_count in (0..).step_by(3) {
        let disk = store_discarded_order(41, &order, 170);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &snapshots[0]);
        replica.take_snapshot();
        disk.inject_failure(success_count, ErrorKind::StorageFull);
        replica.ledger.open_index(Order::get_position(100), build_config(vec![restore]));
        let has_failed = replica.read_page(0, &build_query(Position(0))).is_err();
        disk.clear_failure();
        replica.ledger.confirm_positions(Order::get_position(100));
        replica.take_snapshot();
        drop(replica);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        replica.restore_snapshot(&snapshots[1]);
        replica.ledger.open_index(Order::get_position(350), build_config(vec![restore]));
        Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
        if !has_failed {
            return assert!(success_count > 0);
        }
    }
}

#[test]
fn statements_that_are_only_in_memory_after_a_snapshot_are_pending_until_they_are_stored() {
    let (order, disk) = (Order::generate(42, BATCH_COUNT), MemoryDisk::default());
    let options = StatementOptions { segment_entry_count: 1 << 20, ..OPTIONS };
    let mut replica = start_replica(&disk, options);
    replica.apply_until(&order, 100);
    replica.take_snapshot();
    disk.inject_failure(0, ErrorKind::StorageFull);
    replica.apply_until(&order, 101);
    let snapshot = replica.take_snapshot();
    assert!(replica.ledger.is_backfill_pending(), "ready with unstored statements");
    assert_statement_is_unavailable(&replica);
    let query = StatementQuery { to: Some(Order::get_position(99)), ..build_query(Position(0)) };
    replica.check_statement(&order, query).unwrap();
    disk.clear_failure();
    Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
    drop(replica);
    let mut replica = TestReplica::open(&disk, options);
    restore_snapshot(&mut replica, &snapshot);
    replica.check_all_statements(&order);
}

/// The last transaction block ends before the footer, whose length starts the trailer of 24 bytes.
fn damage_last_block(bytes: &mut [u8]) {
    let footer_end = bytes.len() - 24;
    let footer_bytes = u32::from_le_bytes(*bytes[footer_end..].first_chunk().unwrap());
    bytes[footer_end - footer_bytes as usize - 1] ^= 1;
}

#[test]
fn intact_blocks_of_a_peers_damaged_segment_are_copied_and_later_replaced() {
    let order = Order::generate(43, BATCH_COUNT);
    let (mut peer, snapshot) = build_peer(&order, BATCH_COUNT, 97);
    let list_readable_ranges = |replica: &TestReplica| {
        let queries = (0..100)
            .map(Position)
            .map(|from| StatementQuery { to: Some(from), ..build_query(from) });
        Vec::from_iter(queries.map(|query| replica.check_statement(&order, query).is_ok()))
    };
    let path = peer.list_files()[0].clone();
    peer.disk.modify_file(&path, |bytes| damage_last_block(bytes)).unwrap();
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut replica);
    let expected = list_readable_ranges(&peer);
    assert!(expected.contains(&false));
    assert_eq!(list_readable_ranges(&replica), expected);

    let (mut peer, deadline) = (build_peer(&order, BATCH_COUNT, 60).0, Instant::now() + TIMEOUT);
    let mut sources = Sources { order: &order, has_log: false, peer: Some(&mut peer) };
    while list_readable_ranges(&replica).contains(&false) {
        assert!(Instant::now() < deadline, "the damaged copy is not replaced");
        replica.take_request().into_iter().for_each(|request| sources.serve_request(request));
    }
    sources.wait_until_complete(&mut replica);
}

#[test]
fn damaged_file_of_an_idle_peers_open_segment_is_written_again() {
    let order = Order::generate(44, BATCH_COUNT);
    let (mut peer, snapshot) = build_peer(&order, 101, 1 << 20);
    peer.disk.modify_file(peer.list_files().last().unwrap(), |bytes| bytes[5] ^= 1).unwrap();
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut replica);
    replica.check_all_statements(&order);
}

/// The replica first opens the index at the position up to which it has confirmed the replaced state.
#[test]
fn diverged_statements_do_not_survive_a_snapshot_that_was_fetched_without_the_index() {
    let order = Order::generate(45, BATCH_COUNT);
    for has_confirmation in [true, false] {
        let disk = store_discarded_order(45, &order, 153);
        if !has_confirmation {
            disk.remove_file(&PathBuf::from(DIRECTORY).join("confirmed")).unwrap();
        }
        let mut replica = TestReplica::open(&disk, OPTIONS);
        replica.restore_snapshot(&build_peer(&order, 350, 60).1);
        replica.ledger.open_index(Order::get_position(153), build_config(Vec::new()));
        open_index(&mut replica);
        let end = replica.read_page(0, &build_query(Position(0))).unwrap().end;
        assert!(end <= Order::get_position(153), "diverged statements are served");
        Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
    }
}

#[test]
fn time_in_a_missing_range_does_not_refuse_a_later_position() {
    let order = Order::generate(46, BATCH_COUNT);
    let mut replica = TestReplica::open(&MemoryDisk::default(), OPTIONS);
    replica.restore_snapshot(&build_peer(&order, 250, 60).1);
    replica.apply_until(&order, BATCH_COUNT);
    let [missing, kept] = [249, 250].map(|batch_count| {
        let query = build_query(Order::get_position(batch_count));
        replica.check_statement(&order, StatementQuery { since: Order::get_time(200), ..query })
    });
    assert_eq!(get_earliest_position(missing), Order::get_position(250));
    kept.unwrap();
}

fn read_first_file(replica: &TestReplica) -> Vec<u8> {
    read_file(&replica.disk, &replica.list_files()[0], 1 << 20).unwrap()
}

/// Returns a replica that has found damage in its first segment, and a peer with a shorter file of that name.
fn build_damaged_holder(order: &Order) -> (TestReplica, TestReplica) {
    let (holder, snapshot) = build_peer(order, BATCH_COUNT, 200);
    let mut peer = build_peer(order, 2, 200).0;
    restore_snapshot(&mut peer, &snapshot);
    peer.take_snapshot();
    holder.disk.modify_file(&holder.list_files()[0], |bytes| damage_last_block(bytes)).unwrap();
    assert!(count_refused_statements(&holder, order) > 0);
    (holder, peer)
}

#[test]
fn shorter_segment_does_not_replace_the_only_copy_of_a_damaged_one() {
    let order = Order::generate(47, BATCH_COUNT);
    let (mut holder, mut peer) = build_damaged_holder(&order);
    let expected = read_first_file(&holder);
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut holder);
    assert!(read_first_file(&holder) == expected, "the damaged segment is replaced");
}

#[test]
fn damaged_segment_is_copied_by_a_replica_with_a_shorter_one() {
    let order = Order::generate(47, BATCH_COUNT);
    let (mut holder, mut peer) = build_damaged_holder(&order);
    Sources { order: &order, has_log: false, peer: Some(&mut holder) }.wait_until_ready(&mut peer);
    let count_readable_positions = |replica: &TestReplica| {
        let queries = (10..50)
            .map(Position)
            .map(|from| StatementQuery { to: Some(from), ..build_query(from) });
        queries.filter(|&query| replica.check_statement(&order, query).is_ok()).count()
    };
    let [actual, expected] = [&peer, &holder].map(count_readable_positions);
    assert_eq!(actual, expected, "the damaged segment is not copied");
}

/// Returns whether the statement of each position below 50 can be read, for each account.
fn list_readable_entries(replica: &TestReplica, order: &Order) -> Vec<bool> {
    let queries = (0..ACCOUNT_COUNT * 50).map(|index| {
        let (account, position) = (AccountId(index / 50), Some(Position(index % 50)));
        StatementQuery { from: position, to: position, ..StatementQuery::new(account) }
    });
    queries.map(|query| replica.check_statement(order, query).is_ok()).collect()
}

/// Returns a replica whose first segment is damaged, a peer that has three short segments within that one,
/// and their snapshot.
fn build_nested_segments(order: &Order) -> (TestReplica, TestReplica, Snapshot) {
    let (mut holder, mut peer) = (build_damaged_holder(order).0, build_peer(order, 2, 200).0);
    for batch_count in [4, 6] {
        let snapshot = peer.take_snapshot();
        restore_snapshot(&mut peer, &snapshot);
        peer.apply_until(order, batch_count);
    }
    let snapshot = holder.take_snapshot();
    restore_snapshot(&mut peer, &snapshot);
    peer.ledger.confirm_positions(Order::get_position(BATCH_COUNT));
    peer.take_snapshot();
    (holder, peer, snapshot)
}

#[test]
fn damaged_segment_and_shorter_ones_are_all_copied_served_and_kept_after_a_restart() {
    let order = Order::generate(47, BATCH_COUNT);
    let (mut holder, mut peer, snapshot) = build_nested_segments(&order);
    let [damaged, short] = [&holder, &peer].map(|replica| list_readable_entries(replica, &order));
    let expected = Vec::from_iter(damaged.iter().zip(&short).map(|(first, second)| first | second));
    assert!(expected != damaged && expected != short);
    let mut replacement = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replacement, &snapshot);
    let copy_segments = |source: &mut TestReplica, target: &mut TestReplica| {
        Sources { order: &order, has_log: false, peer: Some(source) }.wait_until_ready(target);
        assert!(list_readable_entries(target, &order) == expected, "the copy lacks entries");
    };
    copy_segments(&mut holder, &mut peer);
    copy_segments(&mut peer, &mut holder);
    copy_segments(&mut peer, &mut replacement);
    for replica in [holder, peer, replacement] {
        let disk = replica.disk.clone();
        drop(replica);
        let mut replica = TestReplica::open(&disk, OPTIONS);
        restore_snapshot(&mut replica, &snapshot);
        Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
        assert!(list_readable_entries(&replica, &order) == expected, "the restart loses entries");
    }
}

#[test]
fn restore_truncates_a_damaged_segment_that_extends_beyond_later_ones() {
    let order = Order::generate(47, BATCH_COUNT);
    let (mut holder, mut peer, _) = build_nested_segments(&order);
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut holder);
    let (disk, first_position) = (holder.disk.clone(), Order::get_position(7));
    drop(holder);
    let restore = Restore { epoch: 5, first_position, generation_id: None, archive_segment: None };
    let mut replica = TestReplica::open(&disk, OPTIONS);
    replica.restore_snapshot(&build_peer(&order, 100, 60).1);
    replica.ledger.open_index(Order::get_position(100), build_config(vec![restore]));
    Sources { order: &order, has_log: false, peer: None }.wait_until_ready(&mut replica);
    for entries in list_readable_entries(&replica, &order).chunks(50) {
        assert!(!entries[..30].contains(&false), "the short segments are lost");
        assert!(!entries[35..].contains(&true), "discarded statements are served");
    }
}

#[test]
fn segment_is_intact_again_after_a_transient_read_error() {
    let order = Order::generate(48, BATCH_COUNT);
    let mut holder = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut holder, &build_peer(&order, 100, 60).1);
    holder.apply_until(&order, BATCH_COUNT);
    holder.take_snapshot();
    // The backfill waits for the answer to this request, so it does not read during the fault.
    let request = std::iter::repeat_with(|| holder.take_request()).flatten().next();
    let path = holder.list_files()[0].clone();
    let invert_bytes = |bytes: &mut Vec<u8>| bytes.iter_mut().for_each(|byte| *byte = !*byte);
    holder.disk.modify_file(&path, invert_bytes).unwrap();
    holder.check_statement(&order, build_query(Order::get_position(100))).unwrap_err();
    holder.disk.modify_file(&path, invert_bytes).unwrap();
    let mut sources = Sources { order: &order, has_log: false, peer: None };
    sources.serve_request(request.unwrap());
    sources.wait_until_ready(&mut holder);

    holder.ledger.confirm_positions(Order::get_position(BATCH_COUNT));
    let mut replica = start_replica(&MemoryDisk::default(), OPTIONS);
    restore_snapshot(&mut replica, &build_peer(&order, 100, 60).1);
    replica.apply_until(&order, 101);
    restore_snapshot(&mut replica, &holder.take_snapshot());
    Sources { order: &order, has_log: false, peer: Some(&mut holder) }
        .wait_until_ready(&mut replica);
    replica.check_statement(&order, build_query(Order::get_position(100))).unwrap();
}

#[test]
fn peers_snapshot_does_not_wait_for_a_directory_that_cannot_be_opened() {
    let (order, disk) = (Order::generate(49, BATCH_COUNT), MemoryDisk::default());
    disk.inject_failure(0, ErrorKind::PermissionDenied);
    let mut replica = start_replica(&disk, OPTIONS);
    replica.restore_snapshot(&build_peer(&order, 100, 60).1);
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        replica.ledger.discard_unconfirmed_positions();
        sender.send(()).ok();
    });
    receiver.recv_timeout(TIMEOUT).expect("the replica's thread is blocked");
}

#[test]
fn damage_that_no_query_reads_is_detected() {
    let order = Order::generate(47, BATCH_COUNT);
    let (holder, snapshot) = build_peer(&order, BATCH_COUNT, 200);
    let (disk, path) = (holder.disk.clone(), holder.list_files()[0].clone());
    drop(holder);
    disk.modify_file(&path, |bytes| damage_last_block(bytes)).unwrap();
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    let deadline = Instant::now() + Duration::from_secs(2);
    while replica.take_request().is_none() {
        assert!(Instant::now() < deadline, "the damage is not detected");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn verify_segments(
    replica: &TestReplica,
    client_id: ClientId,
    request_id: u64,
) -> Result<Vec<std::ops::Range<Position>>, QueryError> {
    let (request, deadline) = (VerificationQuery { request_id }.encode(), Instant::now() + TIMEOUT);
    loop {
        let answer = replica.ledger.defer_query(client_id, Position(0), &request).unwrap();
        match VerificationStatus::decode(&answer.recv().unwrap()?).unwrap() {
            VerificationStatus::Complete { gaps } => return Ok(gaps),
            status => assert!(Instant::now() < deadline, "{status:?}"),
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn each_verification_of_the_operator_reads_all_segments_again() {
    let order = Order::generate(47, BATCH_COUNT);
    let [mut holder, mut peer] = [(); 2].map(|()| build_peer(&order, BATCH_COUNT, 200).0);
    assert!(matches!(verify_segments(&holder, ClientId(1), 1), Err(QueryError::Unauthorized(_))));
    assert_eq!(verify_segments(&holder, ClientId::OPERATOR, 1).unwrap(), []);
    holder.disk.modify_file(&holder.list_files()[0], |bytes| damage_last_block(bytes)).unwrap();
    let gaps = verify_segments(&holder, ClientId::OPERATOR, 2).unwrap();
    assert_eq!(Vec::from_iter(gaps.iter().map(|gap| gap.start)), [Position(0)]);
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut holder);
    assert_eq!(verify_segments(&holder, ClientId::OPERATOR, 3).unwrap(), []);
}

#[test]
fn damage_without_a_source_is_not_pending_after_a_restart_with_a_silent_peer() {
    let order = Order::generate(47, BATCH_COUNT);
    let mut holder = build_damaged_holder(&order).0;
    let mut sources = Sources { order: &order, has_log: false, peer: None };
    sources.wait_until_ready(&mut holder);
    let (snapshot, disk) = (holder.take_snapshot(), holder.disk.clone());
    drop(holder);
    let mut replica = TestReplica::open(&disk, OPTIONS);
    restore_snapshot(&mut replica, &snapshot);
    assert_eq!(verify_segments(&replica, ClientId::OPERATOR, 1).unwrap().len(), 1);
    assert!(!sources.serve_until_retry(&mut replica, true, true), "the damage is pending again");
}

#[test]
fn copies_of_equal_length_with_different_damaged_blocks_are_merged() {
    let order = Order::generate(47, BATCH_COUNT);
    let mut holder = build_damaged_holder(&order).0;
    let mut peer = build_peer(&order, BATCH_COUNT, 200).0;
    // Offset 0 is in the first account block, which is intact in the holder's copy.
    peer.disk.modify_file(&peer.list_files()[0], |bytes| bytes[0] ^= 1).unwrap();
    assert!(count_refused_statements(&peer, &order) > 0);
    assert_eq!(read_first_file(&holder).len(), read_first_file(&peer).len());
    Sources { order: &order, has_log: false, peer: Some(&mut peer) }.wait_until_ready(&mut holder);
    assert_eq!(count_refused_statements(&holder, &order), 0, "the damaged copies are not merged");
}
