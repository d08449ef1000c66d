//! The operator's calls: opening accounts and running interest.

use std::sync::Arc;

use anyhow::Result;
use lanecast_client::{ClientOptions, open_pipeline};
use lanecast_ledger::Operation;
use lanecast_protocol::{ClientId, ClusterConfig, ResultCode};
use lanecast_transport::ClientCredentials;

use super::clock::{NEVER, RunClock};
use super::posting::TransactionBuffer;
use super::record::{AttemptKind, AttemptLog, AttemptRecord, record_event};

/// One call for each of a list of operations, all of which the ledger must post.
pub struct OperatorLog {
    id_prefix: String,
    operations: Vec<Operation>,
    records: Vec<AttemptRecord>,
}

impl OperatorLog {
    /// Submits `operations` together, with the IDs `{id_prefix}-{index}`, and waits until each call
    /// has its result or has passed the client's deadline.
    pub async fn submit_operations(
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
        clock: RunClock,
        id_prefix: String,
        operations: Vec<Operation>,
    ) -> Result<OperatorLog> {
        let log = OperatorLog::new(id_prefix, operations);
        log.submit_calls(config, credentials, ClientOptions::default(), clock).await
    }

    /// Returns a log whose calls are not yet sent.
    pub fn new(id_prefix: String, operations: Vec<Operation>) -> OperatorLog {
        let records = (0..operations.len() as u32)
            .map(|sequence| AttemptRecord::new(sequence, AttemptKind::First, NEVER))
            .collect();
        OperatorLog { id_prefix, operations, records }
    }

    pub fn format_id(id_prefix: &str, index: u32) -> String {
        format!("{id_prefix}-{index}")
    }

    /// Sends the calls of a new log, as [`OperatorLog::submit_operations`] does.
    pub async fn submit_calls(
        mut self,
        config: Arc<ClusterConfig>,
        credentials: &ClientCredentials,
        options: ClientOptions,
        clock: RunClock,
    ) -> Result<OperatorLog> {
        let (submitter, mut receiver) = open_pipeline(config, credentials, options)?;
        let mut buffer = TransactionBuffer::default();
        for index in 0..self.records.len() {
            let record = &mut self.records[index];
            record.due_at = clock.read_time();
            record.mark_sent(record.due_at);
            self.write_transaction(&self.records[index], &mut buffer);
            submitter.try_submit(index as u64, &buffer.id, &buffer.payload)?;
        }
        drop(submitter);
        let mut events = Vec::new();
        while receiver.receive(&mut events).await? > 0 {
            let now = clock.read_time();
            for event in events.drain(..) {
                record_event(&mut self.records, event, now);
            }
        }
        Ok(self)
    }

    /// Describes the first operation that is not known to be posted.
    pub fn find_failure(&self) -> Option<String> {
        let is_posted = |record: &&AttemptRecord| record.get_result() == Some(ResultCode::SUCCESS);
        let record = self.records.iter().find(|record| !is_posted(record))?;
        let result = record.get_result().map_or("none", lanecast_ledger::get_result_name);
        let operation = &self.operations[record.sequence as usize];
        Some(format!("{operation:?} has status={} and result={result}", record.status.get_name()))
    }
}

impl AttemptLog for OperatorLog {
    fn get_client_id(&self) -> ClientId {
        ClientId::OPERATOR
    }

    fn get_records(&self) -> &[AttemptRecord] {
        &self.records
    }

    fn write_transaction(&self, record: &AttemptRecord, buffer: &mut TransactionBuffer) {
        buffer.id = OperatorLog::format_id(&self.id_prefix, record.sequence).into_bytes();
        buffer.payload.clear();
        self.operations[record.sequence as usize].encode(&[], &mut buffer.payload);
    }

    fn predict_result(&self, _record: &AttemptRecord) -> ResultCode {
        ResultCode::SUCCESS
    }
}
