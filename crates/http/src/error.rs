//! HTTP status codes, and the answer to a request that submitted nothing.

use std::fmt::Display;
use std::time::Duration;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use lanecast_client::ClientError;
use lanecast_protocol::ErrorKind;
use serde::Serialize;
use utoipa::ToSchema;

use crate::body::JSON_MEDIA_TYPE;

/// A message may quote the request, so it is cut to this length.
const MESSAGE_BYTES_MAX: usize = 1024;

/// The request submitted nothing.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub(crate) struct ErrorBody {
    /// `invalid`, `unauthorized`, `busy` or `unavailable`.
    status: &'static str,
    pub error: String,
    /// The field or parameter that is wrong.
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    /// The index, from 0, of the wrong element of a batch or lookup.
    #[serde(skip_serializing_if = "Option::is_none")]
    index: Option<usize>,
    /// The invalid transactions of a batch after the one at `index`, in ascending order.
    #[serde(skip_serializing_if = "Option::is_none")]
    further_errors: Option<Vec<ElementError>>,
    /// The first position that a subscription or a statement can start from.
    #[serde(skip_serializing_if = "Option::is_none")]
    earliest_position: Option<String>,
    /// After a restore: the positions below this one still hold. Undo the others, and resume here.
    #[serde(skip_serializing_if = "Option::is_none")]
    resume_position: Option<String>,
    /// The `epoch` to pass with `resume_position`.
    #[serde(skip_serializing_if = "Option::is_none")]
    resume_epoch: Option<String>,
}

/// Why one transaction of a batch is invalid.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub(crate) struct ElementError {
    error: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    field: Option<String>,
    index: usize,
}

impl ErrorBody {
    /// Adds `error`, which has the `index` of a later transaction.
    pub fn push_further_error(&mut self, error: ApiError) {
        let ErrorBody { error, field, index, .. } = *error.body;
        let index = index.expect("an error in a batch has an index");
        self.further_errors.get_or_insert_default().push(ElementError { error, field, index });
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ApiError {
    code: StatusCode,
    retry_after: Duration,
    pub body: Box<ErrorBody>,
}

impl ApiError {
    pub fn new(code: StatusCode, message: impl Display) -> ApiError {
        let status = match code {
            StatusCode::FORBIDDEN => "unauthorized",
            StatusCode::TOO_MANY_REQUESTS => "busy",
            StatusCode::SERVICE_UNAVAILABLE => "unavailable",
            _ => "invalid",
        };
        let mut error = message.to_string();
        error.truncate(error.floor_char_boundary(MESSAGE_BYTES_MAX));
        let body = Box::new(ErrorBody { status, error, ..ErrorBody::default() });
        ApiError { code, retry_after: Duration::ZERO, body }
    }

    pub fn from_invalid_field(field: &str, message: impl Display) -> ApiError {
        ApiError::new(StatusCode::BAD_REQUEST, message).with_location(Some(field.to_owned()), None)
    }

    pub fn with_location(mut self, field: Option<String>, index: Option<usize>) -> ApiError {
        self.body.field = field.filter(|field| field.len() <= MESSAGE_BYTES_MAX);
        self.body.index = index;
        self
    }
}

impl From<ClientError> for ApiError {
    fn from(cause: ClientError) -> ApiError {
        let build_error = |code| ApiError::new(code, &cause);
        match cause {
            ClientError::Rejected(_)
            | ClientError::Request { kind: ErrorKind::Unauthorized, .. } => {
                build_error(StatusCode::FORBIDDEN)
            }
            ClientError::Request { kind: ErrorKind::Invalid, .. } => {
                build_error(StatusCode::BAD_REQUEST)
            }
            ClientError::Request { kind: ErrorKind::RateLimited { retry_after_ms }, .. } => {
                ApiError {
                    retry_after: Duration::from_millis(retry_after_ms.into()),
                    ..build_error(StatusCode::TOO_MANY_REQUESTS)
                }
            }
            ClientError::HistoryUnavailable { earliest_position, .. } => {
                let mut error = build_error(StatusCode::GONE);
                error.body.earliest_position = Some(earliest_position.to_string());
                error
            }
            ClientError::Restored { resume_position, resume_epoch } => {
                let mut error = build_error(StatusCode::PRECONDITION_FAILED);
                error.body.resume_position = Some(resume_position.to_string());
                error.body.resume_epoch = Some(resume_epoch.to_string());
                error
            }
            _ => build_error(StatusCode::SERVICE_UNAVAILABLE),
        }
    }
}

impl<E: Display> From<serde_path_to_error::Error<E>> for ApiError {
    fn from(cause: serde_path_to_error::Error<E>) -> ApiError {
        let (mut field, mut element_index) = (None, None);
        for segment in cause.path() {
            match segment {
                serde_path_to_error::Segment::Map { key } => field = Some(key.clone()),
                serde_path_to_error::Segment::Seq { index } => element_index = Some(*index),
                _ => {}
            }
        }
        ApiError::new(StatusCode::BAD_REQUEST, cause).with_location(field, element_index)
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let body = serde_json::to_string(&self.body).expect("an error is valid JSON") + "\n";
        let response = ([(header::CONTENT_TYPE, JSON_MEDIA_TYPE)], body).into_response();
        set_status_code(response, self.code, self.retry_after)
    }
}

/// With the `code` 429 or 503, also sets `Retry-After`, rounded up to whole seconds.
pub(crate) fn set_status_code(
    mut response: Response,
    code: StatusCode,
    retry_after: Duration,
) -> Response {
    *response.status_mut() = code;
    if matches!(code, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        set_retry_after(&mut response, retry_after);
    }
    response
}

pub(crate) fn set_retry_after(response: &mut Response, delay: Duration) {
    let delay_s = (delay.as_secs_f64().ceil() as u64).max(1);
    response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(delay_s));
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::Position;

    use super::*;

    #[test]
    fn rate_limit_rounds_its_hint_up() {
        let kind = ErrorKind::RateLimited { retry_after_ms: 2001 };
        let response =
            ApiError::from(ClientError::Request { kind, message: String::new() }).into_response();
        assert_eq!(response.status(), 429);
        assert_eq!(response.headers()[header::RETRY_AFTER], "3");
    }

    #[test]
    fn missing_history_names_the_earliest_position() {
        let (position, earliest_position, cause) = (Position(1), Position(9), String::new());
        let error =
            ApiError::from(ClientError::HistoryUnavailable { position, earliest_position, cause });
        assert_eq!(
            (error.code.as_u16(), error.body.earliest_position.as_deref()),
            (410, Some("9"))
        );
    }
}
