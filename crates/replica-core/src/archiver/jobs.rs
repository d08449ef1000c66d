//! Carries the archive's jobs between the writer or a reporter, and the workers.

use std::io;
use std::time::Duration;

use lanecast_archive::ObjectHash;
use lanecast_protocol::{
    ArchiveJobMessage, Endpoint, NodeId, Outbox, ReplicaMessage, Role, Round, Span, StateMachine,
    Timestamp,
};

use super::worker_pool::REMOTE_JOB_COUNT_MAX;
use super::{Archiver, ArchiverContext};

/// A worker that has applied this much less than the writer does not answer, and so gets no spans.
const WORKER_LAG_MAX: Duration = Duration::from_millis(300);
/// Nor does one whose upload or job has failed within this time.
pub(super) const REFUSAL_DURATION: Duration = Duration::from_secs(2);

pub(super) fn send_job_message(node: NodeId, message: ArchiveJobMessage, outbox: &mut Outbox) {
    outbox
        .send_message(Endpoint { node, role: Role::Replica }, ReplicaMessage::ArchiveJob(message));
}

impl Archiver {
    pub fn handle_job_message(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        message: ArchiveJobMessage,
        (own_round, own_state_machine): (Round, &str),
        outbox: &mut Outbox,
    ) {
        match message {
            ArchiveJobMessage::UploadRequest { state_machine, applied_round, mut spans } => {
                if !self.is_behind(applied_round, own_round, super::WRITER_LAG_MAX) {
                    self.failover.handle_upload_request(now, peer);
                    // The succession's silence has ended before its head was verified.
                    self.is_takeover_due &= self.handled_succession.take().is_none();
                }
                if state_machine != own_state_machine || !self.can_upload(now) {
                    return self.uploader.replace_jobs(now, peer, Vec::new());
                }
                spans.retain(|span| self.is_valid_span(span));
                spans.truncate(REMOTE_JOB_COUNT_MAX);
                self.uploader.replace_jobs(now, peer, spans);
                // Its spans may be the cause of a lag, so it keeps them.
                if !self.is_behind(own_round, applied_round, WORKER_LAG_MAX) {
                    self.uploader.due_replies.insert(peer);
                }
            }
            ArchiveJobMessage::UploadReply { spans } => {
                if let Some(writer) = self.writer.as_mut().filter(|_| now >= self.sole_upload_end) {
                    writer.handle_uploads(now, peer, spans);
                }
            }
            // The writer's link and thread must stay free for its segments.
            ArchiveJobMessage::CheckRequest { .. }
                if self.is_writing() || !self.is_store_usable() => {}
            ArchiveJobMessage::CheckRequest { mut sequences } => {
                sequences.truncate(REMOTE_JOB_COUNT_MAX);
                self.segment_reader.replace_jobs(now, peer, sequences);
                self.send_check_reply(peer, outbox);
            }
            ArchiveJobMessage::CheckReply { segments } => {
                self.checker.handle_worker_checks(now, peer, segments);
            }
        }
    }

    pub fn handle_read_back(&mut self, sequence: u64, hash: Option<ObjectHash>) {
        self.segment_reader.handle_outcome(sequence, hash);
    }

    fn is_store_usable(&self) -> bool {
        self.link.is_head_readable && !self.has_differing_peers()
    }

    fn can_upload(&self, now: Timestamp) -> bool {
        self.is_store_usable() && now >= self.refusal_end
    }

    fn is_valid_span(&self, Span { start, end }: &Span) -> bool {
        [start, end].iter().all(|boundary| boundary.entries.len() == self.config.lanes.len())
            && start.order_point.round < end.order_point.round
            && start.order_point.position <= end.order_point.position
    }

    fn send_check_reply(&self, reporter: NodeId, outbox: &mut Outbox) {
        let segments = self.segment_reader.list_outcomes(reporter);
        send_job_message(reporter, ArchiveJobMessage::CheckReply { segments }, outbox);
    }

    /// Sends the writer's requests, works on this replica's jobs, and replies. Returns whether work remains.
    pub(super) fn poll_jobs(
        &mut self,
        now: Timestamp,
        context: &mut ArchiverContext<'_, impl StateMachine>,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        let requests =
            self.writer.as_mut().map(|writer| writer.assign_spans(now, &self.schedule, context));
        for (worker, spans) in requests.unwrap_or_default() {
            if worker == self.node {
                self.uploader.replace_jobs(now, worker, spans);
                continue;
            }
            let request = ArchiveJobMessage::UploadRequest {
                state_machine: context.state.state_machine.get_name().to_owned(),
                applied_round: context.stream.get_order_point().round,
                spans,
            };
            send_job_message(worker, request, outbox);
        }
        let mut has_work =
            self.uploader.poll_jobs(now, self.node, context, &mut self.link, outbox)?;
        match (self.uploader.failure.take(), &mut self.writer) {
            (Some((node, cause)), Some(writer)) if node == self.node => {
                writer.failure = Some(cause)
            }
            (Some((node, cause)), _) => {
                tracing::warn!(writer = %node, cause, "this replica cannot upload a span");
                self.refusal_end = now + REFUSAL_DURATION;
            }
            (None, _) => {}
        }
        for node in std::mem::take(&mut self.uploader.due_replies) {
            let spans = self.uploader.list_finished_spans(node);
            match &mut self.writer {
                _ if node != self.node => {
                    send_job_message(node, ArchiveJobMessage::UploadReply { spans }, outbox);
                }
                Some(writer) => {
                    writer.handle_uploads(now, node, spans);
                    has_work = true;
                }
                None => {}
            }
        }
        self.segment_reader.poll_jobs(now, &mut self.link);
        for reporter in std::mem::take(&mut self.segment_reader.due_replies) {
            self.send_check_reply(reporter, outbox);
        }
        Ok(has_work)
    }
}
