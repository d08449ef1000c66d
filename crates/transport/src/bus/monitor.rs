//! Measures one role's traffic, and gives other threads of the process access to its status.
//!
//! A [`RoleProbe`] reaches the role as a short session of the operator. No event loop therefore has
//! code for monitoring, and an answer proves that the loop runs.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};
use std::time::{Duration, UNIX_EPOCH};

use lanecast_protocol::{
    ClientId, ClientIdentity, DiskSpace, GatewayMessage, Input, NodeId, NodeMessage, Outbox,
    Position, ProcessStatus, Request, Response, Role, RoleLoad, RoleStatus, Round, SessionId,
    Stage, StageSample, StageTimes, Timestamp,
};
use rustix::time::ClockId;
use tokio::sync::{mpsc, oneshot, watch};

use super::{Bus, BusHandle};
use crate::access::Peer;
use crate::clock::{read_clock, read_clock_us};

/// The most commands that wait for a role. Further ones wait in their callers.
const COMMAND_COUNT_MAX: usize = 4;
/// Connections count their IDs from 1, and never reach this one.
const FIRST_PROBE_SESSION: u64 = 1 << 63;

thread_local! {
    /// The bytes that this thread has written to and read from its connections.
    pub(crate) static SENT_BYTES: Cell<u64> = const { Cell::new(0) };
    pub(crate) static RECEIVED_BYTES: Cell<u64> = const { Cell::new(0) };
}

type StatusSender = oneshot::Sender<(RoleStatus, ProcessStatus)>;

enum Command {
    FetchStatus(StatusSender),
    BeginStop,
}

/// Reaches one role from any thread of its process.
#[derive(Clone)]
pub struct RoleProbe {
    commands: mpsc::Sender<Command>,
    disk: watch::Sender<Option<DiskSpace>>,
    stage_times: Arc<Mutex<StageTimes>>,
}

impl RoleProbe {
    /// Waits until the role's event loop answers. Returns `None` if the role has ended.
    pub async fn fetch_status(&self) -> Option<(RoleStatus, ProcessStatus)> {
        let (sender, receiver) = oneshot::channel();
        self.commands.send(Command::FetchStatus(sender)).await.ok()?;
        receiver.await.ok()
    }

    pub fn get_stage_times(&self) -> StageTimes {
        self.lock_stage_times().clone()
    }

    fn lock_stage_times(&self) -> MutexGuard<'_, StageTimes> {
        self.stage_times.lock().expect("no operation on the histograms panics")
    }

    /// Sets what the role reports about the data directory.
    pub fn set_disk_space(&self, disk: Option<DiskSpace>) {
        self.disk.send_replace(disk);
    }

    /// Makes the role see its own node as draining, in this and all later revisions.
    pub async fn begin_stop(&self) {
        // A role that has ended has no leaderships or clients to transfer.
        let _ = self.commands.send(Command::BeginStop).await;
    }
}

pub(crate) struct BusMonitor {
    probe: RoleProbe,
    commands: mpsc::Receiver<Command>,
    is_stopping: bool,
    /// Roles answer status requests in order.
    waiting_probes: VecDeque<StatusSender>,
    next_probe_session: u64,
    started_at: Timestamp,
    /// The highest round of any summary received, and when it arrived.
    head: (Round, Timestamp),
    /// The end of the order in the latest summary of that round.
    head_position: Position,
    /// When a replica's results last reached the awaited position, and the next one: the head at that time.
    results: (Timestamp, Position),
    sent_message_count: u64,
    received_message_count: u64,
}

impl BusMonitor {
    pub fn new() -> BusMonitor {
        let ((sender, commands), now) = (mpsc::channel(COMMAND_COUNT_MAX), read_clock());
        BusMonitor {
            probe: RoleProbe {
                commands: sender,
                disk: watch::Sender::default(),
                stage_times: Arc::default(),
            },
            commands,
            is_stopping: false,
            waiting_probes: VecDeque::new(),
            next_probe_session: FIRST_PROBE_SESSION,
            started_at: now,
            head: (Round(0), now),
            head_position: Position(0),
            results: (now, Position(0)),
            sent_message_count: 0,
            received_message_count: 0,
        }
    }

    pub fn create_probe(&self) -> RoleProbe {
        self.probe.clone()
    }

    /// Counts the inputs from `first_index`. Removes the requests that the transport answers, and
    /// returns them.
    fn inspect_inputs(
        &mut self,
        own_node: NodeId,
        inputs: &mut Vec<Input>,
        first_index: usize,
    ) -> Vec<(SessionId, Request)> {
        let (mut requests, mut head_round) = (Vec::new(), self.head.0);
        let removed_inputs = inputs.extract_if(first_index.., |input| {
            match input {
                Input::Request {
                    session,
                    request: request @ (Request::ProcessStatus | Request::StageTimes),
                } => {
                    requests.push((*session, request.clone()));
                    return true;
                }
                Input::Request { session, .. } => {
                    self.received_message_count += u64::from(session.0 < FIRST_PROBE_SESSION);
                }
                Input::Message { message, .. } => {
                    self.received_message_count += 1;
                    if let Some(summary) = message.as_summary()
                        && summary.end.round >= head_round
                    {
                        (head_round, self.head_position) =
                            (summary.end.round, summary.end.position);
                    } else if let NodeMessage::Gateway(GatewayMessage::Results { end, .. }) =
                        message
                        && *end >= self.results.1.min(self.head_position)
                    {
                        self.results = (read_clock(), self.head_position);
                    }
                }
                Input::ConfigChanged(config) if self.is_stopping => {
                    let nodes = Arc::make_mut(config).nodes.iter_mut();
                    nodes.for_each(|node| node.draining |= node.id == own_node);
                }
                _ => {}
            }
            false
        });
        removed_inputs.for_each(drop);
        if head_round > self.head.0 {
            self.head = (head_round, read_clock());
        }
        requests
    }
}

impl Bus {
    /// Appends the inputs that stand for the waiting commands.
    pub(super) fn poll_probe_commands(
        &mut self,
        context: &mut Context<'_>,
        inputs: &mut Vec<Input>,
    ) {
        let BusHandle { monitor, view, .. } = &mut self.handle;
        while let Poll::Ready(Some(command)) = monitor.commands.poll_recv(context) {
            let Command::FetchStatus(sender) = command else {
                monitor.is_stopping = true;
                inputs.push(Input::ConfigChanged(view.config.clone()));
                continue;
            };
            let session = SessionId(monitor.next_probe_session);
            monitor.next_probe_session += 1;
            monitor.waiting_probes.push_back(sender);
            let identity = ClientIdentity {
                client_id: ClientId::OPERATOR,
                home_region: view.node.region.clone(),
            };
            inputs.extend([
                Input::SessionOpened { session, identity },
                Input::Request { session, request: Request::Status },
                Input::SessionClosed { session },
            ]);
        }
    }

    /// Counts the inputs from `first_index`, and answers the requests for the process status and the stage times.
    pub(super) fn monitor_inputs(&mut self, inputs: &mut Vec<Input>, first_index: usize) {
        for (session, request) in
            self.handle.monitor.inspect_inputs(self.handle.view.node.id, inputs, first_index)
        {
            let response = match self.inbound.get(&session).map(|connection| &connection.peer) {
                Some(Peer::Client(client)) if client.client_id == ClientId::OPERATOR => {
                    match request {
                        Request::StageTimes => {
                            Response::StageTimes(self.handle.monitor.probe.get_stage_times())
                        }
                        _ => Response::ProcessStatus(Box::new(self.build_process_status())),
                    }
                }
                _ => Response::Revision(self.handle.view.config.revision),
            };
            self.queue_response(session, response);
        }
        self.send(&mut Outbox::default());
    }

    /// Records that the order advances, for a role that receives no summaries.
    pub fn record_order_progress(&mut self) {
        self.handle.monitor.head.1 = read_clock();
    }

    /// Records that a step of the role and its writes took `duration`.
    pub fn record_step(&self, duration: Duration) {
        let sample = StageSample { stage: Stage::Step, duration, weight: 1 };
        self.handle.monitor.probe.lock_stage_times().record_sample(sample);
    }

    /// Passes the responses for probes to them, and counts the rest of `outbox`.
    pub(super) fn monitor_outbox(&mut self, outbox: &mut Outbox) {
        if !self.handle.monitor.waiting_probes.is_empty() {
            let responses =
                outbox.responses.extract_if(.., |(session, _)| session.0 >= FIRST_PROBE_SESSION);
            for (_, response) in responses {
                if let Response::Status(status) = response
                    && let Some(sender) = self.handle.monitor.waiting_probes.pop_front()
                {
                    // The caller may have timed out.
                    let _ = sender.send((status, self.build_process_status()));
                }
            }
        }
        if !outbox.stage_samples.is_empty() {
            let mut times = self.handle.monitor.probe.lock_stage_times();
            outbox.stage_samples.drain(..).for_each(|sample| times.record_sample(sample));
        }
        let message_count = outbox.messages.len() + outbox.responses.len();
        self.handle.monitor.sent_message_count += message_count as u64;
    }

    /// Must be called on the role's thread.
    fn build_process_status(&self) -> ProcessStatus {
        let BusHandle { monitor, view, role, .. } = &self.handle;
        let needs_results = *role == Role::Gateway
            && view.config.nodes.iter().any(|node| node.roles.contains(&Role::Replica));
        let contact_time =
            if needs_results { monitor.head.1.min(monitor.results.0) } else { monitor.head.1 };
        let link_count = self.count_connected_links();
        let expiry = view.credentials.get_expiry().duration_since(UNIX_EPOCH);
        let now = read_clock();
        ProcessStatus {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            revision: view.config.revision,
            is_draining: view.node.draining,
            is_stopping: monitor.is_stopping,
            silence_us: now.duration_since(contact_time).as_micros() as u64,
            disk: *monitor.probe.disk.borrow(),
            certificate_expiry_s: expiry.unwrap_or_default().as_secs(),
            load: RoleLoad {
                uptime_us: now.duration_since(monitor.started_at).as_micros() as u64,
                cpu_time_us: read_clock_us(ClockId::ThreadCPUTime),
                sent_message_count: monitor.sent_message_count,
                received_message_count: monitor.received_message_count,
                sent_bytes: SENT_BYTES.get(),
                received_bytes: RECEIVED_BYTES.get(),
                socket_count: (self.inbound.len() + link_count) as u64,
            },
        }
    }
}
