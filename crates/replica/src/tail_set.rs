//! All tails of a replica: their limits, their share of each pass, and their history streams.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use lanecast_protocol::{
    ClientId, ClusterConfig, ErrorKind, NodeConfig, Outbox, Position, Response, Round, SessionId,
    StateMachine, Timestamp,
};

use crate::applied_state::AppliedState;
use crate::cursor_table::CursorTable;
use crate::stream::{OrderedStream, StreamCursor, StreamOptions};
use crate::tail::{STALL_TIMEOUT, Tail};

const TAIL_COUNT_MAX: usize = 64;
const CLIENT_TAIL_COUNT_MAX: usize = 8;
/// What all tails together scan between two apply passes, plus at most one batch.
const SCAN_BYTES_MAX: usize = 1 << 20;
/// The credit of one history stream over all lanes, and the least credit of a lane.
const HISTORY_CREDIT_BYTES: usize = 16 << 20;
const HISTORY_LANE_CREDIT_BYTES_MIN: usize = 64 << 10;
/// History is served after live traffic, so its sources get longer to answer.
const HISTORY_FAILURE_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct TailSet {
    config: Arc<ClusterConfig>,
    node: NodeConfig,
    tails: BTreeMap<SessionId, Tail>,
    /// The first session that the next pass serves, so that all get a share.
    next_session: SessionId,
    last_stream_id: u64,
    pub cursor_table: CursorTable,
}

impl TailSet {
    /// Creates a set whose history starts at `start` and whose stream IDs follow `last_stream_id`.
    pub fn new(
        config: Arc<ClusterConfig>,
        node: NodeConfig,
        start: StreamCursor,
        last_stream_id: u64,
    ) -> TailSet {
        TailSet {
            config,
            node,
            tails: BTreeMap::new(),
            next_session: SessionId(0),
            last_stream_id,
            cursor_table: CursorTable::new(start),
        }
    }

    /// Starts a tail, or sends the reason why it is refused.
    pub fn open_tail(
        &mut self,
        session: SessionId,
        client_id: ClientId,
        from: Position,
        outbox: &mut Outbox,
    ) {
        let client_tails = self.tails.values().filter(|tail| tail.get_client_id() == client_id);
        let (kind, message) = if self.tails.contains_key(&session) {
            (ErrorKind::Invalid, "the session already has a tail".to_owned())
        } else if client_tails.count() >= CLIENT_TAIL_COUNT_MAX {
            let message =
                format!("client_id={client_id} is at its limit of {CLIENT_TAIL_COUNT_MAX} tails");
            (ErrorKind::Unavailable, message)
        } else if self.tails.len() >= TAIL_COUNT_MAX {
            (
                ErrorKind::Unavailable,
                format!("the replica is at its limit of {TAIL_COUNT_MAX} tails"),
            )
        } else {
            self.tails.insert(session, Tail::new(session, client_id, from));
            return;
        };
        outbox.send_response(session, Response::Error { kind, message });
    }

    pub fn close_tail(&mut self, session: SessionId, outbox: &mut Outbox) {
        if let Some(mut tail) = self.tails.remove(&session) {
            tail.close_history(outbox);
        }
    }

    /// Ends every tail with `Unavailable` and `message`.
    pub fn end_all_tails(&mut self, message: &str, outbox: &mut Outbox) {
        for (session, tail) in std::mem::take(&mut self.tails) {
            end_tail(session, tail, message.to_owned(), outbox);
        }
    }

    pub fn iter_history_streams(&mut self) -> impl Iterator<Item = &mut OrderedStream> {
        self.tails.values_mut().filter_map(Tail::get_history_stream)
    }

    /// Serves the tails in turn. Returns whether the pass ended at its limit of work.
    pub fn poll_tails(
        &mut self,
        now: Timestamp,
        applied_round: Round,
        state: &mut AppliedState<impl StateMachine>,
        get_queued_bytes: &dyn Fn(SessionId) -> usize,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        let mut remaining_bytes = SCAN_BYTES_MAX;
        for range in
            [(Included(self.next_session), Unbounded), (Unbounded, Excluded(self.next_session))]
        {
            for (&session, tail) in self.tails.range_mut(range) {
                let queued_bytes = get_queued_bytes(session);
                let scanned_bytes =
                    tail.send_transactions(now, state, remaining_bytes, queued_bytes, outbox)?;
                if scanned_bytes > 0 {
                    remaining_bytes = remaining_bytes.saturating_sub(scanned_bytes);
                    self.next_session = SessionId(session.0 + 1);
                }
            }
        }
        let stalled_tails = self.tails.extract_if(.., |&session, tail| {
            tail.poll_stall(now, applied_round, get_queued_bytes(session))
        });
        for (session, tail) in stalled_tails {
            let message = format!("the replica has received no new round for {STALL_TIMEOUT:?}");
            end_tail(session, tail, message, outbox);
        }
        for tail in self.tails.values_mut() {
            let open_stream = |position| {
                self.last_stream_id = self.last_stream_id.wrapping_add(1);
                let options = StreamOptions {
                    stream_id: self.last_stream_id,
                    lane_credit_bytes: (HISTORY_CREDIT_BYTES / self.config.lanes.len())
                        .max(HISTORY_LANE_CREDIT_BYTES_MIN),
                    failure_timeout: HISTORY_FAILURE_TIMEOUT.max(self.config.get_failure_timeout()),
                };
                let start = self.cursor_table.find_cursor(position);
                OrderedStream::new(now, &self.config, &self.node, start, options)
            };
            tail.poll_history(now, state.get_recent_start(), open_stream, outbox);
        }
        Ok(remaining_bytes == 0)
    }
}

fn end_tail(session: SessionId, mut tail: Tail, message: String, outbox: &mut Outbox) {
    tail.close_history(outbox);
    outbox.send_response(session, Response::Error { kind: ErrorKind::Unavailable, message });
}
