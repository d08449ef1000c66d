//! Catches up a follower whose log ends below the leader's retained log.
//!
//! The leader sends the checkpoint at which its retained log starts, and then appends as usual. A
//! checkpoint is committed, so installing it is equivalent to appending the entries that it replaces:
//! - A log that holds the checkpoint's entry is kept, with all later entries.
//! - Any other log is discarded. Each of its entries is either covered by the checkpoint, or conflicts
//!   with the committed log and would have been overwritten.
//! - Those rules apply to the contiguous log. Fragments are kept unless the last one would be discarded too.
//! - The term and the forgotten term are kept, and nothing is confirmed before the record is synced.

use lanecast_protocol::{ConsensusMessage, LaneCheckpoint, NodeId, Term, WalRecord};

use super::{Log, Member, MemberOutput};

impl Member {
    /// Completes a read that `send_appends` requested, of entries that `checkpoint` has replaced.
    ///
    /// Requires that the trimming rule allows trimming through `checkpoint`. The follower never gets
    /// the entries before it, so a later one would lose entries that a snapshot or the archive needs.
    pub fn handle_trimmed_read(
        &mut self,
        node: NodeId,
        checkpoint: &LaneCheckpoint,
        output: &mut MemberOutput,
    ) {
        let Some(follower) = self.state.find_follower(node) else { return };
        if follower.skip_entries(checkpoint.point.id.index) {
            let checkpoint = Box::new(checkpoint.clone());
            output.messages.push((node, ConsensusMessage::Install { term: self.term, checkpoint }));
        }
    }

    pub(super) fn handle_install(
        &mut self,
        source: NodeId,
        term: Term,
        checkpoint: Box<LaneCheckpoint>,
        output: &mut MemberOutput,
    ) {
        if !self.follow_leader(source, term, output) {
            return;
        }
        let log = self.get_contiguous_log_mut();
        let (id, commit_index) = (checkpoint.point.id, log.get_commit_index());
        if id.index > commit_index && !log.contains(id) {
            let synced_index = log.get_synced_index().min(commit_index);
            *log = Log::from_checkpoint((*checkpoint).clone());
            log.set_synced_index(synced_index);
            tracing::info!(lane = %self.lane, %commit_index, index = %id.index, "checkpoint installed");
            self.record_truncation(commit_index.next(), output);
            output.records.push(WalRecord::Checkpoint(checkpoint));
        }
        self.get_contiguous_log_mut().advance_commit(id.index);
        if id.index > self.log.get_commit_index() && !self.log.contains(id) {
            self.end_fragments(output);
        }
        self.advance_follower(id.index, id.index);
        self.report_synced_index(output);
    }
}
