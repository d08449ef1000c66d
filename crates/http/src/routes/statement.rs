//! One account's statement, in pages.

use axum::Extension;
use axum::http::Uri;
use axum::response::Response;
use lanecast_ledger::{AccountId, LEG_COUNT_MAX, StatementQuery};
use lanecast_postings::{IntegerStyle, Record};
use lanecast_protocol::{CommitTime, Epoch, Position};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use super::accounts::parse_limit;
use crate::backend::{CALL_TIMEOUT, limit_duration};
use crate::body::{ELEMENT_MEMORY_BYTES, LazyArray, build_json_response, parse_query};
use crate::error::{ApiError, ErrorBody};
use crate::quota::Resource;
use crate::schemas;
use crate::state::Caller;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Parameters {
    #[param(value_type = schemas::Integer64)]
    account: u64,
    /// The first position. The default is 0.
    #[param(value_type = Option<schemas::Integer64>)]
    from: Option<u64>,
    /// The last position. The default is the last one of the current order.
    #[param(value_type = Option<schemas::Integer64>)]
    to: Option<u64>,
    /// The earliest commit time: RFC 3339, with `+` written as `%2B`, or a date for its 00:00 UTC.
    since: Option<String>,
    /// The first commit time that is left out, in the same form.
    until: Option<String>,
    /// The page ends with or before the transaction that brings it to this many entries: 1 to 10,000. The default
    /// is 1,000.
    limit: Option<u32>,
    /// The epoch of the previous page, as its `next` states it.
    #[param(value_type = Option<schemas::Integer64>)]
    epoch: Option<u64>,
    /// That of the previous page, as its `next` states it.
    is_interim: Option<bool>,
}

#[derive(Serialize)]
struct Statement<T> {
    start_position: String,
    end_position: String,
    opening_balance: String,
    closing_balance: String,
    is_interim: bool,
    entries: T,
    next: Option<String>,
}

fn parse_time(field: &str, text: Option<String>) -> Result<Option<CommitTime>, ApiError> {
    let time = text.map(|text| text.parse()).transpose();
    time.map_err(|error| ApiError::from_invalid_field(field, error))
}

/// Read an account's entries, with opening, running and closing balances
#[utoipa::path(get, path = "/v1/statement", params(Parameters), responses(
    (status = 200, body = schemas::Statement, description = "One page of the statement."),
    (status = 403, body = ErrorBody, description = "The client does not own the account."),
    (status = 410, body = ErrorBody, description = "No replica has that range. One has the range from `earliest_position`."),
    (status = 412, body = ErrorBody, description = "Since `epoch`, a restore has changed a position through `to`."),
    (status = "default", body = ErrorBody, description = "The request is refused."),
))]
pub(super) async fn read_statement(
    Extension(caller): Extension<Caller>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let Parameters { account, from, to, since, until, limit, epoch, is_interim } =
        parse_query(&uri)?;
    let query = StatementQuery {
        account: AccountId(account),
        from: from.map(Position),
        to: to.map(Position),
        since: parse_time("since", since)?,
        until: parse_time("until", until)?,
        limit: parse_limit(limit)?,
        epoch: epoch.map(Epoch),
        is_interim: is_interim.unwrap_or_default(),
    };
    let memory_bytes = (query.limit as usize + LEG_COUNT_MAX) * ELEMENT_MEMORY_BYTES;
    let memory = caller.quota.acquire_permit(Resource::MemoryBytes, memory_bytes)?;
    let backend = caller.get_backend();
    let page = limit_duration(CALL_TIMEOUT, "the statement", async {
        let (mut reader, head) = backend.lease_current_reader().await?;
        reader.fetch_statement_page(head, &query).await
    })
    .await?;
    let next = query.build_next_query(&page).and_then(|next| {
        let (from, to, limit, epoch) = (next.from?, next.to?, next.limit, next.epoch?);
        let suffix = if next.is_interim { "&is_interim=true" } else { "" };
        Some(format!("account={account}&from={from}&to={to}&limit={limit}&epoch={epoch}{suffix}"))
    });
    let entries = page
        .entries
        .iter()
        .map(|entry| Record::from_statement_entry(entry).into_json(IntegerStyle::String));
    let body = Statement {
        start_position: page.start.to_string(),
        end_position: page.end.to_string(),
        opening_balance: page.opening_balance.to_string(),
        closing_balance: page.get_closing_balance().to_string(),
        is_interim: page.is_interim,
        entries: LazyArray(entries),
        next,
    };
    Ok(build_json_response(&body, memory))
}
