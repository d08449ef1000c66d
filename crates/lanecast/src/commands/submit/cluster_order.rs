//! The calls of a pacs.008's submission: claims, payments, lookups and reads of single positions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use indicatif::ProgressBar;
use lanecast_client::{ClientError, EventReceiver, Reader, Submitter, Tail, open_pipeline};
use lanecast_iso20022::{
    AccountMap, Message, Order, Resolution, ResolutionMode, Transfer, resolve_transfers,
};
use lanecast_postings::{Posting, Row};
use lanecast_protocol::{ClientId, ClusterConfig, Epoch, IdStatus, Position, SubmitStatus};
use lanecast_transport::ClientCredentials;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::submission::{CollectedOutcome, Submission, build_restore_error};
use super::{CONNECT_TIMEOUT_MAX, QUEUED_ROW_COUNT_MAX};
use crate::commands::client_flags::ClientFlags;
use crate::commands::iso_files::check_mapped_accounts;
use crate::commands::posting_input::InputRow;

/// The most transfers that are resolved together.
const RESOLUTION_TRANSFER_COUNT_MAX: usize = 1 << 15;
/// A tail is opened again instead of skipping more positions.
const SKIPPED_POSITION_COUNT_MAX: u64 = 1 << 16;
const PENDING_ID_RETRY_DELAY: Duration = Duration::from_millis(20);

pub type ClientFiles = (Arc<ClusterConfig>, ClientCredentials);

/// All its answers are of one epoch. After a restore, each call fails.
pub struct ClusterOrder {
    submitter: Submitter,
    events: EventReceiver,
    reader: Reader,
    pub epoch: Option<Epoch>,
    deadline: Duration,
}

impl ClusterOrder {
    /// Requires that the client is the payer of `message`: IDs are per client, so another one would miss the payer's
    /// earlier submissions.
    pub async fn connect(
        flags: &ClientFlags,
        (config, credentials): &ClientFiles,
        map: &AccountMap,
        message: &Message,
    ) -> anyhow::Result<ClusterOrder> {
        let options = flags.build_options();
        let deadline = options.deadline;
        let (submitter, events) = open_pipeline(config.clone(), credentials, options.clone())?;
        submitter.connect_within(deadline.min(CONNECT_TIMEOUT_MAX)).await?;
        let mut reader = Reader::new(config.clone(), credentials, options)?;
        let head = reader.query_head_position().await?;
        let epoch = reader.get_lookup_epoch();
        let (payer, accounts) =
            (credentials.get_identity().client_id, message.list_debit_accounts());
        ensure!(
            payer != ClientId::OPERATOR || !accounts.is_empty(),
            "the client is the operator, and the map has no debit account; name the bank with --client"
        );
        // The ledger requires that the credit account has the currency of the debit account.
        check_mapped_accounts(&mut reader, head, map, &accounts, Some(payer)).await?;
        Ok(ClusterOrder { submitter, events, reader, epoch, deadline })
    }

    /// Fails if a restore may have voided any answer so far.
    pub fn check_epoch(&self) -> Result<(), ClientError> {
        let is_restored = self.reader.get_lookup_epoch() != self.epoch
            || self.submitter.get_stop_reason() == Some(build_restore_error());
        if is_restored { Err(build_restore_error()) } else { Ok(()) }
    }

    /// Advances `progress` by one for each of `transfers`.
    pub async fn resolve_transfers(
        &mut self,
        message: &Message,
        transfers: &[&Transfer],
        mode: ResolutionMode,
        progress: &ProgressBar,
    ) -> Result<Vec<Option<Resolution>>, String> {
        let mut resolutions = Vec::with_capacity(transfers.len());
        for transfers in transfers.chunks(RESOLUTION_TRANSFER_COUNT_MAX) {
            resolutions.extend(resolve_transfers(self, message, transfers, mode).await?);
            progress.inc(transfers.len() as u64);
        }
        Ok(resolutions)
    }

    /// Returns the outcomes of all `postings`, or after an error of the first ones. `progress` counts them.
    pub async fn submit_in_order(
        &mut self,
        postings: Vec<(u64, Posting)>,
        (is_sequential, is_unordered): (bool, bool),
        progress: &ProgressBar,
    ) -> (Vec<CollectedOutcome>, anyhow::Result<()>) {
        let submitter = self.submitter.clone();
        let mut submission = match Submission::new_collector(
            submitter,
            self.deadline,
            is_sequential,
            is_unordered,
        ) {
            Ok(submission) => submission,
            Err(error) => return (Vec::new(), Err(error.into())),
        };
        let mut rows = postings.into_iter().zip(1..).map(|((line_number, posting), read_bytes)| {
            InputRow { row: Row { line_number, content: Ok(posting) }, read_bytes, is_csv: false }
        });
        let (sender, receiver) = mpsc::channel(QUEUED_ROW_COUNT_MAX);
        // The receiver is gone only if the submission has already failed.
        std::thread::spawn(move || rows.all(|row| sender.blocking_send(Ok(row)).is_ok()));
        let outcome = submission.submit_rows(receiver, &mut self.events, progress).await;
        (submission.into_outcomes(), outcome)
    }

    /// Reads `tail` beyond `position`, and adds its payloads at `positions` to `payloads`.
    async fn read_beyond(
        tail: &mut Tail,
        position: Position,
        positions: &BTreeSet<Position>,
        payloads: &mut BTreeMap<Position, Vec<u8>>,
    ) -> Result<(), ClientError> {
        while tail.get_next_position() <= position {
            let batch = tail.receive().await?;
            let rows = batch.iter().filter(|(position, ..)| positions.contains(position));
            payloads.extend(
                rows.map(|(position, transaction, _)| (position, transaction.payload.into())),
            );
        }
        Ok(())
    }
}

impl Order for ClusterOrder {
    async fn submit_postings(
        &mut self,
        postings: Vec<(u64, Posting)>,
    ) -> Result<Vec<SubmitStatus>, String> {
        let (outcomes, outcome) =
            self.submit_in_order(postings, (false, true), &ProgressBar::hidden()).await;
        outcome.map_err(|error| format!("{error:#}"))?;
        let check_status = |(outcome, cause): CollectedOutcome| match outcome.status {
            status if status.is_final() => Ok(status),
            SubmitStatus::Refused(refusal) => Err(cause.unwrap_or_else(|| refusal.to_string())),
            _ => Err("a claim was not acknowledged within --timeout".to_owned()),
        };
        outcomes.into_iter().map(check_status).collect()
    }

    async fn look_up_ids(&mut self, ids: &[Vec<u8>]) -> Result<Vec<IdStatus>, String> {
        let mut statuses = vec![IdStatus::Unavailable; ids.len()];
        let (mut indexes, mut deadline) =
            (Vec::from_iter(0..ids.len()), Instant::now() + self.deadline);
        while !indexes.is_empty() {
            let open_ids = Vec::from_iter(indexes.iter().map(|&index| &ids[index]));
            let answers = self.reader.look_up_ids_within_rate_limit(None, &open_ids).await;
            let answers = answers.map_err(|error| error.to_string())?;
            self.check_epoch().map_err(|error| error.to_string())?;
            indexes.iter().zip(answers).for_each(|(&index, answer)| statuses[index] = answer);
            indexes.retain(|&index| {
                matches!(statuses[index], IdStatus::Pending | IdStatus::Unavailable)
            });
            if indexes.len() < open_ids.len() {
                deadline = Instant::now() + self.deadline;
            } else if Instant::now() >= deadline {
                return Err("a lookup was not answered within --timeout".to_owned());
            } else {
                sleep(PENDING_ID_RETRY_DELAY).await;
            }
        }
        Ok(statuses)
    }

    async fn read_payloads(
        &mut self,
        positions: &BTreeSet<Position>,
    ) -> Result<BTreeMap<Position, Vec<u8>>, String> {
        let (mut payloads, mut open_tail, mut history_start) =
            (BTreeMap::new(), None::<Tail>, Position(0));
        for &position in positions {
            if position < history_start {
                continue;
            }
            open_tail.take_if(|tail| {
                tail.get_next_position().0 + SKIPPED_POSITION_COUNT_MAX < position.0
            });
            let tail = open_tail.get_or_insert_with(|| {
                self.reader.tail_in_epoch(position, self.epoch.unwrap_or_default())
            });
            match Self::read_beyond(tail, position, positions, &mut payloads).await {
                Err(ClientError::HistoryUnavailable { earliest_position, .. }) => {
                    (open_tail, history_start) = (None, earliest_position);
                }
                outcome => outcome.map_err(|error| error.to_string())?,
            }
        }
        Ok(payloads)
    }
}
