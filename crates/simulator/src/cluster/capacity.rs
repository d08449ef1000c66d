//! The capacity of a machine: its CPU, its disk and its egress.
//!
//! A process spends time on each input, in proportion to its bytes. All roles of the process share
//! that time, and an input costs the same whether it is then admitted or refused.

use std::time::Duration;

use lanecast_protocol::{
    Channel, Endpoint, Input, Message, NodeId, NodeMessage, ReplicaMessage, Request, Role,
    SessionId, SnapshotMessage, Timestamp,
};

use super::tunnel::{Tunnel, TunnelQueue};
use super::{Cluster, NodeState, to_index};
use crate::Envelope;
use crate::fair_queue::FairQueue;
use crate::network::draw_us;
use crate::scheduler::Event;

/// The cost of an input or a message apart from its batches and snapshot chunks.
const OVERHEAD_BYTES: usize = 32;

/// The limits of one machine. They outlast its processes. The default limits nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct NodeLimits {
    /// The input that the roles process together. It overrides the topology's rate.
    pub cpu_bytes_per_s: Option<u64>,
    pub stutter: Option<Stutter>,
    /// The entries that the write-ahead log writes.
    pub disk_bytes_per_s: Option<u64>,
    /// The messages to other nodes. Responses to clients are not limited.
    pub egress_bytes_per_s: Option<u64>,
    /// All traffic to and from other machines, that of clients included.
    pub egress_tunnel: Option<Tunnel>,
    pub ingress_tunnel: Option<Tunnel>,
}

/// Recurring pauses, as under steal time. Each field holds the bounds of a uniform distribution.
#[derive(Clone, Copy, Debug)]
pub struct Stutter {
    pub stop_ms: [u64; 2],
    pub run_ms: [u64; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Source {
    Node(Endpoint, Channel),
    Session(SessionId),
}

pub(super) type InputQueue = FairQueue<(Source, Role), Input>;

#[derive(Default)]
pub(super) struct NodeCapacity {
    limits: NodeLimits,
    /// Each message with the extra delay that a filter gave it.
    egress_queue: FairQueue<(Role, Endpoint, Channel), (Envelope, Duration)>,
    /// Indexed by whether the direction is the ingress.
    tunnel_queues: [TunnelQueue; 2],
    stutter_timer: Option<Timestamp>,
    is_stopped_by_stutter: bool,
}

fn count_message_bytes(message: &mut NodeMessage) -> usize {
    let mut byte_count = OVERHEAD_BYTES;
    if let NodeMessage::Replica(ReplicaMessage::Snapshot(SnapshotMessage::Chunk {
        bytes, ..
    })) = message
    {
        byte_count += bytes.len();
    }
    message.visit_batches(&mut |batch| byte_count += batch.as_bytes().len());
    message.visit_stored_batches(&mut |batch| byte_count += batch.as_bytes().len());
    byte_count
}

/// Returns the connection of `input` and its cost in bytes.
fn classify_input(input: &mut Input) -> (Source, usize) {
    match input {
        Input::Message { source, message } => {
            (Source::Node(*source, message.get_channel()), count_message_bytes(message))
        }
        Input::Request {
            session,
            request: Request::Submit { batch, .. } | Request::CheckedSubmit { batch, .. },
        } => (Source::Session(*session), OVERHEAD_BYTES + batch.as_bytes().len()),
        Input::Request { session, .. }
        | Input::SessionOpened { session, .. }
        | Input::SessionClosed { session } => (Source::Session(*session), OVERHEAD_BYTES),
        Input::ConfigChanged(_) => unreachable!("a cluster file does not arrive on a connection"),
    }
}

/// Returns the time that `byte_count` bytes take, which is zero without a limit.
pub(crate) fn compute_service_time(byte_count: usize, bytes_per_s: Option<u64>) -> Duration {
    bytes_per_s
        .map_or(Duration::ZERO, |rate| Duration::from_secs_f64(byte_count as f64 / rate as f64))
}

impl Cluster {
    /// Replaces all limits of `node`.
    pub fn set_node_limits(&mut self, node: NodeId, limits: NodeLimits) {
        tracing::info!(%node, ?limits, "limits");
        let machine = &mut self.nodes[to_index(node)];
        (machine.capacity.limits, machine.disk.bytes_per_s) = (limits, limits.disk_bytes_per_s);
        machine.capacity.stutter_timer = None;
        if std::mem::take(&mut machine.capacity.is_stopped_by_stutter) {
            self.resume_node(node);
        }
        self.schedule_stutter(node);
        self.scheduler.schedule_event(self.scheduler.get_time(), Event::DiskWork(node));
    }

    /// Stops one tunnel of `node` for `duration`. Requires that its limits have that tunnel.
    pub fn stall_tunnel(&mut self, node: NodeId, is_ingress: bool, duration: Duration) {
        let queues = &mut self.nodes[to_index(node)].capacity.tunnel_queues;
        queues[usize::from(is_ingress)].stall_thread(self.scheduler.get_time(), duration);
    }

    /// Pauses `node` for `duration`, or until its limits change.
    pub fn stall_process(&mut self, node: NodeId, duration: Duration) {
        let (time, machine) =
            (self.scheduler.get_time() + duration, &mut self.nodes[to_index(node)]);
        machine.capacity.stutter_timer = None;
        self.scheduler.arm_timer(&mut machine.capacity.stutter_timer, time, Event::Stutter(node));
        if !std::mem::replace(&mut machine.capacity.is_stopped_by_stutter, true) {
            self.pause_node(node);
        }
    }

    pub(super) fn handle_stutter_timer(&mut self, node: NodeId) {
        let (now, capacity) = (self.scheduler.get_time(), &mut self.nodes[to_index(node)].capacity);
        if capacity.stutter_timer.take_if(|time| *time == now).is_none() {
            return;
        }
        capacity.is_stopped_by_stutter ^= true;
        if capacity.is_stopped_by_stutter {
            self.pause_node(node);
        } else {
            self.resume_node(node);
        }
        self.schedule_stutter(node);
    }

    fn schedule_stutter(&mut self, node: NodeId) {
        let (now, capacity) = (self.scheduler.get_time(), &mut self.nodes[to_index(node)].capacity);
        if let Some(Stutter { stop_ms, run_ms }) = capacity.limits.stutter {
            let bounds_ms = if capacity.is_stopped_by_stutter { stop_ms } else { run_ms };
            let [min, max] = bounds_ms.map(Duration::from_millis);
            let time = Timestamp((now + min).0 + draw_us(&mut self.random, max - min));
            self.scheduler.arm_timer(&mut capacity.stutter_timer, time, Event::Stutter(node));
        }
    }

    /// Returns the bytes per second that `node` processes, if that is limited.
    fn get_input_rate(&self, node: NodeId) -> Option<u64> {
        let machine = &self.nodes[to_index(node)];
        let topology_rate =
            self.topology.lane_node_bytes_per_s.filter(|_| machine.roles.contains(&Role::Lane));
        machine.capacity.limits.cpu_bytes_per_s.or(topology_rate)
    }

    pub(super) fn deliver_input(&mut self, endpoint: Endpoint, mut input: Input) {
        let is_limited = self.get_input_rate(endpoint.node).is_some();
        let Some(process) = &mut self.nodes[to_index(endpoint.node)].process else { return };
        if !is_limited && process.input_queue.is_empty() {
            return self.post_input(endpoint, input);
        }
        let (source, byte_count) = classify_input(&mut input);
        process.input_queue.push_item((source, endpoint.role), input, byte_count);
        self.start_input_turn(endpoint.node);
    }

    pub(super) fn start_input_turn(&mut self, node: NodeId) {
        let bytes_per_s = self.get_input_rate(node);
        let machine = &mut self.nodes[to_index(node)];
        let process = machine.process.as_mut().filter(|_| machine.state == NodeState::Running);
        if let Some(byte_count) = process.and_then(|process| process.input_queue.start_turn()) {
            let time = self.scheduler.get_time() + compute_service_time(byte_count, bytes_per_s);
            let event = Event::InputTurnEnd { node, start_count: machine.start_count };
            self.scheduler.schedule_event(time, event);
        }
    }

    pub(super) fn finish_input_turn(&mut self, node: NodeId, start_count: u32) {
        let machine = &mut self.nodes[to_index(node)];
        let Some(process) = machine.process.as_mut().filter(|_| machine.start_count == start_count)
        else {
            return;
        };
        let ((_, role), inputs) = process.input_queue.finish_turn();
        inputs.into_iter().for_each(|input| self.post_input(Endpoint { node, role }, input));
        self.start_input_turn(node);
    }

    /// Passes a message through the egress of its source and then to the network.
    pub(super) fn transmit_message(&mut self, mut delayed: (Envelope, Duration)) {
        let Envelope { source, destination, ref mut message, .. } = delayed.0;
        let capacity = &mut self.nodes[to_index(source.node)].capacity;
        if source.node == destination.node
            || (capacity.limits.egress_bytes_per_s.is_none() && capacity.egress_queue.is_empty())
        {
            return self.pass_to_network(delayed);
        }
        let key = (source.role, destination, message.get_channel());
        let byte_count = count_message_bytes(message);
        capacity.egress_queue.push_item(key, delayed, byte_count);
        self.start_egress_turn(source.node);
    }

    fn start_egress_turn(&mut self, node: NodeId) {
        let capacity = &mut self.nodes[to_index(node)].capacity;
        if let Some(byte_count) = capacity.egress_queue.start_turn() {
            let duration = compute_service_time(byte_count, capacity.limits.egress_bytes_per_s);
            let time = self.scheduler.get_time() + duration;
            self.scheduler.schedule_event(time, Event::EgressTurnEnd(node));
        }
    }

    pub(super) fn finish_egress_turn(&mut self, node: NodeId) {
        let (_, messages) = self.nodes[to_index(node)].capacity.egress_queue.finish_turn();
        messages.into_iter().for_each(|delayed| self.pass_to_network(delayed));
        self.start_egress_turn(node);
    }

    /// Queues a message between `endpoint` and `peer` in the tunnel of that endpoint's machine.
    /// Returns its delay, if the machine has one in that direction.
    pub(super) fn pass_tunnel(
        &mut self,
        (endpoint, peer): (Endpoint, Source),
        is_ingress: bool,
        count_bytes: impl FnOnce() -> usize,
    ) -> Option<Duration> {
        let NodeCapacity { limits, tunnel_queues, .. } =
            &mut self.nodes[to_index(endpoint.node)].capacity;
        let tunnel = if is_ingress { limits.ingress_tunnel } else { limits.egress_tunnel }?;
        if matches!(peer, Source::Node(peer, _) if peer.node == endpoint.node) {
            return None;
        }
        let (now, message) = (self.scheduler.get_time(), ((peer, endpoint.role), count_bytes()));
        let queue = &mut tunnel_queues[usize::from(is_ingress)];
        Some(queue.push_message(now, tunnel, message, &mut self.random))
    }

    /// Passes a message from the network through the ingress tunnel of its destination.
    pub(super) fn receive_message(&mut self, mut envelope: Envelope, start_count: Option<u32>) {
        let Envelope { source, destination, ref mut message, .. } = envelope;
        let connection = (destination, Source::Node(source, message.get_channel()));
        match self.pass_tunnel(connection, true, || count_message_bytes(message) - OVERHEAD_BYTES) {
            Some(delay) => {
                let time = self.scheduler.get_time() + delay;
                self.scheduler.schedule_event(time, Event::TunnelExit { envelope, start_count });
            }
            None => self.deliver_message(envelope, start_count),
        }
    }

    fn pass_to_network(&mut self, mut delayed: (Envelope, Duration)) {
        let Envelope { source, destination, ref mut message, .. } = delayed.0;
        let connection = (source, Source::Node(destination, message.get_channel()));
        let count_bytes = || count_message_bytes(message) - OVERHEAD_BYTES;
        delayed.1 += self.pass_tunnel(connection, false, count_bytes).unwrap_or_default();
        let start_count = self.nodes[to_index(delayed.0.destination.node)].start_count;
        self.network.transmit_message(delayed, start_count, &mut self.scheduler, &mut self.random);
    }
}
