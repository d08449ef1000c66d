//! Subscriptions, as JSON Lines.
//!
//! A subscription reads its replica only while its connection accepts data, so it holds one frame
//! and a few chunks however slow the client is.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::http::{Uri, header};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use lanecast_client::{ClientError, Tail, TailBatch};
use lanecast_postings::{IntegerStyle, JsonRecord, Record};
use lanecast_protocol::{Epoch, Position};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::Instant;
use utoipa::IntoParams;

use crate::backend::{CALL_TIMEOUT, limit_duration};
use crate::body::{append_json_line, parse_query};
use crate::error::{ApiError, ErrorBody};
use crate::quota::Resource;
use crate::schemas;
use crate::state::Caller;

/// A chunk ends with the line that reaches this size.
const CHUNK_BYTES: usize = 32 << 10;
/// The longest time without a line, unless the tail has stalled.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Parameters {
    /// The first position. Positions start at 0.
    #[param(value_type = schemas::Integer64)]
    from: u64,
    /// The `epoch` of the line that `from` was taken from. The default is 0.
    #[param(value_type = Option<schemas::Integer64>)]
    epoch: Option<u64>,
    /// End after this position.
    #[param(value_type = Option<schemas::Integer64>)]
    to: Option<u64>,
    /// With `false`, end at the current end of the order instead of waiting for more.
    follow: Option<bool>,
}

#[derive(Serialize)]
struct Line<'a> {
    #[serde(flatten)]
    content: Content<'a>,
    next_position: std::fmt::Arguments<'a>,
    epoch: std::fmt::Arguments<'a>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Content<'a> {
    Transaction(JsonRecord<'a>),
    Progress,
    End,
    Error(Box<ErrorBody>),
}

/// Subscribe to the transactions that the client may read
///
/// Each appears once, in the global order, with its result.
#[utoipa::path(get, path = "/v1/stream", params(Parameters), responses(
    (status = 200, body = schemas::StreamLine, content_type = "application/x-ndjson", description = "One object per line."),
    (status = 410, body = ErrorBody, description = "`from` is below `earliest_position`."),
    (status = 412, body = ErrorBody, description = "Since `epoch`, a restore has changed the order below `from`."),
    (status = "default", body = ErrorBody, description = "The request is refused."),
))]
pub(super) async fn stream_transactions(
    Extension(caller): Extension<Caller>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let Parameters { from, epoch, to, follow } = parse_query(&uri)?;
    let to = to.unwrap_or(u64::MAX);
    if to < from {
        return Err(ApiError::from_invalid_field("to", format!("to={to} is below from={from}")));
    }
    let permit = caller.quota.acquire_permit(Resource::Subscriptions, 1)?;
    let backend = caller.get_backend();
    let reader = backend.open_reader()?;
    let session_permit = caller
        .quota
        .acquire_permit(Resource::SubscriptionSessions, reader.count_tail_sessions())?;
    let mut end = Position(to.saturating_add(1));
    if follow == Some(false) {
        let search = backend.fetch_head_position();
        let head =
            limit_duration(CALL_TIMEOUT, "the search for the end of the order", search).await?;
        end = head.clamp(Position(from), end);
    }
    let mut tail = reader.tail_in_epoch(Position(from), Epoch(epoch.unwrap_or(0)));
    // A failure of the first frame still gets a status code.
    let first_batch = receive_current_batch(&mut tail).await?;

    let (chunks, mut receiver) = mpsc::channel(1);
    let writer = LineWriter {
        chunks: chunks.clone(),
        buffer: Vec::new(),
        progress_time: Instant::now(),
        epoch: tail.get_epoch(),
    };
    tokio::spawn(async move {
        tokio::select! {
            () = writer.write_subscription(tail, first_batch, end) => {}
            () = chunks.closed() => {}
        }
        drop((permit, session_permit));
    });
    let chunks = futures_util::stream::poll_fn(move |context| receiver.poll_recv(context));
    let body = Body::from_stream(chunks.map(Ok::<_, Infallible>));
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response())
}

/// Skips the empty batches of a stalled tail until its deadline, so that `progress` never hides an outage.
async fn receive_current_batch(tail: &mut Tail) -> Result<TailBatch, ClientError> {
    let start = tail.get_next_position();
    loop {
        let batch = tail.receive().await?;
        if tail.get_next_position() > start || !tail.is_stalled() {
            return Ok(batch);
        }
    }
}

struct LineWriter {
    chunks: mpsc::Sender<Vec<u8>>,
    buffer: Vec<u8>,
    /// When a `progress` line is due.
    progress_time: Instant,
    /// The epoch of the last batch.
    epoch: Epoch,
}

impl LineWriter {
    async fn write_subscription(mut self, mut tail: Tail, first_batch: TailBatch, end: Position) {
        self.write_transactions(first_batch, end).await;
        let last_content = loop {
            let next_position = tail.get_next_position();
            if next_position >= end {
                break Content::End;
            }
            if Instant::now() >= self.progress_time {
                self.append_line(Content::Progress, next_position);
                self.flush_lines().await;
            }
            match receive_current_batch(&mut tail).await {
                Ok(batch) => {
                    self.epoch = tail.get_epoch();
                    self.write_transactions(batch, end).await;
                }
                Err(error) => break Content::Error(ApiError::from(error).body),
            }
        };
        self.append_line(last_content, tail.get_next_position().min(end));
        self.flush_lines().await;
    }

    async fn write_transactions(&mut self, batch: TailBatch, end: Position) {
        for (position, transaction, result) in batch.iter() {
            if position >= end {
                break;
            }
            let record =
                Record::from_transaction(position, transaction, result, batch.find_time(position));
            let content = Content::Transaction(record.into_json(IntegerStyle::String));
            self.append_line(content, Position(position.0 + 1));
            if self.buffer.len() >= CHUNK_BYTES {
                self.flush_lines().await;
            }
        }
        self.flush_lines().await;
    }

    fn append_line(&mut self, content: Content<'_>, next_position: Position) {
        let (next_position, epoch) = (format_args!("{next_position}"), self.epoch);
        let line = Line { content, next_position, epoch: format_args!("{epoch}") };
        append_json_line(&mut self.buffer, &line);
    }

    async fn flush_lines(&mut self) {
        if !self.buffer.is_empty() {
            // If the connection has closed, the task ends at its next wait.
            self.chunks.send(std::mem::take(&mut self.buffer)).await.ok();
            self.progress_time = Instant::now() + PROGRESS_INTERVAL;
        }
    }
}
