//! One connection: the TLS handshake, admission, and HTTP/1.1 while the client keeps its access.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::FutureExt;
use futures_util::future::Either;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use lanecast_transport::{AccessError, set_user_timeout};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tower::ServiceExt;

use crate::body::discard_request;
use crate::error::ApiError;
use crate::quota::{Permit, Resource};
use crate::routes::is_submission;
use crate::state::{Caller, Server};

/// The limit on a handshake, and then on answering a connection that is not admitted.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The time from the handshake or the previous response until a request's headers are complete.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a client may accept no byte of a response.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
/// The limit on a request's line and headers, and on each buffer of a connection.
const BUFFER_BYTES_MAX: usize = 32 << 10;

impl From<AccessError> for ApiError {
    fn from(error: AccessError) -> ApiError {
        match error {
            AccessError::OwnCertificateRevoked | AccessError::OwnGenerationSuperseded => {
                ApiError::new(StatusCode::SERVICE_UNAVAILABLE, error)
            }
            _ => ApiError::new(StatusCode::FORBIDDEN, error),
        }
    }
}

/// Completes the handshake, and spawns the connection's task. A connection that is not admitted gets
/// the cause as the answer to its first request, while it still counts as a handshake.
pub(crate) async fn admit_connection(server: Arc<Server>, stream: TcpStream) -> io::Result<()> {
    set_user_timeout(&stream, SEND_TIMEOUT)?;
    let acceptor = TlsAcceptor::from(server.view.borrow().credentials.get_server_config());
    let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
    match admit_caller(&server, &stream) {
        Ok((caller, permit)) => {
            tokio::spawn(serve_caller(server, stream, caller, permit));
            Ok(())
        }
        Err(error) => {
            let refusal =
                serve_requests(&server, stream, |request| refuse_request(request, error.clone()));
            timeout(HANDSHAKE_TIMEOUT, refusal).await.ok();
            Err(io::Error::other(error.body.error))
        }
    }
}

fn admit_caller(
    server: &Server,
    stream: &TlsStream<TcpStream>,
) -> Result<(Caller, Permit), ApiError> {
    let chain = stream.get_ref().1.peer_certificates().expect("TLS requires a client certificate");
    let certificate = server.view.borrow().authenticate_client(&chain[0])?;
    let caller = server.register_caller(certificate);
    let permit = caller.quota.acquire_permit(Resource::Connections, 1)?;
    Ok((caller, permit))
}

async fn serve_caller(
    server: Arc<Server>,
    stream: TlsStream<TcpStream>,
    caller: Caller,
    _permit: Permit,
) {
    let mut view = server.view.clone();
    let loss_of_access = view.wait_for(|view| view.check_client(&caller.certificate).is_err());
    let answer_request = |request: Request| {
        let is_submission = is_submission(&request);
        let response = route_request(server.clone(), caller.clone(), request);
        if !is_submission {
            return Either::Left(response);
        }
        // The end of the input drops this future, which must not cancel a complete submission.
        Either::Right(tokio::spawn(response).then(async |result| match result {
            Ok(response) => response,
            // Only the runtime's shutdown cancels the task.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        }))
    };
    tokio::select! {
        biased;
        () = loss_of_access.map(drop) => {}
        () = serve_requests(&server, stream, answer_request) => {}
    }
}

async fn route_request(server: Arc<Server>, caller: Caller, mut request: Request) -> Response {
    let _permit = match caller.quota.acquire_permit(Resource::Requests, 1) {
        Ok(permit) => permit,
        Err(error) => return refuse_request(request, error).await,
    };
    request.extensions_mut().insert(caller);
    // Afterwards too, for the requests that wait for a session meanwhile.
    server.release_idle_sessions();
    let Ok(response) = server.router.clone().oneshot(request).await;
    server.release_idle_sessions();
    response
}

async fn refuse_request(request: Request, error: ApiError) -> Response {
    discard_request(request).await;
    ([(header::CONNECTION, "close")], error).into_response()
}

async fn serve_requests<F: Future<Output = Response>>(
    server: &Server,
    stream: TlsStream<TcpStream>,
    answer_request: impl Fn(Request) -> F,
) {
    let service = hyper::service::service_fn(|request: Request<hyper::body::Incoming>| {
        answer_request(request.map(Body::new)).map(|response| {
            server.count_response(response.status());
            Ok::<_, Infallible>(response)
        })
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.await {
        tracing::debug!(%error, "HTTP connection failed");
    }
}
