//! Finds the earlier versions of a transfer to which none of its claims leads.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_ledger::{
    AccountId, BusinessDate, CLAIM_PERIOD_DAY_COUNT, Leg, Marker, Operation, build_claim_id,
};
use lanecast_postings::QuotedId;
use lanecast_protocol::{IdStatus, Position};

use super::markers::ONLY_REFERENCE_MEMO;
use super::payments::NEW_REFERENCES_ADVICE;
use super::{Order, ResolutionMode, Resolver, Search};
use crate::claim::Claim;
use crate::transfer::scope_id;
use crate::xml_output::is_uetr;

/// The most earlier transfers whose payloads are in memory together.
const COMPARED_COUNT_MAX: usize = 1 << 15;

/// A posted transfer of the client.
pub struct PostedTransfer {
    pub position: Position,
    pub id: Vec<u8>,
    pub leg: Leg,
}

/// The fields of a [`Leg`], which can be ordered.
pub type LegKey = (AccountId, AccountId, u64);

/// By the index of a search, why it must not be paid unless its own ID is ordered.
pub(super) type Doubts = BTreeMap<usize, String>;

impl Search<'_> {
    fn is_payable(&self) -> bool {
        self.refusal.is_none() && self.find_blocker().is_none()
    }

    /// Returns whether a transfer that is paid under `id` may have had one of its references beside that ID.
    fn may_be_paid_as(&self, id: &[u8]) -> bool {
        let text = str::from_utf8(BusinessDate::split_id(id).1).unwrap_or_default();
        let has_instruction_id = self.transfer.references.instruction_id.is_some();
        match self.own.tx_id {
            Some(_) => is_uetr(text),
            None => has_instruction_id,
        }
    }
}

impl<O: Order> Resolver<'_, O> {
    /// Must precede the lookup of the aliases.
    pub(super) async fn find_doubts(&mut self, searches: &[&Search<'_>]) -> Result<Doubts, String> {
        let mut doubts = Doubts::new();
        if self.order.predates_claims() {
            self.search_earlier_release(searches, &mut doubts).await?;
        }
        for (index, position) in self.find_rival_markers(searches).await? {
            let doubt = format!(
                "it has only an InstrId, which a transfer with a UETR or TxId had at position {position}, and may \
                 be its resend; send it with its UETR or TxId"
            );
            doubts.insert(index, doubt);
        }
        // The other way round, the alias shows the earlier transfer once that is ordered.
        let (indexes, ids): (Vec<_>, Vec<_>) = (searches.iter().enumerate())
            .filter(|(_, search)| {
                search.rival_marker.is_some() && !search.has_only_instruction_id()
            })
            .filter_map(|(index, search)| {
                let text = search.transfer.references.instruction_id.as_deref()?;
                Some((index, search.own.scope_id(text, self.message.has_dated_ids)))
            })
            .unzip();
        for (index, status) in indexes.into_iter().zip(self.order.look_up_ids(&ids).await?) {
            if matches!(status, IdStatus::NotSeen { .. }) {
                let doubt = "its InstrId is the only reference of a transfer that is not paid yet, and may be this \
                    payment; submit the message of that one again, or cancel that InstrId with --exact-ids";
                doubts.insert(index, doubt.to_owned());
            }
        }
        Ok(doubts)
    }

    /// Returns for each of `searches` that has only an `InstrId` the position of another transfer's marker of it.
    async fn find_rival_markers(
        &mut self,
        searches: &[&Search<'_>],
    ) -> Result<Vec<(usize, Position)>, String> {
        let searches = (searches.iter().enumerate())
            .filter(|(_, search)| search.is_payable() && search.has_only_instruction_id());
        if self.mode == ResolutionMode::Claim {
            return Ok(searches
                .filter_map(|(index, search)| Some((index, search.rival_marker?)))
                .collect());
        }
        let ids = Vec::from_iter(searches.clone().map(|(_, Search { original, .. })| {
            Marker::Instruction
                .build_id(&original.scope_id(&original.paid_as, self.message.has_dated_ids))
        }));
        let markers =
            searches.zip(self.order.look_up_ids(&ids).await?).filter_map(|((index, _), status)| {
                let IdStatus::Final { position, .. } = status else { return None };
                Some((index, position))
            });
        let mut markers = Vec::from_iter(markers);
        let payloads =
            self.order.read_payloads(&markers.iter().map(|marker| marker.1).collect()).await?;
        markers.retain(|(_, position)| {
            !payloads.get(position).is_some_and(|payload| payload.ends_with(ONLY_REFERENCE_MEMO))
        });
        Ok(markers)
    }

    /// Returns the position and the date of the client's first claims, from the period before `date` on.
    async fn find_first_claims(
        &mut self,
        date: BusinessDate,
    ) -> Result<(Option<Position>, BusinessDate), String> {
        let (today, period) = (self.message.today, CLAIM_PERIOD_DAY_COUNT);
        let days = (date.0.saturating_sub(period)..=today.0.saturating_add(period))
            .step_by(period.into())
            .map(|day| Some(BusinessDate(day)).filter(|_| self.message.has_dated_ids));
        let mut ids = Vec::from_iter(days.map(|date| Marker::Claims.build_id(&scope_id(date, ""))));
        ids.dedup();
        let claims = self.order.look_up_ids(&ids).await?.into_iter().filter_map(|status| {
            let IdStatus::Final { position, time, .. } = status else { return None };
            Some((
                Some(position),
                time.map_or(today, |time| BusinessDate(time.to_unix_day() as u16)),
            ))
        });
        Ok(claims.min().unwrap_or((None, today)))
    }

    /// Release 0.4.0 recorded only one reference of a transfer. Any of its payments with the same accounts, amount and
    /// memo may therefore be an earlier version, until a later submission has claimed its other references.
    async fn search_earlier_release(
        &mut self,
        searches: &[&Search<'_>],
        doubts: &mut Doubts,
    ) -> Result<(), String> {
        let today = self.message.today;
        let get_date = |search: &Search<'_>| search.own.settlement_date.unwrap_or(today);
        let searches = (searches.iter().enumerate()).filter(|(_, search)| search.is_payable());
        let Some(first_date) = searches.clone().map(|(_, search)| get_date(search)).min() else {
            return Ok(());
        };
        let (end, end_date) = self.find_first_claims(first_date).await?;
        // A transfer is paid on or after its date, in a time zone that is within a day of UTC.
        let mut by_memo = BTreeMap::<(LegKey, &[u8]), Vec<(usize, &Search<'_>)>>::new();
        for (index, search) in
            searches.filter(|(_, search)| get_date(search).0.saturating_sub(1) <= end_date.0)
        {
            let payment = search.transfer.payment.as_ref().expect("a search has a payment");
            if let (Some(debit), Some(credit)) = (payment.debit, payment.credit) {
                let key = ((debit, credit, payment.amount), &payment.memo[..]);
                by_memo.entry(key).or_default().push((index, search));
            }
        }
        if by_memo.is_empty() {
            return Ok(());
        }
        let legs = BTreeSet::from_iter(by_memo.keys().map(|key| key.0));
        let since = BusinessDate(first_date.0.saturating_sub(1));
        for transfers in
            self.order.list_posted_transfers(&legs, since, end).await?.chunks(COMPARED_COUNT_MAX)
        {
            let positions = transfers.iter().map(|transfer| transfer.position);
            let payloads = self.order.read_payloads(&positions.collect()).await?;
            let claims = self.read_claims(transfers).await?;
            for (PostedTransfer { position, id, leg }, claim) in transfers.iter().zip(claims) {
                let leg = (leg.debit, leg.credit, leg.amount);
                let memo = payloads
                    .get(position)
                    .map(|payload| Operation::decode(payload).map_or(&[][..], |(_, memo)| memo));
                let equal_searches = (by_memo.range((leg, memo.unwrap_or_default())..))
                    .take_while(|(key, _)| key.0 == leg && memo.is_none_or(|memo| key.1 == memo))
                    .flat_map(|(_, searches)| searches);
                for &(index, search) in equal_searches {
                    let may_be_version = match &claim {
                        Some(claim) => search.own.may_share_reference(claim),
                        None => search.may_be_paid_as(id),
                    };
                    if may_be_version {
                        doubts
                            .entry(index)
                            .or_insert_with(|| describe_doubt(id, *position, claim.is_some()));
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns for each of `transfers` the claim of its ID, if that is in the history.
    async fn read_claims(
        &mut self,
        transfers: &[PostedTransfer],
    ) -> Result<Vec<Option<Claim>>, String> {
        let ids = Vec::from_iter(transfers.iter().map(|transfer| build_claim_id(&transfer.id)));
        let positions =
            Vec::from_iter(self.order.look_up_ids(&ids).await?.into_iter().map(|status| {
                let IdStatus::Final { position, .. } = status else { return None };
                Some(position)
            }));
        let payloads =
            self.order.read_payloads(&positions.iter().flatten().copied().collect()).await?;
        Ok(Vec::from_iter(
            positions.iter().map(|position| Claim::decode(payloads.get(position.as_ref()?)?)),
        ))
    }
}

fn describe_doubt(id: &[u8], position: Position, is_claimed: bool) -> String {
    let advice = match is_claimed {
        true => NEW_REFERENCES_ADVICE,
        false => {
            "if this is another payment, submit the message of that one again, and then this one"
        }
    };
    format!(
        "not paid again, since {} at position {position} (posted) may be this payment; {advice}",
        QuotedId(id)
    )
}
