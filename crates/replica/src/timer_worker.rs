//! Submits the state machine's timer transactions, as a client on a thread of its own.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use lanecast_client::{Client, ClientError, ClientOptions};
use lanecast_protocol::IdTime;
use lanecast_replica_core::TimerOutcome;
use lanecast_transport::{ClientCredentials, NodeView};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// A transaction without an answer is listed and submitted again.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn read_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// The replica has at most one request outstanding.
pub(crate) struct TimerWorker {
    pub requests: UnboundedSender<(Arc<NodeView>, Vec<Vec<u8>>)>,
    pub outcomes: mpsc::Receiver<TimerOutcome>,
}

impl TimerWorker {
    pub fn spawn() -> io::Result<TimerWorker> {
        let (requests, mut request_receiver) = unbounded_channel::<(Arc<NodeView>, Vec<_>)>();
        let (outcome_sender, outcomes) = mpsc::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let serve_requests = async move {
            let mut connection = None;
            loop {
                let request =
                    match tokio::time::timeout(CALL_TIMEOUT, request_receiver.recv()).await {
                        Ok(request) => request,
                        Err(_) => {
                            connection = None;
                            request_receiver.recv().await
                        }
                    };
                let Some((view, payloads)) = request else { return };
                let outcome = submit_payloads(&mut connection, view, &payloads).await;
                let outcome = outcome.inspect_err(|error| {
                    tracing::warn!(%error, count = payloads.len(), "cannot submit timer transactions");
                });
                outcome_sender.send(outcome.unwrap_or_default()).ok();
            }
        };
        let builder = std::thread::Builder::new().name("timers".into());
        builder.spawn(move || runtime.block_on(serve_requests))?;
        Ok(TimerWorker { requests, outcomes })
    }
}

/// Keeps `connection` only after a success.
async fn submit_payloads(
    connection: &mut Option<(Arc<NodeView>, Client)>,
    view: Arc<NodeView>,
    payloads: &[Vec<u8>],
) -> Result<TimerOutcome, ClientError> {
    let client = match connection.take().filter(|(other, _)| Arc::ptr_eq(other, &view)) {
        Some((_, client)) => client,
        None => {
            let gateway_region = Some(view.node.region.clone());
            let options =
                ClientOptions { deadline: CALL_TIMEOUT, gateway_region, ..Default::default() };
            let credentials = ClientCredentials::for_timers(view.clone());
            Client::connect(view.config.clone(), &credentials, options).await?
        }
    };
    let mut submissions = Vec::new();
    for payload in payloads {
        // A fixed ID would be used up by an attempt that comes too early.
        let id = IdTime(read_unix_ms()).build_uuid(rand::random());
        submissions.push(client.submit(&id, payload).await?);
    }
    let mut positions = Vec::new();
    for mut submission in submissions {
        positions.extend(submission.wait_for_status().await.get_position());
    }
    *connection = Some((view, client));
    Ok(TimerOutcome { positions })
}
