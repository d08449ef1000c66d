//! Lookups by transaction ID: splits the IDs into requests, and repeats the inconclusive ones.
//!
//! A restore or a forced recovery may void any status, so a lookup discards all of them when its link
//! reaches a later epoch.

use std::ops::Range;
use std::time::Duration;

use lanecast_protocol::{
    ClientId, Epoch, ErrorKind, IdStatus, LOOKUP_ID_COUNT_MAX, Refusal, Request, Response,
    Transaction,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ClientError;
use crate::node_link::NodeLink;

/// The delay before IDs without a conclusive status are looked up again: about one failover.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn look_up_ids(
    link: &mut NodeLink,
    client_id: ClientId,
    ids: &[impl AsRef<[u8]>],
    first_answer_timeout: Duration,
    retry_duration: Duration,
) -> Result<Vec<IdStatus>, ClientError> {
    for (index, id) in ids.iter().enumerate() {
        Refusal::check_sizes(id.as_ref(), &[]).map_err(|refusal| ClientError::Request {
            kind: ErrorKind::Invalid,
            message: format!("ids[{index}] has {} bytes: {refusal}", id.as_ref().len()),
        })?;
    }
    let (statuses, epoch) = (vec![IdStatus::Unavailable; ids.len()], link.get_epoch());
    let mut lookup = Lookup { link, client_id, ids, statuses, epoch };
    let first_count = ids.len().min(LOOKUP_ID_COUNT_MAX);
    let first_request = lookup.update_statuses(0..first_count, false);
    let Ok(result) = timeout(first_answer_timeout, first_request).await else {
        return Ok(lookup.statuses);
    };
    result?;
    lookup.update_statuses(first_count..ids.len(), true).await?;
    let deadline = Instant::now() + retry_duration;
    let retries = async {
        let mut is_first_retry = true;
        while !lookup.statuses.iter().copied().all(is_conclusive) {
            sleep(RETRY_DELAY).await;
            // A failover would have ended by now, so this gateway may be unable to reach the
            // leader.
            if !std::mem::take(&mut is_first_retry) {
                lookup.link.prefer_other_node();
            }
            lookup.update_statuses(0..ids.len(), true).await?;
        }
        Ok(())
    };
    match timeout_at(deadline, retries).await {
        Ok(Ok(()) | Err(ClientError::DeadlineExceeded { .. })) | Err(_) => {
            // The last connection may have shown a later epoch without answering.
            lookup.discard_outdated_statuses();
            Ok(lookup.statuses)
        }
        Ok(Err(error)) => Err(error),
    }
}

pub(crate) fn is_conclusive(status: IdStatus) -> bool {
    !matches!(status, IdStatus::Unavailable | IdStatus::Final { result: None, .. })
}

struct Lookup<'a, Id> {
    link: &'a mut NodeLink,
    client_id: ClientId,
    ids: &'a [Id],
    statuses: Vec<IdStatus>,
    /// The epoch of `statuses`.
    epoch: Option<Epoch>,
}

impl<Id: AsRef<[u8]>> Lookup<'_, Id> {
    /// Resets all statuses if `link` has reached a later epoch. Returns whether it has.
    fn discard_outdated_statuses(&mut self) -> bool {
        let is_outdated = std::mem::replace(&mut self.epoch, self.link.get_epoch()) != self.epoch;
        if is_outdated {
            self.statuses.fill(IdStatus::Unavailable);
        }
        is_outdated
    }

    /// Looks up each ID in `range` that has no conclusive status, once. In a later epoch, it starts
    /// again from index 0.
    async fn update_statuses(
        &mut self,
        mut range: Range<usize>,
        has_answer: bool,
    ) -> Result<(), ClientError> {
        loop {
            let indexes = range.by_ref().filter(|&index| !is_conclusive(self.statuses[index]));
            let indexes = Vec::from_iter(indexes.take(LOOKUP_ID_COUNT_MAX));
            if indexes.is_empty() {
                return Ok(());
            }
            let answers = self.request_statuses(&indexes, has_answer).await?;
            if self.discard_outdated_statuses() && has_answer {
                range.start = 0;
            }
            for (index, answer) in indexes.into_iter().zip(answers) {
                // A position outranks the answer of a gateway that lags or cannot reach the lane.
                let is_final = |status| matches!(status, IdStatus::Final { .. });
                if is_final(answer)
                    || matches!(answer, IdStatus::NotSeen { .. })
                    || !is_final(self.statuses[index])
                {
                    self.statuses[index] = answer;
                }
            }
        }
    }

    /// If the call `has_answer` already, a rate limit is waited out beyond the deadline: a repeated call
    /// would pay for the answered IDs again, and fail at the same point.
    async fn request_statuses(
        &mut self,
        indexes: &[usize],
        has_answer: bool,
    ) -> Result<Vec<IdStatus>, ClientError> {
        let client_id = self.client_id;
        let batch = (indexes.iter())
            .map(|&index| Transaction { client_id, id: self.ids[index].as_ref(), payload: &[] })
            .collect();
        let parse_response = |response| match response {
            Response::LookUp(answers) if answers.len() == indexes.len() => Ok(answers),
            _ => Err(format!("the frame does not hold {} lookup statuses", indexes.len())),
        };
        let request = Request::LookUp { batch };
        loop {
            match self.link.exchange_frames(&request, parse_response).await {
                Err(ClientError::Request {
                    kind: ErrorKind::RateLimited { retry_after_ms },
                    ..
                }) if has_answer => sleep(Duration::from_millis(retry_after_ms.into())).await,
                result => return result,
            }
        }
    }
}
