//! Virtual time and its event queue. Events of equal time run in the order of their scheduling.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use lanecast_archive::{ArchiveReply, ArchiveRequest};
use lanecast_protocol::{Endpoint, NodeId, Timestamp};

use crate::cluster::{ClientHandle, Direction};
use crate::network::Envelope;

/// The low bits of a queue key are the event's index in `events`.
const INDEX_BITS: u32 = 24;

pub enum Event {
    /// With `start_count`, the message is for that process of the destination only.
    Message {
        envelope: Envelope,
        start_count: Option<u32>,
    },
    /// A message has passed the ingress tunnel of its destination.
    TunnelExit {
        envelope: Envelope,
        start_count: Option<u32>,
    },
    RoleTimer(Endpoint),
    DiskWork(NodeId),
    /// A process asks for its generation again, unless it has ended.
    Discovery {
        node: NodeId,
        start_count: u32,
    },
    /// A process restarts itself, unless another one has been started since.
    Restart {
        node: NodeId,
        start_count: u32,
    },
    Frames {
        connection: usize,
        direction: Direction,
    },
    DialTimeout {
        connection: usize,
    },
    ClientTimer(ClientHandle),
    /// That process of `node` has served one connection for a turn.
    InputTurnEnd {
        node: NodeId,
        start_count: u32,
    },
    /// The egress of the node has served one connection for a turn.
    EgressTurnEnd(NodeId),
    /// A stuttering node stops or resumes.
    Stutter(NodeId),
    Load,
    /// A request of that process of `node` reaches the archive.
    ArchiveRequest {
        node: NodeId,
        start_count: u32,
        request: ArchiveRequest,
    },
    ArchiveReply {
        node: NodeId,
        start_count: u32,
        reply: ArchiveReply,
    },
}

#[derive(Default)]
pub struct Scheduler {
    now: Timestamp,
    /// Each key holds, from its high bits down, the time, a sequence number and an index.
    queue: BinaryHeap<Reverse<u128>>,
    events: Vec<Option<Event>>,
    free_indexes: Vec<usize>,
    event_count: u64,
}

impl Scheduler {
    pub fn get_time(&self) -> Timestamp {
        self.now
    }

    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    pub fn schedule_event(&mut self, time: Timestamp, event: Event) {
        assert!(time >= self.now, "time={time:?} is before now={:?}", self.now);
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            assert!(self.events.len() < 1 << INDEX_BITS, "the event queue grows without limit");
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[index] = Some(event);
        self.event_count += 1;
        let low_bits = self.event_count << INDEX_BITS | index as u64;
        self.queue.push(Reverse(u128::from(time.0) << 64 | u128::from(low_bits)));
    }

    /// Arms `timer` for `time`, unless it is armed for an earlier time.
    pub fn arm_timer(&mut self, timer: &mut Option<Timestamp>, time: Timestamp, event: Event) {
        if timer.is_none_or(|armed_for| time < armed_for) {
            *timer = Some(time);
            self.schedule_event(time, event);
        }
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub fn take_event(&mut self, deadline: Timestamp) -> Option<Event> {
        if self.queue.peek().is_none_or(|key| (key.0 >> 64) as u64 > deadline.0) {
            self.now = self.now.max(deadline);
            return None;
        }
        let Reverse(key) = self.queue.pop()?;
        self.now = Timestamp((key >> 64) as u64);
        let index = key as usize & ((1 << INDEX_BITS) - 1);
        self.free_indexes.push(index);
        self.events[index].take()
    }
}
