//! Answers the gateways' lookups of old results, in a bounded part of each pass so that apply continues.

use std::collections::VecDeque;
use std::io;

use lanecast_protocol::{Endpoint, GatewayMessage, Outbox, Position, ResultChecksum, StateMachine};

use super::Replica;

/// The most positions of one `ResultLookup` that are answered.
const REQUEST_POSITION_COUNT_MAX: usize = 1 << 14;
/// No further request is answered in a pass that has read this many positions.
const PASS_POSITION_COUNT_MAX: usize = 4096;
/// A gateway has one request for its retries and one for its lookups. It has given up any earlier one.
const GATEWAY_REQUEST_COUNT_MAX: usize = 2;

#[derive(Default)]
pub(super) struct ResultLookups {
    /// Oldest first.
    requests: VecDeque<(Endpoint, Vec<Position>)>,
    /// The positions that were read since the last pass.
    read_count: usize,
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether the replica gives results to gateways.
    pub(super) fn has_results(&self) -> bool {
        self.halt_reason.is_none() && self.is_primary && !self.comparator.is_suspended()
    }

    pub(super) fn handle_result_lookup(
        &mut self,
        gateway: Endpoint,
        mut positions: Vec<Position>,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let end = self.get_released_position();
        positions.retain(|&position| position < end);
        positions.truncate(REQUEST_POSITION_COUNT_MAX);
        positions.shrink_to_fit();
        let requests = &mut self.result_lookups.requests;
        // The new request takes the turn of the oldest, so that a gateway that repeats its requests is served too.
        if requests.iter().filter(|request| request.0 == gateway).count()
            < GATEWAY_REQUEST_COUNT_MAX
        {
            requests.push_back((gateway, positions));
        } else {
            let own_requests = requests.iter_mut().rev().filter(|request| request.0 == gateway);
            own_requests.for_each(|request| std::mem::swap(&mut request.1, &mut positions));
        }
        self.answer_result_lookups(outbox)
    }

    /// Starts the budget of a new pass. Returns whether requests remain.
    pub(super) fn poll_result_lookups(&mut self, outbox: &mut Outbox) -> io::Result<bool> {
        self.answer_result_lookups(outbox)?;
        self.result_lookups.read_count = 0;
        Ok(!self.result_lookups.requests.is_empty())
    }

    fn answer_result_lookups(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        if !self.has_results() {
            self.result_lookups.requests.clear();
        }
        while self.result_lookups.read_count < PASS_POSITION_COUNT_MAX
            && let Some((gateway, mut positions)) = self.result_lookups.requests.pop_front()
        {
            self.result_lookups.read_count += positions.len();
            // A snapshot may have replaced the state since the request.
            let end = self.get_released_position();
            positions.retain(|&position| position < end);
            let (mut results, mut checksum) = (Vec::new(), ResultChecksum::default());
            self.state.result_log.look_up_results(&positions, |result| {
                checksum = checksum.add_lookup_result(result);
                results.push(result);
            })?;
            outbox.send_message(gateway, GatewayMessage::ResultLookupReply { results, checksum });
        }
        Ok(())
    }
}
