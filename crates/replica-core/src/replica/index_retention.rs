//! Limits trimming to what some replica's history index has stored. With `history = "discard"`, the lanes'
//! logs are the only source of the rest.

use std::collections::BTreeMap;

use lanecast_protocol::{HistoryPolicy, LogIndex, NodeId, Outbox, SnapshotMessage, StateMachine};

use super::Replica;
use crate::snapshot::send_to_peer;

/// The `request` of the [`SnapshotMessage::IndexRequest`] that asks for a [`StoredEndReply`].
pub(super) const STORED_END_REQUEST: [u8; 1] = [0];
/// Separates the ID of that request from those of the index and of the cursor copy.
const REQUEST_ID_OFFSET: u64 = 1 << 62;

/// The sender's epoch and the result of `list_stored_indexes`, in the postcard format. The revision of its
/// cluster file follows them.
type StoredEndReply = (u64, Option<Vec<LogIndex>>);

pub(super) struct IndexRetention {
    request_id: u64,
    /// The last reply of each peer with `statements = true`.
    replies: BTreeMap<NodeId, StoredEndReply>,
    /// The highest revision of a peer's cluster file.
    peer_revision: u64,
}

impl IndexRetention {
    pub fn new(first_stream_id: u64) -> IndexRetention {
        let request_id = first_stream_id.wrapping_add(REQUEST_ID_OFFSET);
        IndexRetention { request_id, replies: BTreeMap::new(), peer_revision: 0 }
    }

    pub fn handle_reply(&mut self, peer: NodeId, request_id: u64, bytes: &[u8]) {
        if request_id == self.request_id
            && let Ok((reply, revision)) = postcard::from_bytes(bytes)
        {
            self.replies.insert(peer, reply);
            self.peer_revision = self.peer_revision.max(revision);
        }
    }
}

impl<S: StateMachine> Replica<S> {
    /// Returns whether the logs may have positions that the index is yet to store or rebuild, or `None` without
    /// an index.
    fn is_log_needed_by_index(&mut self) -> Option<bool> {
        // A newer cluster file may have given a silent replica `statements = true`.
        let is_outdated = self.index_retention.peer_revision > self.config.revision;
        let end = self.state.state_machine.get_history_index()?.get_pending_end(is_outdated);
        Some(end > self.tails.cursor_table.get_trimmed_end())
    }

    /// Returns each lane's last entry that the index no longer needs, or `None` without an index. The list is
    /// empty while the index needs the logs.
    fn list_stored_indexes(&mut self) -> Option<Vec<LogIndex>> {
        let is_pending = self.is_log_needed_by_index()?;
        let cursor =
            (self.tails.cursor_table.find_cursor(self.comparator.standing.stored_index_end))
                .filter(|_| !is_pending && !self.comparator.is_suspended());
        Some(cursor.iter().flat_map(|cursor| &cursor.entries).map(|entry| entry.index).collect())
    }

    /// Advances `stored_index_end`, and keeps the cursor from which a gap after it would be rebuilt.
    pub(super) fn update_stored_index_end(&mut self) {
        let Some(is_pending) = self.is_log_needed_by_index() else { return };
        let end = &mut self.comparator.standing.stored_index_end;
        if !is_pending {
            let latest = self.snapshots.producer.catalog.get_latest();
            *end = latest.map(|manifest| manifest.order_point.position).unwrap_or_default();
        }
        self.tails.cursor_table.pinned_position = Some(*end);
    }

    pub(super) fn answer_stored_end_request(
        &mut self,
        peer: NodeId,
        request_id: u64,
        outbox: &mut Outbox,
    ) {
        let reply: StoredEndReply = (self.config.get_epoch(), self.list_stored_indexes());
        let bytes = postcard::to_vec(&(reply, self.config.revision))
            .expect("indexes are serializable")
            .into();
        send_to_peer(peer, SnapshotMessage::IndexReply { request_id, bytes }, outbox);
    }

    /// Lowers `snapshot_indexes` to what the most advanced index has stored, and asks the peers again.
    pub(super) fn limit_to_stored_indexes(
        &mut self,
        snapshot_indexes: &mut [LogIndex],
        outbox: &mut Outbox,
    ) {
        if self.config.retention.history != HistoryPolicy::Discard {
            return;
        }
        let mut stored_lists = Vec::from_iter(self.list_stored_indexes());
        let has_statements = |peer| self.config.find_node(peer).is_some_and(|node| node.statements);
        let IndexRetention { request_id, ref mut replies, .. } = self.index_retention;
        replies
            .retain(|&peer, (epoch, _)| has_statements(peer) && *epoch == self.config.get_epoch());
        for &peer in &self.snapshots.backfill.peers {
            if has_statements(peer) {
                // A peer that has not replied counts as an index that has stored nothing.
                stored_lists
                    .extend(replies.get(&peer).map_or(Some(Vec::new()), |(_, list)| list.clone()));
            } else if !self.index_service.is_backfill_pending {
                // The other peers are asked only for their revisions.
                continue;
            }
            let (state_machine, request) =
                (self.state.state_machine.get_name().to_owned(), STORED_END_REQUEST.to_vec());
            send_to_peer(
                peer,
                SnapshotMessage::IndexRequest { state_machine, request_id, request },
                outbox,
            );
        }
        for (lane, index) in snapshot_indexes.iter_mut().enumerate() {
            let stored =
                stored_lists.iter().map(|list| list.get(lane).copied().unwrap_or_default());
            *index = stored.max().map_or(*index, |stored_index| stored_index.min(*index));
        }
    }
}
