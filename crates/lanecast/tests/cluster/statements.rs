//! Statements add up to balances in Rust, on the command line and over HTTP.

pub mod base_snapshot;

use lanecast_client::{ClientError, Reader};
use lanecast_ledger::{
    AccountId, BusinessDate, Change, Operation, Rejection, StatementPage, StatementQuery,
};
use lanecast_protocol::{ClusterConfig, HistoryPolicy, Position, ResultCode, Role};
use serde_json::Value;

use crate::archive::{build_retention, trim_first_positions};
use crate::http::api::Api;
use crate::support::*;

const REPLICAS: [&str; 3] = ["replica-east-1", "replica-central-1", "replica-west-1"];

/// An entry's position, amount and running balance.
type Row = [i64; 3];

/// Posts transfers, of which some are refused, and then interest for `day`.
pub async fn run_business_day(cluster: &TestCluster, day: u16) -> Vec<Call> {
    let transfers = BANKS.flat_map(|bank| build_transfers(bank, &format!("day-{day}"), 60));
    let mut calls = cluster.submit_postings(transfers).await;
    assert!(calls.iter().any(|call| call.result == Some(Rejection::OverdraftLimitExceeded.into())));
    for (day_number, expected) in
        [(day, ResultCode::SUCCESS), (u16::MAX, Rejection::BusinessDateTooFar.into())]
    {
        let (business_date, funding_account) = (BusinessDate(day_number), AccountId(0));
        let run = Operation::InterestRun { rate_ppb: 30_000_000, business_date, funding_account };
        let posting = Posting::new(OPERATOR, &format!("interest-{day}-{day_number}"), &run);
        calls.extend(cluster.submit_postings([posting]).await);
        assert_eq!(calls.last().unwrap().result, Some(expected));
    }
    calls
}

/// Returns the opening balance and the rows.
pub async fn read_with_rust(
    reader: &mut Reader,
    query: StatementQuery,
) -> Result<(i64, Vec<Row>), ClientError> {
    let (head, mut pages) = (reader.query_head_position().await?, Vec::new());
    let mut next_query = Some(query);
    while let Some(page_query) = next_query {
        pages.push(reader.fetch_statement_page(head, &page_query).await?);
        next_query = query.build_next_query(pages.last().unwrap());
    }
    let entries = pages.iter().flat_map(|page| &page.entries);
    let rows =
        entries.map(|entry| [entry.position.0 as i64, entry.change.get_amount(), entry.balance]);
    Ok((pages[0].opening_balance, rows.collect()))
}

fn parse_row(object: &Value) -> Row {
    ["position", "amount", "balance"]
        .map(|name| object[name].to_string().trim_matches('"').parse().unwrap())
}

async fn read_with_http(api: &Api, account: u64, limit: u32) -> Vec<Row> {
    let mut next = Some(format!("account={account}&limit={limit}"));
    let mut rows = Vec::<Row>::new();
    while let Some(query) = next {
        let page = api.get_json(&format!("statement?{query}"), 200).await;
        let format_balance = |rows: &[Row]| rows.last().map_or(0, |row| row[2]).to_string();
        assert_eq!(page["opening_balance"], format_balance(&rows));
        rows.extend(page["entries"].as_array().unwrap().iter().map(parse_row));
        assert_eq!(page["closing_balance"], format_balance(&rows));
        next = page["next"].as_str().map(str::to_owned);
    }
    rows
}

async fn read_objects(cluster: &TestCluster, arguments: &str) -> Vec<Value> {
    let mut command = cluster.build_command(&format!("{arguments} --format jsonl"));
    let (output, _) = run_command(&mut command, 0).await;
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Checks that each account of `bank` has the same statement on every interface, which adds up to
/// its balance.
pub async fn check_bank(cluster: &TestCluster, bank: u32) {
    let (mut reader, api) =
        (cluster.open_reader(bank), Api::open(cluster, &format!("bank-{bank}")));
    let accounts = read_objects(cluster, &format!("accounts --client bank-{bank}")).await;
    assert_eq!(accounts.len() as u64, ACCOUNTS_PER_CLIENT);
    let objects = read_objects(cluster, &format!("statement --client bank-{bank}")).await;
    for listed in accounts {
        let (account, balance) =
            (listed["account"].as_u64().unwrap(), listed["balance"].as_i64().unwrap());
        let own = Vec::from_iter(objects.iter().filter(|object| object["account"] == account));
        // A page can cost a round trip between regions, so long statements get about 40 pages.
        let limit = (own.len() as u32 / 40).clamp(5, 500);
        let query = StatementQuery { limit, ..StatementQuery::new(AccountId(account)) };
        let (opening_balance, rows) = read_with_rust(&mut reader, query).await.unwrap();
        let mut sum = opening_balance;
        for &[position, amount, running_balance] in &rows {
            sum += amount;
            assert_eq!(running_balance, sum, "account={account} position={position}");
        }
        assert_eq!((opening_balance, sum), (0, balance), "account={account}");
        assert_eq!(read_with_http(&api, account, limit + 4).await, rows);
        let [opening, entries @ .., closing] = &own[..] else { panic!("{own:?}") };
        assert_eq!(
            [&opening["kind"], &entries[0]["kind"], &closing["kind"]],
            ["opening_balance", "opened", "closing_balance"]
        );
        assert_eq!([&opening["balance"], &closing["balance"]], [0, balance]);
        assert_eq!(Vec::from_iter(entries.iter().copied().map(parse_row)), rows);
    }
    assert!(objects.iter().any(|object| object["kind"] == "interest"));
}

/// Returns a reader whose statements come only from `replica`.
pub fn open_reader_at(cluster: &TestCluster, replica: &str) -> Reader {
    let mut config = ClusterConfig::clone(cluster.get_config());
    config.nodes.iter_mut().for_each(|node| node.statements = node.name == replica);
    Reader::new(config.into(), &cluster.load_credentials(OPERATOR), build_client_options()).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn statements_add_up_on_every_interface_and_after_a_restart() {
    let mut cluster = TestCluster::start_with_options(|options| options.http_node_count = 1).await;
    let mut calls = run_business_day(&cluster, 1).await;
    let first_day_end = cluster.read_commit_times().await.len();
    calls.extend(run_business_day(&cluster, 2).await);
    check_bank(&cluster, 1).await;
    check_time_range(&cluster, first_day_end).await;
    check_refusals(&cluster).await;

    cluster.run_operation("snapshot").await;
    calls.extend(run_business_day(&cluster, 3).await);
    cluster.restart_all_processes().await;
    assert!(cluster.read_log(REPLICAS[0]).contains("restored the local snapshot"));
    calls.extend(run_business_day(&cluster, 4).await);
    check_bank(&cluster, 2).await;
    cluster.verify_order(&calls).await;
}

async fn check_time_range(cluster: &TestCluster, first_day_end: usize) {
    let time = cluster.read_commit_times().await[first_day_end].unwrap();
    let first_day = read_objects(cluster, &format!("statement 10 --until {time}")).await;
    let second_day = read_objects(cluster, &format!("statement 10 --since {time}")).await;
    let by_position = read_objects(cluster, &format!("statement 10 --from {first_day_end}")).await;
    assert_eq!(first_day.last().unwrap()["balance"], second_day[0]["balance"]);
    assert_eq!(second_day[1..], by_position[1..]);
    assert!(second_day.len() > 3 && second_day[1]["time"].as_str() >= Some(&time.to_string()));
    let api = Api::open(cluster, "bank-1");
    let page = api.get_json(&format!("statement?account=10&since={time}"), 200).await;
    assert_eq!(page["opening_balance"], second_day[0]["balance"].to_string());
    assert_eq!(page["entries"][0]["time"], second_day[1]["time"]);
}

async fn check_refusals(cluster: &TestCluster) {
    let api = Api::open(cluster, "bank-1");
    for (path, code, expected) in [
        ("statement?account=20", 403, "does not own account 20"),
        ("statement?account=10&from=5&to=4", 400, "to=4 is below from=5"),
        ("statement?account=10&to=999999", 400, "to=999999 is beyond the order"),
        ("statement?account=10&since=2026-03-31T17:00", 400, "is not a time"),
        ("statement?account=10&limit=0", 400, "limit must be 1 to 10000"),
        ("accounts?owner=2", 403, "may not list the accounts of owner=2"),
    ] {
        let body = api.get_json(path, code).await;
        assert!(body["error"].as_str().unwrap().contains(expected), "{path}: {body}");
    }
    let first_page = api.get_json("accounts?limit=7", 200).await;
    let last_page =
        api.get_json(&format!("accounts?{}", first_page["next"].as_str().unwrap()), 200).await;
    assert_eq!(
        [&first_page["accounts"][6]["account"], &last_page["accounts"][0]["account"]],
        ["16", "17"]
    );
    assert_eq!(
        (last_page["accounts"].as_array().unwrap().len(), &last_page["next"]),
        (3, &Value::Null)
    );
    let (output, message) =
        run_command(&mut cluster.build_command("statement 20 --client bank-1"), 2).await;
    assert!(output.is_empty() && message.contains("does not own account 20"), "{message}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_that_restored_a_snapshot_copies_the_skipped_statements_from_a_peer() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
        options.http_node_count = 1;
    })
    .await;
    run_business_day(&cluster, 1).await;
    trim_first_positions(&cluster).await;
    cluster.wipe_node(REPLICAS[0]).unwrap();
    cluster.restart_node(REPLICAS[0]).unwrap();
    cluster.wait_until_ready().await.unwrap();
    let head = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    cluster.wait_until_replicas_agree(head).await;
    run_business_day(&cluster, 2).await;
    check_bank(&cluster, 1).await;

    let [mut restored, mut peer] =
        [REPLICAS[0], REPLICAS[1]].map(|name| open_reader_at(&cluster, name));
    assert!(cluster.read_log(REPLICAS[0]).contains("restored a peer's snapshot"));
    let expected = read_first_pages(&mut peer).await;
    assert_eq!(read_first_pages(&mut restored).await, expected);
}

/// Returns the statements of 20 accounts, each of which must fit in one page.
async fn read_first_pages(reader: &mut Reader) -> Vec<StatementPage> {
    let (end, mut pages) = (reader.query_head_position().await.unwrap(), Vec::new());
    for query in (0..20).map(AccountId).map(StatementQuery::new) {
        pages.push(reader.fetch_statement_page(end, &query).await.unwrap());
    }
    assert!(pages.iter().all(|page| page.end == end));
    let mut entries = pages.iter().flat_map(|page| &page.entries);
    assert!(entries.any(|entry| matches!(entry.change, Change::Interest { .. })));
    pages
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_statement_replica_rebuilds_its_statements_from_the_logs() {
    let mut cluster = TestCluster::start_with_options(|_| {}).await;
    run_business_day(&cluster, 1).await;
    run_business_day(&cluster, 2).await;
    let expected = read_first_pages(&mut open_reader_at(&cluster, REPLICAS[0])).await;
    cluster.run_operation("snapshot").await;
    for name in REPLICAS {
        cluster.kill_node(name).unwrap();
        let directory = cluster.get_directory().get_node_data_path(name).join("replica/statements");
        std::fs::remove_dir_all(directory).unwrap();
    }
    // This peer confirms the answers. It cannot open its directory, so it is no source of statements.
    let directory = cluster.get_directory().get_node_data_path(REPLICAS[1]);
    std::fs::write(directory.join("replica/statements"), "").unwrap();
    REPLICAS[..2].iter().for_each(|name| cluster.restart_node(name).unwrap());
    let mut reader = open_reader_at(&cluster, REPLICAS[0]);
    wait_until("the statements are rebuilt", async || {
        read_with_rust(&mut reader, StatementQuery::new(AccountId(10))).await.is_ok()
    })
    .await;
    assert_eq!(read_first_pages(&mut reader).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_waits_for_the_repair_of_damage_that_no_query_has_read() {
    let cluster = TestCluster::start_with_options(|_| {}).await;
    // A run at rate 0 has a segment without entries, so no statement reads its transaction block.
    let (business_date, funding_account) = (BusinessDate(1), AccountId(0));
    let run = Operation::InterestRun { rate_ppb: 0, business_date, funding_account };
    let position = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    let calls = cluster.submit_postings([Posting::new(OPERATOR, "unread-id", &run)]).await;
    assert_eq!(calls[0].result, Some(ResultCode::SUCCESS));
    cluster.run_operation("snapshot").await;
    let paths = [REPLICAS[1], REPLICAS[2]].map(|name| {
        let directory = cluster.get_directory().get_node_data_path(name);
        directory.join(format!("replica/statements/{:020}.full", position.0))
    });
    let expected = std::fs::read(&paths[0]).unwrap();
    let mut damaged = expected.clone();
    damaged[expected.windows(9).position(|bytes| bytes == b"unread-id").unwrap()] ^= 1;
    paths.iter().for_each(|path| std::fs::write(path, &damaged).unwrap());

    let arguments = format!("node remove {} --reduce-redundancy", REPLICAS[0]);
    wait_until("the replica is removed", async || {
        cluster.build_command(&arguments).output().await.unwrap().status.success()
    })
    .await;
    let is_repaired = paths.iter().any(|path| std::fs::read(path).unwrap() == expected);
    assert!(is_repaired, "the last intact copy is removed");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_is_removed_only_once_another_has_its_statements() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await;
    run_business_day(&cluster, 1).await;
    trim_first_positions(&cluster).await;
    cluster.run_operation("snapshot").await;
    let expected = read_first_pages(&mut open_reader_at(&cluster, REPLICAS[0])).await;
    REPLICAS.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for name in &REPLICAS[1..] {
        let directory = cluster.get_directory().get_node_data_path(name).join("replica/statements");
        std::fs::remove_dir_all(directory).unwrap();
        cluster.restart_node(name).unwrap();
    }
    let mut reader = open_reader_at(&cluster, REPLICAS[1]);
    let arguments = format!("node remove {} --reduce-redundancy", REPLICAS[0]);
    wait_until("only the statements block the removal", async || {
        let (_, message) = run_command(&mut cluster.build_command(&arguments), 2).await;
        message.contains("may be the last replica with some statements")
    })
    .await;
    let node = cluster.get_config().find_node_by_name(REPLICAS[1]).unwrap().clone();
    wait_until("only the statements block the readiness", async || {
        let readiness = cluster.get_status_reader().check_node_readiness(&node).await;
        readiness.expect_err("a replica without statements is ready").contains("statements")
    })
    .await;

    cluster.restart_node(REPLICAS[0]).unwrap();
    wait_until("the replica is ready", async || {
        cluster.get_status_reader().check_node_readiness(&node).await.is_ok()
    })
    .await;
    wait_until("the statements are copied", async || {
        cluster.build_command(&arguments).output().await.unwrap().status.success()
    })
    .await;
    wait_until("the remaining replicas serve the statements", async || {
        read_with_rust(&mut reader, StatementQuery::new(AccountId(10))).await.is_ok()
    })
    .await;
    assert_eq!(read_first_pages(&mut reader).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn statements_that_were_indexed_while_all_peers_were_down_survive_a_trim() {
    let mut cluster = TestCluster::start_with_options(|options| {
        options.retention = build_retention(HistoryPolicy::Discard, "");
        options.retention.archive_url = None;
    })
    .await;
    let start = cluster.open_reader(OPERATOR).fetch_head_position().await.unwrap();
    REPLICAS[1..].iter().for_each(|name| cluster.kill_node(name).unwrap());
    // The calls get their results once the peers run again.
    let load = Load::start(&cluster, "unconfirmed", LoadOptions::default());
    let mut end = start;
    wait_until("the replica has a snapshot of its statements", async || {
        let (reader, down_nodes) = (cluster.get_status_reader(), cluster.list_down_nodes());
        let status = reader.fetch_cluster_status(&[Role::Replica], &down_nodes).await;
        let mut points = status.iter_replicas().filter_map(|(_, replica)| replica.snapshots.latest);
        end = points.next().map_or(start, |point| point.position);
        end.0 >= start.0 + 100
    })
    .await;
    cluster.kill_node(REPLICAS[0]).unwrap();
    REPLICAS[1..].iter().for_each(|name| cluster.restart_node(name).unwrap());
    load.finish_calls().await;
    let read_statements = async |mut reader: Reader| {
        let mut statements = Vec::new();
        for query in (0..20).map(AccountId).map(StatementQuery::new) {
            let query = StatementQuery { to: Some(Position(end.0 - 1)), ..query };
            statements.push(read_with_rust(&mut reader, query).await.unwrap());
        }
        statements
    };
    let expected = read_statements(open_reader_at(&cluster, REPLICAS[1])).await;
    assert!(expected.iter().flat_map(|(_, rows)| rows).any(|row| row[0] >= start.0 as i64));
    trim_first_positions(&cluster).await;
    for name in &REPLICAS[1..] {
        cluster.kill_node(name).unwrap();
        let directory = cluster.get_directory().get_node_data_path(name).join("replica/statements");
        std::fs::remove_dir_all(directory).unwrap();
    }
    REPLICAS.iter().for_each(|name| cluster.restart_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();
    assert_eq!(read_statements(open_reader_at(&cluster, REPLICAS[0])).await, expected);
    assert!(cluster.read_log(REPLICAS[0]).contains("restored a peer's snapshot"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removal_does_not_count_statements_that_are_only_in_memory() {
    let cluster = TestCluster::start_with_options(|_| {}).await;
    run_business_day(&cluster, 1).await;
    // One remaining replica cannot store a snapshot, and the other cannot store a segment.
    let [snapshots, segment] = [(1, "replica/snapshots"), (2, "replica/statements/segment.tmp")]
        .map(|(index, path)| {
            cluster.get_directory().get_node_data_path(REPLICAS[index]).join(path)
        });
    std::fs::rename(&snapshots, snapshots.with_extension("moved")).unwrap();
    std::fs::write(&snapshots, "").unwrap();
    wait_until("no segment is being written", async || std::fs::create_dir(&segment).is_ok()).await;
    let operation = Operation::SetLimit { account: AccountId(0), overdraft_limit: 1 << 40 };
    cluster.submit_postings([Posting::new(OPERATOR, "unstored-id", &operation)]).await;
    let arguments = format!("node remove {} --reduce-redundancy", REPLICAS[0]);
    wait_until("only the statements block the removal", async || {
        let (_, message) = run_command(&mut cluster.build_command(&arguments), 2).await;
        message.contains("may be the last replica with some statements")
    })
    .await;
    std::fs::remove_dir(&segment).unwrap();
    wait_until("the replica is removed", async || {
        cluster.build_command(&arguments).output().await.unwrap().status.success()
    })
    .await;
}
