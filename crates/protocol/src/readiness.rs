//! Decides from a role's status whether it is ready, so that another node may be restarted.

use std::time::Duration;

use crate::{
    DegradationCause, MemberStatus, ProcessStatus, ReplicaStatus, RoleStatus, Round, TransferStatus,
};

/// A member within this distance of the head can commit without a noticeable catch-up.
const MEMBER_LAG_MAX: Duration = Duration::from_millis(300);
const REPLICA_LAG_MAX: Duration = Duration::from_secs(1);
/// After this time without a new round, the head that a role knows is too old to measure its lag.
const SILENCE_MAX: Duration = Duration::from_secs(2);

/// Returns the duration of the rounds after `round` and through `head`.
pub fn compute_round_lag(round: Round, head: Round, round_duration: Duration) -> Duration {
    round_duration * u32::try_from(head.0.saturating_sub(round.0)).unwrap_or(u32::MAX)
}

impl MemberStatus {
    pub fn is_disk_unproven(&self) -> bool {
        self.membership.voter_status == crate::VoterStatus::Unproven
    }
}

impl RoleStatus {
    /// Describes what the role has not received for too long, if it is cut off or the order is stalled.
    pub fn describe_silence(
        &self,
        process: &ProcessStatus,
        round_duration: Duration,
    ) -> Option<String> {
        let silence = match self {
            // A root computes its summaries, and receives none.
            RoleStatus::Aggregator(root) if !root.closed_rounds.is_empty() => {
                compute_round_lag(root.head.round, root.clock_round, round_duration)
            }
            RoleStatus::Relay(_) => return None,
            // Release 0.4.0 does not probe the cluster, and reports its uptime.
            RoleStatus::Http(_) if process.silence_us == process.load.uptime_us => return None,
            _ => Duration::from_micros(process.silence_us),
        };
        let alternative =
            if let RoleStatus::Gateway(_) = self { ", or no replica's results," } else { "" };
        (silence > SILENCE_MAX).then(|| {
            format!("no new round of the order{alternative} has arrived for {silence:.1?}")
        })
    }
}

/// Returns one reason why the role is not ready, if there is any.
pub fn check_readiness(
    status: &RoleStatus,
    process: &ProcessStatus,
    round_duration: Duration,
) -> Result<(), String> {
    match status {
        _ if process.is_stopping => Err("the node is stopping".to_owned()),
        RoleStatus::Replica(replica) if replica.halt_reason.is_some() => {
            Err("the replica has halted".to_owned())
        }
        RoleStatus::Lane(members) if members.iter().any(MemberStatus::is_disk_unproven) => {
            Err("no proof that the disk was not rolled back, as after a reboot; start all other \
             members, or run `lanecast node confirm-disk`"
                .to_owned())
        }
        _ if let Some(reason) = status.describe_silence(process, round_duration) => Err(reason),
        RoleStatus::Lane(members) => members.iter().try_for_each(|member| {
            (check_member_readiness(member, round_duration))
                .map_err(|reason| format!("in lane {}, {reason}", member.lane))
        }),
        RoleStatus::Gateway(gateway) if gateway.leaderless_lane_count > 0 => {
            Err(format!("no leader is known for {} lanes", gateway.leaderless_lane_count))
        }
        RoleStatus::Gateway(gateway) => check_head(gateway.head.round),
        RoleStatus::Aggregator(aggregator) => check_head(aggregator.head.round),
        RoleStatus::Replica(replica) => check_replica(replica, round_duration),
        _ => Ok(()),
    }
}

fn check_member_readiness(member: &MemberStatus, round_duration: Duration) -> Result<(), String> {
    let progress = member.measurements;
    let lag = compute_round_lag(progress.synced_round, progress.head_round, round_duration);
    let degradation = progress.node_health.degradation;
    if !member.is_voter {
        Err("the member does not vote".to_owned())
    } else if let Some(percent) = member.id_copy_percent {
        Err(format!("the member has copied {percent}% of the IDs"))
    } else if degradation.is_some_and(|fault| fault.cause == DegradationCause::UnconfirmedClock) {
        Err("no other machine's wall clock confirms the time; correct the clocks, or start a lane \
             node, gateway, aggregator or replica on another machine"
            .to_owned())
    } else if member.leader.is_none() || progress.is_leader_suspected {
        Err("the member has no leader".to_owned())
    } else if lag > MEMBER_LAG_MAX {
        Err(format!("the member's disk is {lag:.1?} behind the head"))
    } else {
        check_head(progress.head_round)
    }
}

fn check_replica(replica: &ReplicaStatus, round_duration: Duration) -> Result<(), String> {
    let lag = compute_round_lag(replica.applied.round, replica.head_round, round_duration);
    let block_count = replica.snapshots.missing_result_block_count;
    let is_waiting = replica.snapshots.transfer == Some(TransferStatus::WaitingForOffer);
    if is_waiting && replica.snapshots.is_withholding_results && lag <= REPLICA_LAG_MAX {
        Err("the replica is an unconfirmed copy, and has found no log, archive or confirmed \
             snapshot from which to compute its own state; start the other replicas, or remove \
             the lost ones"
            .to_owned())
    } else if replica.snapshots.transfer.is_some() {
        Err("the replica is fetching a snapshot or replaying the archive".to_owned())
    } else if lag > REPLICA_LAG_MAX {
        Err(format!("the replica is {lag:.1?} behind the head"))
    } else if replica.snapshots.is_withholding_results {
        Err("the replica withholds results, because no other replica confirms them".to_owned())
    } else if block_count > 0 {
        Err(format!("the replica lacks {block_count} blocks of results"))
    } else if replica.snapshots.is_rebuilding_statements {
        Err("the replica has statements to copy or rebuild".to_owned())
    } else {
        check_head(replica.head_round)
    }
}

fn check_head(round: Round) -> Result<(), String> {
    if round > Round(0) { Ok(()) } else { Err("the head of the order is not known".to_owned()) }
}
