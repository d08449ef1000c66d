//! The endpoints, and the OpenAPI document that is derived from them.

mod accounts;
mod balances;
mod identity;
mod lookup;
mod statement;
mod stream;
mod submit;

use axum::Router;
use axum::extract::Request;
use axum::http::{Method, StatusCode, header};
use axum::routing::get;
use bytes::Bytes;
use utoipa::OpenApi;
use utoipa::openapi::security::SecurityScheme;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::body::{JSON_MEDIA_TYPE, discard_request};
use crate::error::ApiError;

const DOCUMENT_PATH: &str = "/v1/openapi.json";

#[derive(OpenApi)]
#[openapi(
    info(title = "Lanecast", description = "Submits and reads ledger transactions. The client's certificate gives its identity."),
    security(("client_certificate" = []))
)]
struct Document;

pub(crate) fn build_router() -> Router {
    let (router, document) = build_endpoints();
    router
        .route(
            DOCUMENT_PATH,
            get(([(header::CONTENT_TYPE, JSON_MEDIA_TYPE)], Bytes::from(document))),
        )
        .fallback(|request| refuse_endpoint(StatusCode::NOT_FOUND, request))
        .method_not_allowed_fallback(|request| {
            refuse_endpoint(StatusCode::METHOD_NOT_ALLOWED, request)
        })
}

pub(crate) fn is_submission(request: &Request) -> bool {
    request.method() == Method::POST
        && matches!(request.uri().path(), "/v1/transactions" | "/v1/batches")
}

fn build_endpoints() -> (Router, String) {
    let (router, mut document) = OpenApiRouter::with_openapi(Document::openapi())
        .routes(routes!(identity::get_identity))
        .routes(routes!(submit::submit_transaction))
        .routes(routes!(submit::submit_batch))
        .routes(routes!(lookup::look_up_transaction))
        .routes(routes!(lookup::look_up_transactions))
        .routes(routes!(lookup::cancel_transactions))
        .routes(routes!(balances::read_balances))
        .routes(routes!(accounts::list_accounts))
        .routes(routes!(statement::read_statement))
        .routes(routes!(stream::stream_transactions))
        .split_for_parts();
    let scheme =
        SecurityScheme::MutualTls { description: None, deprecated: None, extensions: None };
    document.components.get_or_insert_default().add_security_scheme("client_certificate", scheme);
    (router, document.to_pretty_json().expect("the document is valid JSON") + "\n")
}

async fn refuse_endpoint(code: StatusCode, request: Request) -> ApiError {
    let (method, path) = (request.method(), request.uri().path());
    let message = format!("{method} {path} is not an endpoint; see {DOCUMENT_PATH}");
    discard_request(request).await;
    ApiError::new(code, message)
}

#[cfg(test)]
mod tests {
    #[test]
    fn checked_in_document_is_current() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
        let (_, document) = super::build_endpoints();
        if std::env::var_os("UPDATE_OPENAPI").is_some() {
            std::fs::write(path, &document).unwrap();
        }
        let is_current = std::fs::read_to_string(path).unwrap() == document;
        assert!(is_current, "run UPDATE_OPENAPI=1 cargo test -p lanecast-http");
    }
}
