//! The statuses and results that wait for a session's next frame.

use std::collections::VecDeque;

use lanecast_protocol::{
    AttemptTag, Checked, ConnectionBinding, Response, ResultCode, SubmitStatus,
};

/// The most statuses, and the most results, in one frame.
const ANSWER_COUNT_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct AnswerQueue {
    pub binding: ConnectionBinding,
    statuses: VecDeque<Checked<(AttemptTag, SubmitStatus)>>,
    results: VecDeque<Checked<(AttemptTag, ResultCode)>>,
}

impl AnswerQueue {
    #[inline]
    pub fn push_status(&mut self, tag: AttemptTag, status: SubmitStatus) {
        self.statuses.push_back(Checked::new((tag, status)));
    }

    #[inline]
    pub fn push_result(&mut self, tag: AttemptTag, result: ResultCode) {
        self.results.push_back(Checked::new((tag, result)));
    }

    pub fn get_status_count(&self) -> usize {
        self.statuses.len()
    }

    pub fn is_empty(&self) -> bool {
        self.statuses.is_empty() && self.results.is_empty()
    }

    pub fn has_statuses(&self) -> bool {
        !self.statuses.is_empty()
    }

    pub fn has_results(&self) -> bool {
        !self.results.is_empty()
    }

    /// Returns the oldest answers, as many as fit into a frame.
    pub fn take_frame(&mut self) -> Response {
        let initial_checksum = self.binding.start_answers();
        let mut checksum = initial_checksum.unwrap_or_default();
        let statuses = self.statuses.drain(..self.statuses.len().min(ANSWER_COUNT_MAX));
        let statuses = statuses.map(|status| status.read_value());
        let statuses: Vec<_> = statuses.inspect(|&status| checksum.add_status(status)).collect();
        // A result never overtakes its status.
        let result_count_max = if self.has_statuses() { 0 } else { ANSWER_COUNT_MAX };
        let results = self.results.drain(..self.results.len().min(result_count_max));
        let results = results.map(|result| result.read_value());
        let results = results.inspect(|&result| checksum.add_result(result)).collect();
        if initial_checksum.is_some() {
            Response::CheckedAnswers { statuses, results, checksum }
        } else {
            let statuses =
                statuses.into_iter().map(|(tag, status)| (tag, status.to_wire_version_2()));
            Response::Answers { statuses: statuses.collect(), results }
        }
    }
}
