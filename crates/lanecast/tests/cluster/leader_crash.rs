//! A leader crashes holding 20,000 unacknowledged transactions, at each stage of their replication.
//! All are retried, and each is then in the order exactly once.
//!
//! The stage is proven from outside, by the members' log files and committed counts. The first
//! attempts go over one session that never resends, so the leader's crash is what ends them.

use lanecast_protocol::ProxyScope;
use lanecast_testbed::link_emulator::Command;
use lanecast_testbed::workload::Topology;

use crate::support::*;

const HELD_COUNT: usize = 20_000;
/// See "The credit of a lane" in `docs/limits.md`.
const OPEN_WINDOW_BYTES: usize = 1 << 20;
const OPENING_COMMIT_COUNT: u64 = 125;
const ID_PREFIX: &str = "held";
const LEADER: &str = "lane-east-1";
const NEAR_FOLLOWER: &str = "lane-central-1";
const FAR_FOLLOWER: &str = "lane-west-1";
/// A majority of the other lane. While it is paused, no round completes.
const OTHER_MAJORITY: [&str; 2] = ["lane-central-2", "lane-west-2"];

struct Scenario {
    cluster: TestCluster,
    session: GatewaySession,
    postings: Vec<Posting>,
}

impl Scenario {
    /// Starts 2 lanes on disjoint nodes. Bank 1 uses only the one that [`LEADER`] leads.
    async fn start() -> Scenario {
        // `count_logged` searches the log files for IDs, which compression would hide.
        let small = Topology { compression: false, ..Topology::build_small() };
        let topology = Topology { lane_count: 2, lane_node_count: 6, replica_count: 2, ..small };
        let mut cluster = TestCluster::start_with_options(|options| {
            (options.topology, options.proxy_scope) = (Some(topology), ProxyScope::All);
        })
        .await;
        let members = [LEADER, FAR_FOLLOWER, NEAR_FOLLOWER].map(|name| cluster.get_node_id(name));
        assert_eq!(cluster.get_config().lanes[0].members, members);
        let postings = build_transfers(1, ID_PREFIX, HELD_COUNT);
        cluster.wait_until_rejoined(LEADER).await;
        // A slow first sync degrades the node, which would then transfer its lane during the test.
        wait_until("the leader is healthy", async || {
            let members = cluster.fetch_members(LEADER).await;
            members.iter().any(|member| {
                member.is_admitting && member.measurements.node_health.degradation.is_none()
            })
        })
        .await;
        let session = GatewaySession::open(&cluster, 1, LEADER).await;
        Scenario { cluster, session, postings }
    }

    /// Waits until the lane's window holds all postings without a commit. A new leader's window starts at 64 KiB,
    /// and reaches 1 MiB after 0.8 s of commits without a queue. Each commit counts for at least a round.
    async fn wait_until_window_is_open(&self) {
        let records = self.postings.iter().map(Posting::as_transaction);
        let byte_count: usize = records.map(|record| record.get_record_bytes()).sum();
        assert!(byte_count < OPEN_WINDOW_BYTES, "byte_count={byte_count} exceeds an open window");
        let fetch_commit_index = async || self.cluster.fetch_members(LEADER).await[0].commit_index;
        let end_index = fetch_commit_index().await.0 + OPENING_COMMIT_COUNT;
        wait_until("the lane's window is open", async || fetch_commit_index().await.0 >= end_index)
            .await;
    }

    async fn send_postings(&mut self) {
        for batch in self.postings.chunks(1000) {
            self.session.send_batch(batch).await;
        }
    }

    /// Counts the held transactions in the write-ahead log of the node `name`.
    fn count_logged(&self, name: &str) -> usize {
        let paths = self.cluster.list_data_files(name, "wal", ".wal");
        let pattern = format!("{ID_PREFIX}-");
        paths.iter().map(|path| find_pattern_offsets(path, pattern.as_bytes()).len()).sum()
    }

    async fn wait_until_logged(&self, name: &str) {
        let description = format!("the log of {name} has all transactions");
        wait_until(&description, async || self.count_logged(name) == HELD_COUNT).await;
    }

    async fn fetch_committed_count(&self) -> usize {
        self.cluster.fetch_members(LEADER).await[0].transaction_count as usize
    }

    /// Kills the leader, calls `undo_faults`, retries the postings from two regions at once, and
    /// lets the old leader rejoin. Returns the number of `ordered` answers.
    ///
    /// A client resends its calls during a long election, and may then report all as `duplicate`. So
    /// the first posting is retried last, and its status tells whether the new leader inherited it.
    async fn kill_leader_and_retry(self, undo_faults: impl FnOnce(&mut TestCluster)) -> usize {
        let Scenario { mut cluster, session, mut postings } = self;
        let first_posting = postings.remove(0);
        cluster.kill_node(LEADER).unwrap();
        let first_calls = session.wait_until_closed().await;
        assert_eq!(count_statuses(&first_calls), [("unknown", HELD_COUNT)].into());
        undo_faults(&mut cluster);

        let mut remote_options = build_client_options();
        remote_options.gateway_region = Some("west".into());
        let (home_retries, remote_retries) = tokio::join!(
            cluster.submit_postings(postings.clone()),
            cluster.submit_with_options(postings.into_iter().rev(), &remote_options)
        );
        let last_retry = cluster.submit_postings([first_posting]).await;
        let retries = [last_retry, home_retries, remote_retries].concat();
        assert_all_acknowledged(&retries);
        let ordered_count = count_statuses(&retries).get("ordered").copied().unwrap_or(0);

        cluster.restart_node(LEADER).unwrap();
        cluster.wait_until_rejoined(LEADER).await;
        cluster.assert_deduplication(&retries[..HELD_COUNT], &build_client_options()).await;
        let order = cluster.verify_order(&[first_calls, retries].concat()).await;
        let bank_postings = order.transactions.iter().filter(|(posting, _)| posting.client == 1);
        assert_eq!(bank_postings.count(), HELD_COUNT);
        ordered_count
    }
}

/// The leader's connection has accepted the transactions, and no log has them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn transactions_that_were_only_received_are_ordered_once() {
    let mut scenario = Scenario::start().await;
    scenario.cluster.pause_node(LEADER).unwrap();
    scenario.send_postings().await;
    assert_eq!(
        [LEADER, NEAR_FOLLOWER, FAR_FOLLOWER].map(|name| scenario.count_logged(name)),
        [0; 3]
    );
    assert!(scenario.kill_leader_and_retry(|_| {}).await > 0);
}

/// Only the leader's log has the transactions. It returns with that tail, which is overwritten.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn transactions_in_the_log_of_the_leader_only_are_ordered_once() {
    let mut scenario = Scenario::start().await;
    scenario.wait_until_window_is_open().await;
    let followers = [NEAR_FOLLOWER, FAR_FOLLOWER];
    followers.iter().for_each(|name| scenario.cluster.pause_node(name).unwrap());
    scenario.send_postings().await;
    scenario.wait_until_logged(LEADER).await;
    assert_eq!(followers.map(|name| scenario.count_logged(name)), [0; 2]);
    // A restart discards what waits in the followers' sockets.
    let restart_followers = |cluster: &mut TestCluster| {
        followers.iter().for_each(|name| cluster.restart_node(name).unwrap());
    };
    assert!(scenario.kill_leader_and_retry(restart_followers).await > 0);
}

/// A majority has the transactions, and the leader does not know it. The next leader inherits them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn transactions_on_a_majority_keep_their_entries() {
    let mut scenario = Scenario::start().await;
    scenario.wait_until_window_is_open().await;
    let build_delay = |delay_ms| Command::Slow { node: NEAR_FOLLOWER.into(), delay_ms };
    scenario.cluster.pause_node(FAR_FOLLOWER).unwrap();
    scenario.cluster.control_links(&build_delay(5000)).unwrap();
    scenario.send_postings().await;
    scenario.wait_until_logged(LEADER).await;
    scenario.wait_until_logged(NEAR_FOLLOWER).await;
    assert!(scenario.fetch_committed_count().await <= BANKS.count() + 1);
    let ordered_count = scenario.kill_leader_and_retry(|cluster| {
        cluster.control_links(&build_delay(0)).unwrap();
        cluster.restart_node(FAR_FOLLOWER).unwrap();
    });
    assert_eq!(ordered_count.await, 0);
}

/// The transactions are committed, and their rounds are incomplete because another lane is stalled.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn committed_transactions_keep_their_entries() {
    let mut scenario = Scenario::start().await;
    OTHER_MAJORITY.iter().for_each(|name| scenario.cluster.pause_node(name).unwrap());
    // The other lane may have closed some rounds ahead of time.
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let expected_count = scenario.fetch_committed_count().await + HELD_COUNT;
    scenario.send_postings().await;
    let has_committed = async || scenario.fetch_committed_count().await == expected_count;
    wait_until("all transactions are committed", has_committed).await;
    let ordered_count = scenario.kill_leader_and_retry(|cluster| {
        OTHER_MAJORITY.iter().for_each(|name| cluster.resume_node(name).unwrap());
    });
    assert_eq!(ordered_count.await, 0);
}
