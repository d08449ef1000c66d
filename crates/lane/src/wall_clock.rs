//! The time that a leader writes into its batches, taken from the lane nodes' wall clocks that agree now.
//!
//! A sample is a peer's wall clock together with the echo of a [`ClockStamp`] of this node. The peer read
//! its clock after that stamp, so the stamp bounds the sample's age whatever delayed the messages. Health
//! reports carry the samples, and only a peer without a recent one is probed.
//!
//! Ages are measured on both local clocks, and the greater one counts. A pause, a suspension or a step
//! therefore expires the samples, and nothing has to tell these causes apart. See
//! `journal/clock-agreement.md`.
//!
//! A stop of both clocks expires nothing. Each transaction therefore needs a reading of another machine's clock
//! from after its submission: its client's, or a peer's. See `journal/client-clock.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::DegradationCause::{UnconfirmedClock, WrongClock};
use lanecast_protocol::{
    ClockStamp, ClusterConfig, CommitTime, Degradation, Endpoint, LaneMessage, NodeConfig, NodeId,
    Outbox, Role, Timestamp,
};

/// Clocks agree within this difference, and a sample expires at this age.
pub const TOLERANCE_MS: u64 = 2000;
/// A client's clock confirms a time that is at most this far behind it.
const CLIENT_LEAD_MS_MAX: u64 = TOLERANCE_MS / 2;
/// A peer is probed once its newest sample is this old. Timely health reports renew it earlier.
const RENEWAL_AGE_MS: u64 = TOLERANCE_MS / 2;
const PROBE_INTERVAL_MS: u64 = 250;
/// A fault is reported, and a leader without a time transfers its lanes, once the fault has lasted this
/// long. The probes after a start, a pause or a step are answered earlier.
const FAULT_DURATION_MIN: Duration = Duration::from_millis(500);

/// Returns the time from `start` to `end` on the local clock that has advanced further.
fn measure_elapsed_ms(start: ClockStamp, end: ClockStamp) -> u64 {
    let monotonic_ms = end.time.duration_since(start.time).as_millis() as u64;
    monotonic_ms.max(end.unix_ms.saturating_sub(start.unix_ms))
}

/// Returns whether `stamp` is at most `age_ms_max` old, and neither clock has since stepped back past it.
fn is_recent(stamp: ClockStamp, now: ClockStamp, age_ms_max: u64) -> bool {
    stamp.time <= now.time
        && stamp.unix_ms <= now.unix_ms
        && measure_elapsed_ms(stamp, now) <= age_ms_max
}

struct Sample {
    requested_at: ClockStamp,
    received_at: ClockStamp,
    /// The peer's clock at `received_at`, or earlier if the reply was delayed.
    unix_ms: u64,
}

impl Sample {
    /// Returns `None` if the sample has expired.
    fn extrapolate_unix_ms(&self, now: ClockStamp) -> Option<u64> {
        is_recent(self.requested_at, now, TOLERANCE_MS)
            .then(|| self.unix_ms.saturating_add(measure_elapsed_ms(self.received_at, now)))
    }
}

#[derive(Default)]
struct Peer {
    /// Oldest first. Each shows a later time than the next, because its reply was delayed less.
    samples: Vec<Sample>,
    probed_at: Option<ClockStamp>,
    /// Whether it shares this node's machine while another lane node does not. It then confirms no time.
    is_colocated: bool,
}

#[derive(Default)]
pub struct WallClock {
    /// This machine's clock, which the driver sets before each step.
    pub local_unix_ms: u64,
    /// The other lane nodes.
    peers: BTreeMap<NodeId, Peer>,
    /// The last agreed time, and when it was decided.
    last_time: Option<(ClockStamp, CommitTime)>,
    /// Since when the clocks have not agreed.
    unconfirmed_since: Option<Timestamp>,
    /// Since when the clocks have not agreed, or the local clock has differed from their time.
    faulty_since: Option<Timestamp>,
    fault: Option<Degradation>,
}

impl WallClock {
    /// Takes the other lane nodes from a revision of the cluster file.
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let peers = (config.nodes.iter())
            .filter(|peer| peer.roles.contains(&Role::Lane) && peer.id != node.id);
        let has_remote_peer = peers.clone().any(|peer| peer.get_host() != node.get_host());
        let peers = peers.map(|peer| {
            let is_colocated = has_remote_peer && peer.get_host() == node.get_host();
            (peer.id, Peer { is_colocated, ..self.peers.remove(&peer.id).unwrap_or_default() })
        });
        self.peers = peers.collect();
    }

    pub fn build_stamp(&self, now: Timestamp) -> ClockStamp {
        ClockStamp { time: now, unix_ms: self.local_unix_ms }
    }

    /// Returns whether the clocks agreed at the last `update_time`.
    pub fn has_time(&self) -> bool {
        self.unconfirmed_since.is_none() && self.last_time.is_some()
    }

    /// Returns the time at the last `update_time` at which the clocks agreed. Each admission follows such
    /// an update, so this time is valid for an open batch even if the agreement has ended since.
    pub fn get_last_time(&self) -> Option<CommitTime> {
        self.last_time.map(|(_, time)| time)
    }

    /// Returns the fault that has lasted for `FAULT_DURATION_MIN`, if any.
    pub fn get_fault(&self) -> Option<Degradation> {
        self.fault
    }

    /// Returns whether the clocks have not agreed for `FAULT_DURATION_MIN`.
    pub fn is_unconfirmed(&self) -> bool {
        self.fault.is_some_and(|fault| fault.cause == UnconfirmedClock)
    }

    /// Records that the clock of `source` showed `unix_ms` after `requested_at`, at least about
    /// `one_way_delay` ago.
    pub fn record_sample(
        &mut self,
        now: Timestamp,
        source: NodeId,
        requested_at: ClockStamp,
        unix_ms: u64,
        one_way_delay: Duration,
    ) {
        let now = self.build_stamp(now);
        let peer = self.peers.get_mut(&source);
        let Some(peer) = peer.filter(|_| is_recent(requested_at, now, TOLERANCE_MS)) else {
            return;
        };
        let unix_ms_max = unix_ms.saturating_add(measure_elapsed_ms(requested_at, now));
        let unix_ms = unix_ms.saturating_add(one_way_delay.as_millis() as u64).min(unix_ms_max);
        // An older sample above `unix_ms_max` is from before a step.
        peer.samples.retain(|sample| {
            let old_unix_ms = sample.extrapolate_unix_ms(now);
            old_unix_ms.is_some_and(|old_ms| unix_ms < old_ms && old_ms <= unix_ms_max)
        });
        peer.samples.push(Sample { requested_at, received_at: now, unix_ms });
    }

    /// Returns whether transactions may get the last agreed time without a peer's confirmation. `client_unix_ms` is
    /// the latest reading of their clients' clocks, if each has one from after its submission.
    pub fn is_confirmed_by_clients(&self, client_unix_ms: Option<u64>) -> bool {
        let is_confirmed = (client_unix_ms.zip(self.get_last_time()))
            .is_some_and(|(unix_ms, time)| unix_ms <= time.to_unix_ms() + CLIENT_LEAD_MS_MAX);
        is_confirmed || self.peers.is_empty()
    }

    /// Returns whether the clocks agreed at the last `update_time`, and a sample that was requested at or
    /// after `start` agrees too. No stop of the local clocks before `start` has then made the time early.
    pub fn is_confirmed_since(&self, start: Timestamp) -> bool {
        let Some((now, time)) = self.last_time.filter(|_| self.has_time()) else { return false };
        self.peers.is_empty()
            || (self.iter_readings_since(start, now))
                .any(|unix_ms| unix_ms.abs_diff(time.to_unix_ms()) <= TOLERANCE_MS)
    }

    /// Discards the samples from before `start` if a later one is ahead of the agreed time by more than a client's
    /// clock may be. After a short stop of the local clocks they are as early as those, and would outvote it.
    /// Returns whether any was discarded.
    pub fn discard_contradicted_samples(&mut self, start: Timestamp) -> bool {
        let Some((now, time)) = self.last_time.filter(|_| self.has_time()) else { return false };
        let is_contradicted = self.iter_readings_since(start, now).any(|unix_ms| {
            unix_ms > time.to_unix_ms() + CLIENT_LEAD_MS_MAX
                && unix_ms.abs_diff(now.unix_ms) <= TOLERANCE_MS
        });
        let mut has_discarded = false;
        for peer in self.peers.values_mut().filter(|_| is_contradicted) {
            let sample_count = peer.samples.len();
            peer.samples.retain(|sample| sample.requested_at.time >= start);
            has_discarded |= peer.samples.len() < sample_count;
        }
        has_discarded
    }

    /// Returns the clock of each other machine that has a sample which was requested at or after `start`.
    fn iter_readings_since(&self, start: Timestamp, now: ClockStamp) -> impl Iterator<Item = u64> {
        let peers = self.peers.values().filter(|peer| !peer.is_colocated);
        let samples = peers.filter_map(|peer| peer.samples.last());
        (samples.filter(move |sample| sample.requested_at.time >= start))
            .filter_map(move |sample| sample.extrapolate_unix_ms(now))
    }

    /// Returns whether `node` has answered a message of this node from the last second.
    pub fn has_recent_sample(&self, now: Timestamp, node: NodeId) -> bool {
        let sample = self.peers.get(&node).and_then(|peer| peer.samples.last());
        sample.is_some_and(|sample| {
            is_recent(sample.requested_at, self.build_stamp(now), RENEWAL_AGE_MS)
        })
    }

    /// Probes the peers that have a valid sample, however recent it is.
    pub fn send_confirmation_probes(&self, now: Timestamp, outbox: &mut Outbox) {
        let stamp = self.build_stamp(now);
        for (&node, peer) in &self.peers {
            if peer.samples.last().is_some_and(|sample| sample.extrapolate_unix_ms(stamp).is_some())
            {
                let destination = Endpoint { node, role: Role::Lane };
                outbox.send_message(destination, LaneMessage::WallClockProbe(stamp));
            }
        }
    }

    /// Probes the peers that have no recent sample.
    pub fn send_probes(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let stamp = self.build_stamp(now);
        for (&node, peer) in &mut self.peers {
            let requested_at = peer.samples.last().map(|sample| sample.requested_at);
            if requested_at.is_none_or(|start| !is_recent(start, stamp, RENEWAL_AGE_MS))
                && peer.probed_at.is_none_or(|start| !is_recent(start, stamp, PROBE_INTERVAL_MS))
            {
                peer.probed_at = Some(stamp);
                let destination = Endpoint { node, role: Role::Lane };
                outbox.send_message(destination, LaneMessage::WallClockProbe(stamp));
            }
        }
    }

    /// Decides whether the clocks agree at `now`. `find_reported_ms` returns the wall clock in the last
    /// report of a peer that is not silent.
    pub fn update_time(
        &mut self,
        now: Timestamp,
        find_reported_ms: impl Fn(NodeId) -> Option<u64>,
    ) {
        let stamp = self.build_stamp(now);
        let unix_ms = self.find_agreed_unix_ms(stamp, find_reported_ms);
        let time = unix_ms.and_then(CommitTime::from_unix_ms);
        self.last_time = time.map(|time| (stamp, time)).or(self.last_time);

        let is_faulty =
            time.is_none_or(|time| time.to_unix_ms().abs_diff(self.local_unix_ms) > TOLERANCE_MS);
        self.unconfirmed_since = time.is_none().then(|| self.unconfirmed_since.unwrap_or(now));
        self.faulty_since = is_faulty.then(|| self.faulty_since.unwrap_or(now));
        let starts = [(UnconfirmedClock, self.unconfirmed_since), (WrongClock, self.faulty_since)];
        let fault = starts.into_iter().find_map(|(cause, start)| {
            let duration = now.duration_since(start?);
            let duration_ms = duration.as_millis() as u64;
            let fault = Degradation { cause, duration_ms, remaining_hold_off_ms: 0 };
            (duration >= FAULT_DURATION_MIN).then_some(fault)
        });
        let previous_cause = std::mem::replace(&mut self.fault, fault).map(|fault| fault.cause);
        match fault.map(|fault| fault.cause) {
            cause if cause == previous_cause => {}
            Some(cause) => {
                tracing::warn!(%cause, self.local_unix_ms, agreed_unix_ms = unix_ms, "clock fault")
            }
            None => tracing::info!("clock fault ended"),
        }
    }

    /// Returns the median, or the local clock if that agrees with it and is later: a delayed reply makes a
    /// sample early. Requires that most clocks agree with the median, and two unless there is no peer.
    fn find_agreed_unix_ms(
        &self,
        now: ClockStamp,
        find_reported_ms: impl Fn(NodeId) -> Option<u64>,
    ) -> Option<u64> {
        let (mut sampled, mut reported) = (vec![now.unix_ms], Vec::new());
        for (&node, peer) in &self.peers {
            match peer.samples.iter().find_map(|sample| sample.extrapolate_unix_ms(now)) {
                Some(unix_ms) => sampled.push(unix_ms),
                None => reported.extend(find_reported_ms(node)),
            }
        }
        let median_index = sampled.len() / 2;
        let median_ms = *sampled.select_nth_unstable(median_index).1;
        let agrees = |unix_ms: &&u64| unix_ms.abs_diff(median_ms) <= TOLERANCE_MS;
        let agreeing_count = sampled.iter().filter(agrees).count();
        // A report of unknown age confirms nothing. It counts against the median, so that after a step of
        // one region's clocks the first replies, which are from that region, are no majority.
        let differing_count =
            sampled.iter().chain(&reported).filter(|unix_ms| !agrees(unix_ms)).count();
        let is_agreed =
            agreeing_count > differing_count && (agreeing_count >= 2 || self.peers.is_empty());
        let local_ms = Some(&now.unix_ms).filter(agrees);
        is_agreed.then(|| local_ms.map_or(median_ms, |&local_ms| local_ms.max(median_ms)))
    }
}
