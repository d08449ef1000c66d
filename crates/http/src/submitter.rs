//! The task that passes the batches of one client's requests through one pipeline.
//!
//! A batch keeps its memory permit until its last call ends, even if its connection has closed.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use lanecast_client::{
    ClientError, ClientOptions, Event, Outcome, Submitter, TrySubmitError, open_pipeline,
};
use lanecast_postings::Posting;
use lanecast_protocol::{ClusterConfig, Refusal, SubmitStatus};
use lanecast_transport::ClientCredentials;
use tokio::sync::{mpsc, oneshot};

use crate::body::ELEMENT_COUNT_MAX;
use crate::incomplete_batches::{IncompleteBatches, KnownOutcomes, UNKNOWN, compute_digest};
use crate::quota::Permit;

/// A call's tag is its batch's number times this, plus its index in the batch.
const TAGS_PER_BATCH: u64 = ELEMENT_COUNT_MAX as u64;

pub(crate) struct SubmittedBatch {
    pub postings: Vec<Posting>,
    /// One element per posting.
    pub outcomes: Vec<Outcome>,
    pub memory: Permit,
}

struct PendingBatch {
    batch: SubmittedBatch,
    digest: blake3::Hash,
    known_outcomes: KnownOutcomes,
    unfinished_count: usize,
    reply: oneshot::Sender<SubmittedBatch>,
}

/// Its task ends once it is dropped and all calls have ended.
pub(crate) struct BatchSubmitter {
    /// The memory permits bound the length of this channel.
    batches: mpsc::UnboundedSender<PendingBatch>,
}

impl BatchSubmitter {
    /// The pipeline opens with the first batch, and again with the first after it has failed.
    pub fn spawn(
        config: Arc<ClusterConfig>,
        credentials: ClientCredentials,
        options: ClientOptions,
    ) -> BatchSubmitter {
        let (sender, mut batches) = mpsc::unbounded_channel::<PendingBatch>();
        tokio::spawn(async move {
            while let Some(mut first_batch) = batches.recv().await {
                let Ok((submitter, mut receiver)) =
                    open_pipeline(config.clone(), &credentials, options.clone())
                else {
                    let status = SubmitStatus::Refused(Refusal::Unavailable);
                    first_batch.batch.outcomes.fill(Outcome { status, result: None });
                    first_batch.reply.send(first_batch.batch).ok();
                    continue;
                };
                submitter.stop_at_restore(build_restore_error());
                let mut table = BatchTable {
                    submitter,
                    next_number: 0,
                    pending: HashMap::new(),
                    incomplete_batches: IncompleteBatches::default(),
                };
                table.start_batch(first_batch);
                let (mut events, mut is_open) = (Vec::new(), true);
                while is_open || !table.pending.is_empty() {
                    tokio::select! {
                        biased;
                        // A pipeline that fails ends every call first.
                        result = receiver.receive(&mut events) => match result {
                            Ok(1..) => events.drain(..).for_each(|event| table.apply_event(event)),
                            Ok(0) | Err(_) => break,
                        },
                        batch = batches.recv(), if is_open => match batch {
                            Some(batch) => table.start_batch(batch),
                            None => is_open = false,
                        },
                    }
                }
            }
        });
        BatchSubmitter { batches: sender }
    }

    /// Requires at most [`ELEMENT_COUNT_MAX`] `postings`.
    pub async fn submit_batch(&self, postings: Vec<Posting>, memory: Permit) -> SubmittedBatch {
        let unfinished_count = postings.len();
        assert!(unfinished_count <= ELEMENT_COUNT_MAX, "posting_count={unfinished_count}");
        let outcomes = vec![UNKNOWN; unfinished_count];
        let (reply, answer) = oneshot::channel();
        let (digest, known_outcomes) = (compute_digest(&postings), KnownOutcomes::default());
        let batch = SubmittedBatch { postings, outcomes, memory };
        self.batches
            .send(PendingBatch { batch, digest, known_outcomes, unfinished_count, reply })
            .ok();
        answer.await.expect("the task answers every batch")
    }
}

fn build_restore_error() -> ClientError {
    ClientError::Unreachable("a recovery has started a new epoch".to_owned())
}

struct BatchTable {
    submitter: Submitter,
    next_number: u64,
    pending: HashMap<u64, PendingBatch>,
    incomplete_batches: IncompleteBatches,
}

impl BatchTable {
    fn start_batch(&mut self, mut pending: PendingBatch) {
        let number = self.next_number;
        self.next_number += 1;
        pending.known_outcomes =
            self.incomplete_batches.find_outcomes(Instant::now(), &pending.digest);
        let calls = pending.batch.postings.iter_mut().zip(&mut pending.batch.outcomes);
        for (index, (posting, outcome)) in calls.enumerate() {
            let tag = number * TAGS_PER_BATCH + index as u64;
            let payload = std::mem::take(&mut posting.payload);
            // `merge_outcomes` sets the outcomes of the others.
            if pending.known_outcomes.needs_call(index) {
                let refusal = match self.submitter.try_submit(tag, &posting.id, &payload) {
                    Ok(()) => continue,
                    Err(TrySubmitError::Full) => Refusal::Busy,
                    Err(TrySubmitError::Failed(ClientError::Rejected(_))) => Refusal::Unauthorized,
                    Err(TrySubmitError::Failed(_)) => Refusal::Unavailable,
                };
                outcome.status = SubmitStatus::Refused(refusal);
            }
            pending.unfinished_count -= 1;
        }
        if pending.unfinished_count == 0 {
            self.finish_batch(pending);
        } else {
            self.pending.insert(number, pending);
        }
    }

    fn apply_event(&mut self, event: Event) {
        let (Event::Status { tag, .. } | Event::Result { tag, .. }) = event;
        let number = tag / TAGS_PER_BATCH;
        let pending = self.pending.get_mut(&number).expect("a call with an event is unfinished");
        let outcome = &mut pending.batch.outcomes[(tag % TAGS_PER_BATCH) as usize];
        match event {
            Event::Status { status, .. } => {
                outcome.status = status;
                pending.unfinished_count -= usize::from(!status.is_acknowledged());
            }
            Event::Result { result, .. } => {
                outcome.result = result;
                pending.unfinished_count -= 1;
            }
        }
        if pending.unfinished_count == 0
            && let Some(pending) = self.pending.remove(&number)
        {
            self.finish_batch(pending);
        }
    }

    fn finish_batch(&mut self, pending: PendingBatch) {
        let PendingBatch { mut batch, digest, known_outcomes, reply, .. } = pending;
        let now = Instant::now();
        self.incomplete_batches.merge_outcomes(now, digest, known_outcomes, &mut batch.outcomes);
        if self.submitter.get_stop_reason().is_some_and(|reason| reason == build_restore_error()) {
            let outcomes = batch.outcomes.iter_mut();
            for outcome in outcomes.filter(|outcome| outcome.status.get_position().is_some()) {
                *outcome = UNKNOWN;
            }
        }
        reply.send(batch).ok();
    }
}
