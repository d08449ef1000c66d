//! The HTTP server of the metrics and health endpoints. Its clients are not authenticated, so it
//! limits their connections and changes nothing.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::Monitor;
use crate::role_metrics::collect_metrics;

const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Further connections wait in the listen queue.
const CONNECTION_COUNT_MAX: usize = 64;
/// The time for a connection's only request and its response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_HEAD_BYTES_MAX: usize = 16 << 10;
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub async fn serve_endpoints(monitor: Arc<Monitor>, address: String) {
    let router = Router::new()
        .route("/metrics", get(answer_metrics))
        .route("/health/live", get(answer_liveness))
        .route("/health/ready", get(answer_readiness))
        .with_state(monitor);
    let listener = bind_listener(&address).await;
    let permits = Arc::new(Semaphore::new(CONNECTION_COUNT_MAX));
    loop {
        let permit = permits.clone().acquire_owned().await;
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        let connection = (http1::Builder::new().keep_alive(false))
            .max_buf_size(REQUEST_HEAD_BYTES_MAX)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            // Any failure concerns only this client, which sees it.
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
            drop(permit);
        });
    }
}

/// Retries without end: a lane must not lose a member because a port for monitoring is taken.
async fn bind_listener(address: &str) -> TcpListener {
    let mut is_logged = false;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => return listener,
            Err(_) if std::mem::replace(&mut is_logged, true) => {}
            Err(error) => {
                tracing::error!(metrics_address = address, %error, "cannot listen; retrying");
            }
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn answer_metrics(State(monitor): State<Arc<Monitor>>) -> impl IntoResponse {
    let metrics =
        collect_metrics(&monitor.node, &monitor.member_counts, &*monitor.take_sample().await);
    ([(CONTENT_TYPE, OPENMETRICS_TYPE)], metrics.encode_text())
}

async fn answer_liveness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    build_health_response(&monitor.take_sample().await.list_liveness_failures())
}

async fn answer_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    build_health_response(&monitor.take_sample().await.list_readiness_failures())
}

fn build_health_response(failures: &[String]) -> (StatusCode, String) {
    match failures {
        [] => (StatusCode::OK, "ok\n".to_owned()),
        _ => (StatusCode::SERVICE_UNAVAILABLE, failures.join("\n") + "\n"),
    }
}
