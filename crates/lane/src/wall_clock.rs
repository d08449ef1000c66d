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
//!
//! While the lane nodes' clocks do not agree, or none on another machine agrees, the clocks of *witnesses* are
//! sampled too, and each machine has one vote. See `journal/clock-witnesses.md`.

mod agreement;
mod witnesses;

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::DegradationCause::{UnconfirmedClock, WrongClock};
use lanecast_protocol::{
    ClockStamp, ClusterConfig, CommitTime, Degradation, Endpoint, NodeConfig, NodeId, Outbox, Role,
    Timestamp,
};

use self::agreement::{Vote, find_agreed_unix_ms, has_majority, is_within_tolerance};
use self::witnesses::select_witnesses;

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

struct Peer {
    /// The role that answers probes. It is `Lane` unless the peer is a witness.
    role: Role,
    /// The first peer that has the same host.
    machine: NodeId,
    has_local_host: bool,
    has_answered: bool,
    /// Oldest first. Each shows a later time than the next, because its reply was delayed less.
    samples: Vec<Sample>,
    probed_at: Option<ClockStamp>,
}

impl Peer {
    /// Returns the latest time that an unexpired sample shows.
    fn read_unix_ms(&self, now: ClockStamp) -> Option<u64> {
        self.samples.iter().find_map(|sample| sample.extrapolate_unix_ms(now))
    }

    fn has_recent_sample(&self, now: ClockStamp) -> bool {
        (self.samples.last()).is_some_and(|last| is_recent(last.requested_at, now, RENEWAL_AGE_MS))
    }

    fn is_remote_lane_node(&self) -> bool {
        self.role == Role::Lane && !self.has_local_host
    }
}

#[derive(Default)]
pub struct WallClock {
    /// This machine's clock, which the driver sets before each step.
    pub local_unix_ms: u64,
    /// The other lane nodes and, if there are any, the witnesses.
    peers: BTreeMap<NodeId, Peer>,
    /// Whether a lane node on another host is a member of a lane or has answered. Otherwise every node counts
    /// as a machine of its own.
    has_remote_lane_node: bool,
    /// Whether the lane nodes' clocks did not suffice at the last `update_time`.
    needs_witnesses: bool,
    /// Whether the machines, with the witnesses, then agreed. Only then does a witness confirm a time.
    has_witness_time: bool,
    /// The last agreed time, and when it was decided.
    last_time: Option<(ClockStamp, CommitTime)>,
    /// Since when the clocks have not agreed.
    unconfirmed_since: Option<Timestamp>,
    /// Whether that has lasted for `FAULT_DURATION_MIN`.
    is_unconfirmed: bool,
    /// Since when the clocks have not agreed, or none on another machine has agreed.
    unconfirmable_since: Option<Timestamp>,
    /// Since when that has been the case, or the local clock has differed from the agreed time.
    faulty_since: Option<Timestamp>,
    fault: Option<Degradation>,
}

impl WallClock {
    /// Takes the other lane nodes and the witnesses from a revision of the cluster file.
    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig) {
        let lane_peers = (config.nodes.iter())
            .filter(|peer| peer.roles.contains(&Role::Lane) && peer.id != node.id);
        let mut peers = Vec::from_iter(lane_peers.map(|peer| (peer, Role::Lane)));
        if !peers.is_empty() {
            peers.extend(select_witnesses(config, node));
        }
        let mut machines = BTreeMap::new();
        let peers = peers.into_iter().map(|(peer, role)| {
            let machine = *machines.entry(peer.get_host()).or_insert(peer.id);
            let has_local_host = peer.get_host() == node.get_host();
            let (has_answered, samples, probed_at) = (self.peers.remove(&peer.id))
                .map(|known| (known.has_answered, known.samples, known.probed_at))
                .unwrap_or_default();
            (peer.id, Peer { role, machine, has_local_host, has_answered, samples, probed_at })
        });
        self.peers = peers.collect();
        self.has_remote_lane_node = self.peers.iter().any(|(id, peer)| {
            peer.is_remote_lane_node()
                && (peer.has_answered || config.lanes.iter().any(|lane| lane.members.contains(id)))
        });
    }

    /// Returns whether `peer` shares this node's machine while a lane node does not. It then confirms no time.
    fn is_colocated(&self, peer: &Peer) -> bool {
        self.has_remote_lane_node && peer.has_local_host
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
        self.is_unconfirmed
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
        peer.has_answered = true;
        self.has_remote_lane_node |= peer.is_remote_lane_node();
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
                .any(|unix_ms| is_within_tolerance(unix_ms, time.to_unix_ms()))
    }

    /// Discards the samples from before `start` if a later one is ahead of the agreed time by more than a client's
    /// clock may be. After a short stop of the local clocks they are as early as those, and would outvote it.
    /// Returns whether any was discarded.
    pub fn discard_contradicted_samples(&mut self, start: Timestamp) -> bool {
        let Some((now, time)) = self.last_time.filter(|_| self.has_time()) else { return false };
        let is_contradicted = is_within_tolerance(time.to_unix_ms(), now.unix_ms)
            && self.iter_readings_since(start, now).any(|unix_ms| {
                unix_ms > time.to_unix_ms() + CLIENT_LEAD_MS_MAX
                    && is_within_tolerance(unix_ms, now.unix_ms)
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
        let peers = self.peers.values().filter(|peer| {
            !self.is_colocated(peer) && (peer.role == Role::Lane || self.has_witness_time)
        });
        let samples = peers.filter_map(|peer| peer.samples.last());
        (samples.filter(move |sample| sample.requested_at.time >= start))
            .filter_map(move |sample| sample.extrapolate_unix_ms(now))
    }

    /// Returns whether `node` has answered a message of this node from the last second.
    pub fn has_recent_sample(&self, now: Timestamp, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.has_recent_sample(self.build_stamp(now)))
    }

    /// Probes the peers that have a valid sample, however recent it is.
    pub fn send_confirmation_probes(&self, now: Timestamp, outbox: &mut Outbox) {
        let stamp = self.build_stamp(now);
        for (&node, peer) in &self.peers {
            if (peer.role == Role::Lane || self.needs_witnesses)
                && peer.read_unix_ms(stamp).is_some()
            {
                outbox.send_wall_clock_probe(Endpoint { node, role: peer.role }, stamp);
            }
        }
    }

    /// Probes the peers that have no recent sample.
    pub fn send_probes(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let stamp = self.build_stamp(now);
        for (&node, peer) in &mut self.peers {
            if (peer.role == Role::Lane || self.needs_witnesses)
                && !peer.has_recent_sample(stamp)
                && peer.probed_at.is_none_or(|start| !is_recent(start, stamp, PROBE_INTERVAL_MS))
            {
                peer.probed_at = Some(stamp);
                outbox.send_wall_clock_probe(Endpoint { node, role: peer.role }, stamp);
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
        let unix_ms = self.select_unix_ms(stamp, find_reported_ms);
        let time = unix_ms.and_then(CommitTime::from_unix_ms);
        self.last_time = time.map(|time| (stamp, time)).or(self.last_time);

        self.unconfirmed_since = time.is_none().then(|| self.unconfirmed_since.unwrap_or(now));
        self.is_unconfirmed = (self.unconfirmed_since)
            .is_some_and(|start| now.duration_since(start) >= FAULT_DURATION_MIN);
        let is_unconfirmable = !self.is_confirmed_since(Timestamp::default());
        let is_faulty = is_unconfirmable
            || unix_ms.is_some_and(|unix_ms| !is_within_tolerance(unix_ms, self.local_unix_ms));
        self.unconfirmable_since =
            is_unconfirmable.then(|| self.unconfirmable_since.unwrap_or(now));
        self.faulty_since = is_faulty.then(|| self.faulty_since.unwrap_or(now));
        let starts =
            [(UnconfirmedClock, self.unconfirmable_since), (WrongClock, self.faulty_since)];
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

    /// Returns the agreed time, and selects the clocks that decide it.
    fn select_unix_ms(
        &mut self,
        now: ClockStamp,
        find_reported_ms: impl Fn(NodeId) -> Option<u64>,
    ) -> Option<u64> {
        (self.needs_witnesses, self.has_witness_time) = (false, false);
        if self.peers.is_empty() {
            return Some(now.unix_ms);
        }
        let lane_peers = self.peers.iter().filter(|(_, peer)| peer.role == Role::Lane);
        let votes = Vec::from_iter(lane_peers.filter_map(|(&node, peer)| {
            let sample = peer.read_unix_ms(now).map(Vote::Sample);
            Some((node, peer, sample.or_else(|| find_reported_ms(node).map(Vote::Report))?))
        }));
        let lane_ms = find_agreed_unix_ms(now.unix_ms, votes.iter().map(|&(.., vote)| vote));

        // A node that is silent or overdue may have crashed, so the witnesses are asked before its sample expires.
        let recent_votes = votes.iter().map(|&(node, peer, vote)| match vote {
            Vote::Sample(unix_ms)
                if !peer.has_recent_sample(now) || find_reported_ms(node).is_none() =>
            {
                (node, peer, Vote::Report(unix_ms))
            }
            vote => (node, peer, vote),
        });
        let is_sufficient = lane_ms.is_some_and(|unix_ms| {
            let mut votes = recent_votes.clone();
            let all_votes = votes.clone().map(|(.., vote)| vote).chain([Vote::Sample(now.unix_ms)]);
            has_majority(unix_ms, all_votes)
                && votes.any(|(_, peer, vote)| {
                    !self.is_colocated(peer)
                        && matches!(vote, Vote::Sample(ms) if is_within_tolerance(ms, unix_ms))
                })
        });
        // Lane nodes that report, and of which none answers in time, are too far for this node to lead.
        let is_too_far =
            !votes.is_empty() && votes.iter().all(|(.., vote)| matches!(vote, Vote::Report(_)));
        if is_sufficient || is_too_far {
            return lane_ms;
        }

        let witnesses = self.peers.iter().filter(|(_, peer)| peer.role != Role::Lane);
        let witness_votes = witnesses.map(|(&node, peer)| {
            (node, peer, peer.read_unix_ms(now).map_or(Vote::Missing, Vote::Sample))
        });
        let mut machine_votes = BTreeMap::new();
        for (node, peer, vote) in recent_votes.chain(witness_votes) {
            if !self.is_colocated(peer) {
                let machine = if self.has_remote_lane_node { peer.machine } else { node };
                let machine_vote = machine_votes.entry(machine).or_insert(vote);
                *machine_vote = vote.select_better(*machine_vote);
            }
        }
        let witness_ms = find_agreed_unix_ms(now.unix_ms, machine_votes.values().copied());
        (self.needs_witnesses, self.has_witness_time) = (true, witness_ms.is_some());
        witness_ms.or(lane_ms)
    }
}
