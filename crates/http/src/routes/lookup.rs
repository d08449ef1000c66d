//! Lookups by transaction ID. An ID that is not in the order has a status, never the code 404.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Request};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use lanecast_client::{CheckedIds, ClientError, SimilarIdSearch, find_cancellation_refusal};
use lanecast_ledger::Operation;
use lanecast_postings::{IntegerStyle, Posting, Record, parse_id};
use lanecast_protocol::{BusinessDate, ClientId, IdStatus, Refusal};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use crate::backend::CALL_TIMEOUT;
use crate::body::{
    ELEMENT_MEMORY_BYTES, LazyArray, build_json_response, deserialize_elements, parse_json,
    parse_query, read_json_body,
};
use crate::error::{ApiError, ErrorBody};
use crate::quota::{Permit, Resource};
use crate::schemas::{Date, Encoding, LookUpAnswer, LookUpAnswers};
use crate::state::Caller;

/// The limit on a lookup's first answer. It leaves one attempt to a lookup that has waited for a reader for
/// [`CALL_TIMEOUT`], while other lookups retried inconclusive IDs.
const FIRST_ANSWER_TIMEOUT: Duration = CALL_TIMEOUT.saturating_add(Duration::from_millis(1500));
/// A cancellation leaves the IDs that it has not checked by then to its repetition.
const SIMILAR_ID_SEARCH_DURATION: Duration = Duration::from_secs(2);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Parameters {
    transaction_id_encoding: Option<Encoding>,
    /// The date with which the ID was submitted.
    #[param(value_type = Option<Date>)]
    transaction_id_date: Option<BusinessDate>,
    /// The submitter, if not the caller. Only the operator and auditors may name another client.
    client_id: Option<u32>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with the array `transaction_ids`")]
struct LookUp {
    #[serde(deserialize_with = "deserialize_elements")]
    #[schema(max_items = 10000)]
    transaction_ids: Vec<String>,
    transaction_id_encoding: Option<Encoding>,
    #[schema(value_type = Option<Date>)]
    transaction_id_date: Option<BusinessDate>,
    /// The submitter, if not the caller. Only the operator and auditors may name another client.
    client_id: Option<u32>,
}

/// Look up one transaction ID
#[utoipa::path(get, path = "/v1/transactions/{transaction_id}",
    params(("transaction_id" = String, Path), Parameters),
    responses(
        (status = 200, body = LookUpAnswer, description = "What is known of the ID."),
        (status = "default", body = ErrorBody, description = "The request is refused."),
    )
)]
pub(super) async fn look_up_transaction(
    Extension(caller): Extension<Caller>,
    id: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let Parameters { transaction_id_encoding, transaction_id_date, client_id } = parse_query(&uri)?;
    let id = (id.map_err(|rejection| rejection.body_text()))
        .and_then(|Path(text)| decode_id(text, transaction_id_encoding, transaction_id_date))
        .map_err(|message| ApiError::from_invalid_field("transaction_id", message))?;
    let memory = caller.quota.acquire_permit(Resource::MemoryBytes, ELEMENT_MEMORY_BYTES)?;
    let statuses = fetch_statuses(&caller, client_id, std::slice::from_ref(&id)).await?;
    let answer = Record::from_lookup(&id, statuses[0]).into_json(IntegerStyle::String);
    Ok(build_json_response(&answer, memory))
}

/// Look up at most 10,000 transaction IDs
#[utoipa::path(post, path = "/v1/lookups", request_body = LookUp, responses(
    (status = 200, body = LookUpAnswers, description = "What is known of each ID."),
    (status = "default", body = ErrorBody, description = "The request is refused."),
))]
pub(super) async fn look_up_transactions(
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    answer_ids(caller, request, false).await
}

/// Make the outcomes of at most 10,000 of the caller's transaction IDs final
///
/// Submits the operation `cancel` under each ID that is not ordered. Repeat the request for each that is neither
/// `final` with a `result` nor `expired`. An unused ID that is posted with another date or spelling gets 400.
#[utoipa::path(post, path = "/v1/cancellations", request_body = LookUp, responses(
    (status = 200, body = LookUpAnswers, description = "`final` has the original `result`, or `cancelled` if the caller never posts under that exact ID."),
    (status = "default", body = ErrorBody, description = "The request has failed. Some IDs may be cancelled."),
))]
pub(super) async fn cancel_transactions(
    Extension(caller): Extension<Caller>,
    request: Request,
) -> Result<Response, ApiError> {
    answer_ids(caller, request, true).await
}

async fn answer_ids(
    caller: Caller,
    request: Request,
    cancels_ids: bool,
) -> Result<Response, ApiError> {
    let (body, mut memory) = read_json_body(&caller, request).await?;
    let LookUp { transaction_ids, transaction_id_encoding, transaction_id_date, client_id } =
        parse_json(&body)?;
    memory.add_amount(transaction_ids.len() * ELEMENT_MEMORY_BYTES)?;
    let ids = transaction_ids.into_iter().enumerate().map(|(index, text)| {
        decode_id(text, transaction_id_encoding, transaction_id_date)
            .map_err(|message| build_id_error(index, message))
    });
    let ids: Vec<_> = ids.collect::<Result<_, _>>()?;
    let statuses;
    if !cancels_ids {
        statuses = fetch_statuses(&caller, client_id, &ids).await?;
    } else if client_id.is_none() {
        (statuses, memory) = cancel_ids(&caller, &ids, memory).await?;
    } else {
        let message = "a client cancels only its own IDs; omit client_id";
        return Err(ApiError::from_invalid_field("client_id", message));
    }
    let answers = (ids.iter().zip(&statuses))
        .map(|(id, &status)| Record::from_lookup(id, status).into_json(IntegerStyle::String));
    Ok(build_json_response(&BTreeMap::from([("answers", LazyArray(answers))]), memory))
}

fn build_id_error(index: usize, message: impl Display) -> ApiError {
    let error = ApiError::new(StatusCode::BAD_REQUEST, message);
    error.with_location(Some("transaction_ids".to_owned()), Some(index))
}

/// Submits nothing for an ID that is final, so a repeated request continues where a limit has ended this one.
async fn cancel_ids(
    caller: &Caller,
    ids: &[Vec<u8>],
    memory: Permit,
) -> Result<(Vec<IdStatus>, Permit), ApiError> {
    let duration = Some(SIMILAR_ID_SEARCH_DURATION);
    let search = SimilarIdSearch { duration, ..SimilarIdSearch::BEFORE_CANCELLATION };
    let checked = check_ids(caller, ids, &search).await?;
    let indexes = checked.list_open_indexes();
    if indexes.is_empty() {
        return Ok((checked.statuses, memory));
    }
    let postings = indexes.iter().map(|&index| {
        Posting::new(ids[index].clone(), &Operation::Cancel {}, b"").expect("the ID is valid")
    });
    let batch = caller.get_backend().submitter.submit_batch(postings.collect(), memory).await;
    for (index, outcome) in indexes.into_iter().zip(batch.outcomes) {
        match find_cancellation_refusal(outcome) {
            Some(refusal @ Refusal::Unauthorized) => {
                return Err(ApiError::new(StatusCode::FORBIDDEN, refusal));
            }
            Some(refusal) => return Err(build_id_error(index, refusal)),
            None => {}
        }
    }
    Ok((check_ids(caller, ids, &search.select_final_search()).await?.statuses, batch.memory))
}

async fn check_ids(
    caller: &Caller,
    ids: &[Vec<u8>],
    search: &SimilarIdSearch<'_>,
) -> Result<CheckedIds, ApiError> {
    let backend = caller.get_backend();
    let mut checked = CheckedIds::from(vec![IdStatus::Unavailable; ids.len()]);
    // The search has no timeout of its own: under a low rate limit, every repetition would exceed it.
    if let Ok(reader) =
        tokio::time::timeout(CALL_TIMEOUT, backend.lookup_readers.lease_reader()).await
    {
        match reader?.look_up_similar_ids(ids, search).await {
            Err(ClientError::DeadlineExceeded { .. }) => {}
            result => checked = result?,
        }
    }
    checked.check_similar_ids().map_err(|(index, cause)| build_id_error(index, cause))?;
    Ok(checked)
}

fn decode_id(
    text: String,
    encoding: Option<Encoding>,
    date: Option<BusinessDate>,
) -> Result<Vec<u8>, String> {
    parse_id(&text, encoding.map(|Encoding::Hex| "hex"), date).map_err(|invalid| invalid.message)
}

async fn fetch_statuses(
    caller: &Caller,
    client_id: Option<u32>,
    ids: &[Vec<u8>],
) -> Result<Vec<IdStatus>, ApiError> {
    let backend = caller.get_backend();
    let start_time = Instant::now();
    let lease = backend.lookup_readers.lease_reader();
    if let Ok(reader) = tokio::time::timeout(FIRST_ANSWER_TIMEOUT, lease).await {
        let [first_answer_timeout, retry_duration] = [FIRST_ANSWER_TIMEOUT, CALL_TIMEOUT]
            .map(|timeout| timeout.saturating_sub(start_time.elapsed()));
        let owner = client_id.map(ClientId);
        match reader?
            .look_up_ids_with_retries(owner, ids, first_answer_timeout, retry_duration)
            .await
        {
            Err(ClientError::DeadlineExceeded { .. }) => {}
            result => return Ok(result?),
        }
    }
    Ok(vec![IdStatus::Unavailable; ids.len()])
}
