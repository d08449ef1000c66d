//! A session with one chosen gateway, whose frames the test composes itself.

use std::time::{Duration, Instant};

use lanecast_protocol::{Endpoint, ErrorKind, Request, Response, Role, SubmitStatus};
use lanecast_transport::{Connector, MessageReader, MessageWriter};

use super::{Call, Posting, TestCluster, WAIT_TIMEOUT};

const RESEND_DELAY: Duration = Duration::from_millis(1);

pub struct GatewaySession {
    reader: MessageReader<Response>,
    writer: MessageWriter<Request>,
    /// Indexed by tag.
    calls: Vec<Call>,
}

impl GatewaySession {
    pub async fn open(cluster: &TestCluster, client: u32, node_name: &str) -> GatewaySession {
        let connector =
            Connector::new(cluster.get_config().clone(), &cluster.load_credentials(client));
        let endpoint = Endpoint { node: cluster.get_node_id(node_name), role: Role::Gateway };
        let (reader, writer) = connector.unwrap().connect(endpoint).await.unwrap();
        GatewaySession { reader, writer, calls: Vec::new() }
    }

    /// Writes `postings` to the socket as one frame.
    pub async fn send_batch(&mut self, postings: &[Posting]) {
        let first_tag = self.calls.len() as u64;
        self.calls.extend(postings.iter().cloned().map(Call::start));
        self.send_calls((first_tag..self.calls.len() as u64).collect()).await;
    }

    /// Waits until each call has a final answer. Only an attempt that is answered with `unknown` or
    /// a transient refusal is sent again.
    pub async fn finish_calls(mut self) -> Vec<Call> {
        let start = Instant::now();
        while !self.calls.iter().all(has_final_answer) {
            assert!(start.elapsed() < WAIT_TIMEOUT, "timed out waiting for final answers");
            let failed_tags = self.read_answers().await.expect("the gateway closed the session");
            if !failed_tags.is_empty() {
                tokio::time::sleep(RESEND_DELAY).await;
                self.send_calls(failed_tags).await;
            }
        }
        self.calls
    }

    /// Sends `posting` once, and returns its first status. Requires that no other call is open.
    pub async fn submit_attempt(&mut self, posting: Posting) -> Call {
        self.send_batch(&[posting]).await;
        let is_unanswered = |call: &Call| call.answered_at == call.submitted_at;
        while self.calls.last().is_some_and(is_unanswered) {
            self.read_answers().await.expect("the gateway closed the session");
        }
        self.calls.last().unwrap().clone()
    }

    /// Returns the calls as they are when the session ends, without sending anything.
    pub async fn wait_until_closed(mut self) -> Vec<Call> {
        while self.read_answers().await.is_some() {}
        self.calls
    }

    async fn send_calls(&mut self, tags: Vec<u64>) {
        let postings = tags.iter().map(|&tag| &self.calls[tag as usize].posting);
        let batch = postings.map(Posting::as_transaction).collect();
        self.writer.queue_message(Request::Submit { tags, batch });
        self.writer.flush().await.unwrap();
    }

    /// Records one frame, and returns the tags of its failed attempts. `None` ends the session.
    async fn read_answers(&mut self) -> Option<Vec<u64>> {
        let response = tokio::time::timeout(WAIT_TIMEOUT, self.reader.read_message()).await;
        let response = response.expect("the gateway is silent").ok()??;
        if let Response::Error { kind: ErrorKind::Unavailable, .. } = response {
            // The cause of a cutoff, which precedes the end of the session.
            let next = tokio::time::timeout(WAIT_TIMEOUT, self.reader.read_message()).await;
            assert!(matches!(next, Ok(Ok(None) | Err(_))), "{next:?} follows {response:?}");
            return None;
        }
        // Both are advice: a gateway that reports itself as slow still answers every call.
        if let Response::Credit(_) | Response::LaneLimits(_) | Response::Draining(_) = response {
            return Some(Vec::new());
        }
        let Response::Answers { statuses, results } = response else { panic!("{response:?}") };
        let mut failed_tags = Vec::new();
        for (tag, status) in statuses {
            let call = &mut self.calls[tag as usize];
            if call.status.get_position().is_none() {
                (call.status, call.answered_at) = (status, Instant::now());
            }
            if !call.status.is_acknowledged() && !has_final_answer(call) {
                failed_tags.push(tag);
            }
        }
        for (tag, result) in results {
            self.calls[tag as usize].result = Some(result);
        }
        Some(failed_tags)
    }
}

fn has_final_answer(call: &Call) -> bool {
    match call.status {
        SubmitStatus::Ordered(_) | SubmitStatus::Duplicate(_) => call.result.is_some(),
        SubmitStatus::Conflict(_) => true,
        SubmitStatus::Refused(refusal) => !refusal.is_transient(),
        SubmitStatus::Unknown => false,
    }
}
