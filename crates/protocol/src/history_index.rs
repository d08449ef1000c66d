//! The interface between a replica and what a state machine derives from history outside its snapshots.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Sender, SyncSender};

use bytes::Bytes;

use crate::{
    Batch, ClusterConfig, CommitTime, DeferredAnswer, NodeId, Position, ResultCode, RuleVersion,
};

/// An applied batch.
pub struct HistoryBatch {
    pub first_position: Position,
    pub time: Option<CommitTime>,
    pub batch: Batch,
    /// One element per transaction of `batch`.
    pub results: Vec<ResultCode>,
}

/// The position, the rule version and the state machine's bytes of a snapshot.
pub type OpenSnapshot = (Position, RuleVersion, Box<dyn Read + Send>);

/// Files of an index that the archive's checkpoints have.
pub struct CheckpointFiles {
    /// The name and the consecutive parts of each file.
    pub files: Vec<(String, Vec<Bytes>)>,
    /// The checkpoints have no further intact file for the requested positions from this one on.
    pub start: Position,
}

/// What an index needs to fill its gaps. A request cancels the previous one of its kind.
pub enum BackfillRequest {
    /// Asks for the other replicas whose `statements` key in the cluster file is `has_statements`, nearest first.
    ListPeers { has_statements: bool, reply: Sender<Vec<NodeId>> },
    /// Asks for the result of [`HistoryIndex::answer_peer`] on `peer`. There may be no reply.
    AskPeer { peer: NodeId, request: Vec<u8>, reply: Sender<Bytes> },
    /// Asks for each snapshot that the replica keeps.
    OpenSnapshots { reply: Sender<Vec<OpenSnapshot>> },
    /// Asks for the last files that the archive's checkpoints have for `positions`. The replica drops `reply` if
    /// there is none. An error means that it cannot tell now.
    ReadCheckpointFiles { positions: Range<Position>, reply: Sender<io::Result<CheckpointFiles>> },
    /// Asks in the same way for the state of the checkpoint from which to replay `positions`.
    OpenCheckpoint { positions: Range<Position>, reply: Sender<io::Result<OpenSnapshot>> },
    /// Asks for the batches that hold the applied `positions`, in groups. The replica drops `groups`
    /// after the last one, or once it lacks the next batch or its results. It first sends an empty group
    /// if a silent peer may have those results.
    ReadHistory { positions: Range<Position>, groups: SyncSender<Vec<HistoryBatch>> },
}

/// An index of applied positions, such as the ledger's statements. No method waits for I/O.
pub trait HistoryIndex {
    /// Gives the position of the next batch, once or twice at the replica's start, after each
    /// peer's snapshot, in a new epoch, and when an unconfirmed copy returns to an earlier state.
    fn open_index(&mut self, position: Position, config: Arc<ClusterConfig>);

    /// Returns whether the index reads what follows the operation in a payload. If not, an apply-only
    /// replica does not receive those bytes. The value must not change while the replica runs.
    fn needs_memos(&self) -> bool {
        true
    }

    /// Gives the transactions of the batch that [`crate::StateMachine::apply_batch`] has just applied,
    /// with their IDs. They are whole if `needs_memos` holds.
    fn index_batch(&mut self, _first_position: Position, _batch: &Batch, _results: &[ResultCode]) {}

    /// Reports that another replica has this one's hashes at `end`. Before the first `open_index`, it reports
    /// that the positions below `end` of a rejected snapshot are valid.
    fn confirm_positions(&mut self, end: Position);

    /// Reports that a peer's snapshot has just replaced a state, which may have diverged. After a restart,
    /// the replica's calls of `open_index` have the same effect.
    fn discard_unconfirmed_positions(&mut self);

    /// Returns whether the index may lack positions that a source can still give it.
    fn is_backfill_pending(&self) -> bool;

    /// Returns whether `positions` are confirmed and durable, and the index has read them back. It may lack those
    /// that no source can give it. The replica repeats the call, and a call replaces the previous request.
    fn verify_positions(&mut self, positions: Range<Position>) -> bool;

    fn take_backfill_request(&mut self) -> Option<BackfillRequest>;

    /// Starts to answer a peer's `request`, unless too many are unanswered.
    fn answer_peer(&mut self, request: Vec<u8>) -> Option<DeferredAnswer>;
}
