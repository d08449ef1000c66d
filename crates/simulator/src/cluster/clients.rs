//! Client processes, each a [`PipelineCore`], and the outcomes of their calls.

use std::time::Duration;

use lanecast_client_core::{Action, ClientOptions, Event as ClientEvent, PipelineCore};
use lanecast_protocol::{
    ClientId, ClientIdentity, LaneId, NodeId, Position, ResultCode, Role, SubmitStatus, Timestamp,
    Transaction,
};
use rand::RngExt;

use super::Cluster;
use crate::WALL_CLOCK_ORIGIN;
use crate::oracle::PostingKey;
use crate::scheduler::Event;

/// One client process. Several may share a [`ClientId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientHandle(pub(crate) usize);

/// One call of the client library, which makes as many attempts as its options allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub(crate) usize);

/// The parameters of [`Cluster::add_client`].
#[derive(Clone, Debug, Default)]
pub struct ClientSetup {
    /// Bank `k` has its home in region `(k - 1) % region_count`, and the operator in the first.
    pub client_id: ClientId,
    /// The only gateway that this client uses, if given.
    pub gateway: Option<NodeId>,
    /// The client runs in `options.gateway_region`, or else in its home region.
    pub options: ClientOptions,
}

#[derive(Clone, Debug)]
pub struct Call {
    pub client: ClientHandle,
    pub id: Vec<u8>,
    pub payload: Vec<u8>,
    pub start_time: Duration,
    pub status: Option<SubmitStatus>,
    pub status_time: Option<Duration>,
    pub result: Option<ResultCode>,
    pub result_time: Option<Duration>,
    /// Whether the client library will report nothing more about this call.
    pub is_finished: bool,
    key: PostingKey,
}

pub(super) struct Client {
    pub identity: ClientIdentity,
    pub core: PipelineCore,
    /// The latest connection to each gateway.
    connections: Vec<usize>,
    timer: Option<Timestamp>,
    wall_clock_origin: Option<Duration>,
}

impl Cluster {
    pub fn add_client(&mut self, setup: ClientSetup) -> ClientHandle {
        let ClientSetup { client_id, gateway, options } = setup;
        let regions = &self.config.regions;
        let home_region = regions[(client_id.0 as usize).saturating_sub(1) % regions.len()].clone();
        self.network
            .add_client(&self.config, options.gateway_region.as_ref().unwrap_or(&home_region));
        let mut config = (*self.config).clone();
        for node in
            config.nodes.iter_mut().filter(|node| gateway.is_some_and(|gateway| gateway != node.id))
        {
            node.roles.retain(|&role| role != Role::Gateway);
        }
        let identity = ClientIdentity { client_id, home_region };
        let core = PipelineCore::new(&config, &identity, options, self.random.random());
        let connections = vec![usize::MAX; core.get_gateway_count()];
        let wall_clock_origin = Some(WALL_CLOCK_ORIGIN);
        self.clients.push(Client { identity, core, connections, timer: None, wall_clock_origin });
        let client = ClientHandle(self.clients.len() - 1);
        self.poll_client(client);
        client
    }

    /// Sets what the wall clock of `client` showed at time 0. With `None` it sends no clock, as an `http` node does.
    pub fn set_client_clock_origin(&mut self, client: ClientHandle, origin: Option<Duration>) {
        self.clients[client.0].wall_clock_origin = origin;
    }

    pub fn list_clients(&self) -> Vec<ClientHandle> {
        (0..self.clients.len()).map(ClientHandle).collect()
    }

    pub fn get_client_id(&self, client: ClientHandle) -> ClientId {
        self.clients[client.0].identity.client_id
    }

    /// Starts a call. The calls that a client starts at one instant leave in one frame.
    pub fn submit_transaction(
        &mut self,
        client: ClientHandle,
        id: &[u8],
        payload: &[u8],
    ) -> CallId {
        let (call, start_time) = (CallId(self.calls.len()), self.get_time());
        let Client { identity, core, timer, .. } = &mut self.clients[client.0];
        let transaction = Transaction { client_id: identity.client_id, id, payload };
        core.try_submit(call.0 as u64, id, payload).expect("memory_bytes_max suffices");
        self.scheduler.arm_timer(timer, self.scheduler.get_time(), Event::ClientTimer(client));
        self.calls.push(Call {
            client,
            id: id.to_vec(),
            payload: payload.to_vec(),
            start_time,
            status: None,
            status_time: None,
            result_time: None,
            result: None,
            is_finished: false,
            key: self.oracle.observe_call(transaction),
        });
        self.unfinished_call_count += 1;
        call
    }

    /// Submits the ID and payload of `call` again, through `client`.
    pub fn resubmit_call(&mut self, call: CallId, client: ClientHandle) -> CallId {
        let Call { id, payload, .. } = self.get_call(call).clone();
        self.submit_transaction(client, &id, &payload)
    }

    /// Returns the lane that orders `id` for `client`.
    pub fn select_lane(&self, client: ClientHandle, id: &[u8]) -> LaneId {
        self.config.build_lane_router(&self.clients[client.0].identity).select_lane(id)
    }

    pub fn get_call(&self, call: CallId) -> &Call {
        &self.calls[call.0]
    }

    /// Iterates over all calls, those of the load included, in order of their start.
    pub fn iter_calls(&self) -> impl DoubleEndedIterator<Item = (CallId, &Call)> {
        self.calls.iter().enumerate().map(|(index, call)| (CallId(index), call))
    }

    pub fn get_unfinished_call_count(&self) -> usize {
        self.unfinished_call_count
    }

    /// Returns the position of the ID of `call` in the complete rounds, whatever the client knows.
    pub fn find_position(&self, call: CallId) -> Option<Position> {
        self.oracle.find_position(self.get_call(call).key)
    }

    /// Runs until `call` has its status. Panics after `timeout`.
    #[track_caller]
    pub fn wait_for_status(&mut self, call: CallId, timeout: Duration) -> SubmitStatus {
        self.wait_until(timeout, "the call has a status", |cluster| {
            cluster.get_call(call).status.is_some()
        });
        self.get_call(call).status.expect("the call has a status")
    }

    /// Runs until `call` has its result. Panics after `timeout`.
    #[track_caller]
    pub fn wait_for_result(&mut self, call: CallId, timeout: Duration) -> ResultCode {
        self.wait_until(timeout, "the call has a result", |cluster| {
            cluster.get_call(call).result.is_some()
        });
        self.get_call(call).result.expect("the call has a result")
    }

    /// Returns whether the status of `call` has a position that every running replica has applied.
    pub fn is_delivered(&self, call: CallId) -> bool {
        let position = self.get_call(call).status.and_then(SubmitStatus::get_position);
        position.is_some_and(|position| self.iter_applied_positions().all(|end| end > position))
    }

    /// Runs until [`Cluster::is_delivered`] and returns the time that took. Panics after `timeout`.
    #[track_caller]
    pub fn wait_until_delivered(&mut self, call: CallId, timeout: Duration) -> Duration {
        self.wait_until(timeout, "the call is delivered", |cluster| cluster.is_delivered(call))
    }

    pub(super) fn handle_client_timer(&mut self, client: ClientHandle) {
        let (now, Client { core, timer, .. }) =
            (self.scheduler.get_time(), &mut self.clients[client.0]);
        if timer.take_if(|time| *time == now).is_some() {
            core.handle_timeout(now);
            self.poll_client(client);
        }
    }

    pub(super) fn poll_client(&mut self, client: ClientHandle) {
        let (now, Client { core, timer, .. }) =
            (self.scheduler.get_time(), &mut self.clients[client.0]);
        let (mut actions, mut events) = (Vec::new(), Vec::new());
        core.poll_actions(now, &mut actions);
        core.take_events(&mut events);
        if let Some(timeout) = core.get_next_timeout() {
            let time = timeout.max(Timestamp(now.0 + 1));
            self.scheduler.arm_timer(timer, time, Event::ClientTimer(client));
        }
        for action in actions {
            let connections = &self.clients[client.0].connections;
            match action {
                Action::Dial { gateway, endpoint } => {
                    let connection = self.dial_gateway(client, gateway, endpoint);
                    self.clients[client.0].connections[gateway.to_index()] = connection;
                }
                Action::Send { gateway, mut request } => {
                    if let Some(origin) = self.clients[client.0].wall_clock_origin {
                        request.set_wall_clock(origin + self.get_time());
                    }
                    self.send_request(connections[gateway.to_index()], request);
                }
                Action::Close { gateway } => self.close_connection(connections[gateway.to_index()]),
            }
        }
        events.into_iter().for_each(|event| self.handle_client_event(event));
    }

    fn handle_client_event(&mut self, event: ClientEvent) {
        tracing::debug!("{event:?}");
        let (ClientEvent::Status { tag, .. } | ClientEvent::Result { tag, .. }) = event;
        let (time, call) = (self.get_time(), &mut self.calls[tag as usize]);
        let is_status = matches!(event, ClientEvent::Status { .. });
        let is_expected = !call.is_finished && call.status.is_none() == is_status;
        assert!(is_expected, "the client reports {event:?} for {call:?}");
        match event {
            ClientEvent::Status { status, .. } => {
                self.oracle.check_call_status(call.key, status);
                (call.status, call.status_time) = (Some(status), Some(time));
                call.is_finished = !status.is_acknowledged();
            }
            ClientEvent::Result { result, .. } => {
                result.into_iter().for_each(|result| self.oracle.check_result(call.key, result));
                (call.result, call.is_finished) = (result, true);
                call.result_time = result.map(|_| time);
            }
        }
        self.unfinished_call_count -= usize::from(call.is_finished);
    }
}
