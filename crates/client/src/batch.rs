//! Submits many transactions as the gateway grants credit, so that a rate limit only slows them down.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use lanecast_protocol::{Refusal, SubmitStatus};

use crate::{Client, ClientError, Outcome, StallDetector, VersionedOutcome};

/// The calls of a batch that start before its first outcome. Each outcome allows two more, so that a
/// batch that is cancelled early has sent little, however large the credit is.
const INITIAL_CALL_COUNT: usize = 1 << 12;

impl Client {
    /// Returns the outcome of each ID and payload. A call that times out is repeated while others get
    /// positions. `deadline` is that of this client's options. `on_outcome` gets the end time of each call.
    pub async fn submit_batch(
        &self,
        transactions: &[(&[u8], &[u8])],
        deadline: Duration,
        on_outcome: impl Fn(Instant),
    ) -> Result<Vec<Outcome>, ClientError> {
        let mut stall_detector = StallDetector::new(Instant::now(), deadline);
        let mut outcomes: Vec<Option<VersionedOutcome>> = vec![None; transactions.len()];
        let mut unsent_indexes = VecDeque::from_iter(0..transactions.len());
        let (mut submissions, mut outcome_count) = (FuturesUnordered::new(), 0);
        let mut stop_reason = None;
        loop {
            while stop_reason.is_none()
                && (submissions.is_empty() || self.has_credit())
                && submissions.len() < INITIAL_CALL_COUNT + 2 * outcome_count
                && !stall_detector.is_stalled()
                && let Some(index) = unsent_indexes.pop_front()
            {
                // If this task is aborted, dropping these futures cancels their calls.
                match self.submit(transactions[index].0, transactions[index].1).await {
                    Ok(submission) => submissions.push(
                        submission
                            .wait_for_versioned_outcome()
                            .map(move |outcome| (index, outcome)),
                    ),
                    Err(error) if submissions.is_empty() && outcome_count == 0 => {
                        return Err(error);
                    }
                    // Earlier transactions may be paid, so the caller needs their outcomes.
                    Err(error) => stop_reason = Some(error),
                }
                // `submit` yields only when the pipeline is full.
                tokio::task::coop::consume_budget().await;
            }
            let Some((index, outcome)) = submissions.next().await else { break };
            let (now, status) = (Instant::now(), outcome.outcome.status);
            on_outcome(now);
            outcome_count += 1;
            stall_detector.record_status(now, status);
            // A refusal does not undo the `unknown` of an earlier call.
            let is_unknown = outcomes[index]
                .is_some_and(|previous| previous.outcome.status == SubmitStatus::Unknown);
            if !(is_unknown && matches!(status, SubmitStatus::Refused(_))) {
                outcomes[index] = Some(outcome);
            }
            if !status.is_final() && stall_detector.has_recent_position(now) {
                unsent_indexes.push_front(index);
            }
        }
        let is_rejected = matches!(stop_reason, Some(ClientError::Rejected(_)));
        let refusal = if is_rejected { Refusal::Unauthorized } else { Refusal::Unavailable };
        let unsent = Outcome { status: SubmitStatus::Refused(refusal), result: None };
        let revalidate_outcome = |outcome| self.revalidate_outcome(outcome);
        Ok(outcomes.into_iter().map(|outcome| outcome.map_or(unsent, revalidate_outcome)).collect())
    }
}
