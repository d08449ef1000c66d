//! Connections between clients and gateways: ordered, reliable streams that a failed link delays.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_client_core::GatewayIndex;
use lanecast_protocol::{Endpoint, Input, NodeId, Request, Response, SessionId, Timestamp};

use super::capacity::Source;
use super::{ClientHandle, Cluster, NodeState, to_index};
use crate::Host;
use crate::scheduler::Event;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToGateway,
    ToClient,
}

#[derive(Debug)]
enum Frame {
    Handshake,
    Request(Request),
    Response(Response),
    Close,
}

#[derive(Default)]
struct Stream {
    /// Each frame with its earliest time of arrival.
    frames: VecDeque<(Timestamp, Frame)>,
    is_scheduled: bool,
}

/// A connection's index is also its session ID.
pub(super) struct Connection {
    client: ClientHandle,
    gateway: GatewayIndex,
    endpoint: Endpoint,
    /// The process that accepted the connection, until that closes it.
    start_count: Option<u32>,
    is_established: bool,
    is_closed_by_client: bool,
    /// Indexed by direction.
    streams: [Stream; 2],
}

impl Connection {
    fn get_hosts(&self, direction: Direction) -> (Host, Host) {
        match direction {
            Direction::ToGateway => (self.client.into(), self.endpoint.node.into()),
            Direction::ToClient => (self.endpoint.node.into(), self.client.into()),
        }
    }
}

impl Cluster {
    pub(super) fn dial_gateway(
        &mut self,
        client: ClientHandle,
        gateway: GatewayIndex,
        endpoint: Endpoint,
    ) -> usize {
        let connection = self.connections.len();
        self.connections.push(Connection {
            client,
            gateway,
            endpoint,
            start_count: None,
            is_established: false,
            is_closed_by_client: false,
            streams: Default::default(),
        });
        self.send_frame(connection, Direction::ToGateway, Frame::Handshake);
        let deadline = self.scheduler.get_time() + HANDSHAKE_TIMEOUT;
        self.scheduler.schedule_event(deadline, Event::DialTimeout { connection });
        connection
    }

    pub(super) fn send_request(&mut self, connection: usize, request: Request) {
        tracing::debug!("on session {connection}: {request:?}");
        self.oracle.observe_request(SessionId(connection as u64), &request);
        self.send_frame(connection, Direction::ToGateway, Frame::Request(request));
    }

    pub(super) fn send_response(&mut self, session: SessionId, response: Response) {
        if !self.receive_at_raw_session(session, &response) {
            self.send_frame(session.0 as usize, Direction::ToClient, Frame::Response(response));
        }
    }

    pub(super) fn close_connection(&mut self, connection: usize) {
        self.connections[connection].is_closed_by_client = true;
        self.send_frame(connection, Direction::ToGateway, Frame::Close);
    }

    /// Closes the connections of the process of `node`, as its kernel does when it ends.
    pub(super) fn reset_connections(&mut self, node: NodeId) {
        for index in 0..self.connections.len() {
            let connection = &mut self.connections[index];
            if connection.endpoint.node == node && connection.start_count.take().is_some() {
                self.send_frame(index, Direction::ToClient, Frame::Close);
            }
        }
    }

    pub(super) fn handle_dial_timeout(&mut self, connection: usize) {
        if !self.connections[connection].is_established {
            self.receive_at_client(connection, Frame::Close);
        }
    }

    pub(super) fn deliver_frames(&mut self, index: usize, direction: Direction) {
        let (now, connection) = (self.scheduler.get_time(), &self.connections[index]);
        let (source, destination) = connection.get_hosts(direction);
        let is_reachable = self.network.is_up(source, destination)
            && match self.nodes[to_index(connection.endpoint.node)].state {
                NodeState::PoweredOff => direction == Direction::ToClient,
                // The kernel buffers frames, but a handshake needs the process.
                NodeState::Paused => direction == Direction::ToClient || connection.is_established,
                NodeState::Running | NodeState::Stopped | NodeState::Restarting => true,
            };
        while let Some((_, frame)) = (self.connections[index].streams[direction as usize].frames)
            .pop_front_if(|(arrival, _)| is_reachable && *arrival <= now)
        {
            match direction {
                Direction::ToGateway => self.receive_at_gateway(index, frame),
                Direction::ToClient => self.receive_at_client(index, frame),
            }
        }
        let stream = &mut self.connections[index].streams[direction as usize];
        stream.is_scheduled = !stream.frames.is_empty();
        if let Some(&(arrival, _)) = stream.frames.front() {
            let time = if is_reachable { arrival } else { now + RETRANSMISSION_INTERVAL };
            self.scheduler.schedule_event(time, Event::Frames { connection: index, direction });
        }
    }

    fn send_frame(&mut self, index: usize, direction: Direction, frame: Frame) {
        // A request takes its turn in the ingress tunnel when it is sent, not when it arrives.
        let ends = (self.connections[index].endpoint, Source::Session(SessionId(index as u64)));
        let tunnel_delay =
            self.pass_tunnel(ends, direction == Direction::ToGateway, || match &frame {
                Frame::Request(Request::CheckedSubmit { batch, .. }) => batch.as_bytes().len(),
                _ => 0,
            });
        let connection = &mut self.connections[index];
        let (source, destination) = connection.get_hosts(direction);
        if let Frame::Handshake | Frame::Close = frame {
            tracing::debug!("session {index} from {source:?} to {destination:?}: {frame:?}");
        }
        // The handshakes of TCP and TLS take two round trips.
        let trip_count = if matches!(frame, Frame::Handshake) { 2 } else { 1 };
        let delay = self.network.get_delay(source, destination) * trip_count;
        let arrival = self.scheduler.get_time() + delay + tunnel_delay.unwrap_or_default();
        let stream = &mut connection.streams[direction as usize];
        stream.frames.push_back((arrival, frame));
        if !std::mem::replace(&mut stream.is_scheduled, true) {
            self.scheduler.schedule_event(arrival, Event::Frames { connection: index, direction });
        }
    }

    fn receive_at_gateway(&mut self, index: usize, frame: Frame) {
        let (connection, session) = (&mut self.connections[index], SessionId(index as u64));
        let (endpoint, machine) =
            (connection.endpoint, &self.nodes[to_index(connection.endpoint.node)]);
        let start_count = machine.process.as_ref().map(|_| machine.start_count);
        let is_open = start_count.is_some() && start_count == connection.start_count;
        let input = match frame {
            Frame::Handshake if start_count.is_some() => {
                connection.start_count = start_count;
                let identity = self.clients[connection.client.0].identity.clone();
                self.send_frame(index, Direction::ToClient, Frame::Handshake);
                Input::SessionOpened { session, identity }
            }
            Frame::Request(request) if is_open => Input::Request { session, request },
            Frame::Close if is_open => {
                connection.start_count = None;
                Input::SessionClosed { session }
            }
            _ => return self.send_frame(index, Direction::ToClient, Frame::Close),
        };
        self.deliver_input(endpoint, input);
    }

    fn receive_at_client(&mut self, index: usize, frame: Frame) {
        let connection = &mut self.connections[index];
        if connection.is_closed_by_client {
            return;
        }
        let (now, client, gateway) =
            (self.scheduler.get_time(), connection.client, connection.gateway);
        let core = &mut self.clients[client.0].core;
        match frame {
            Frame::Handshake => {
                connection.is_established = true;
                core.handle_connected(now, gateway);
            }
            Frame::Response(response) => core.handle_response(now, gateway, response),
            Frame::Close | Frame::Request(_) => {
                core.handle_disconnected(now, gateway, false);
                self.close_connection(index);
            }
        }
        self.poll_client(client);
    }
}
