//! Grants the gateways credit for the lanes that this node leads. See `docs/limits.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{GatewayMessage, LogIndex, Outbox, Round, Timestamp};

use super::LaneHost;
use crate::commit_window::PROBE_PERIOD;
use crate::consensus::Member;
use crate::credit_account::{CreditAccount, CreditContext, LaneTick};

/// A new leader inherits the highest rate of this many periods, since its predecessor has usually slowed down.
const INHERITED_PERIOD_COUNT: usize = 6;
const INHERITED_PERIOD: Duration = Duration::from_millis(250);

/// Returns the record bytes per second of the last committed entries, as far as they are cached.
fn measure_inherited_rate(member: &Member, round_duration: Duration) -> f64 {
    let log = member.get_log();
    let entries = log.iter_after(LogIndex(0)).rev();
    let round_count = INHERITED_PERIOD.div_duration_f64(round_duration).ceil() as u64;
    let (mut byte_counts, last_round) = ([0; INHERITED_PERIOD_COUNT], log.get_last().round.0);
    for entry in entries.skip_while(|entry| entry.index > log.get_commit_index()) {
        let period_index = (last_round - entry.round.0) / round_count;
        let Some(byte_count) = byte_counts.get_mut(period_index as usize) else { break };
        *byte_count += entry.batch.get_record_bytes();
    }
    let byte_count = byte_counts.into_iter().max().unwrap_or_default();
    byte_count as f64 / (round_count as f64 * round_duration.as_secs_f64())
}

/// Returns one bit for each follower of `member`. Nodes whose IDs differ by 64 share one.
fn compute_follower_mask(member: &Member) -> u64 {
    let followers = member.get_followers().iter();
    followers.fold(0, |mask, follower| mask | 1u64.rotate_left(follower.node.0.into()))
}

impl LaneHost {
    /// Opens the account of each lane that this node has begun to lead, and counts its lanes.
    pub(super) fn open_credit_accounts(&mut self, now: Timestamp) {
        let round_duration = self.context.config.get_round_duration();
        self.led_lane_count = 0;
        for lane in &mut self.lanes {
            let Some(admission) = lane.get_admission() else { continue };
            self.led_lane_count += 1;
            if admission.credit.is_none() {
                let log = lane.get_member().get_log();
                let entries = log.iter_after(log.get_commit_index());
                let byte_count = entries.map(|entry| entry.batch.get_record_bytes()).sum();
                let rate = measure_inherited_rate(lane.get_member(), round_duration);
                lane.get_admission().expect("this member leads").credit =
                    Some(CreditAccount::new(now, rate, byte_count));
            }
        }
    }

    /// Call it once per tick, after the open batches have been appended.
    pub(super) fn update_credit(&mut self, now: Timestamp, ended_round: Round) {
        self.open_credit_accounts(now);
        let round_us = self.context.config.get_round_duration().as_micros();
        let probe_index = (u128::from(ended_round.0) * round_us / PROBE_PERIOD.as_micros()) as u64;
        let mut shared_rates = BTreeMap::<u64, [f64; 2]>::new();
        let mut has_other_traffic = self.feeds.is_sending_backlog(now);
        for lane in &mut self.lanes {
            let key = compute_follower_mask(lane.get_member());
            if let Some(account) = lane.get_admission().and_then(|state| state.credit.as_ref()) {
                has_other_traffic |= account.is_new(now);
                let sums = shared_rates.entry(key).or_default().iter_mut();
                sums.zip(account.get_saturated_rates()).for_each(|(sum, rate)| *sum += rate);
            }
        }
        for lane in &mut self.lanes {
            let Some(&shared_rates) = shared_rates.get(&compute_follower_mask(lane.get_member()))
            else {
                continue;
            };
            let (log, followers) = (lane.get_member().get_log(), lane.get_member().get_followers());
            let peers = &self.context.peers;
            let nodes = followers.iter().map(|follower| follower.node);
            let nodes = nodes.filter(|&node| peers.find_live_report(node).is_some());
            let reply_queues = nodes.clone().filter_map(|node| peers.find_reply_queue(node));
            let latenesses = nodes.map(|node| peers.get_round_trip_lateness(node));
            let tick = LaneTick {
                is_fleet_late: peers.is_fleet_late(),
                connection_lateness: latenesses.min().unwrap_or_default(),
                reply_queue: reply_queues.min().unwrap_or_default(),
                last_index: log.get_last().id.index,
                commit_index: log.get_commit_index(),
                interval: self.context.ticks.get_interval(),
                has_other_traffic,
                shared_rates,
                probe_index,
            };
            if let Some(account) = lane.get_admission().and_then(|state| state.credit.as_mut()) {
                account.record_tick(now, tick, |node| {
                    self.gateways.find_forward_queue(node).unwrap_or_default()
                });
            }
        }
    }

    /// Sends its credit to each gateway whose admission results have just left. It counts a request until it has them.
    pub(super) fn send_credit(&mut self, outbox: &mut Outbox) {
        let context = CreditContext {
            lane_count: self.led_lane_count.max(1),
            local_gateway_count: self.gateways.count_local_gateways(),
            round_duration: self.context.config.get_round_duration(),
        };
        self.gateways.renew_credit(|gateway| {
            let (mut lanes, mut is_any_low) = (Vec::new(), false);
            for lane in &mut self.lanes {
                let lane_id = lane.get_member().get_lane();
                let Some(admission) = lane.get_admission() else { continue };
                let Some(account) = &admission.credit else { continue };
                let (credit, is_low) = account.compute_credit(
                    (lane_id, admission.get_term()),
                    gateway.node,
                    admission.count_free_bytes(),
                    context,
                );
                lanes.push(credit);
                is_any_low |= is_low;
            }
            if !lanes.is_empty() {
                outbox.send_message(gateway, GatewayMessage::Credit { lanes });
            }
            is_any_low
        });
    }
}
