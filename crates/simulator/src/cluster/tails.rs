//! Tails, each on a perfect connection to one replica. The oracle checks every frame.

use lanecast_protocol::{
    ClientId, ClientIdentity, Endpoint, Epoch, ErrorKind, Input, NodeId, Position, Request,
    Response, Role, SessionId, TailShard,
};

use super::Cluster;
use crate::RareState;

/// Sessions from this one on are tails. Lower ones are connections to gateways.
const FIRST_SESSION: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TailId(usize);

#[derive(Clone, Debug)]
pub struct TailState {
    client_id: ClientId,
    replica: NodeId,
    shard: Option<TailShard>,
    /// All visible transactions from the first position and below this one have arrived.
    pub position: Position,
    /// Why the replica has ended the tail, if it has.
    pub error: Option<ErrorKind>,
}

impl Cluster {
    pub fn open_tail(&mut self, replica: NodeId, client_id: ClientId, from: Position) -> TailId {
        self.open_tail_in_epoch(replica, client_id, from, Epoch(self.config.get_epoch()))
    }

    pub fn open_tail_in_epoch(
        &mut self,
        replica: NodeId,
        client_id: ClientId,
        from: Position,
        epoch: Epoch,
    ) -> TailId {
        self.send_tail_request((replica, None), client_id, from, epoch)
    }

    /// Opens a tail of `shard`, or with `None` of all lanes.
    pub fn open_shard_tail(
        &mut self,
        (replica, shard): (NodeId, Option<TailShard>),
        client_id: ClientId,
        from: Position,
    ) -> TailId {
        self.send_tail_request((replica, shard), client_id, from, Epoch(self.config.get_epoch()))
    }

    fn send_tail_request(
        &mut self,
        (replica, shard): (NodeId, Option<TailShard>),
        client_id: ClientId,
        from: Position,
        epoch: Epoch,
    ) -> TailId {
        let tail = TailId(self.tails.len());
        self.tails.push(TailState { client_id, replica, shard, position: from, error: None });
        let endpoint = Endpoint { node: replica, role: Role::Replica };
        let session = SessionId(FIRST_SESSION + tail.0 as u64);
        let identity = ClientIdentity { client_id, home_region: self.config.regions[0].clone() };
        self.post_input(endpoint, Input::SessionOpened { session, identity });
        let request = Request::build_tail(from, epoch, shard);
        self.post_input(endpoint, Input::Request { session, request });
        tail
    }

    pub fn get_tail(&self, tail: TailId) -> &TailState {
        &self.tails[tail.0]
    }

    /// Takes `response` if `session` is a tail, and returns whether it is.
    pub(super) fn receive_at_tail(&mut self, session: SessionId, response: &Response) -> bool {
        let Some(index) = session.0.checked_sub(FIRST_SESSION) else { return false };
        let tail = &mut self.tails[index as usize];
        match *response {
            Response::Transactions { ref outcomes, ref times, end, ref batch } => {
                let reader = (tail.client_id, tail.shard);
                self.oracle.check_tail_frame(reader, tail.position..end, outcomes, batch);
                let is_partial = tail.shard.is_some()
                    && (1..(end.0 - tail.position.0) as usize).contains(&outcomes.len());
                self.oracle.coverage.record_if(RareState::ShardFrame, is_partial);
                self.oracle.check_tail_times(outcomes, times);
                tail.position = end;
            }
            Response::TailWaiting { .. } => {}
            Response::TailPing => {
                // It waits for the next step: a step now would overtake this one's other responses.
                let endpoint = Endpoint { node: tail.replica, role: Role::Replica };
                self.queue_input(endpoint, Input::Request { session, request: Request::TailPong });
            }
            Response::Error { kind, .. } => {
                let is_discarded = matches!(kind, ErrorKind::HistoryUnavailable { .. });
                self.oracle.coverage.record_if(RareState::HistoryUnavailable, is_discarded);
                tail.error = Some(kind);
            }
            _ => panic!("a tail gets response={response:?}"),
        }
        true
    }
}
