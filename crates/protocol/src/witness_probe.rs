//! A lane node's request for the wall clock of a node without lanes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClockStamp, Endpoint, Input, LaneMessage, NodeMessage, Outbox, Role};

/// It is answered with [`LaneMessage::WallClockReply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessProbe {
    pub receiver: Role,
    pub stamp: ClockStamp,
}

/// Removes the probes from `inputs`, and answers them. `read_wall_clock` returns the time since the Unix epoch.
pub fn answer_witness_probes(
    inputs: &mut Vec<Input>,
    read_wall_clock: impl Fn() -> Duration,
    outbox: &mut Outbox,
) {
    inputs.retain(|input| {
        let Input::Message { source, message: NodeMessage::WitnessProbe(probe) } = input else {
            return true;
        };
        let (echoed_stamp, unix_ms) = (probe.stamp, read_wall_clock().as_millis() as u64);
        outbox.send_message(*source, LaneMessage::WallClockReply { echoed_stamp, unix_ms });
        false
    });
}

impl Outbox {
    pub fn send_wall_clock_probe(&mut self, destination: Endpoint, stamp: ClockStamp) {
        match destination.role {
            Role::Lane => self.send_message(destination, LaneMessage::WallClockProbe(stamp)),
            receiver => self.send_message(destination, WitnessProbe { receiver, stamp }),
        }
    }
}
