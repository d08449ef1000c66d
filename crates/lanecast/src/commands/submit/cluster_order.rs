//! The calls of a pacs.008's submission: claims, payments, lookups and reads of single positions.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use lanecast_client::{ClientError, EventReceiver, Reader, Submitter, Tail, open_pipeline};
use lanecast_iso20022::{
    AccountMap, LegKey, Message, Order, PostedTransfer, Resolution, ResolutionMode, Transfer,
    resolve_transfers,
};
use lanecast_ledger::BusinessDate;
use lanecast_postings::{Posting, Row};
use lanecast_protocol::{
    ClientId, ClusterConfig, ClusterVersion, Epoch, IdStatus, Position, SubmitStatus,
};
use lanecast_transport::ClientCredentials;
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep};

use super::posted_transfers::list_posted_transfers;
use super::submission::{CollectedOutcome, Submission, build_restore_error};
use super::{CONNECT_TIMEOUT_MAX, QUEUED_ROW_COUNT_MAX};
use crate::commands::client_flags::ClientFlags;
use crate::commands::iso_files::check_mapped_accounts;
use crate::commands::posting_input::InputRow;

/// The most transfers that are resolved together.
const RESOLUTION_TRANSFER_COUNT_MAX: usize = 1 << 14;
/// The number of such groups in progress, so that the claims of one need not wait for the rate limit of the lookups.
const CONCURRENT_RESOLUTION_COUNT: usize = 3;
/// A tail is opened again instead of skipping more positions.
const SKIPPED_POSITION_COUNT_MAX: u64 = 1 << 16;
const PENDING_ID_RETRY_DELAY: Duration = Duration::from_millis(20);

pub type ClientFiles = (Arc<ClusterConfig>, ClientCredentials);

/// All its answers are of one epoch. After a restore, each call fails.
pub struct ClusterOrder {
    submitter: Submitter,
    events: Mutex<EventReceiver>,
    reader: Mutex<Reader>,
    client_id: ClientId,
    predates_claims: bool,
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
        Ok(ClusterOrder {
            submitter,
            events: events.into(),
            reader: reader.into(),
            client_id: payer,
            predates_claims: config.cluster_id.get_initial_cluster_version()
                == ClusterVersion::FIRST,
            epoch,
            deadline,
        })
    }

    /// Fails if a restore may have voided any answer so far.
    pub async fn check_epoch(&self) -> Result<(), ClientError> {
        let is_restored = self.reader.lock().await.get_lookup_epoch() != self.epoch
            || self.submitter.get_stop_reason() == Some(build_restore_error());
        if is_restored { Err(build_restore_error()) } else { Ok(()) }
    }

    /// Advances `progress` by one for each of `transfers`.
    pub async fn resolve_transfers(
        &self,
        message: &Message,
        transfers: &[&Transfer],
        mode: ResolutionMode,
        progress: &ProgressBar,
    ) -> Result<Vec<Option<Resolution>>, String> {
        // A submission that is dropped would leave its events to the next one, so each group runs to its end.
        let error = RefCell::new(None);
        let resolve_group = async |transfers: &[&Transfer]| {
            if error.borrow().is_some() {
                return Vec::new();
            }
            let group = resolve_transfers(&mut &*self, message, transfers, mode).await;
            progress.inc(transfers.len() as u64);
            group.map_err(|cause| _ = error.borrow_mut().get_or_insert(cause)).unwrap_or_default()
        };
        let groups = stream::iter(transfers.chunks(RESOLUTION_TRANSFER_COUNT_MAX));
        let resolutions =
            groups.map(resolve_group).buffered(CONCURRENT_RESOLUTION_COUNT).concat().await;
        error.into_inner().map_or(Ok(resolutions), Err)
    }

    /// Returns the outcomes of all `postings`, or after an error of the first ones. `progress` counts them.
    pub async fn submit_in_order(
        &self,
        postings: Vec<(u64, Posting)>,
        (is_sequential, is_unordered): (bool, bool),
        progress: &ProgressBar,
    ) -> (Vec<CollectedOutcome>, anyhow::Result<()>) {
        if postings.is_empty() {
            return (Vec::new(), Ok(()));
        }
        let (submitter, mut events) = (self.submitter.clone(), self.events.lock().await);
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
        let outcome = submission.submit_rows(receiver, &mut events, progress).await;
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

impl Order for &ClusterOrder {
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
            let mut reader = self.reader.lock().await;
            let answers = reader.look_up_ids_within_rate_limit(None, &open_ids).await;
            drop(reader);
            let answers = answers.map_err(|error| error.to_string())?;
            self.check_epoch().await.map_err(|error| error.to_string())?;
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
            let tail = match &mut open_tail {
                Some(tail) => tail,
                None => open_tail.insert(
                    self.reader
                        .lock()
                        .await
                        .tail_in_epoch(position, self.epoch.unwrap_or_default()),
                ),
            };
            match ClusterOrder::read_beyond(tail, position, positions, &mut payloads).await {
                Err(ClientError::HistoryUnavailable { earliest_position, .. }) => {
                    (open_tail, history_start) = (None, earliest_position);
                }
                outcome => outcome.map_err(|error| error.to_string())?,
            }
        }
        Ok(payloads)
    }

    fn predates_claims(&self) -> bool {
        self.predates_claims
    }

    async fn list_posted_transfers(
        &mut self,
        legs: &BTreeSet<LegKey>,
        since: BusinessDate,
    ) -> Result<Vec<PostedTransfer>, String> {
        let reader = &mut self.reader.lock().await;
        (list_posted_transfers(reader, self.client_id, legs, since).await)
            .map_err(|error| format!("the payments of earlier releases cannot be read: {error}"))
    }
}
