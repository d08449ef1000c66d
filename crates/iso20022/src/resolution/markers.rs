//! Writes the markers by which a lookup or a cancellation of a bare ID learns of the transfers that it may name.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_ledger::{Marker, Operation};
use lanecast_postings::Posting;
use lanecast_protocol::SubmitStatus;

use super::{Order, Resolution, ResolutionMode, Resolver, Search};
use crate::claim::Claim;

/// The value of a reference that the sender does not have.
const PLACEHOLDER: &str = "NOTPROVIDED";

/// The memo of the marker of an `InstrId` that is the only reference. Of such a transfer and one with more
/// references, the later therefore gets a conflict.
pub(super) const ONLY_REFERENCE_MEMO: &[u8] = b"only";

fn build_cancellation(id: Vec<u8>, memo: &[u8]) -> Posting {
    let mut payload = Vec::new();
    Operation::Cancel {}.encode(memo, &mut payload);
    Posting { id, payload }
}

impl Search<'_> {
    /// Returns its `InstrId` as an ID, if an earlier transfer has marked that as its only reference.
    pub(super) fn find_shared_id(&self, has_dated_ids: bool) -> Option<Vec<u8>> {
        let text = self.transfer.references.instruction_id.as_deref()?;
        (self.rival_marker.is_some() && !self.has_only_instruction_id())
            .then(|| self.own.scope_id(text, has_dated_ids))
    }

    /// Returns the markers of the references that have no claim.
    fn list_markers(&self, has_dated_ids: bool) -> Vec<Posting> {
        let (own, original, references) = (&self.own, &self.original, &self.transfer.references);
        let is_unclaimed = |text: &&str| {
            let is_claimed =
                |claim: &Claim| claim.paid_as == *text || claim.tx_id.as_deref() == Some(text);
            !is_claimed(own) && !is_claimed(original)
        };
        let build_marker = |marker: Marker, claim: &Claim, text, memo| {
            build_cancellation(marker.build_id(&claim.scope_id(text, has_dated_ids)), memo)
        };
        if self.is_held_back {
            let texts =
                [Some(&*own.paid_as), own.tx_id.as_deref(), references.instruction_id.as_deref()];
            let texts = BTreeSet::from_iter(texts.into_iter().flatten());
            return Vec::from_iter(
                texts.into_iter().map(|text| build_marker(Marker::Description, own, text, b"")),
            );
        }
        let instruction = match self.has_only_instruction_id() && self.find_blocker().is_none() {
            true => Some(build_marker(
                Marker::Instruction,
                original,
                &original.paid_as,
                ONLY_REFERENCE_MEMO,
            )),
            false => (references.instruction_id.as_deref().filter(is_unclaimed))
                .map(|text| build_marker(Marker::Instruction, own, text, b"")),
        };
        let texts = [
            references
                .end_to_end_id
                .as_deref()
                .filter(|text| *text != PLACEHOLDER && is_unclaimed(text))
                .filter(|&text| Some(text) != references.instruction_id.as_deref()),
            own.tx_id.as_deref().filter(|_| self.has_reused_id),
        ];
        let descriptions = texts
            .into_iter()
            .flatten()
            .map(|text| build_marker(Marker::Description, own, text, b""));
        instruction.into_iter().chain(descriptions).collect()
    }
}

/// Submits a cancellation under each of `ids`, which have line numbers.
pub(super) async fn submit_cancellations(
    order: &mut impl Order,
    ids: impl IntoIterator<Item = (u64, Vec<u8>)>,
) -> Result<Vec<SubmitStatus>, String> {
    let build_row = |(line_number, id)| (line_number, build_cancellation(id, b""));
    order.submit_postings(ids.into_iter().map(build_row).collect()).await
}

/// Records that no transfer is paid under another ID once one of `ids` is cancelled. Each has a line number.
pub async fn release_ids(
    order: &mut impl Order,
    ids: impl IntoIterator<Item = (u64, &[u8])>,
) -> Result<(), String> {
    let ids = ids.into_iter().map(|(line_number, id)| (line_number, Marker::Release.build_id(id)));
    submit_cancellations(order, ids).await.map(drop)
}

impl<O: Order> Resolver<'_, O> {
    /// Returns whether a transfer with the date of `claim` has `text` as its `TxId` or `InstrId`. Unlike a
    /// [`Marker::Description`], their claim and marker are released after a cancellation.
    fn is_transfer_reference(&self, text: &str, claim: &Claim) -> bool {
        self.message.transfers.iter().any(|transfer| {
            let references = &transfer.references;
            [references.find_tx_id(), references.instruction_id.as_deref()].contains(&Some(text))
                && transfer.payment.as_ref().is_some_and(|payment| {
                    !self.message.has_dated_ids || payment.settlement_date == claim.settlement_date
                })
        })
    }

    /// Must precede the lookup of the aliases: a cancellation then finds a marker, or is found.
    pub(super) async fn submit_markers(
        &mut self,
        searches: &mut [Search<'_>],
    ) -> Result<(), String> {
        let has_dated_ids = self.message.has_dated_ids;
        let (mut postings, mut search_indexes) = (Vec::new(), Vec::new());
        let mut dates = BTreeMap::new();
        for (index, search) in searches.iter().enumerate() {
            if search.refusal.is_some() {
                continue;
            }
            let mut markers = search.list_markers(has_dated_ids);
            // A date that the cluster refuses has failed the claims of the other transfers with it.
            for claim in [&search.own, &search.original] {
                dates.entry(claim.settlement_date.filter(|_| has_dated_ids)).or_insert_with(|| {
                    let text = self.message.id.as_deref().unwrap_or_default();
                    let id = claim.scope_id(text, has_dated_ids);
                    markers.push(build_cancellation(Marker::Claims.build_id(&id), b""));
                    if !self.is_transfer_reference(text, claim) {
                        markers.push(build_cancellation(Marker::Description.build_id(&id), b""));
                    }
                });
            }
            search_indexes.extend(markers.iter().map(|_| index));
            postings
                .extend(markers.into_iter().map(|marker| (search.transfer.line_number, marker)));
        }
        let statuses = self.order.submit_postings(postings).await?;
        for (index, status) in search_indexes.into_iter().zip(statuses) {
            match status {
                SubmitStatus::Conflict(position) => searches[index].rival_marker = Some(position),
                status if !status.is_acknowledged() => searches[index].refusal = Some(status),
                _ => {}
            }
        }
        let shared_ids = searches.iter().filter_map(|search| {
            let id = Marker::SharedInstruction.build_id(&search.find_shared_id(has_dated_ids)?);
            Some((search.transfer.line_number, id))
        });
        submit_cancellations(self.order, shared_ids).await.map(drop)
    }

    /// Cancels the payment's ID of each transfer that has a cancelled reference, so that no other version of it is
    /// paid later, and then releases both.
    pub(super) async fn finalize_cancellations(
        &mut self,
        searches: &[Search<'_>],
        resolutions: &mut [Resolution],
    ) -> Result<(), String> {
        let has_dated_ids = self.message.has_dated_ids;
        let is_cancelled = |resolution: &Resolution| matches!(resolution, Resolution::Cancelled(_));
        let (searches, resolutions): (Vec<_>, Vec<_>) = (searches.iter().zip(resolutions))
            .filter(|(search, resolution)| {
                is_cancelled(resolution) && search.find_blocker().is_none()
            })
            .unzip();
        if searches.is_empty() {
            return Ok(());
        }
        let ids = Vec::from_iter(searches.iter().map(|Search { transfer, original, .. }| {
            (transfer.line_number, original.scope_id(&original.paid_as, has_dated_ids))
        }));
        let statuses = submit_cancellations(self.order, ids.clone()).await?;
        // Another version may have been paid meanwhile.
        let rereads = self.find_payments(&searches, ResolutionMode::Read).await?;
        let mut released_ids = BTreeMap::new();
        for (((resolution, reread), (line_number, id)), status) in
            resolutions.into_iter().zip(rereads).zip(ids).zip(statuses)
        {
            if let (Resolution::Cancelled(outcome), Some(_)) = (&reread, status.get_position()) {
                released_ids.extend([(id, line_number), (outcome.id.clone(), line_number)]);
            }
            *resolution = reread;
        }
        release_ids(
            self.order,
            released_ids.iter().map(|(id, &line_number)| (line_number, &id[..])),
        )
        .await
    }
}
