//! Checks lookups and heads against the complete rounds, which include all that is acknowledged.

use lanecast_protocol::{IdStatus, LaneId, Position, Request, Response, Transaction};

use super::Oracle;
use crate::RareState;

impl Oracle {
    /// `initial_end` is the end of the complete rounds when `request` was sent.
    pub fn check_read(&mut self, request: &Request, initial_end: Position, response: &Response) {
        let end = Position(self.get_order().len() as u64);
        match (request, response) {
            (Request::Head, Response::Head(head)) => {
                let is_current = (initial_end..=end).contains(head);
                require!(is_current, "lookup", "head={head} is outside {initial_end}..={end}");
            }
            (Request::LookUp { batch }, Response::LookUp(statuses)) => {
                assert_eq!(statuses.len(), batch.get_count() as usize);
                for (transaction, &status) in batch.iter().zip(statuses) {
                    self.check_id_status(transaction, status, initial_end);
                }
            }
            (_, Response::Error { .. }) => {}
            _ => panic!("request={request:?} gets response={response:?}"),
        }
    }

    fn check_id_status(
        &mut self,
        transaction: Transaction<'_>,
        status: IdStatus,
        initial_end: Position,
    ) {
        let (history, order) = (self.submissions.find_id(transaction), self.get_order());
        let actual = history.flatten();
        let is_true = match status {
            IdStatus::Final { position, result, time } => {
                actual == Some(position)
                    && result.is_none_or(|result| {
                        let expected = &order[position.0 as usize];
                        (result, time) == (expected.result, expected.time)
                    })
            }
            IdStatus::Pending => history.is_some(),
            IdStatus::NotSeen { as_of } => {
                as_of.0 <= order.len() as u64
                    && actual.is_none_or(|position| position >= as_of.max(initial_end))
            }
            IdStatus::Expired => (0..self.lanes.len() as u16)
                .any(|lane| self.is_expired(LaneId(lane), transaction.client_id, transaction.id)),
            IdStatus::Unavailable => true,
        };
        require!(
            is_true,
            "lookup",
            "{transaction:?} at {actual:?} is {status:?}; initial_end={initial_end}"
        );
        let is_overtaken = matches!(status, IdStatus::NotSeen { .. }) && actual.is_some();
        self.coverage.record_if(RareState::OrderedDuringLookup, is_overtaken);
        self.coverage.record_if(RareState::PendingLookup, status == IdStatus::Pending);
    }
}
