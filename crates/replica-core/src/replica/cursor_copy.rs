//! Copies the peers' cursors into the parts of the order that this replica has not applied itself. Once the
//! lanes have trimmed without an archive, nothing else lets it read what they retain of those. The present
//! `history` setting does not tell whether they have.

use std::collections::VecDeque;
use std::time::Duration;

use lanecast_protocol::{
    EntryId, NodeId, OrderPoint, Outbox, SnapshotMessage, StateMachine, Timestamp,
};

use super::Replica;
use crate::snapshot::send_to_peer;
use crate::stream::StreamCursor;

/// The time after which the next peer is asked, if the last one is silent. It doubles with each pass over the
/// silent peers, whose replies may still be on a slow link.
const REPLY_TIMEOUT: Duration = Duration::from_millis(200);
const REPLY_TIMEOUT_MAX: Duration = Duration::from_secs(2);
/// The copy ends once this many peers, or all, have replied. One of them may lack the cursors too.
const REPLY_COUNT_MAX: usize = 6;

/// The reply to an empty [`SnapshotMessage::IndexRequest`], in the postcard format: the sender's epoch, and
/// each cursor with its offset.
type CursorReply = (u64, Vec<(u64, OrderPoint, Vec<EntryId>)>);

#[derive(Default)]
pub(super) struct CursorCopy {
    request_id: u64,
    /// The peers that have not replied, in the order of the next requests.
    remaining_peers: VecDeque<NodeId>,
    reply_count: usize,
    unanswered_count: usize,
    next_request: Timestamp,
}

impl<S: StateMachine> Replica<S> {
    /// Call it once the state is that of a snapshot of this epoch.
    pub(super) fn start_cursor_copy(&mut self) {
        if self.state.get_position().0 > 0 {
            self.cursor_copy = CursorCopy {
                // The IDs of the index's requests are above those of all applied streams.
                request_id: self.stream.get_stream_id(),
                remaining_peers: self.snapshots.backfill.peers.iter().copied().collect(),
                ..CursorCopy::default()
            };
        }
    }

    pub(super) fn poll_cursor_copy(&mut self, now: Timestamp, outbox: &mut Outbox) {
        let copy = &mut self.cursor_copy;
        if now >= copy.next_request
            && copy.reply_count < REPLY_COUNT_MAX
            && let Some(peer) = copy.remaining_peers.pop_front()
            && self.snapshots.backfill.peers.contains(&peer)
        {
            copy.remaining_peers.push_back(peer);
            let pass_count = (copy.unanswered_count / copy.remaining_peers.len()).min(4);
            copy.next_request = now + REPLY_TIMEOUT_MAX.min(REPLY_TIMEOUT * (1 << pass_count));
            copy.unanswered_count += 1;
            let (state_machine, request_id) =
                (self.state.state_machine.get_name().to_owned(), copy.request_id);
            send_to_peer(
                peer,
                SnapshotMessage::IndexRequest { state_machine, request_id, request: Vec::new() },
                outbox,
            );
        }
    }

    pub(super) fn answer_cursor_request(&self, peer: NodeId, request_id: u64, outbox: &mut Outbox) {
        let cursors = self.tails.cursor_table.list_cursors().into_iter();
        let cursors = cursors.map(|(offset, cursor)| (offset, cursor.order_point, cursor.entries));
        let reply: CursorReply = (self.comparator.standing.epoch, cursors.collect());
        let bytes = postcard::to_vec(&reply).expect("cursors are serializable").into();
        send_to_peer(peer, SnapshotMessage::IndexReply { request_id, bytes }, outbox);
    }

    pub(super) fn handle_cursor_reply(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        request_id: u64,
        bytes: &[u8],
    ) {
        let copy = &mut self.cursor_copy;
        if request_id == copy.request_id
            && copy.remaining_peers.contains(&peer)
            && let Ok((epoch, cursors)) = postcard::from_bytes::<CursorReply>(bytes)
            && epoch == self.config.get_epoch()
            && cursors.iter().all(|(.., entries)| entries.len() == self.config.lanes.len())
        {
            copy.remaining_peers.retain(|&other| other != peer);
            (copy.reply_count, copy.next_request) = (copy.reply_count + 1, now);
            copy.unanswered_count = copy.unanswered_count.saturating_sub(1);
            let cursors = (cursors.into_iter()).map(|(offset, order_point, entries)| {
                (offset, StreamCursor { order_point, entries })
            });
            self.tails.cursor_table.merge_cursors(&cursors.collect());
        }
    }
}
