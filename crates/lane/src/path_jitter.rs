//! The part of a varying delay that is no queue. See `journal/bugs/varying-delay-taken-for-queue.md`.
//!
//! A bottleneck with a queue delivers at its capacity, however little is sent. If a delay persists while the rate
//! falls well below one that has just been delivered, the controller's reductions have caused that fall, and
//! further ones cannot shorten the delay. The controller then tolerates the recent peak of the delay.

/// An excess delay is no queue once the rate has been below this share of the proven one, and the integral of the
/// difference (a CUSUM) has reached this. A brief dip is noise of the capacity.
const RATE_SHARE_MAX: f64 = 0.64;
const DEFICIT_MAX_S: f64 = 0.03;
/// A partial rate falls more slowly, and has the troughs as further evidence.
pub const PARTIAL_RATE_SHARE_MAX: f64 = 0.72;
/// An episode ends after this time without an excess delay. The capacity may have changed before the next one.
const EPISODE_TIMEOUT_S: f64 = 3.0;
/// A delay below this share of the peak is a trough.
const TROUGH_SHARE: f64 = 0.7;
/// The tolerated delay allows for a higher peak than the last. An earlier queue may have caused that one, so the
/// current delay limits it.
const PEAK_FACTOR: f64 = 1.2;
const CURRENT_FACTOR_MAX: f64 = 1.5;
/// The time constants of the decay of the peak delay, and of everything else.
const PEAK_PERIOD_S: f64 = 4.0;
const MEMORY_PERIOD_S: f64 = 20.0;
/// A queue may have filled the tolerated delay if there has been no trough for this long. An excess then lowers it
/// with this time constant.
const FILLED_TIME_S: f64 = 1.5;
/// A longer delay counts as a queue whatever its cause, because attempts time out after 2 s.
pub const PATH_DELAY_MAX_S: f64 = 0.8;

#[derive(Clone, Copy)]
pub struct JitterSample {
    /// The time since the previous sample, without stalls.
    pub step_s: f64,
    pub delay_s: f64,
    /// Whether the controller reduces the rate for this delay.
    pub is_excess: bool,
    /// The delivered bytes per second: the recent mean, and the latest measurement.
    pub rates: [f64; 2],
    /// Whether they are only a part of what passes the bottleneck. A queue of the others then looks like a longer
    /// path, so only a delay with troughs is tolerated.
    pub is_partial: bool,
    /// False if the controller has other evidence of a queue.
    pub may_be_path: bool,
}

/// What has been measured since an excess delay began to recur.
#[derive(Default)]
struct Episode {
    highest_rate: f64,
    highest_delay_s: f64,
    /// The highest rate since the tolerated delay was set, reduced in proportion to each rise of `highest_delay_s`.
    proven_rate: f64,
    deficit_s: f64,
    time_without_excess_s: f64,
    has_trough: bool,
}

#[derive(Default)]
pub struct PathJitter {
    tolerated_delay_s: f64,
    peak_delay_s: f64,
    time_without_trough_s: f64,
    episode: Episode,
}

impl PathJitter {
    /// Returns the longest delay that is no queue, or zero.
    pub fn get_tolerated_delay_s(&self) -> f64 {
        self.tolerated_delay_s
    }

    /// Forgets the rates, after a change of the capacity.
    pub fn end_episode(&mut self) {
        self.episode = Episode::default();
    }

    /// Returns the episode's highest rate, if `sample` shows that its excess delay is no queue.
    pub fn record_sample(&mut self, sample: JitterSample) -> Option<f64> {
        let JitterSample { step_s, delay_s, is_excess, rates: [mean_rate, rate], .. } = sample;
        let compute_decay = |period_s: f64| (-step_s / period_s).exp();
        let episode = &mut self.episode;
        if is_excess && std::mem::take(&mut episode.time_without_excess_s) > EPISODE_TIMEOUT_S {
            *episode = Episode::default();
        }
        self.peak_delay_s = delay_s.max(self.peak_delay_s * compute_decay(PEAK_PERIOD_S));
        self.time_without_trough_s += step_s;
        if delay_s < TROUGH_SHARE * self.peak_delay_s {
            (self.time_without_trough_s, episode.has_trough) = (0.0, true);
        }
        if delay_s > episode.highest_delay_s {
            // The same bytes take longer if the capacity has fallen.
            episode.proven_rate *= episode.highest_delay_s / delay_s;
        }
        let decay = compute_decay(MEMORY_PERIOD_S);
        episode.highest_delay_s = delay_s.max(episode.highest_delay_s * decay);
        episode.proven_rate = episode.proven_rate.max(mean_rate.min(rate));
        episode.highest_rate = episode.proven_rate.max(episode.highest_rate * decay);
        let share_max = if sample.is_partial { PARTIAL_RATE_SHARE_MAX } else { RATE_SHARE_MAX };
        let rate_share = (mean_rate + 1.0) / (episode.proven_rate + 1.0);
        episode.deficit_s =
            (episode.deficit_s + (share_max - rate_share) * step_s).clamp(0.0, DEFICIT_MAX_S);
        let peak_s = PEAK_FACTOR * self.peak_delay_s;
        if !is_excess {
            episode.time_without_excess_s += step_s;
            self.tolerated_delay_s =
                peak_s.clamp(self.tolerated_delay_s * decay, self.tolerated_delay_s);
            return None;
        }
        let is_filled = self.time_without_trough_s > FILLED_TIME_S;
        if is_filled {
            self.tolerated_delay_s *= compute_decay(FILLED_TIME_S);
        }
        if episode.deficit_s < DEFICIT_MAX_S
            || rate >= share_max * episode.proven_rate
            || !sample.may_be_path
            || sample.is_partial && (is_filled || !episode.has_trough)
        {
            return None;
        }
        self.tolerated_delay_s = self
            .tolerated_delay_s
            .max(peak_s.min(CURRENT_FACTOR_MAX * delay_s).min(PATH_DELAY_MAX_S));
        tracing::debug!(delay_ms = (1e3 * self.tolerated_delay_s) as u32, "delay is no queue");
        (episode.proven_rate, episode.deficit_s) = (0.0, 0.0);
        Some(episode.highest_rate)
    }
}
