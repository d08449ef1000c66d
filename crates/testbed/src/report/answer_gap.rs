//! The longest time in which the banks of a region received no answer.

use serde::{Deserialize, Serialize};

use super::window::Window;
use crate::load::clock::{
    MILLISECOND, NEVER, RunTime, convert_to_milliseconds, convert_to_seconds,
};

/// A time in which a posting was outstanding and none was answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnswerGap {
    /// Accurate to 1 ms.
    pub duration_ms: f64,
    /// Its start, from the start of the phases.
    pub at_s: f64,
}

impl AnswerGap {
    pub fn select_longer(self, other: AnswerGap) -> AnswerGap {
        if other.duration_ms > self.duration_ms { other } else { self }
    }
}

/// For each millisecond of a run, the earliest due time of the postings answered in it.
pub struct AnswerTimes {
    start: RunTime,
    oldest_due_at: Vec<RunTime>,
}

impl AnswerTimes {
    pub fn new(run: &Window) -> AnswerTimes {
        let millisecond_count = run.end.saturating_sub(run.start) / MILLISECOND + 1;
        AnswerTimes { start: run.start, oldest_due_at: vec![NEVER; millisecond_count as usize] }
    }

    /// A posting without an answer is outstanding until the end of the run.
    pub fn record_answer(&mut self, due_at: RunTime, answered_at: RunTime) {
        let index = (answered_at.saturating_sub(self.start) / MILLISECOND) as usize;
        let index = index.min(self.oldest_due_at.len() - 1);
        self.oldest_due_at[index] = self.oldest_due_at[index].min(due_at - self.start);
    }

    pub fn find_longest_gap(&self) -> AnswerGap {
        let mut answers = (self.oldest_due_at.iter().enumerate().rev())
            .filter(|&(_, &due_at)| due_at != NEVER)
            .map(|(index, &due_at)| (index as RunTime * MILLISECOND, due_at))
            .peekable();
        let (mut longest, mut outstanding_since) = (AnswerGap::default(), NEVER);
        while let Some((answered_at, due_at)) = answers.next() {
            outstanding_since = outstanding_since.min(due_at);
            let start = outstanding_since.max(answers.peek().map_or(0, |previous| previous.0));
            longest = longest.select_longer(AnswerGap {
                duration_ms: convert_to_milliseconds(answered_at.saturating_sub(start)),
                at_s: convert_to_seconds(start),
            });
        }
        longest
    }
}
