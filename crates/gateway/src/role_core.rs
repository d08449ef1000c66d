//! The gateway as a [`RoleCore`].

use std::convert::Infallible;
use std::io;

use lanecast_protocol::{Input, Outbox, RoleCore, Schedule, Timestamp};

use super::Gateway;

impl RoleCore for Gateway {
    type Completion = Infallible;

    fn handle_input(
        &mut self,
        now: Timestamp,
        input: Input,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        Gateway::handle_input(self, now, input, outbox);
        Ok(())
    }

    fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) -> io::Result<Schedule> {
        Gateway::poll(self, now, outbox);
        Ok(Schedule::with_deadline(self.get_next_poll()))
    }
}
