//! Lookups by transaction ID: splits the IDs into requests, and repeats the inconclusive ones.

use std::time::Duration;

use lanecast_protocol::{
    ClientId, ErrorKind, IdStatus, LOOKUP_ID_COUNT_MAX, Refusal, Request, Response, Transaction,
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
    let mut statuses = vec![IdStatus::Unavailable; ids.len()];
    let first_count = ids.len().min(LOOKUP_ID_COUNT_MAX);
    let (first_statuses, other_statuses) = statuses.split_at_mut(first_count);
    let first_request =
        update_statuses(link, client_id, &ids[..first_count], first_statuses, false);
    let Ok(result) = timeout(first_answer_timeout, first_request).await else {
        return Ok(statuses);
    };
    result?;
    update_statuses(link, client_id, &ids[first_count..], other_statuses, true).await?;
    let deadline = Instant::now() + retry_duration;
    let retries = async {
        let mut is_first_retry = true;
        while !statuses.iter().copied().all(is_conclusive) {
            sleep(RETRY_DELAY).await;
            // A failover would have ended by now, so this gateway may be unable to reach the
            // leader.
            if !std::mem::take(&mut is_first_retry) {
                link.prefer_other_node();
            }
            update_statuses(link, client_id, ids, &mut statuses, true).await?;
        }
        Ok(())
    };
    match timeout_at(deadline, retries).await {
        Ok(Ok(()) | Err(ClientError::DeadlineExceeded { .. })) | Err(_) => Ok(statuses),
        Ok(Err(error)) => Err(error),
    }
}

fn is_conclusive(status: IdStatus) -> bool {
    !matches!(status, IdStatus::Unavailable | IdStatus::Final { result: None, .. })
}

/// Looks up each ID that has no conclusive status, once.
///
/// If the call `has_answer` already, a rate limit is waited out beyond the
/// deadline: a repeated call would pay for the answered IDs again, and fail at the same point.
async fn update_statuses(
    link: &mut NodeLink,
    client_id: ClientId,
    ids: &[impl AsRef<[u8]>],
    statuses: &mut [IdStatus],
    has_answer: bool,
) -> Result<(), ClientError> {
    let indexes: Vec<_> = (0..ids.len()).filter(|&index| !is_conclusive(statuses[index])).collect();
    for indexes in indexes.chunks(LOOKUP_ID_COUNT_MAX) {
        let batch = (indexes.iter())
            .map(|&index| Transaction { client_id, id: ids[index].as_ref(), payload: &[] })
            .collect();
        let parse_response = |response| match response {
            Response::LookUp(answers) if answers.len() == indexes.len() => Ok(answers),
            _ => Err(format!("the frame does not hold {} lookup statuses", indexes.len())),
        };
        let request = Request::LookUp { batch };
        let answers = loop {
            match link.exchange_frames(&request, parse_response).await {
                Err(ClientError::Request {
                    kind: ErrorKind::RateLimited { retry_after_ms },
                    ..
                }) if has_answer => sleep(Duration::from_millis(retry_after_ms.into())).await,
                result => break result?,
            }
        };
        for (&index, answer) in indexes.iter().zip(answers) {
            // Only a restore removes a position, and its ID is then `NotSeen` or ordered again.
            let is_final = |status| matches!(status, IdStatus::Final { .. });
            if is_final(answer)
                || matches!(answer, IdStatus::NotSeen { .. })
                || !is_final(statuses[index])
            {
                statuses[index] = answer;
            }
        }
    }
    Ok(())
}
