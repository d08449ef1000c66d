//! Submission. Nothing is submitted unless the whole request is valid, and nothing fails afterwards,
//! so an [`ApiError`] always means "not recorded". Only `unknown` has the code 504.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Extension;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::Response;
use lanecast_client::{Outcome, find_date_refusals};
use lanecast_postings::{
    IntegerStyle, JsonRecord, Posting, Record, Value, parse_portable_json_posting,
};
use lanecast_protocol::{Refusal, SubmitStatus};
use serde::Deserialize;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use crate::backend::{CALL_TIMEOUT, limit_duration};
use crate::body::{
    ELEMENT_MEMORY_BYTES, LazyArray, build_json_response, deserialize_elements, parse_json,
    read_json_body,
};
use crate::error::{ApiError, ErrorBody, set_retry_after, set_status_code};
use crate::schemas;
use crate::state::Caller;

/// The limit on the JSON text of one posting, which bounds the memory of its parser.
const POSTING_BYTES_MAX: usize = 256 << 10;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with the array `transactions`")]
struct Batch<'a> {
    /// Independent transactions, which may be ordered either way.
    #[serde(borrow, deserialize_with = "deserialize_elements")]
    #[schema(value_type = Vec<schemas::Posting>, max_items = 10000)]
    transactions: Vec<&'a RawValue>,
}

/// Submit one transaction
///
/// Waits for its position and its result. Repeating the request is always safe.
#[utoipa::path(post, path = "/v1/transactions", request_body = schemas::Posting, responses(
    (status = 200, body = schemas::Outcome, description = "Acknowledged. Money moved only if `result` is `posted`."),
    (status = 409, body = schemas::Outcome, description = "The ID is in the order with another payload."),
    (status = 410, body = schemas::Outcome, description = "`too_old`: the ID has expired. This request recorded nothing."),
    (status = 504, body = schemas::Outcome, description = "`unknown`: it may be recorded. Submit the same ID again."),
    (status = "default", body = ErrorBody,
        description = "This request recorded nothing. If the cluster has refused it, the body also has the `transaction_id` and any `retry_after_ms` of an `Outcome`.",
        headers(("Retry-After" = u32, description = "Seconds, with 429 and 503."))),
))]
pub(super) async fn submit_transaction(
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let (body, mut memory) = read_json_body(&caller, request).await?;
    memory.add_amount(ELEMENT_MEMORY_BYTES)?;
    let posting = parse_posting(parse_json(&body)?, None)?;
    let batch = caller.get_backend().submitter.submit_batch(vec![posting], memory).await;
    let outcome = batch.outcomes[0];
    let response =
        build_json_response(&describe_outcome(&batch.postings[0], outcome), batch.memory);
    let retry_after = get_retry_after(outcome.status).unwrap_or_default();
    Ok(set_status_code(response, get_status_code(outcome.status), retry_after))
}

/// Submit up to 10,000 transactions
///
/// If one is invalid, none is submitted. Otherwise each has its own outcome: a batch is not atomic.
/// Repeating the request is always safe.
#[utoipa::path(post, path = "/v1/batches", request_body = Batch, responses(
    (status = 200, body = schemas::BatchOutcomes, description = "All are acknowledged. Check each `result`."),
    (status = 207, body = schemas::BatchOutcomes, description = "Some are not acknowledged, and none is `unknown`.",
        headers(("Retry-After" = u32, description = "Seconds, if one is `busy` or `unavailable`."))),
    (status = 504, body = schemas::BatchOutcomes, description = "Some are `unknown`: they may be recorded."),
    (status = "default", body = ErrorBody, description = "This request recorded nothing.",
        headers(("Retry-After" = u32, description = "Seconds, with 429 and 503."))),
))]
pub(super) async fn submit_batch(
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    let (body, mut memory) = read_json_body(&caller, request).await?;
    let Batch { transactions } = parse_json(&body)?;
    memory.add_amount(transactions.len() * ELEMENT_MEMORY_BYTES)?;
    let (mut postings, mut refusal) = (Vec::with_capacity(transactions.len()), None);
    for (index, json) in transactions.into_iter().enumerate() {
        match (parse_posting(json, Some(index)), &mut refusal) {
            (Ok(posting), _) => postings.push(posting),
            (Err(error), None) => refusal = Some(error.body),
            (Err(error), Some(refusal)) => refusal.push_further_error(error),
        }
        // Other clients' pipelines share this thread.
        tokio::task::coop::consume_budget().await;
    }
    drop(body);
    if refusal.is_none() {
        refusal = check_id_dates(&caller, &postings).await?;
    }
    if let Some(refusal) = refusal {
        // Its size grows with the batch, so it keeps the permit.
        let response = build_json_response(&refusal, memory);
        return Ok(set_status_code(response, StatusCode::BAD_REQUEST, Duration::ZERO));
    }
    let batch = caller.get_backend().submitter.submit_batch(postings, memory).await;

    let outcomes = batch.postings.iter().zip(&batch.outcomes);
    let outcomes = outcomes.map(|(posting, &outcome)| describe_outcome(posting, outcome));
    let mut response =
        build_json_response(&BTreeMap::from([("outcomes", LazyArray(outcomes))]), batch.memory);
    let statuses = batch.outcomes.iter().map(|outcome| outcome.status);
    if statuses.clone().any(|status| status == SubmitStatus::Unknown) {
        *response.status_mut() = StatusCode::GATEWAY_TIMEOUT;
    } else if !statuses.clone().all(SubmitStatus::is_acknowledged) {
        *response.status_mut() = StatusCode::MULTI_STATUS;
    }
    if let Some(delay) = statuses.filter_map(get_retry_after).max() {
        set_retry_after(&mut response, delay);
    }
    Ok(response)
}

/// Returns the answer to a batch of which the cluster would refuse an ID for its date.
async fn check_id_dates(
    caller: &Caller,
    postings: &[Posting],
) -> Result<Option<Box<ErrorBody>>, ApiError> {
    let ids = Vec::from_iter(postings.iter().map(|posting| &posting.id));
    let backend = caller.get_backend();
    let search = find_date_refusals(&ids, backend.lookup_readers.lease_reader());
    let refusals = limit_duration(CALL_TIMEOUT, "the check of the ID dates", search).await?;
    let mut errors = refusals.into_iter().map(|(index, refusal)| {
        let field = Some("transaction_id_date".to_owned());
        ApiError::new(StatusCode::BAD_REQUEST, refusal).with_location(field, Some(index))
    });
    let Some(ApiError { mut body, .. }) = errors.next() else { return Ok(None) };
    errors.for_each(|error| body.push_further_error(error));
    Ok(Some(body))
}

fn parse_posting(json: &RawValue, index: Option<usize>) -> Result<Posting, ApiError> {
    if json.get().len() > POSTING_BYTES_MAX {
        let message = format!("the transaction has more than {POSTING_BYTES_MAX} bytes of JSON");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, message).with_location(None, index));
    }
    parse_portable_json_posting(json.get()).map_err(|invalid| {
        let field = invalid.field.map(String::from);
        ApiError::new(StatusCode::BAD_REQUEST, invalid.message).with_location(field, index)
    })
}

fn describe_outcome(posting: &Posting, Outcome { status, result }: Outcome) -> JsonRecord<'_> {
    let mut record = Record::from_outcome(&posting.id, status, result);
    let message = match status {
        SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_) => None,
        SubmitStatus::Conflict(_) => Some("the ID is in the order with a different payload".into()),
        SubmitStatus::Refused(refusal) => Some(refusal.to_string().into()),
        SubmitStatus::Unknown => Some("it may be recorded; submit the same ID again".into()),
    };
    record.0.extend(message.map(|message| ("error", Value::Text(message))));
    if let Some(delay) = get_retry_after(status) {
        record.0.push(("retry_after_ms", Value::Integer32(delay.as_millis() as i64)));
    }
    record.into_json(IntegerStyle::String)
}

fn get_retry_after(status: SubmitStatus) -> Option<Duration> {
    let SubmitStatus::Refused(refusal) = status else { return None };
    refusal.get_retry_after()
}

fn get_status_code(status: SubmitStatus) -> StatusCode {
    match status {
        SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_) => StatusCode::OK,
        SubmitStatus::Conflict(_) => StatusCode::CONFLICT,
        SubmitStatus::Unknown => StatusCode::GATEWAY_TIMEOUT,
        SubmitStatus::Refused(refusal) => match refusal {
            Refusal::InvalidId
            | Refusal::PayloadTooLarge
            | Refusal::DateRequired
            | Refusal::DateNotAllowed
            | Refusal::DateTooFar => StatusCode::BAD_REQUEST,
            Refusal::Unauthorized => StatusCode::FORBIDDEN,
            Refusal::TooOld => StatusCode::GONE,
            Refusal::Busy | Refusal::Stalled | Refusal::RateLimited { .. } => {
                StatusCode::TOO_MANY_REQUESTS
            }
            Refusal::Unavailable | Refusal::DiskFull => StatusCode::SERVICE_UNAVAILABLE,
        },
    }
}
