//! Checks P6 between machines whose clocks differ by a known maximum.

use serde::{Deserialize, Serialize};

use crate::findings::ViolationSet;
use crate::{Violation, ViolationKind};

/// The width of the intervals of a [`RealTimeSummary`].
const INTERVAL_US: u64 = 10_000;

/// The extreme positions that were submitted and acknowledged in each 10 ms since a common start.
/// Its size depends on the duration of a run, not on the number of transactions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RealTimeSummary {
    lowest_submitted: Vec<Option<u64>>,
    highest_acknowledged: Vec<Option<u64>>,
}

impl RealTimeSummary {
    /// Adds the transaction at `position`, with its first submission and its first answer.
    pub fn add_transaction(&mut self, position: u64, start_us: u64, answer_us: Option<u64>) {
        let to_index = |time_us| (time_us / INTERVAL_US) as usize;
        update_interval(&mut self.lowest_submitted, to_index(start_us), position, u64::min);
        if let Some(index) = answer_us.map(to_index) {
            update_interval(&mut self.highest_acknowledged, index, position, u64::max);
        }
    }

    /// Adds the transactions of another machine.
    pub fn merge(&mut self, other: &RealTimeSummary) {
        for (index, position) in iter_positions(&other.lowest_submitted) {
            update_interval(&mut self.lowest_submitted, index, position, u64::min);
        }
        for (index, position) in iter_positions(&other.highest_acknowledged) {
            update_interval(&mut self.highest_acknowledged, index, position, u64::max);
        }
    }

    /// Reports the intervals with a submission that precedes an earlier acknowledgement.
    ///
    /// If no two clocks differ by more than `clock_skew_us`, every report is a violation of P6, and
    /// every violation is reported whose two events are `2 * clock_skew_us` plus 30 ms apart.
    pub fn check_order(&self, clock_skew_us: u64) -> Option<Violation> {
        let distance = 1 + clock_skew_us.div_ceil(INTERVAL_US) as usize;
        let mut violations = ViolationSet::default();
        let mut acknowledgements = iter_positions(&self.highest_acknowledged).peekable();
        let (mut answer_index, mut answered_position) = (0, 0);
        for (start_index, position) in iter_positions(&self.lowest_submitted) {
            while let Some(answer) =
                acknowledgements.next_if(|&(index, _)| index + distance <= start_index)
            {
                if answer.1 > answered_position {
                    (answer_index, answered_position) = answer;
                }
            }
            if position < answered_position {
                violations.record(ViolationKind::RealTimeOrder, || {
                    let [start_us, end_us] =
                        [start_index, answer_index + 1].map(|index| index as u64 * INTERVAL_US);
                    format!(
                        "position={position} was first submitted after start_us={start_us}, but \
                         position={answered_position} was acknowledged before end_us={end_us} \
                         (clock_skew_us={clock_skew_us})"
                    )
                });
            }
        }
        violations.into_violations().pop()
    }
}

fn iter_positions(intervals: &[Option<u64>]) -> impl Iterator<Item = (usize, u64)> {
    intervals.iter().enumerate().filter_map(|(index, &position)| Some((index, position?)))
}

fn update_interval(
    intervals: &mut Vec<Option<u64>>,
    index: usize,
    position: u64,
    select: impl Fn(u64, u64) -> u64,
) {
    if intervals.len() <= index {
        intervals.resize(index + 1, None);
    }
    intervals[index] = Some(select(intervals[index].unwrap_or(position), position));
}
