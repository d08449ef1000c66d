//! Drives each role through [`RoleCore`], as its thread in `lanecast node` does.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use lanecast_archive::ArchiveReply;
use lanecast_gateway::Gateway;
use lanecast_lane::{Effects, LaneHost};
use lanecast_merge::Aggregator;
use lanecast_node_storage::NodeGeneration;
use lanecast_protocol::{
    Deferral, Endpoint, Input, LaneMessage, LogIndex, NodeId, NodeMessage, Outbox, Role, RoleCore,
    Round, Schedule, StageTimes, Timestamp,
};
use lanecast_replica_core::Relay;

use super::capacity::InputQueue;
use super::replica_role::{ReplicaRole, wrap_error};
use super::{Cluster, NodeState, to_index};
use crate::disk::DiskWorkers;
use crate::network::draw_us;
use crate::oracle::Oracle;
use crate::scheduler::Event;
use crate::{Envelope, RareState, trace};

/// The interval at which a replica stores its frontiers.
const FRONTIER_WRITE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Mailbox {
    inputs: Vec<Input>,
    timer: Option<Timestamp>,
    busy_until: Timestamp,
    /// Its end is in the time of the simulation.
    deferral: Option<Deferral>,
    step_count: u64,
}

pub(super) struct LaneRole {
    pub host: LaneHost,
    pub workers: DiskWorkers,
    /// The commit index of each member that the oracle has last checked.
    checked_indexes: Vec<LogIndex>,
}

#[derive(Default)]
pub(super) struct Process {
    pub generation: Option<NodeGeneration>,
    pub generation_id: Option<u64>,
    pub lane: Option<LaneRole>,
    pub gateway: Option<Gateway>,
    pub aggregator: Option<Aggregator>,
    pub replica: Option<ReplicaRole>,
    pub relay: Option<Relay>,
    pub archive_replies: Vec<ArchiveReply>,
    pub input_queue: InputQueue,
    next_frontier_write: Timestamp,
    /// The end of the aggregator's last summary.
    summarized_round: Round,
    /// Indexed by role.
    mailboxes: [Mailbox; 5],
}

impl LaneRole {
    pub fn new(host: LaneHost, workers: DiskWorkers) -> LaneRole {
        LaneRole { checked_indexes: Vec::new(), host, workers }
    }

    fn check_step(&mut self, node: NodeId, effects: &Effects, oracle: &mut Oracle) {
        oracle.observe_records(node, &effects.wal_write.records);
        oracle.coverage.record_if(RareState::DiskRead, !effects.disk_reads.is_empty());
        self.checked_indexes.resize(self.host.iter_members().count(), LogIndex(0));
        for (member, checked_index) in self.host.iter_members().zip(&mut self.checked_indexes) {
            let index = member.get_log().get_commit_index();
            if mem::replace(checked_index, index) != index {
                let point = member.get_log().get_point(index).expect("the commit index is cached");
                oracle.observe_commit(member.get_lane(), point.id);
                let first_index = member.get_contiguous_log().get_first_index();
                oracle.check_first_index(member.get_lane(), first_index);
            }
        }
    }
}

impl Process {
    fn observe_summaries(&mut self, outbox: &Outbox, oracle: &mut Oracle) {
        if let Some(summary) = outbox.messages.last().and_then(|(_, message)| message.as_summary())
        {
            let is_first = mem::replace(&mut self.summarized_round, summary.end.round) == Round(0);
            let is_from_low_watermark = is_first && summary.after_round > Round(0);
            oracle
                .coverage
                .record_if(RareState::AggregatorStartedFromLowWatermark, is_from_low_watermark);
        }
    }
}

impl Cluster {
    /// Returns the number of steps that `role` has run in all present processes.
    pub fn get_step_count(&self, role: Role) -> u64 {
        let processes = self.nodes.iter().filter_map(|node| node.process.as_ref());
        processes.map(|process| process.mailboxes[role as usize].step_count).sum()
    }

    /// Returns the stage times of each role since the last call.
    pub fn take_stage_times(&mut self) -> BTreeMap<Endpoint, StageTimes> {
        mem::take(&mut self.stage_times)
    }

    pub(super) fn deliver_message(&mut self, envelope: Envelope, start_count: Option<u32>) {
        let Envelope { source, destination, message, generation_id } = envelope;
        if let Err(rule) = message.check_structure(source.role, self.config.lanes.len()) {
            panic!(
                "{source:?} has sent a message that a node would discard, because {rule}: {message:?}"
            );
        }
        if start_count
            .is_none_or(|count| count == self.nodes[to_index(destination.node)].start_count)
            && self.is_peer_listed(destination.node, source.node)
            && self.find_generation_id(destination.node) == Some(generation_id)
        {
            self.deliver_input(destination, Input::Message { source, message });
        }
    }

    pub(super) fn post_input(&mut self, endpoint: Endpoint, input: Input) {
        if let Some(process) = &mut self.nodes[to_index(endpoint.node)].process {
            let (now, class) = (self.scheduler.get_time(), input.get_traffic_class());
            let Mailbox { inputs, timer, deferral, .. } =
                &mut process.mailboxes[endpoint.role as usize];
            inputs.push(input);
            match deferral
                .filter(|deferral| class == Some(deferral.class) && now < deferral.end_time)
            {
                Some(deferral) => {
                    self.scheduler.arm_timer(timer, deferral.end_time, Event::RoleTimer(endpoint))
                }
                None => self.wake_role(endpoint),
            }
        }
    }

    /// Leaves `input` for the role's next step, without starting one.
    pub(super) fn queue_input(&mut self, endpoint: Endpoint, input: Input) {
        if let Some(process) = &mut self.nodes[to_index(endpoint.node)].process {
            process.mailboxes[endpoint.role as usize].inputs.push(input);
        }
    }

    pub(super) fn handle_role_timer(&mut self, endpoint: Endpoint) {
        let now = self.scheduler.get_time();
        if let Some(process) = &mut self.nodes[to_index(endpoint.node)].process
            && process.mailboxes[endpoint.role as usize]
                .timer
                .take_if(|timer| *timer == now)
                .is_some()
        {
            self.wake_role(endpoint);
        }
    }

    /// Makes every role and worker of `node` poll its inputs and its clock again.
    pub(super) fn wake_roles(&mut self, node: NodeId) {
        let now = self.scheduler.get_time();
        let machine = &mut self.nodes[to_index(node)];
        let Some(process) = &mut machine.process else { return };
        for &role in &machine.roles {
            let timer = &mut process.mailboxes[role as usize].timer;
            self.scheduler.arm_timer(timer, now, Event::RoleTimer(Endpoint { node, role }));
        }
        self.scheduler.schedule_event(now, Event::DiskWork(node));
        self.start_input_turn(node);
    }

    pub(super) fn run_disk_workers(&mut self, node: NodeId) {
        let machine = &mut self.nodes[to_index(node)];
        let process = machine.process.as_mut().filter(|_| machine.state == NodeState::Running);
        let Some(LaneRole { workers, .. }) = process.and_then(|process| process.lane.as_mut())
        else {
            return;
        };
        let now = self.scheduler.get_time();
        if let Err(error) = workers.finish_work(now, &machine.disk, &mut self.oracle) {
            return self.fail_process(node, error);
        }
        workers.start_work(&machine.disk, &mut self.scheduler, &mut self.random);
        if !workers.completions.is_empty() {
            self.wake_role(Endpoint { node, role: Role::Lane });
        }
    }

    /// Runs a step of `endpoint` now, or as soon as it is no longer busy.
    pub(super) fn wake_role(&mut self, endpoint: Endpoint) {
        let machine = &mut self.nodes[to_index(endpoint.node)];
        let process = machine.process.as_mut().filter(|_| machine.state == NodeState::Running);
        let Some(process) = process else { return };
        let Mailbox { timer, busy_until, .. } = &mut process.mailboxes[endpoint.role as usize];
        if self.scheduler.get_time() < *busy_until {
            self.scheduler.arm_timer(timer, *busy_until, Event::RoleTimer(endpoint));
        } else {
            self.run_role(endpoint, true);
        }
    }

    /// Runs one step of `endpoint`, whose process exists.
    pub(super) fn run_role(&mut self, endpoint: Endpoint, reads_inputs: bool) {
        let (Endpoint { node, role }, time) = (endpoint, self.scheduler.get_time());
        trace::set_context(time, Some(endpoint));
        let machine = &mut self.nodes[to_index(node)];
        let process = machine.process.as_mut().expect("the node has a process");
        let (now, effects) = (machine.clock.read_time(time), &mut self.effects);
        let wall_time = machine.wall_clock_origin + Duration::from_micros(time.0);
        let mut inputs = Vec::new();
        if reads_inputs {
            mem::swap(&mut inputs, &mut process.mailboxes[role as usize].inputs);
        }
        if self.topology.has_witnesses {
            lanecast_protocol::answer_witness_probes(
                &mut inputs,
                || wall_time,
                &mut effects.outbox,
            );
        }
        let result = match role {
            Role::Relay => {
                let relay = process.relay.as_mut().expect("the node has the role");
                relay.run_step(now, &mut inputs, [], &mut effects.outbox)
            }
            Role::Http => unreachable!("no simulated node has the role {role}"),
            Role::Lane => {
                let lane = process.lane.as_mut().expect("the node has the role");
                lane.host.set_wall_clock(wall_time);
                let completions = lane.workers.completions.drain(..);
                let result = lane.host.run_step(now, &mut inputs, completions, effects);
                lane.check_step(node, effects, &mut self.oracle);
                lane.workers.store_proof(lane.host.build_disk_proof());
                lane.workers.submit_work(effects);
                lane.workers.start_work(&machine.disk, &mut self.scheduler, &mut self.random);
                result
            }
            Role::Gateway => {
                let gateway = process.gateway.as_mut().expect("the node has the role");
                gateway.set_wall_clock(wall_time);
                gateway.run_step(now, &mut inputs, [], &mut effects.outbox)
            }
            Role::Aggregator => {
                let aggregator = process.aggregator.as_mut().expect("the node has the role");
                let result = aggregator.run_step(now, &mut inputs, [], &mut effects.outbox);
                process.observe_summaries(&effects.outbox, &mut self.oracle);
                result
            }
            Role::Replica => {
                let role = process.replica.as_mut().expect("the node has the role");
                let (outbox, oracle) = (&mut effects.outbox, &mut self.oracle);
                let replies = mem::take(&mut process.archive_replies);
                let result =
                    role.run_step((time, now), &mut inputs, replies, &machine.disk, outbox, oracle);
                if result.is_ok() && now >= process.next_frontier_write {
                    process.next_frontier_write = now + FRONTIER_WRITE_INTERVAL;
                    machine.disk.frontiers = Some(role.replica.build_frontiers());
                }
                result
            }
        };
        let Schedule { deadline, deferral } = match result {
            Ok(schedule) => schedule,
            Err(error) => {
                effects.outbox = Outbox::default();
                return self.fail_process(node, wrap_error(error));
            }
        };
        let mailbox = &mut process.mailboxes[role as usize];
        if reads_inputs {
            mailbox.inputs = inputs;
        }
        mailbox.step_count += 1;
        mailbox.deferral = deferral.and_then(|deferral| {
            let end_time = machine.clock.convert_deadline(time, deferral.end_time)?;
            Some(Deferral { end_time, ..deferral })
        });
        mailbox.busy_until.0 = time.0 + draw_us(&mut self.random, self.topology.step_duration_max);
        if let Some(time) =
            deadline.and_then(|deadline| machine.clock.convert_deadline(time, deadline))
        {
            self.scheduler.arm_timer(&mut mailbox.timer, time, Event::RoleTimer(endpoint));
        }
        self.send_outbox(endpoint);
        if role == Role::Replica {
            self.send_archive_requests(node);
        }
    }

    fn send_outbox(&mut self, source: Endpoint) {
        let mut outbox = mem::take(&mut self.effects.outbox);
        for (destination, message) in outbox.messages.drain(..) {
            tracing::debug!("to {}@{}: {message:?}", destination.role, destination.node);
            if let NodeMessage::Lane(LaneMessage::RetentionReport { archived_indexes, .. }) =
                &message
            {
                self.oracle.check_archived_indexes(archived_indexes);
            }
            let Some(generation_id) = self.find_generation_id(source.node) else { continue };
            let envelope = Envelope { source, destination, message, generation_id };
            self.oracle.observe_message(self.scheduler.get_time(), &envelope);
            if self.is_peer_listed(source.node, destination.node)
                && let Some(filtered) = self.network.apply_filters(envelope)
            {
                self.transmit_message(filtered);
            }
        }
        for (session, response) in outbox.responses.drain(..) {
            tracing::debug!("to session {}: {response:?}", session.0);
            if session != super::expiry::OPERATOR_SESSION
                && !self.receive_at_tail(session, &response)
            {
                self.oracle.check_response(session, &response);
                self.send_response(session, response);
            }
        }
        let times = self.stage_times.entry(source).or_default();
        outbox.stage_samples.drain(..).for_each(|sample| times.record_sample(sample));
        outbox.read_pauses.drain(..).for_each(|(session, time)| self.pause_reading(session, time));
        outbox.receipt_sessions.clear();
        self.effects.outbox = outbox;
    }
}
