//! With dated IDs, a `TxId` or `InstrId` is claimed only for its date. This file finds the versions whose message was
//! sent with another settlement date.

use std::collections::BTreeSet;

use lanecast_ledger::{BusinessDate, Marker, build_claim_id};
use lanecast_protocol::IdStatus;

use super::payments::NEW_REFERENCES_ADVICE;
use super::unclaimed::Doubts;
use super::{Order, Resolver, Search};
use crate::claim::{Claim, ReferenceKind};

/// A message is searched this many days before and after its settlement date.
const OTHER_DATE_DAY_COUNT: u16 = 31;

impl Search<'_> {
    /// Returns whether `other`, which holds one of its references on another date, may be an unknown version of it.
    fn may_be_version_of(&self, other: &Claim) -> bool {
        let tx_ids = self.own.tx_id.as_ref().zip(other.tx_id.as_ref());
        let is_known = self.holders.iter().any(|holder| holder.claim.as_deref() == Some(other));
        other.message_id == self.own.message_id
            && other.memo == self.own.memo
            && tx_ids.is_none_or(|(own, other)| own == other)
            && !is_known
    }
}

impl<O: Order> Resolver<'_, O> {
    /// A marker follows the claims of its message and precedes this search. So of two concurrent messages, at least one
    /// finds the other.
    pub(super) async fn find_versions_of_other_dates(
        &mut self,
        searches: &[&Search<'_>],
    ) -> Result<Doubts, String> {
        let mut doubts = Doubts::new();
        if !self.message.has_dated_ids {
            return Ok(doubts);
        }
        let dates = searches.iter().filter_map(|search| search.own.settlement_date);
        let message_dates = self.list_message_dates(dates.collect()).await?;
        let (mut indexes, mut ids) = (Vec::new(), Vec::new());
        for (index, search) in searches.iter().enumerate().filter(|entry| entry.1.is_payable()) {
            let own_date = search.own.settlement_date;
            for &date in message_dates.iter().filter(|&&date| Some(date) != own_date) {
                let claim = Claim { settlement_date: Some(date), ..Claim::clone(&search.own) };
                let kinds = [ReferenceKind::LocalId, ReferenceKind::Instruction];
                ids.extend(kinds.into_iter().filter_map(|kind| claim.build_id(kind, true)));
                indexes.resize(ids.len(), index);
            }
        }
        let statuses = self.order.look_up_ids(&ids).await?;
        let holders = Vec::from_iter(indexes.into_iter().zip(statuses).filter_map(|entry| {
            let (index, IdStatus::Final { position, .. }) = entry else { return None };
            Some((index, position))
        }));
        let positions = holders.iter().map(|&(_, position)| position);
        let payloads = self.order.read_payloads(&positions.collect()).await?;
        for (index, position) in holders {
            let claim = payloads.get(&position).and_then(|payload| Claim::decode(payload));
            if claim.is_none_or(|claim| searches[index].may_be_version_of(&claim)) {
                let doubt = format!(
                    "not paid again, since a transfer with its MsgId and another IntrBkSttlmDt was claimed at \
                     position {position}, and may be this payment; submit it with that date, or {NEW_REFERENCES_ADVICE}"
                );
                doubts.insert(index, doubt);
            }
        }
        Ok(doubts)
    }

    /// Returns the dates near `dates` on which a message may have had this `MsgId`.
    async fn list_message_dates(
        &mut self,
        dates: BTreeSet<BusinessDate>,
    ) -> Result<BTreeSet<BusinessDate>, String> {
        let text = self.message.id.as_deref().unwrap_or_default().as_bytes();
        // Another time zone's date is at most 2 days ahead.
        let last_day = self.message.today.0.saturating_add(2);
        let days = BTreeSet::from_iter(dates.into_iter().flat_map(|BusinessDate(day)| {
            day.saturating_sub(OTHER_DATE_DAY_COUNT)
                ..=day.saturating_add(OTHER_DATE_DAY_COUNT).min(last_day)
        }));
        // A `MsgId` that is also a `TxId` or `InstrId` has only the claim or marker of that.
        let (dates, ids): (Vec<_>, Vec<_>) = (days.into_iter().map(BusinessDate))
            .flat_map(|date| {
                let id = date.scope_id(text);
                let markers =
                    [Marker::Description, Marker::Instruction].map(|marker| marker.build_id(&id));
                markers.into_iter().chain([build_claim_id(&id)]).map(move |id| (date, id))
            })
            .unzip();
        let statuses = self.order.look_up_ids(&ids).await?;
        Ok(BTreeSet::from_iter(
            dates.into_iter().zip(statuses).filter_map(|(date, status)| {
                matches!(status, IdStatus::Final { .. }).then_some(date)
            }),
        ))
    }
}
