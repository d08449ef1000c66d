//! Finds out whether a replica has statements that no other one has.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lanecast_client::{ClientError, ClientOptions, Reader};
use lanecast_ledger::{AccountId, AccountListQuery, StatementQuery};
use lanecast_protocol::{ClusterConfig, NodeConfig, Position, Role, Round};
use lanecast_statements::{VerificationQuery, VerificationStatus};
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::{ClientCredentials, load_cluster_config};

use super::OperatorFlags;
use super::probe::Prober;
use super::removal::SNAPSHOT_TIMEOUT;
use crate::commands::client_flags::build_runtime;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for which a verification may make no progress.
pub const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(60);
pub const VERIFICATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_ACCOUNT_COUNT: u32 = 1000;

/// What some replicas have of the statements from a position on.
enum Coverage {
    PresentUntil(Position),
    MissingUntil(Position),
}

impl Coverage {
    fn is_missing_until(&self, end: Position) -> bool {
        matches!(*self, Coverage::MissingUntil(own_end) if own_end >= end)
    }
}

/// Fails unless the other replicas have an intact copy of every statement that `removed` may have. A replica
/// counts only with a snapshot at or after `snapshot_round`, as a restart loses the statements after its last one.
pub fn check_remaining_statements(
    flags: &OperatorFlags,
    removed: &NodeConfig,
    snapshot_round: Round,
) -> Result<()> {
    let config = load_cluster_config(&flags.cluster)?;
    let has_other = config.nodes.iter().any(|node| node.statements && node.id != removed.id);
    ensure!(has_other, "no other replica has statements = true");
    let credentials =
        ClientCredentials::load(flags.get_directory().get_client_path(OPERATOR_NAME))?;
    let (prober, runtime) = (Prober::open(flags)?, build_runtime()?);
    let open_reader = |update_node: &dyn Fn(&mut NodeConfig)| {
        let _context = runtime.enter();
        let mut config = ClusterConfig::clone(&config);
        // A replica's newer cluster file must not add nodes to this selection.
        config.revision = u64::MAX;
        config.nodes.iter_mut().for_each(update_node);
        let options = ClientOptions { deadline: READ_TIMEOUT, ..ClientOptions::default() };
        Reader::new(Arc::new(config), &credentials, options)
    };
    let others = open_reader(&|node| node.statements &= node.id != removed.id)?;
    let mut removed_reader = open_reader(&|node| node.statements &= node.id == removed.id)?;
    let Some((account, head)) = runtime.block_on(compare_coverage(others, &mut removed_reader))?
    else {
        return Ok(());
    };
    // The ranges that `removed` may have, and that no verified replica has intact.
    let (mut ranges, mut failures) = (Vec::from([Position(0)..head]), String::new());
    for other in config.nodes.iter().filter(|node| node.statements && node.id != removed.id) {
        let answers =
            prober.request_snapshots(std::slice::from_ref(other), snapshot_round, SNAPSHOT_TIMEOUT);
        if let Some(blocker) = answers.into_iter().find_map(Result::err) {
            failures += &format!("; {blocker}");
            continue;
        }
        let reader = open_reader(&|node| {
            node.roles.retain(|&role| role != Role::Replica || node.id == other.id)
        })?;
        match runtime.block_on(verify_segments(reader, head)) {
            Ok(gaps) => ranges = intersect_ranges(&ranges, &gaps),
            Err(error) => failures += &format!("; {} is not verified: {error}", other.name),
        }
        if ranges.is_empty() {
            break;
        }
    }
    for Range { start, end } in ranges {
        let coverage = runtime.block_on(fetch_coverage(&mut removed_reader, account, start, head));
        ensure!(
            coverage.is_ok_and(|coverage| coverage.is_missing_until(end)),
            "no other replica has an intact copy from position={start} to {end}{failures}"
        );
    }
    Ok(())
}

/// Makes the only replica of `reader` read all its segments. Returns the ranges of which it has no intact copy.
async fn verify_segments(mut reader: Reader, head: Position) -> Result<Vec<Range<Position>>> {
    let request = VerificationQuery { request_id: rand::random() }.encode();
    let (mut verified_bytes_max, mut progress_time) = (0, Instant::now());
    loop {
        let response = reader.query(head, &request).await?.response;
        match VerificationStatus::decode(&response).context("the response is malformed")? {
            VerificationStatus::Complete { gaps } => return Ok(gaps),
            VerificationStatus::Running { verified_bytes }
                if verified_bytes > verified_bytes_max =>
            {
                (verified_bytes_max, progress_time) = (verified_bytes, Instant::now());
            }
            VerificationStatus::Running { verified_bytes } => ensure!(
                progress_time.elapsed() < VERIFICATION_TIMEOUT,
                "verified_bytes={verified_bytes} has not advanced for {VERIFICATION_TIMEOUT:?}"
            ),
        }
        tokio::time::sleep(VERIFICATION_POLL_INTERVAL).await;
    }
}

fn intersect_ranges(first: &[Range<Position>], second: &[Range<Position>]) -> Vec<Range<Position>> {
    let intersections = first.iter().flat_map(|range| {
        second.iter().map(|other| range.start.max(other.start)..range.end.min(other.end))
    });
    intersections.filter(|range| !range.is_empty()).collect()
}

/// Without damage, a replica has a range for all accounts or for none, so the statement of one account shows the
/// gaps. Returns that account, if there is one, and the end of the compared positions.
async fn compare_coverage(
    mut others: Reader,
    removed: &mut Reader,
) -> Result<Option<(AccountId, Position)>> {
    let query = AccountListQuery { owner: None, from: AccountId(0), limit: SAMPLE_ACCOUNT_COUNT };
    let head = others.query_head_position().await?;
    // The first accounts tend to be the busiest, with the most pages.
    let Some(last) = others.fetch_account_page(head, &query).await?.accounts.pop() else {
        return Ok(None);
    };
    let mut position = Position(0);
    while position < head {
        let end = match fetch_coverage(&mut others, last.account, position, head).await? {
            Coverage::PresentUntil(end) => end,
            Coverage::MissingUntil(end) => {
                let coverage = fetch_coverage(removed, last.account, position, head).await?;
                if !coverage.is_missing_until(end) {
                    bail!("no other replica has those from position={position} to {end}");
                }
                end
            }
        };
        ensure!(end > position, "the statement does not advance beyond position={position}");
        position = end;
    }
    Ok(Some((last.account, head)))
}

async fn fetch_coverage(
    reader: &mut Reader,
    account: AccountId,
    position: Position,
    head: Position,
) -> Result<Coverage, ClientError> {
    let query = StatementQuery { from: Some(position), ..StatementQuery::new(account) };
    match reader.fetch_statement_page(head, &query).await {
        Err(ClientError::HistoryUnavailable { earliest_position, .. }) => {
            Ok(Coverage::MissingUntil(earliest_position))
        }
        page => Ok(Coverage::PresentUntil(page?.end)),
    }
}
