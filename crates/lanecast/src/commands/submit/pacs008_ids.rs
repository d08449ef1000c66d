//! The IDs of a pacs.008's transfers, for `lookup` and `cancel`.

use anyhow::{anyhow, bail};
use indicatif::ProgressBar;
use lanecast_iso20022::{AccountMap, Message, Resolution, ResolutionMode, Transfer, release_ids};
use lanecast_postings::{IdRow, InvalidPosting, Row, escape_message};
use lanecast_protocol::{Epoch, SubmitStatus};

use super::cluster_order::ClusterOrder;
use crate::commands::client_flags::ClientFlags;

/// Returns the ID under which each transfer is or would be paid, and the epoch in which that holds. With
/// `claims_references`, it also holds for every later resend, so that a cancellation may follow.
pub async fn resolve_payment_ids(
    flags: &ClientFlags,
    map: &AccountMap,
    message: &Message,
    claims_references: bool,
) -> anyhow::Result<(Vec<Row<IdRow>>, Option<Epoch>)> {
    let is_readable = message.is_complete && !message.transfers.is_empty();
    if let Some(error) = message.get_error().filter(|_| claims_references || !is_readable) {
        bail!("{}", escape_message(&error.to_string()));
    }
    let order = ClusterOrder::connect(flags, &flags.identity.load_files()?, map, message).await?;
    let resolve_transfers = async |transfers: &[&Transfer], mode| {
        let resolutions =
            order.resolve_transfers(message, transfers, mode, &ProgressBar::hidden()).await;
        resolutions.map_err(|cause| anyhow!(cause))
    };
    // Only this mode compares each payload, and so tells a transfer from another one with its ID.
    let mut resolutions =
        resolve_transfers(&Vec::from_iter(&message.transfers), ResolutionMode::Read).await?;
    let has_conflict = |resolution: &Option<Resolution>| match resolution {
        Some(Resolution::Decided(outcome)) => {
            !outcome.status.is_acknowledged() && outcome.status != SubmitStatus::Unknown
        }
        resolution => resolution.is_none(),
    };
    // A file with an invalid row is not cancelled.
    if claims_references && !resolutions.iter().any(has_conflict) {
        let (transfers, open_resolutions): (Vec<_>, Vec<_>) =
            (message.transfers.iter().zip(&mut resolutions))
                .filter(|(_, resolution)| match resolution {
                    Some(Resolution::Decided(outcome)) => outcome.status == SubmitStatus::Unknown,
                    resolution => resolution.is_some(),
                })
                .unzip();
        let claimed = resolve_transfers(&transfers, ResolutionMode::Cancel).await?;
        let open_ids = transfers.iter().zip(&claimed).filter_map(|(transfer, resolution)| {
            let Some(Resolution::Open { id, .. }) = resolution else { return None };
            Some((transfer.line_number, &id[..]))
        });
        release_ids(&mut &order, open_ids).await.map_err(|cause| anyhow!(cause))?;
        open_resolutions
            .into_iter()
            .zip(claimed)
            .for_each(|(resolution, claimed)| *resolution = claimed);
    }
    order.check_epoch().await?;
    let rows = message.transfers.iter().zip(resolutions).map(|(transfer, resolution)| Row {
        line_number: transfer.line_number,
        content: select_id(transfer, resolution).map(IdRow::from).map_err(InvalidPosting::from),
    });
    Ok((rows.collect(), order.epoch))
}

fn select_id(transfer: &Transfer, resolution: Option<Resolution>) -> Result<Vec<u8>, String> {
    match resolution {
        Some(Resolution::Open { id, .. }) => Ok(id),
        Some(Resolution::Cancelled(outcome)) => Ok(outcome.id),
        Some(Resolution::Decided(outcome)) => match outcome.status {
            status if status.is_acknowledged() => Ok(outcome.id),
            SubmitStatus::Refused(refusal) => Err(refusal.to_string()),
            _ => Err(outcome.cause.unwrap_or_default()),
        },
        None => Err(transfer.error.clone().unwrap_or_default()),
    }
}
