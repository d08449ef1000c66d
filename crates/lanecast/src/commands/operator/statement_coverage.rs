//! Finds out whether a replica has statements that no other one has.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use lanecast_client::{ClientError, ClientOptions, Reader};
use lanecast_ledger::{AccountId, AccountListQuery, StatementQuery};
use lanecast_protocol::{ClusterConfig, NodeConfig, Position};
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::{ClientCredentials, load_cluster_config};

use super::OperatorFlags;
use crate::commands::client_flags::build_runtime;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
const SAMPLE_ACCOUNT_COUNT: u32 = 1000;

/// What some replicas have of the statements from a position on.
enum Coverage {
    PresentUntil(Position),
    MissingUntil(Position),
}

/// Fails unless the other replicas have every statement that `removed` may have.
pub fn check_remaining_statements(flags: &OperatorFlags, removed: &NodeConfig) -> Result<()> {
    let config = load_cluster_config(&flags.cluster)?;
    let has_other = config.nodes.iter().any(|node| node.statements && node.id != removed.id);
    ensure!(has_other, "no other replica has statements = true");
    let credentials =
        ClientCredentials::load(flags.get_directory().get_client_path(OPERATOR_NAME))?;
    let open_reader = |is_removed: bool| {
        let mut config = ClusterConfig::clone(&config);
        // A replica's newer cluster file must not add nodes to this selection.
        config.revision = u64::MAX;
        for node in &mut config.nodes {
            node.statements &= (node.id == removed.id) == is_removed;
        }
        let options = ClientOptions { deadline: READ_TIMEOUT, ..ClientOptions::default() };
        Reader::new(Arc::new(config), &credentials, options)
    };
    build_runtime()?
        .block_on(async { compare_coverage(open_reader(false)?, open_reader(true)?).await })
}

/// A replica has a range for all accounts or for none, so the statement of one account shows the gaps.
async fn compare_coverage(mut others: Reader, mut removed: Reader) -> Result<()> {
    let query = AccountListQuery { owner: None, from: AccountId(0), limit: SAMPLE_ACCOUNT_COUNT };
    let head = others.query_head_position().await?;
    // The first accounts tend to be the busiest, with the most pages.
    let Some(last) = others.fetch_account_page(head, &query).await?.accounts.pop() else {
        return Ok(());
    };
    let mut position = Position(0);
    while position < head {
        let end = match fetch_coverage(&mut others, last.account, position, head).await? {
            Coverage::PresentUntil(end) => end,
            Coverage::MissingUntil(end) => {
                match fetch_coverage(&mut removed, last.account, position, head).await? {
                    Coverage::MissingUntil(own_end) if own_end >= end => end,
                    _ => bail!("no other replica has those from position={position} to {end}"),
                }
            }
        };
        ensure!(end > position, "the statement does not advance beyond position={position}");
        position = end;
    }
    Ok(())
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
