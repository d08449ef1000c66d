//! Finds the gaps in this node's monotonic clock, and their cause. The monotonic clocks of other
//! machines advance during a pause of this process, and do not during a step of its clock.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_protocol::{NodeId, Timestamp};

/// The shortest time between two ticks that is a gap.
pub const GAP_MIN: Duration = Duration::from_secs(1);
/// Two clocks agree if they have advanced equally within this time.
const TOLERANCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapCause {
    ClockStep,
    Pause,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SampleKind {
    /// A peer's probe. It may have been queued during a pause, so it proves no step.
    Probe,
    /// The reply to a probe of this node.
    Reply,
}

#[derive(Clone, Copy)]
pub struct ClockSample {
    /// When this node sent its probe, or received the peer's.
    pub local_time: Timestamp,
    pub peer_time: Timestamp,
}

#[derive(Default)]
pub struct GapDetector {
    last_tick: Option<Timestamp>,
    /// The end of the last gap since `reset_baselines`.
    gap_end: Option<Timestamp>,
    /// Each source's last sample, and its baseline: the last one before `reset_baselines`.
    samples: BTreeMap<(NodeId, SampleKind), (ClockSample, Option<ClockSample>)>,
}

impl GapDetector {
    /// Returns the time since the previous tick.
    pub fn record_tick(&mut self, now: Timestamp) -> Duration {
        let elapsed = now.duration_since(self.last_tick.replace(now).unwrap_or(now));
        if elapsed >= GAP_MIN {
            self.gap_end = Some(now);
        }
        elapsed
    }

    pub fn record_sample(&mut self, peer: NodeId, kind: SampleKind, sample: ClockSample) {
        let (last_sample, baseline) = self.samples.entry((peer, kind)).or_insert((sample, None));
        *last_sample = sample;
        // The peer's machine has rebooted.
        baseline.take_if(|baseline| sample.peer_time < baseline.peer_time);
    }

    /// Discards the gaps so far, and the samples of silent peers.
    pub fn reset_baselines(&mut self, now: Timestamp) {
        self.gap_end = None;
        self.samples.retain(|_, (sample, baseline)| {
            *baseline = Some(*sample);
            now.duration_since(sample.local_time) <= TOLERANCE
        });
    }

    pub fn has_gap(&self) -> bool {
        self.gap_end.is_some()
    }

    /// Returns whether a reply from `peer` can show the cause of a gap.
    pub fn has_baseline(&self, peer: NodeId) -> bool {
        self.samples.get(&(peer, SampleKind::Reply)).is_some_and(|(_, baseline)| baseline.is_some())
    }

    /// One peer that confirms a pause prevails: the clock of another may have been stopped.
    pub fn find_cause(&self) -> Option<GapCause> {
        let gap_end = self.gap_end?;
        let causes = self.samples.iter().filter_map(|(&(_, kind), &(sample, baseline))| {
            let baseline = baseline.filter(|_| sample.local_time >= gap_end)?;
            let is_pause = sample.peer_time.duration_since(baseline.peer_time) + TOLERANCE
                >= sample.local_time.duration_since(baseline.local_time);
            match is_pause {
                true => Some(GapCause::Pause),
                false => (kind == SampleKind::Reply).then_some(GapCause::ClockStep),
            }
        });
        causes.max()
    }
}
