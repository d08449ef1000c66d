//! Submits a pacs.008 that is valid as a whole, and answers in pacs.002 or in rows.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, anyhow};
use indicatif::ProgressBar;
use lanecast_iso20022::{
    AccountMap, Message, Resolution, ResolutionMode, Transfer, TransferOutcome,
    reject_repeated_payments,
};
use lanecast_protocol::{Refusal, SubmitStatus};

use super::Arguments;
use super::cluster_order::{ClientFiles, ClusterOrder};
use super::pacs008_answers::{print_outcomes, print_rejection};
use crate::commands::iso_files::{load_account_map, read_message};
use crate::commands::posting_input::Input;

struct MessageSubmission<'a> {
    arguments: &'a Arguments,
    files: ClientFiles,
    map: AccountMap,
    message: Message,
    /// Its unit is transfers.
    progress: ProgressBar,
}

pub async fn submit_message(arguments: &Arguments, map_path: &Path) -> anyhow::Result<ExitCode> {
    let input = Input::open(arguments.file.as_deref())?;
    let files = arguments.client.identity.load_files()?;
    let options = arguments.input.build_options(files.1.get_identity().client_id);
    let (map, progress) = (load_account_map(map_path, &options)?, input.progress.clone());
    let message = read_message(input, &map, options.encoding, arguments.dated_ids)?;
    progress.reset();
    progress.set_length(message.transfers.len() as u64);
    let submission = MessageSubmission { arguments, files, map, message, progress };
    let (message, row_format) = (&submission.message, arguments.get_row_format());

    let is_answered = if arguments.check {
        submission.progress.finish_and_clear();
        print_rejection(message, None, row_format)?
    } else if message.list_errors().next().is_some() {
        let mut outcomes = submission.find_earlier_outcomes().await;
        reject_repeated_payments(outcomes.iter_mut().flatten());
        submission.progress.finish_and_clear();
        print_rejection(message, Some(&outcomes), row_format)?
    } else {
        let order = submission.open_order().await.context("nothing was submitted")?;
        let (mut outcomes, mut outcome) = submission.pay_transfers(&order).await;
        reject_repeated_payments(&mut outcomes);
        if let Err(error) = order.check_epoch().await {
            (outcomes, outcome) = (
                submission.list_pending_outcomes(SubmitStatus::Unknown, &error.to_string()),
                Err(error.into()),
            );
        }
        submission.progress.finish_and_clear();
        let has_all_results = print_outcomes(message, &outcomes, row_format)?;
        outcome.map(|()| has_all_results)?
    };
    Ok(if is_answered { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl MessageSubmission<'_> {
    async fn open_order(&self) -> anyhow::Result<ClusterOrder> {
        ClusterOrder::connect(&self.arguments.client, &self.files, &self.map, &self.message).await
    }

    fn build_pending_outcome(
        &self,
        transfer: &Transfer,
        status: SubmitStatus,
        cause: &str,
    ) -> Option<TransferOutcome> {
        let id = transfer.build_id(self.message.has_dated_ids)?;
        Some(TransferOutcome { id, status, result: None, cause: Some(cause.to_owned()) })
    }

    fn list_pending_outcomes(&self, status: SubmitStatus, cause: &str) -> Vec<TransferOutcome> {
        let transfers = self.message.transfers.iter();
        transfers
            .filter_map(|transfer| self.build_pending_outcome(transfer, status, cause))
            .collect()
    }

    /// Returns the outcomes that earlier submissions have given the transfers of an invalid message. Another map, an
    /// earlier release or an intact copy may have settled them.
    async fn find_earlier_outcomes(&self) -> Vec<Option<TransferOutcome>> {
        let transfers = Vec::from_iter(&self.message.transfers);
        if transfers.iter().all(|transfer| transfer.build_id(false).is_none()) {
            return vec![None; transfers.len()];
        }
        let resolve_transfers = async {
            let order = self.open_order().await?;
            let resolutions = order.resolve_transfers(
                &self.message,
                &transfers,
                ResolutionMode::Read,
                &self.progress,
            );
            resolutions.await.map_err(|cause| anyhow!(cause))
        };
        match resolve_transfers.await {
            Ok(resolutions) => {
                Vec::from_iter(resolutions.into_iter().map(|resolution| match resolution? {
                    Resolution::Open { id, is_claimed } => is_claimed.then(|| {
                        let cause = Some(
                            "another submission has claimed it, and may yet pay it".to_owned(),
                        );
                        TransferOutcome { id, status: SubmitStatus::Unknown, result: None, cause }
                    }),
                    Resolution::Decided(outcome)
                        if matches!(outcome.status, SubmitStatus::Conflict(_)) =>
                    {
                        None
                    }
                    Resolution::Decided(outcome) | Resolution::Cancelled(outcome) => Some(outcome),
                }))
            }
            Err(error) => {
                let cause = format!("earlier submissions cannot be looked up: {error:#}");
                let build_outcome =
                    |transfer| self.build_pending_outcome(transfer, SubmitStatus::Unknown, &cause);
                transfers.into_iter().map(build_outcome).collect()
            }
        }
    }

    /// Returns an outcome for each transfer, also after an error.
    async fn pay_transfers(
        &self,
        order: &ClusterOrder,
    ) -> (Vec<TransferOutcome>, anyhow::Result<()>) {
        let MessageSubmission { arguments, message, progress, .. } = self;
        let transfers = Vec::from_iter(&message.transfers);
        let resolutions = match order
            .resolve_transfers(message, &transfers, ResolutionMode::Claim, progress)
            .await
        {
            Ok(resolutions) => resolutions,
            Err(cause) => {
                return (
                    self.list_pending_outcomes(SubmitStatus::Refused(Refusal::Unavailable), &cause),
                    Ok(()),
                );
            }
        };
        let (mut outcomes, mut open_indexes, mut postings) = (Vec::new(), Vec::new(), Vec::new());
        for (transfer, resolution) in transfers.iter().zip(resolutions) {
            let outcome = match resolution.expect("a valid transfer is recognizable") {
                Resolution::Decided(outcome) | Resolution::Cancelled(outcome) => outcome,
                Resolution::Open { id, .. } => {
                    let posting =
                        transfer.build_posting(id.clone()).expect("the transfer is valid");
                    postings.push((transfer.line_number, posting));
                    open_indexes.push(outcomes.len());
                    TransferOutcome { id, status: SubmitStatus::Unknown, result: None, cause: None }
                }
            };
            outcomes.push(outcome);
        }
        progress.reset();
        let (answers, outcome) = order
            .submit_in_order(postings, (arguments.sequential, arguments.unordered), progress)
            .await;
        let mut conflict_indexes = Vec::new();
        for (index, (answer, cause)) in open_indexes.into_iter().zip(answers) {
            let outcome = &mut outcomes[index];
            match answer.status {
                SubmitStatus::Conflict(_) => conflict_indexes.push(index),
                status => {
                    (outcome.status, outcome.result, outcome.cause) = (status, answer.result, cause)
                }
            }
        }
        // A conflict does not tell whether the other payload is the same payment, as after a change of the map.
        let conflicts = Vec::from_iter(conflict_indexes.iter().map(|&index| transfers[index]));
        match order
            .resolve_transfers(
                message,
                &conflicts,
                ResolutionMode::Finalize,
                &ProgressBar::hidden(),
            )
            .await
        {
            Ok(resolutions) => {
                for (index, resolution) in conflict_indexes.into_iter().zip(resolutions) {
                    if let Some(Resolution::Decided(outcome) | Resolution::Cancelled(outcome)) =
                        resolution
                    {
                        outcomes[index] = outcome;
                    }
                }
            }
            Err(cause) => conflict_indexes
                .into_iter()
                .for_each(|index| outcomes[index].cause = Some(cause.clone())),
        }
        (outcomes, outcome)
    }
}
