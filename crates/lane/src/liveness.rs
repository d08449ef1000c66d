//! The timers of one member. They decide when to act; no safety rule depends on them.

use std::time::Duration;

use lanecast_protocol::{ClusterConfig, FailureDetector, LogIndex, NodeId, Term, Timestamp};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::consensus::{Member, MemberOutput};

/// A member without a leader starts a pre-vote after one to two times this delay.
const ELECTION_DELAY: Duration = Duration::from_millis(200);
/// At start-up, the other members leave this long to the preferred leader.
const STARTUP_ELECTION_DELAY: Duration = Duration::from_millis(800);
/// A follower that syncs nothing for this long is probed.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// A leader resigns when its own disk, or a majority, has synced nothing for this long.
const RESIGNATION_TIMEOUT: Duration = Duration::from_millis(800);
/// A follower is healthy while it has synced what was appended this long ago.
const HEALTHY_LAG: Duration = Duration::from_millis(300);
/// Leadership returns to the preferred leader once that has been healthy for this long.
const RETURN_DELAY: Duration = Duration::from_secs(3);

/// When one member's synced index last advanced, as its leader sees it.
struct SyncWatch {
    node: NodeId,
    synced_index: LogIndex,
    advanced_at: Timestamp,
    probed_at: Timestamp,
    healthy_since: Timestamp,
}

pub struct Liveness {
    detector: FailureDetector,
    /// The term whose leader `detector` watches.
    watched_term: Term,
    /// The term for which `election_time` was drawn.
    election_term: Term,
    election_time: Option<Timestamp>,
    /// One per member while this member leads.
    sync_watches: Vec<SyncWatch>,
    healthy_lag_count: u64,
}

impl Liveness {
    pub fn new(config: &ClusterConfig, member: &Member, now: Timestamp) -> Liveness {
        let is_preferred = member.get_members()[0] == member.get_node();
        Liveness {
            detector: FailureDetector::new(config.get_failure_timeout(), now),
            watched_term: Term::default(),
            election_term: member.get_term(),
            election_time: Some(if is_preferred { now } else { now + STARTUP_ELECTION_DELAY }),
            sync_watches: Vec::new(),
            healthy_lag_count: HEALTHY_LAG.as_millis() as u64 / config.settings.round_ms,
        }
    }

    /// Records a heartbeat or append from the owner of `term`, whether or not it is still current.
    pub fn record_leader_contact(&mut self, now: Timestamp, term: Term) {
        if term == self.watched_term {
            self.detector.record_contact(now);
        } else if term > self.watched_term {
            self.watched_term = term;
            self.detector.restart_timeout(now);
        }
    }

    /// Restarts all timeouts after this process was paused: what it missed is in its sockets.
    pub fn restart_timeouts(&mut self, now: Timestamp) {
        self.detector.restart_timeout(now);
        self.sync_watches.iter_mut().for_each(|watch| watch.advanced_at = now);
    }

    pub fn handle_elected(&mut self, now: Timestamp, member: &Member) {
        let watches = member.get_members().iter().map(|&node| SyncWatch {
            node,
            synced_index: LogIndex(0),
            advanced_at: now,
            probed_at: now,
            healthy_since: now,
        });
        self.sync_watches = watches.collect();
    }

    pub fn handle_tick(
        &mut self,
        now: Timestamp,
        random: &mut Xoshiro256PlusPlus,
        member: &mut Member,
        output: &mut MemberOutput,
    ) {
        if member.is_leader() {
            self.supervise_leadership(now, member, output);
        } else if self.detector.is_suspected(now) {
            member.suspect_leader(output);
        }
        if !member.is_leaderless() {
            self.election_time = None;
            return;
        }
        // A new term means that an election is under way, so it gets a full delay to finish.
        let has_new_term = self.election_term != member.get_term();
        let is_due = !has_new_term && self.election_time.is_some_and(|time| now >= time);
        if is_due {
            member.start_pre_vote(output);
        }
        if is_due || has_new_term || self.election_time.is_none() {
            let delay = ELECTION_DELAY.max(self.detector.get_timeout());
            self.election_term = member.get_term();
            self.election_time = Some(now + delay + ELECTION_DELAY.mul_f64(random.random()));
        }
    }

    fn supervise_leadership(
        &mut self,
        now: Timestamp,
        member: &mut Member,
        output: &mut MemberOutput,
    ) {
        let (lane, node) = (member.get_lane(), member.get_node());
        let last_index = member.get_log().get_last().id.index;
        let mut syncing_count = 0;
        let mut is_own_disk_stalled = false;
        for watch in &mut self.sync_watches {
            let follower = member.get_followers().iter().find(|other| other.node == watch.node);
            let own_index = member.get_log().get_synced_index();
            let synced_index = follower.map_or(own_index, |follower| follower.synced_index);
            if synced_index > watch.synced_index || synced_index == last_index {
                (watch.synced_index, watch.advanced_at) = (synced_index, now);
            }
            if synced_index.0 + self.healthy_lag_count < last_index.0 {
                watch.healthy_since = now;
            }
            if now.duration_since(watch.advanced_at.max(watch.probed_at)) >= PROBE_INTERVAL {
                watch.probed_at = now;
                member.probe_follower(watch.node, output);
            }
            let is_syncing = now.duration_since(watch.advanced_at) < RESIGNATION_TIMEOUT;
            syncing_count += usize::from(is_syncing);
            is_own_disk_stalled |= watch.node == node && !is_syncing;
        }

        let preferred = &self.sync_watches[0];
        if is_own_disk_stalled || syncing_count <= self.sync_watches.len() / 2 {
            let reason = if is_own_disk_stalled { "disk_stalled" } else { "no_majority" };
            tracing::warn!(%lane, term = %member.get_term(), reason, "leader resigned");
            member.resign_leadership();
        } else if preferred.node != node
            && now.duration_since(preferred.healthy_since) >= RETURN_DELAY
        {
            tracing::info!(%lane, successor = %preferred.node, "leadership transferred");
            member.transfer_leadership(preferred.node, output);
        }
    }
}
