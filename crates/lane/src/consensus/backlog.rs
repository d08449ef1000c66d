//! The leader's side of [`super::holes`]: it offers a follower a fragment, and fills the holes that it reports.
//!
//! A backlog has only committed entries, and no commit depends on it. It shares the connection of the appends, so
//! the confirmation of a later append shows that an unconfirmed part is lost.

use std::collections::VecDeque;

use lanecast_protocol::{ConsensusMessage, Entry, LaneCheckpoint, LogIndex, NodeId};

use super::{FollowerProgress, Member, MemberOutput, MemberState};
use crate::catch_up::count_entry_bytes;

/// What the leader knows about a follower that has fragments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BacklogProgress {
    /// The follower's contiguous log is committed and synced through this index.
    pub synced_index: LogIndex,
    pub fragment_bytes: u64,
    /// The last entry of the follower's first hole.
    pub(super) end_index: LogIndex,
    pub(super) sent_index: LogIndex,
    /// The last index of each unconfirmed message, and that of the appends before it.
    in_flight: VecDeque<(LogIndex, LogIndex)>,
    pub(super) is_waiting_for_disk: bool,
}

impl BacklogProgress {
    /// Sends all unconfirmed entries again.
    pub(super) fn rewind_backlog(&mut self) {
        self.sent_index = self.synced_index;
        self.in_flight.clear();
    }

    pub fn get_sent_index(&self) -> LogIndex {
        self.sent_index
    }
}

impl FollowerProgress {
    /// Records the fields of a `FragmentSynced` whose `index` has been recorded.
    pub(super) fn record_fragments(
        &mut self,
        contiguous_index: LogIndex,
        hole_end_index: LogIndex,
        fragment_bytes: u64,
    ) {
        let backlog = self.backlog.get_or_insert_default();
        backlog.synced_index = backlog.synced_index.max(contiguous_index);
        backlog.sent_index = backlog.sent_index.max(contiguous_index);
        backlog.end_index = backlog.end_index.max(hole_end_index);
        backlog.fragment_bytes = fragment_bytes;
        while backlog.in_flight.pop_front_if(|sent| sent.0 <= contiguous_index).is_some() {}
        if backlog.in_flight.front().is_some_and(|sent| sent.1 < self.synced_index) {
            backlog.rewind_backlog();
        }
    }
}

impl Member {
    /// Lets the follower `node` continue after the commit index. Until it replies, its appends continue as before, so
    /// the offer may be lost. Requires that this member leads.
    pub fn offer_fragment(&self, node: NodeId, output: &mut MemberOutput) {
        assert!(self.is_leader(), "lane={} is not led by this member", self.lane);
        let checkpoint = self.log.build_checkpoint(self.lane).into();
        let message = ConsensusMessage::FragmentOffer { term: self.term, checkpoint };
        output.messages.push((node, message));
    }

    /// Requests the next entries of each follower's hole with `read_from_disk(follower, first_index, last_index)`.
    pub fn read_backlogs(
        &mut self,
        mut read_from_disk: impl FnMut(&FollowerProgress, LogIndex, LogIndex),
    ) {
        let MemberState::Leader { followers } = &mut self.state else { return };
        let stored_index = self.log.get_commit_index().min(self.log.get_synced_index());
        for follower in followers {
            let has_window = follower.get_backlog_bytes_max() > 0;
            let Some(backlog) = &mut follower.backlog else { continue };
            let (first_index, last_index) =
                (backlog.sent_index.next(), backlog.end_index.min(stored_index));
            if first_index <= last_index && has_window && !backlog.is_waiting_for_disk {
                backlog.is_waiting_for_disk = true;
                read_from_disk(follower, first_index, last_index);
            }
        }
    }

    /// Completes a read that `read_backlogs` requested.
    pub fn handle_backlog_read(
        &mut self,
        node: NodeId,
        entries: Vec<Entry>,
        output: &mut MemberOutput,
    ) {
        let Some(follower) = self.state.find_follower(node) else { return };
        let append_index = follower.get_sent_index();
        let Some(backlog) = &mut follower.backlog else { return };
        backlog.is_waiting_for_disk = false;
        if let (Some(first), Some(last)) = (entries.first(), entries.last())
            && first.index == backlog.sent_index.next()
        {
            backlog.sent_index = last.index;
            backlog.in_flight.push_back((last.index, append_index));
            follower.charge_allowance(count_entry_bytes(&entries));
            output.messages.push((node, ConsensusMessage::Backlog { term: self.term, entries }));
        }
    }

    /// Does what [`Member::handle_trimmed_read`] does, for a read that `read_backlogs` requested.
    pub fn handle_trimmed_backlog_read(
        &mut self,
        node: NodeId,
        checkpoint: &LaneCheckpoint,
        output: &mut MemberOutput,
    ) {
        let Some(follower) = self.state.find_follower(node) else { return };
        let (append_index, index) = (follower.get_sent_index(), checkpoint.point.id.index);
        let Some(backlog) = &mut follower.backlog else { return };
        backlog.is_waiting_for_disk = false;
        if backlog.sent_index < index {
            backlog.sent_index = index;
            backlog.in_flight.push_back((index, append_index));
            let checkpoint = Box::new(checkpoint.clone());
            output.messages.push((node, ConsensusMessage::Install { term: self.term, checkpoint }));
        }
    }
}
