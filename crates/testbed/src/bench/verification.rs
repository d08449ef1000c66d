//! Checks every call of a run against the replicas' logs and the predicted ledger results.

use std::path::Path;

use anyhow::Result;
use lanecast_checker::{
    Attempt, Findings, Status, check_history, check_traces, compute_id_fingerprint,
    compute_payload_fingerprint,
};
use lanecast_ledger::get_result_name;
use lanecast_protocol::{Role, SubmitStatus};
use rayon::prelude::*;

use super::history::write_history;
use crate::load::clock::{RunClock, RunTime};
use crate::load::{AccountLayout, AttemptLog, AttemptRecord, OperatorLog, TransactionBuffer};
use crate::report::{Report, RunRecord, SubscriberFindings, build_report};

/// The fewest records that are worth a parallel task.
const CHUNK_RECORD_COUNT: usize = 1 << 10;

/// Checks the run, writes and checks its history if `history_directory` is given, and reports.
pub fn verify_run(
    run: &RunRecord,
    operator_logs: &[OperatorLog],
    layout: AccountLayout,
    trace_directory: &Path,
    history_directory: Option<&Path>,
) -> Result<Report> {
    let operator_logs = operator_logs.iter().map(|log| log as &dyn AttemptLog);
    let logs: Vec<_> = operator_logs.chain(run.load.banks.iter().map(|log| log as _)).collect();
    let replicas = run.config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
    let replica_names: Vec<&str> = replicas.map(|node| node.name.as_str()).collect();

    let findings = check_traces(&list_attempts(&logs, run.clock), trace_directory, &replica_names)?;
    let event_starts = Vec::from_iter(run.events.iter().map(|event| event.period.start));
    let subscribers = (!run.subscribers.is_empty()).then(|| {
        SubscriberFindings::check_rows(
            &run.subscribers,
            &logs,
            layout,
            run.phases.start,
            &event_starts,
        )
    });
    let mut report = build_report(run, &findings, subscribers.as_ref());
    report.violations.extend(find_unexpected_answers(&logs));
    if let Some(directory) = history_directory {
        write_history(directory, &logs, &run.events, run.clock)?;
        let Findings { violations, .. } = check_history(directory)?;
        report
            .violations
            .extend(violations.iter().map(|violation| format!("history: {violation}")));
    }
    Ok(report)
}

fn list_attempts(logs: &[&dyn AttemptLog], clock: RunClock) -> Vec<Attempt> {
    let count_sent =
        |log: &&dyn AttemptLog| log.get_records().iter().filter(|record| record.is_sent()).count();
    let mut attempts = Vec::with_capacity(logs.iter().map(count_sent).sum());
    for &log in logs {
        let records: Vec<_> = log.get_records().iter().filter(|record| record.is_sent()).collect();
        let records = records.into_par_iter().with_min_len(CHUNK_RECORD_COUNT);
        attempts.par_extend(records.map_init(TransactionBuffer::default, |transaction, record| {
            convert_record(log, record, transaction, |time| clock.to_monotonic_us(time))
        }));
    }
    attempts
}

/// Returns the checker's form of `record`, whose bytes it regenerates in `transaction`.
pub(super) fn convert_record(
    log: &dyn AttemptLog,
    record: &AttemptRecord,
    transaction: &mut TransactionBuffer,
    convert_time: impl Fn(RunTime) -> u64,
) -> Attempt {
    log.write_transaction(record, transaction);
    Attempt {
        id_fingerprint: compute_id_fingerprint(log.get_client_id().0, &transaction.id),
        payload_fingerprint: compute_payload_fingerprint(&transaction.payload),
        start_us: convert_time(record.sent_at),
        end_us: convert_time(record.answered_at),
        status: match record.status {
            SubmitStatus::Ordered(_) => Status::Ordered,
            SubmitStatus::Duplicate(_) => Status::Duplicate,
            SubmitStatus::Conflict(_) => Status::Conflict,
            SubmitStatus::Refused(_) => Status::Refused,
            SubmitStatus::Unknown => Status::Unknown,
        },
        position: record.status.get_position().map(|position| position.0),
        result: record.get_result().map(|result| result.0),
    }
}

/// Describes the calls that got a permanent refusal or a wrong ledger result, which the checker
/// accepts as long as all replicas agree.
pub(super) fn find_unexpected_answers(logs: &[&dyn AttemptLog]) -> Option<String> {
    let is_unexpected = |log: &dyn AttemptLog, record: &AttemptRecord| match record.status {
        SubmitStatus::Refused(refusal) => !refusal.is_transient(),
        _ => record.get_result().is_some_and(|result| result != log.predict_result(record)),
    };
    let unexpected = logs.par_iter().flat_map_iter(|&log| {
        let records = log.get_records().iter();
        records.filter(move |record| is_unexpected(log, record)).map(move |record| (log, record))
    });
    let (log, record) = unexpected.clone().find_first(|_| true)?;
    Some(format!(
        "validity: a valid transaction got an unexpected answer (count={}): client_id={} got \
         status={:?} and result={}; expected result={}",
        unexpected.count(),
        log.get_client_id(),
        record.status,
        record.get_result().map_or("none", get_result_name),
        get_result_name(log.predict_result(record)),
    ))
}
