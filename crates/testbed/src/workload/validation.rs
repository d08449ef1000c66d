//! The limits of a workload's values, and the features that the test bed does not support.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use lanecast_ledger::ACCOUNT_COUNT_MAX;
use lanecast_protocol::limits::{LANE_COUNT_MAX, PAYLOAD_BYTES_MAX};
use lanecast_protocol::{BusinessDate, IdPolicies, validate_name};

use super::{Action, Event, IdDates, RegionWeights, Target, Topology, Workload};

/// Attempt records hold times as 32-bit microseconds, which span 4,294 s. These three limits leave
/// time for the set-up and the drain.
const DURATION_S_MAX: f64 = 3000.0;
const RETRY_DELAY_MS_MAX: u32 = 300_000;
const EVENT_DURATION_MS_MAX: u32 = 900_000;
/// Attempt records hold 32-bit sequence numbers.
const POSTING_COUNT_MAX: f64 = 1.4e9;
/// The longest ID format plus a transfer without a memo fits in this size.
const TRANSACTION_BYTES_MIN: usize = 64;

pub fn validate_workload(workload: &Workload) -> Result<()> {
    validate_topology(&workload.topology)?;
    workload.retention.validate()?;
    if let Some(interval_s) = workload.prune_interval_s {
        check_range("prune_interval_s", interval_s, 1.0..=DURATION_S_MAX)?;
        let has_archive = workload.retention.archive_url.is_some();
        ensure!(has_archive, "prune_interval_s requires retention.archive_url");
    }
    validate_traffic(workload)?;
    validate_region_weights(workload)?;
    validate_phases(workload)?;
    for (index, event) in workload.events.iter().enumerate() {
        validate_event(event, workload).with_context(|| format!("events[{index}]"))?;
    }
    Ok(())
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    ensure!(range.contains(&value), "{key}={value} is outside {}..={}", range.start(), range.end());
    Ok(())
}

fn check_region(region: &str, topology: &Topology) -> Result<()> {
    let regions = &topology.regions;
    let is_listed = regions.iter().any(|name| name == region);
    ensure!(is_listed, "region {region:?} is not in topology.regions={regions:?}");
    Ok(())
}

fn validate_topology(topology: &Topology) -> Result<()> {
    let regions = &topology.regions;
    check_range("the length of topology.regions", regions.len(), 1..=32)?;
    for (index, region) in regions.iter().enumerate() {
        validate_name("region", region)?;
        ensure!(!regions[..index].contains(region), "topology.regions lists {region:?} twice");
    }
    for (key, rtt_ms) in topology.get_round_trips_ms() {
        let is_pair = regions.iter().any(|first| {
            regions.iter().any(|second| first != second && key == format!("{first}-{second}"))
        });
        ensure!(is_pair, "topology.rtt_ms key {key:?} is not a pair of regions from {regions:?}");
        check_range(&format!("topology.rtt_ms.{key}"), rtt_ms, 0.0..=10_000.0)?;
    }
    check_range("topology.jitter_ms", topology.jitter_ms, 0.0..=10_000.0)?;
    check_range("topology.lane_count", topology.lane_count, 1..=LANE_COUNT_MAX)?;
    let member_count = topology.member_count;
    ensure!(
        matches!(member_count, 1 | 3 | 5),
        "topology.member_count={member_count} is not 1, 3 or 5"
    );
    check_range("topology.lane_node_count", topology.lane_node_count, member_count..=1000)
        .with_context(|| format!("lanes have member_count={member_count}"))?;
    check_range("topology.replica_count", topology.replica_count, 1..=1000)?;
    for (key, count) in [
        ("gateway_count", topology.gateway_count),
        ("aggregator_count", topology.aggregator_count),
        ("relay_count", topology.relay_count),
    ] {
        check_range(&format!("topology.{key}"), count, 0..=1000)?;
    }
    Ok(())
}

fn validate_traffic(workload: &Workload) -> Result<()> {
    let traffic = &workload.traffic;
    check_range("traffic.bank_count", traffic.bank_count, 1..=10_000)?;
    // Each bank owns an account, a transfer needs two, and the operator opens one more.
    let account_counts = u64::from(traffic.bank_count).max(2)..=ACCOUNT_COUNT_MAX as u64 - 1;
    check_range("traffic.account_count", traffic.account_count, account_counts)?;
    check_range("traffic.subscriber_count", traffic.subscriber_count, 0..=traffic.bank_count)?;
    if let Some([start_s, end_s]) = traffic.subscriber_outage_s {
        let duration_s = workload.compute_duration_s();
        check_range("traffic.subscriber_outage_s[0]", start_s, 0.0..=duration_s)?;
        check_range("traffic.subscriber_outage_s[1]", end_s, start_s..=duration_s)?;
    }
    check_range("traffic.bank_zipf", traffic.bank_zipf, 0.0..=10.0)?;
    check_range("traffic.account_zipf", traffic.account_zipf, 0.0..=10.0)?;
    let [bytes_min, bytes_max] = traffic.payload_bytes;
    check_range("traffic.payload_bytes[0]", bytes_min, TRANSACTION_BYTES_MIN..=PAYLOAD_BYTES_MAX)?;
    check_range("traffic.payload_bytes[1]", bytes_max, bytes_min..=PAYLOAD_BYTES_MAX)?;
    let [delay_min_ms, delay_max_ms] = traffic.retry_delay_ms;
    check_range("traffic.retry_delay_ms[0]", delay_min_ms, 0..=RETRY_DELAY_MS_MAX)?;
    check_range("traffic.retry_delay_ms[1]", delay_max_ms, delay_min_ms..=RETRY_DELAY_MS_MAX)?;
    check_range("traffic.overdraft_ratio", traffic.overdraft_ratio, 0.0..=1.0)?;
    if let Some(flood) = traffic.flood {
        check_range("traffic.flood.client_id", flood.client_id, 1..=traffic.bank_count)?;
        let factor_max = (2.0 * POSTING_COUNT_MAX / workload.compute_posting_count()).min(1000.0);
        check_range("traffic.flood.factor", flood.factor, 1.0..=factor_max)?;
        check_range("traffic.flood.limit_factor", flood.limit_factor.unwrap_or(1.0), 0.0..=1000.0)?;
    }
    if let Some(IdDates { day_s, kept_day_count }) = traffic.id_dates {
        check_range("traffic.id_dates.day_s", day_s, 1.0..=DURATION_S_MAX)?;
        check_range("traffic.id_dates.kept_day_count", kept_day_count, 1..=3000)?;
        let context = "with traffic.id_dates";
        check_range("traffic.bank_count", traffic.bank_count, 1..=IdPolicies::COUNT_MAX as u32)
            .context(context)?;
        let dated_bytes_min = TRANSACTION_BYTES_MIN + BusinessDate::ID_PREFIX_BYTES;
        check_range("traffic.payload_bytes[0]", bytes_min, dated_bytes_min..=bytes_max)
            .context(context)?;
    }
    check_range("traffic.retry_ratio", traffic.retry_ratio, 0.0..=1.0)?;
    check_range("traffic.conflict_ratio", traffic.conflict_ratio, 0.0..=1.0)
}

fn validate_region_weights(workload: &Workload) -> Result<()> {
    let topology = &workload.topology;
    if let Some(RegionWeights::ByName(weights)) = &workload.traffic.region_weights {
        for region in weights.keys() {
            check_region(region, topology).context("traffic.region_weights")?;
        }
    }
    let weights = workload.get_region_weights();
    let (weight_count, region_count) = (weights.len(), topology.regions.len());
    ensure!(
        weight_count == region_count,
        "traffic.region_weights has {weight_count} elements for {region_count} regions"
    );
    for (region, &weight) in topology.regions.iter().zip(&weights) {
        check_range(&format!("traffic.region_weights.{region}"), weight, 0.0..=1e9)?;
    }
    let bank_count = workload.traffic.bank_count as usize;
    let has_traffic = weights.iter().take(bank_count).any(|&weight| weight > 0.0);
    ensure!(has_traffic, "traffic.region_weights is 0 for every region that has a bank");
    Ok(())
}

fn validate_phases(workload: &Workload) -> Result<()> {
    ensure!(!workload.phases.is_empty(), "phases is empty");
    for (index, phase) in workload.phases.iter().enumerate() {
        let key = format!("phases[{index}]");
        check_range(&format!("{key}.duration_s"), phase.duration_s, 0.001..=DURATION_S_MAX)?;
        check_range(&format!("{key}.rate"), phase.rate, 0.0..=1e8)?;
        check_range(&format!("{key}.end_rate"), phase.get_end_rate(), 0.0..=1e8)?;
    }
    check_range("the sum of duration_s", workload.compute_duration_s(), 0.0..=DURATION_S_MAX)?;
    check_range("the number of postings", workload.compute_posting_count(), 1.0..=POSTING_COUNT_MAX)
}

fn validate_event(event: &Event, workload: &Workload) -> Result<()> {
    let (at_s, action, duration_s) = (event.at_s, event.action, workload.compute_duration_s());
    ensure!(
        (0.0..duration_s).contains(&at_s),
        "at_s={at_s} is outside the phases, which last {duration_s} s"
    );
    check_range("duration_ms", event.duration_ms.unwrap_or(0), 0..=EVENT_DURATION_MS_MAX)?;
    check_range("every_s", event.every_s.unwrap_or(1.0), 1.0..=DURATION_S_MAX)?;
    validate_action_parameters(event)?;
    if let Some(region) = event.target.as_ref().and_then(Target::get_region) {
        check_region(region, &workload.topology)?;
    }
    match (action, &event.target) {
        (Action::InterestRun, None | Some(Target::All))
        | (Action::RestartClients, None | Some(Target::All | Target::Region(_)))
        | (
            Action::Wipe | Action::RestoreOldDisk,
            Some(Target::Relay | Target::Replica | Target::Replicas(_)),
        ) => Ok(()),
        (Action::InterestRun | Action::RestartClients, Some(target)) => {
            bail!("action={action} does not apply to target={target}")
        }
        (Action::Wipe | Action::RestoreOldDisk, Some(target))
            if can_cover_majority(target, &workload.topology) =>
        {
            bail!("action={action} with target={target} would erase a majority of a lane's members")
        }
        (_, Some(Target::LaneFollower)) if workload.topology.member_count == 1 => {
            bail!("target=lane_follower does not exist with member_count=1")
        }
        (_, Some(_)) => Ok(()),
        (_, None) => bail!("action={action} requires a target"),
    }
}

fn validate_action_parameters(event: &Event) -> Result<()> {
    let action = event.action;
    for (key, key_action, is_present) in [
        ("delay_ms", Action::Slow, event.delay_ms.is_some()),
        ("stop_ms", Action::Stutter, event.stop_ms.is_some()),
        ("run_ms", Action::Stutter, event.run_ms.is_some()),
        ("busy_loop_count", Action::StarveCpu, event.busy_loop_count.is_some()),
        ("megabytes_per_s", Action::LimitBandwidth, event.megabytes_per_s.is_some()),
    ] {
        ensure!(is_present || action != key_action, "action={action} requires {key}");
        ensure!(!is_present || action == key_action, "action={action} takes no {key}");
    }
    let [stop_min_ms, stop_max_ms] = event.stop_ms.unwrap_or([1, 1]);
    check_range("stop_ms[0]", stop_min_ms, 1..=10_000)?;
    check_range("stop_ms[1]", stop_max_ms, stop_min_ms..=10_000)?;
    check_range("run_ms", event.run_ms.unwrap_or(1), 1..=EVENT_DURATION_MS_MAX)?;
    check_range("delay_ms", event.delay_ms.unwrap_or(1), 1..=10_000)?;
    check_range("busy_loop_count", event.busy_loop_count.unwrap_or(0), 0..=256)?;
    check_range("megabytes_per_s", event.megabytes_per_s.unwrap_or(1.0), 0.001..=1e6)
}

/// Returns whether the lane nodes of `target` can be a majority of one lane's members.
fn can_cover_majority(target: &Target, topology: &Topology) -> bool {
    match target {
        Target::All => true,
        Target::Region(_) => topology.member_count == 1 || topology.regions.len() < 3,
        _ => topology.member_count == 1,
    }
}
