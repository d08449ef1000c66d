//! The frames of one shard of a tail, or of all lanes, across replica failovers.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::FutureExt;
use lanecast_protocol::{Epoch, Position, Request, Response, TailShard};
use tokio::time::Instant;

use super::TailBatch;
use super::merge::PendingRows;
use crate::ClientError;
use crate::node_link::NodeLink;

/// No frame is read ahead once those that wait have this size or number.
const QUEUED_BYTES_MAX: usize = 4 << 20;
const QUEUED_FRAME_COUNT_MAX: usize = 1024;

pub(super) struct ShardStream {
    link: NodeLink,
    shard: Option<TailShard>,
    /// All visible transactions of the shard below this position are yielded or in `rows`.
    pub end: Position,
    pub rows: PendingRows,
    /// The frames after `rows`, each with its end.
    queued_frames: VecDeque<(TailBatch, Position)>,
    /// The outcome of the last `receive_rows`, until the tail takes it.
    pub outcome: Option<Result<(), ClientError>>,
    /// How long the calls since the last progress have waited for positions that exist, or on stalled replicas.
    unserved_duration: Duration,
    /// Whether its last frame was from a replica that has stalled or not reached `end`.
    pub is_unserved: bool,
}

impl ShardStream {
    /// `replicas` is a link to all replicas.
    pub fn new(replicas: &NodeLink, shard: Option<TailShard>, from: Position) -> ShardStream {
        ShardStream {
            link: replicas.select_tail_replicas(shard),
            shard,
            end: from,
            rows: PendingRows::default(),
            queued_frames: VecDeque::new(),
            outcome: None,
            unserved_duration: Duration::ZERO,
            is_unserved: false,
        }
    }

    /// Drops what it has received, and continues at `from` on a new connection.
    pub fn restart_at(&mut self, from: Position) {
        self.link.release_connections();
        self.queued_frames.clear();
        (self.end, self.rows, self.outcome) = (from, PendingRows::default(), None);
    }

    /// Waits for a frame, and sets `rows`, `end` and `outcome`. The order is known to reach
    /// `known_head`. Requires that `rows` are empty. Cancel-safe.
    pub async fn receive_rows(&mut self, epoch: Epoch, known_head: Position) {
        let mut outcome = Some(match self.queued_frames.is_empty() {
            true => self.receive_frame(epoch, known_head).await,
            false => Ok(()),
        });
        // Heartbeats accumulate while the tail waits for another shard.
        while self.shard.is_some()
            && self.queued_frames.is_empty()
            && matches!(outcome, Some(Ok(())))
        {
            outcome = self.receive_frame(epoch, known_head).now_or_never();
        }
        if let Some((batch, end)) = self.queued_frames.pop_front() {
            (self.rows, self.end) = (batch.into(), end);
        }
        self.outcome = Some(outcome.unwrap_or(Ok(())));
    }

    /// Queues frames up to the limits, which reveals a failed replica and replaces it. It ends at an error, which
    /// `receive_rows` gets again. Cancel-safe.
    pub async fn read_ahead(&mut self, epoch: Epoch, known_head: Position) {
        while self.outcome.is_none()
            && self.has_room()
            && self.receive_frame(epoch, known_head).await.is_ok()
        {}
    }

    fn has_room(&self) -> bool {
        let sizes = self.queued_frames.iter().map(|(frame, _)| frame.batch.as_bytes().len());
        self.queued_frames.len() < QUEUED_FRAME_COUNT_MAX && sizes.sum::<usize>() < QUEUED_BYTES_MAX
    }

    pub fn is_connected(&self) -> bool {
        self.link.is_connected()
    }

    async fn receive_frame(
        &mut self,
        epoch: Epoch,
        known_head: Position,
    ) -> Result<(), ClientError> {
        let from = self.queued_frames.back().map_or(self.end, |&(_, end)| end);
        let previous_duration = self.unserved_duration;
        let request = Request::build_tail(from, epoch, self.shard);
        let parse_response = |response| parse_tail_frame(response, from);
        let stopwatch =
            Stopwatch { total: &mut self.unserved_duration, start_time: Instant::now() };
        let frame = self.link.receive_answer(&request, previous_duration, parse_response).await;
        drop(stopwatch);
        let unserved_duration = std::mem::take(&mut self.unserved_duration);
        self.is_unserved = false;
        match frame? {
            TailFrame::Transactions(batch, end) if end > from => {
                self.queued_frames.push_back((batch, end));
                self.link.record_tail_progress();
            }
            // A partitioned replica of release 0.4.0 reports its own applied position as the end of the order.
            TailFrame::Transactions(..) if from >= known_head => {}
            TailFrame::Waiting { has_progress: true } => {}
            TailFrame::Transactions(..) | TailFrame::Waiting { has_progress: false } => {
                (self.unserved_duration, self.is_unserved) = (unserved_duration, true);
                let cause = format!("it has stalled, or has not read position={from} yet");
                self.link.record_failure(&cause);
            }
        }
        Ok(())
    }
}

/// Adds its lifetime to `total`, also if the call that holds it is cancelled.
struct Stopwatch<'a> {
    total: &'a mut Duration,
    start_time: Instant,
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        *self.total += self.start_time.elapsed();
    }
}

enum TailFrame {
    /// A batch and its end. A replica that is behind the requested position may report a lower end.
    Transactions(TailBatch, Position),
    Waiting {
        has_progress: bool,
    },
}

fn parse_tail_frame(response: Response, from: Position) -> Result<TailFrame, String> {
    let (outcomes, times, end, batch) = match response {
        Response::Transactions { outcomes, times, end, batch } => (outcomes, times, end, batch),
        Response::TailWaiting { has_progress } => return Ok(TailFrame::Waiting { has_progress }),
        _ => return Err("the frame is not a transactions frame".to_owned()),
    };
    let is_valid = outcomes.len() == batch.get_count() as usize
        && outcomes.is_sorted_by(|first, second| first.0 < second.0)
        && outcomes.iter().all(|(position, _)| (from..end).contains(position));
    if !is_valid {
        return Err(format!("the frame's positions do not ascend within {from}..{end}"));
    }
    Ok(TailFrame::Transactions(TailBatch { outcomes, times, batch }, end))
}
