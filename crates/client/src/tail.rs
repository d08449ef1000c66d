//! The stream of applied transactions, from one replica or merged from one replica per shard.
//!
//! Invariants:
//! - `next_position` is the least end of any shard. A shard is read while it is at that position, and
//!   by a bounded size ahead while the tail waits long for another one.
//! - All rows that the tail holds are of its `epoch`.

mod merge;
mod shard_stream;

use std::time::Duration;

use futures_util::future::join_all;
use lanecast_protocol::{
    Batch, CommitTime, Epoch, ErrorKind, Position, ResultCode, TailShard, Transaction, find_time,
};
use tokio::time::{Instant, sleep_until};

use crate::ClientError;
use crate::node_link::NodeLink;
use merge::merge_rows;
use shard_stream::ShardStream;

/// After a wait of this length for some shards, the others are read too, so that all failed ones move at the same
/// time. A replica sends a frame every 200 ms.
const READ_AHEAD_DELAY: Duration = Duration::from_millis(250);

/// Consecutive visible transactions of the global order; possibly none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TailBatch {
    outcomes: Vec<(Position, ResultCode)>,
    times: Vec<(Position, CommitTime)>,
    batch: Batch,
}

impl TailBatch {
    /// Returns each transaction with its position and result, in order.
    pub fn iter(&self) -> impl Iterator<Item = (Position, Transaction<'_>, ResultCode)> {
        (self.outcomes.iter().zip(self.batch.iter()))
            .map(|(&(position, result), transaction)| (position, transaction, result))
    }

    /// Returns the commit time of the transaction of this batch at `position`. Positions from before
    /// the cluster had commit times have none.
    pub fn find_time(&self, position: Position) -> Option<CommitTime> {
        find_time(&self.times, position)
    }
}

/// A stream that yields each visible transaction once and in order, across replica failovers.
pub struct Tail {
    /// At least one.
    streams: Vec<ShardStream>,
    next_position: Position,
    /// An epoch whose order contains every transaction yielded so far. It increases after a restore
    /// that has kept them all.
    epoch: Epoch,
    /// The order is known to reach this position.
    known_head: Position,
    /// The shard that it reads, if other tails read the rest of the order.
    partial_shard: Option<TailShard>,
    /// The start of the wait for the next position, which may span cancelled calls.
    waiting_since: Option<Instant>,
}

impl Tail {
    /// Creates the tail that merges `shards`, in which `None` stands for all lanes.
    pub(crate) fn new(
        replicas: &NodeLink,
        shards: &[Option<TailShard>],
        (from, epoch): (Position, Epoch),
        known_head: Position,
    ) -> Tail {
        let streams = shards.iter().map(|&shard| ShardStream::new(replicas, shard, from));
        let partial_shard = shards[0].filter(|shard| usize::from(shard.count) > shards.len());
        Tail {
            streams: streams.collect(),
            next_position: from,
            epoch,
            known_head,
            partial_shard,
            waiting_since: None,
        }
    }

    /// Returns the position below which all visible transactions have been yielded.
    pub fn get_next_position(&self) -> Position {
        self.next_position
    }

    /// Returns the epoch of the last batch and of the next position. Store it with the position.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns whether the last batch was empty because a replica has stalled or lags. Otherwise an empty batch
    /// shows that the tail advances, or that the order is idle.
    pub fn is_stalled(&self) -> bool {
        self.streams.iter().any(|stream| stream.is_unserved)
    }

    /// Waits for the next batch. An idle order yields an empty one every 200 ms. After an error
    /// the stream can be read again, and continues where it was. Cancel-safe.
    ///
    /// Fails with [`ClientError::DeadlineExceeded`] once consecutive calls have waited for the
    /// options' deadline, without progress, for a position that the order is known to have or on replicas that
    /// pass no round and reach no majority of their peers.
    ///
    /// Fails with [`ClientError::HistoryUnavailable`] if every replica lacks the next position,
    /// and at every call with [`ClientError::Restored`] if a restore has changed the order below it.
    pub async fn receive(&mut self) -> Result<TailBatch, ClientError> {
        loop {
            match self.receive_batch().await {
                Err(ClientError::Request {
                    kind: ErrorKind::HistoryUnavailable { earliest_position },
                    message: cause,
                }) => {
                    let position = self.next_position;
                    return Err(ClientError::HistoryUnavailable {
                        position,
                        earliest_position,
                        cause,
                    });
                }
                Err(ClientError::Request {
                    kind: ErrorKind::Restored { resume_position, epoch },
                    ..
                }) if epoch > self.epoch => {
                    if self.next_position > resume_position {
                        return Err(ClientError::Restored { resume_position, resume_epoch: epoch });
                    }
                    self.epoch = epoch;
                    let from = self.next_position;
                    self.streams.iter_mut().for_each(|stream| stream.restart_at(from));
                }
                result => return result,
            }
        }
    }

    async fn receive_batch(&mut self) -> Result<TailBatch, ClientError> {
        let Tail { next_position: from, epoch, known_head, .. } = *self;
        // A cancelled call may have left outcomes.
        let (awaited, others): (Vec<_>, Vec<_>) = self
            .streams
            .iter_mut()
            .partition(|stream| stream.end == from && stream.outcome.is_none());
        let receive_rows =
            join_all(awaited.into_iter().map(|stream| stream.receive_rows(epoch, known_head)));
        let waiting_since = *self.waiting_since.get_or_insert_with(Instant::now);
        let read_ahead = async {
            sleep_until(waiting_since + READ_AHEAD_DELAY).await;
            join_all(others.into_iter().map(|stream| stream.read_ahead(epoch, known_head))).await;
            std::future::pending::<()>().await
        };
        tokio::select! {
            biased;
            _ = receive_rows => {}
            () = read_ahead => {}
        }
        let failures = self.streams.iter_mut().filter_map(|stream| stream.outcome.take()?.err());
        if let Some(failure) = failures.max_by_key(rank_failure) {
            return Err(failure);
        }
        self.check_division()?;
        let ends = self.streams.iter().map(|stream| stream.end);
        self.next_position = ends.min().expect("a tail has a stream");
        // The wait lasts until every shard that was late has a connection again.
        if self.next_position > from && self.streams.iter().all(ShardStream::is_connected) {
            self.waiting_since = None;
        }
        let rows = self.streams.iter_mut().map(|stream| &mut stream.rows);
        Ok(merge_rows(rows.collect(), self.next_position))
    }

    /// Release 0.1.0 had no commit times, and its archive states no lanes. Replicas put such a row into every
    /// shard, and only a merged tail can drop the repetitions.
    fn check_division(&mut self) -> Result<(), ClientError> {
        let Some(shard) = self.partial_shard else { return Ok(()) };
        let Some(position) = self.streams[0].rows.find_position_without_time() else {
            return Ok(());
        };
        self.streams[0].restart_at(self.next_position);
        let message = format!(
            "shard={shard} cannot be read at position={position}: release 0.1.0 has ordered it, and \
             its archive does not state lanes; read the rows without a commit time without a shard"
        );
        Err(ClientError::Request { kind: ErrorKind::Invalid, message })
    }
}

/// Of the failures of several shards, the tail returns the highest: a restore, and then the missing
/// history after which most shards continue.
fn rank_failure(failure: &ClientError) -> (bool, Option<Position>) {
    match *failure {
        ClientError::Request { kind: ErrorKind::Restored { .. }, .. } => (true, None),
        ClientError::Request {
            kind: ErrorKind::HistoryUnavailable { earliest_position }, ..
        } => (false, Some(earliest_position)),
        _ => (false, None),
    }
}
