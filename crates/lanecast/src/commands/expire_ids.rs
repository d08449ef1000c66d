//! `lanecast expire-ids`: raises the expiry horizon of every lane.

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use lanecast_client::{ClientError, request_id_expiry};
use lanecast_protocol::{ClusterConfig, Endpoint, IdTime, LaneId, Role, RoleStatus};
use lanecast_transport::Connector;
use tokio::task::JoinSet;

use super::client_flags::{IdentityFlags, build_runtime, parse_timeout};

/// Guards against a mistyped time, because a horizon cannot be lowered.
const HORIZON_AGE_MIN: Duration = Duration::from_secs(3600);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "This cannot be undone. Exits with 1 if a lane has not confirmed the \
    horizon by the timeout; running the command again is safe.")]
pub struct Arguments {
    /// Refuse UUIDv7 IDs that carry an earlier time, and drop their records. In UTC, such as
    /// 2026-01-31T00:00:00Z, and at least one hour in the past.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    before: SystemTime,
    /// Give up after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
    timeout: Duration,
    #[command(flatten)]
    identity: IdentityFlags,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { before, timeout, identity } = arguments;
    let (now, time_text) = (SystemTime::now(), humantime::format_rfc3339_millis(before));
    ensure!(
        before + HORIZON_AGE_MIN <= now,
        "--before={time_text} is not at least one hour before this machine's time, {}",
        humantime::format_rfc3339_seconds(now)
    );
    let horizon = IdTime(before.duration_since(UNIX_EPOCH)?.as_millis() as u64);
    let (config, credentials) = identity.load_files()?;
    let connector = Connector::new(config.clone(), &credentials)?;
    let unconfirmed_lanes = build_runtime()?
        .block_on(raise_horizons(&config, &connector, horizon, timeout))
        .context("cannot expire IDs")?;
    if unconfirmed_lanes.is_empty() {
        println!("All {} lanes refuse UUIDv7 IDs from before {time_text}.", config.lanes.len());
        return Ok(ExitCode::SUCCESS);
    }
    let lanes: Vec<_> = unconfirmed_lanes.iter().map(LaneId::to_string).collect();
    eprintln!("error: no confirmation within {timeout:?} from lanes {}", lanes.join(", "));
    Ok(ExitCode::FAILURE)
}

/// Repeats the request to every lane node until each lane has committed `horizon` or a later one.
/// Returns the lanes that have not done so after `timeout`.
async fn raise_horizons(
    config: &ClusterConfig,
    connector: &Connector,
    horizon: IdTime,
    timeout: Duration,
) -> Result<BTreeSet<LaneId>, ClientError> {
    let send_request = |endpoint: Endpoint, delay| {
        let connector = connector.clone();
        async move {
            tokio::time::sleep(delay).await;
            (endpoint, request_id_expiry(&connector, endpoint, horizon).await)
        }
    };
    let mut requests: JoinSet<_> = (config.nodes.iter())
        .filter(|node| node.roles.contains(&Role::Lane))
        .map(|node| send_request(Endpoint { node: node.id, role: Role::Lane }, Duration::ZERO))
        .collect();
    let mut lanes: BTreeSet<_> = config.iter_lanes().map(|(lane, _)| lane).collect();
    let start_time = Instant::now();
    while !lanes.is_empty()
        && let Some(remaining_time) = timeout.checked_sub(start_time.elapsed())
        && let Ok(Some(result)) = tokio::time::timeout(remaining_time, requests.join_next()).await
    {
        let (endpoint, answer) = result.expect("a request does not panic");
        match answer {
            Ok(RoleStatus::Lane(members)) => {
                for member in members.iter().filter(|member| member.expiry_horizon >= horizon) {
                    lanes.remove(&member.lane);
                }
            }
            Ok(_) | Err(ClientError::Unreachable(_)) => {}
            Err(error) => return Err(error),
        }
        requests.spawn(send_request(endpoint, RETRY_DELAY));
    }
    Ok(lanes)
}
