//! `lanecast set-id-policy` and `lanecast expire-ids`: add ID policies to every lane, and raise its horizon.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use lanecast_client::{ClientError, update_id_expiry};
use lanecast_protocol::{
    ClientId, ClusterConfig, CommitTime, Endpoint, IdExpiry, IdPolicies, IdPolicy, IdTime, LaneId,
    Role,
};
use lanecast_transport::Connector;
use tokio::task::JoinSet;

use super::client_flags::{IdentityFlags, build_runtime, parse_timeout};

/// Guards against a mistyped time, because a horizon cannot be lowered.
const HORIZON_AGE_MIN: Duration = Duration::from_secs(3600);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "This cannot be undone. Exits with 1 if a lane has not confirmed the \
    horizon by the timeout; running the command again is safe.")]
pub struct Arguments {
    /// Refuse the IDs that carry an earlier time by their client's ID policy, and drop their
    /// records. In UTC, such as 2026-01-31T00:00:00Z, and at least one hour in the past.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    before: SystemTime,
    #[command(flatten)]
    flags: RequestFlags,
}

#[derive(clap::Args)]
#[command(after_help = "This cannot be undone. Exits with 1 if a lane has not confirmed the \
    policy by the timeout; running the command again is safe.")]
pub struct PolicyArguments {
    /// How the IDs carry a time.
    policy: PolicyName,
    /// The clients' numbers, as `lanecast client list` shows them.
    #[arg(value_name = "CLIENT_ID", required = true, num_args = 1..=IdPolicies::COUNT_MAX)]
    client_ids: Vec<u32>,
    #[command(flatten)]
    flags: RequestFlags,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PolicyName {
    /// Each ID that has the form of a UUIDv7 is one.
    UuidV7,
    /// Each new ID comes with a date, which scopes it. New IDs without a date are refused from now on.
    BusinessDate,
}

#[derive(clap::Args)]
struct RequestFlags {
    /// Give up after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    identity: IdentityFlags,
}

pub fn run_policy_command(arguments: PolicyArguments) -> anyhow::Result<ExitCode> {
    let policy = match arguments.policy {
        PolicyName::UuidV7 => IdPolicy::UuidV7,
        PolicyName::BusinessDate => IdPolicy::BusinessDate,
    };
    let policies = arguments.client_ids.iter().map(|&id| (ClientId(id), policy)).collect();
    commit_changes(&IdExpiry { policies, ..IdExpiry::default() }, arguments.flags)
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { before, flags } = arguments;
    let (now, time_text) = (SystemTime::now(), humantime::format_rfc3339_millis(before));
    ensure!(
        before + HORIZON_AGE_MIN <= now,
        "--before={time_text} is not at least one hour before this machine's time, {}",
        humantime::format_rfc3339_seconds(now)
    );
    let horizon = IdTime(before.duration_since(UNIX_EPOCH)?.as_millis() as u64);
    commit_changes(&IdExpiry { horizon, ..IdExpiry::default() }, flags)
}

fn commit_changes(changes: &IdExpiry, flags: RequestFlags) -> anyhow::Result<ExitCode> {
    let RequestFlags { timeout, identity } = flags;
    let (config, credentials) = identity.load_files()?;
    let connector = Connector::new(config.clone(), &credentials)?;
    let (unconfirmed_lanes, expiry) = build_runtime()?
        .block_on(update_lanes(&config, &connector, changes, timeout))
        .context("cannot change the expiry of IDs")?;
    if unconfirmed_lanes.is_empty() {
        println!("All {} lanes have confirmed. {}", config.lanes.len(), describe_expiry(&expiry));
        return Ok(ExitCode::SUCCESS);
    }
    let lanes: Vec<_> = unconfirmed_lanes.iter().map(LaneId::to_string).collect();
    eprintln!("error: no confirmation within {timeout:?} from lanes {}", lanes.join(", "));
    Ok(ExitCode::FAILURE)
}

fn describe_expiry(expiry: &IdExpiry) -> String {
    let policies = expiry.policies.as_slice();
    if policies.is_empty() {
        return "No client has an ID policy, so no ID expires; see `lanecast set-id-policy`."
            .into();
    }
    let state = match CommitTime::from_unix_ms(expiry.horizon.0) {
        Some(time) => format!("have expired before {time}"),
        None => "can expire".to_owned(),
    };
    let describe_policy = |(policy, id_kind)| {
        let clients = policies.iter().filter(|item| item.1 == policy);
        let clients = Vec::from_iter(clients.map(|item| item.0.to_string())).join(", ");
        (!clients.is_empty())
            .then(|| format!("The {id_kind} IDs of these clients {state}: {clients}."))
    };
    let id_kinds = [(IdPolicy::UuidV7, "UUIDv7"), (IdPolicy::BusinessDate, "dated")];
    Vec::from_iter(id_kinds.into_iter().filter_map(describe_policy)).join(" ")
}

/// Repeats the request to every lane node until each lane has committed `changes`. Returns the lanes
/// that have not done so after `timeout`, and the union of all that has committed.
async fn update_lanes(
    config: &ClusterConfig,
    connector: &Connector,
    changes: &IdExpiry,
    timeout: Duration,
) -> Result<(BTreeSet<LaneId>, IdExpiry), ClientError> {
    let send_request = |endpoint: Endpoint, delay| {
        let (connector, IdExpiry { horizon, policies, .. }) = (connector.clone(), changes.clone());
        async move {
            tokio::time::sleep(delay).await;
            (endpoint, update_id_expiry(&connector, endpoint, horizon, policies).await)
        }
    };
    let mut requests: JoinSet<_> = (config.nodes.iter())
        .filter(|node| node.roles.contains(&Role::Lane))
        .map(|node| send_request(Endpoint { node: node.id, role: Role::Lane }, Duration::ZERO))
        .collect();
    let mut lanes: BTreeSet<_> = config.iter_lanes().map(|(lane, _)| lane).collect();
    let (start_time, mut committed) = (Instant::now(), IdExpiry::default());
    while !lanes.is_empty()
        && let Some(remaining_time) = timeout.checked_sub(start_time.elapsed())
        && let Ok(Some(result)) = tokio::time::timeout(remaining_time, requests.join_next()).await
    {
        let (endpoint, answer) = result.expect("a request does not panic");
        match answer {
            Ok(expiries) => {
                for (lane, expiry) in expiries {
                    if changes.compute_changes(&expiry).is_empty() {
                        lanes.remove(&lane);
                    }
                    committed.merge_changes(&expiry);
                }
            }
            Err(ClientError::Unreachable(_)) => {}
            Err(error) => return Err(error),
        }
        requests.spawn(send_request(endpoint, RETRY_DELAY));
    }
    Ok((lanes, committed))
}
