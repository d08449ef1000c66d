//! `lanecast snapshot`: makes the replicas take a snapshot at one position.

use std::collections::BTreeSet;
use std::io;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lanecast_client::{ClientError, fetch_status, request_snapshot};
use lanecast_protocol::{
    ClientId, ClusterConfig, Endpoint, NodeConfig, Position, Role, RoleStatus, Round,
    SnapshotManifest,
};
use lanecast_transport::Connector;
use serde::Serialize;
use tokio::task::JoinSet;

use super::client_flags::{IdentityFlags, build_runtime};
use super::output::{Format, escape_message, ignore_closed_pipe, write_json_line, write_table};

/// How far ahead of the order the snapshot's round is, so that every request arrives before it.
const ROUND_LEAD: Duration = Duration::from_secs(1);
const ATTEMPT_COUNT_MAX: usize = 10;

#[derive(clap::Args)]
#[command(
    after_help = "Only the operator may run it. Exits with 1 if a replica stores no snapshot, or their positions differ."
)]
pub struct Arguments {
    /// The replicas' names [default: all replicas].
    #[arg(value_name = "REPLICA")]
    replicas: Vec<String>,
    /// How long to wait for the snapshots to be durable.
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout_s: u32,
    #[arg(long, value_enum, default_value_t = Format::Text)]
    format: Format,
    #[command(flatten)]
    identity: IdentityFlags,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Outcome<'a> {
    Stored {
        replica: &'a str,
        position: Position,
        round: Round,
        state_bytes: u64,
        state_digest: String,
    },
    Failed {
        replica: &'a str,
        error: String,
    },
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (config, credentials) = arguments.identity.load_files()?;
    let client_id = credentials.get_identity().client_id;
    ensure!(client_id == ClientId::OPERATOR, "client_id={client_id} is not the operator");
    let replicas = select_replicas(&config, &arguments.replicas)?;
    let connector = Connector::new(config.clone(), &credentials)?;
    let timeout = Duration::from_secs(arguments.timeout_s.into());
    let (runtime, start_time) = (build_runtime()?, Instant::now());
    let results = repeat_until_positions_agree(|| {
        let timeout = timeout.saturating_sub(start_time.elapsed());
        runtime.block_on(take_snapshots(&config, &connector, &replicas, timeout))
    })?;

    let is_complete = results.iter().all(Result::is_ok) && has_one_position(&results);
    let exit_code = if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    let outcomes = replicas.iter().zip(results).map(|(node, result)| match result {
        Ok(SnapshotManifest { order_point, state_bytes, state_digest, .. }) => Outcome::Stored {
            replica: &node.name,
            position: order_point.position,
            round: order_point.round,
            state_bytes,
            state_digest: hex::encode(state_digest),
        },
        Err(error) => Outcome::Failed { replica: &node.name, error: error.to_string() },
    });
    let writing = write_outcomes(outcomes, arguments.format);
    ignore_closed_pipe(writing.map(|()| exit_code).map_err(Into::into))
}

fn select_replicas<'a>(
    config: &'a ClusterConfig,
    names: &[String],
) -> anyhow::Result<Vec<&'a NodeConfig>> {
    let is_selected = |node: &&NodeConfig| {
        node.roles.contains(&Role::Replica) && (names.is_empty() || names.contains(&node.name))
    };
    let replicas: Vec<_> = config.nodes.iter().filter(is_selected).collect();
    let known_names: BTreeSet<_> = replicas.iter().map(|node| &node.name).collect();
    for name in names {
        ensure!(known_names.contains(name), "the cluster file has no replica with name={name:?}");
    }
    Ok(replicas)
}

/// A replica that is writing a snapshot at the requested round takes the next one at a later round.
fn repeat_until_positions_agree(
    mut take_snapshots: impl FnMut() -> anyhow::Result<Vec<Result<SnapshotManifest, ClientError>>>,
) -> anyhow::Result<Vec<Result<SnapshotManifest, ClientError>>> {
    let mut results = take_snapshots()?;
    for _ in 1..ATTEMPT_COUNT_MAX {
        if results.iter().any(Result::is_err) || has_one_position(&results) {
            break;
        }
        results = take_snapshots()?;
    }
    Ok(results)
}

fn has_one_position(results: &[Result<SnapshotManifest, ClientError>]) -> bool {
    let positions = results.iter().flatten().map(|manifest| manifest.order_point.position);
    BTreeSet::from_iter(positions).len() == 1
}

/// Returns one result per element of `replicas`.
async fn take_snapshots(
    config: &ClusterConfig,
    connector: &Connector,
    replicas: &[&NodeConfig],
    timeout: Duration,
) -> anyhow::Result<Vec<Result<SnapshotManifest, ClientError>>> {
    let head_round = fetch_head_round(config, connector).await?;
    let round = Round(head_round.0 + ROUND_LEAD.as_millis() as u64 / config.settings.round_ms);
    let requests = replicas.iter().map(|node| {
        let (connector, endpoint) =
            (connector.clone(), Endpoint { node: node.id, role: Role::Replica });
        tokio::spawn(async move { request_snapshot(&connector, endpoint, round, timeout).await })
    });
    let mut results = Vec::new();
    for request in requests.collect::<Vec<_>>() {
        results.push(request.await?);
    }
    Ok(results)
}

/// Returns the round of the first aggregator that answers.
async fn fetch_head_round(config: &ClusterConfig, connector: &Connector) -> anyhow::Result<Round> {
    let mut requests = JoinSet::new();
    for node in config.nodes.iter().filter(|node| node.roles.contains(&Role::Aggregator)) {
        let (connector, endpoint) =
            (connector.clone(), Endpoint { node: node.id, role: Role::Aggregator });
        requests.spawn(async move { fetch_status(&connector, endpoint).await });
    }
    let mut failure = ClientError::Unreachable("no round is complete".to_owned());
    while let Some(result) = requests.join_next().await {
        match result? {
            Ok(RoleStatus::Aggregator(status)) if status.head.round > Round(0) => {
                return Ok(status.head.round);
            }
            Ok(_) => {}
            Err(error) => failure = error,
        }
    }
    Err(failure).context("no aggregator has told the current round")
}

fn write_outcomes<'a>(
    mut outcomes: impl Iterator<Item = Outcome<'a>>,
    format: Format,
) -> io::Result<()> {
    let mut output = io::stdout().lock();
    match format {
        Format::Jsonl => outcomes.try_for_each(|outcome| write_json_line(&mut output, &outcome)),
        Format::Text => {
            let mut rows = vec![["REPLICA", "SNAPSHOT"].map(String::from)];
            rows.extend(outcomes.map(|outcome| match outcome {
                Outcome::Stored { replica, position, round, state_bytes, state_digest } => [
                    replica.to_owned(),
                    format!("position={position} round={round} state_bytes={state_bytes} state_digest={state_digest}"),
                ],
                Outcome::Failed { replica, error } => [replica.to_owned(), format!("failed: {}", escape_message(&error))],
            }));
            write_table(&mut output, &rows)
        }
    }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::OrderPoint;

    use super::*;

    fn build_manifest(position: u64) -> Result<SnapshotManifest, ClientError> {
        Ok(SnapshotManifest {
            state_machine: String::new(),
            order_point: OrderPoint { round: Round(position), position: Position(position) },
            entries: Vec::new(),
            chain_hash: [0; 32],
            state_digest: [0; 32],
            result_block_count: 0,
            last_result_records: Vec::new(),
            state_bytes: 0,
            chunk_bytes: 1,
            content_checksum: 0,
            rule_version: Default::default(),
        })
    }

    #[test]
    fn snapshots_are_repeated_while_their_positions_differ() {
        for (differing_count, expected) in [(0, (1, true)), (2, (3, true)), (99, (10, false))] {
            let mut attempt_count = 0;
            let results = repeat_until_positions_agree(|| {
                attempt_count += 1;
                Ok([5, 5 + u64::from(attempt_count <= differing_count)].map(build_manifest).into())
            });
            assert_eq!((attempt_count, has_one_position(&results.unwrap())), expected);
        }
    }
}
