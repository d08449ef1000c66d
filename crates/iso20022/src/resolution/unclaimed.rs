//! Finds the earlier versions of a transfer to which none of its claims leads.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_ledger::{
    AccountId, BusinessDate, CLAIM_PERIOD_DAY_COUNT, Leg, Marker, Operation, build_claim_id,
};
use lanecast_postings::QuotedId;
use lanecast_protocol::{IdStatus, Position};

use super::markers::ONLY_REFERENCE_MEMO;
use super::{Order, Resolver, Search};
use crate::claim::{Claim, Relation};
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
    /// Returns whether an equal transfer that release 0.4.0 has paid under `id` may have had one of its references
    /// beside that ID. `claim` is a later version of that transfer, which may have lost some of them.
    fn may_be_paid_as(&self, id: &[u8], claim: Option<&Claim>) -> bool {
        let text = str::from_utf8(BusinessDate::split_id(id).1).unwrap_or_default();
        let (own, instruction_id) = (&self.own, self.transfer.references.instruction_id.as_deref());
        match (&own.tx_id, claim) {
            (Some(tx_id), Some(Claim { tx_id: Some(other_tx_id), .. })) => tx_id == other_tx_id,
            (Some(_), _) => is_uetr(text),
            (None, _) => instruction_id.is_some_and(|instruction_id| {
                claim.is_none_or(|claim| own.may_share_instruction_id(instruction_id, claim))
            }),
        }
    }
}

impl<O: Order> Resolver<'_, O> {
    /// Must precede the lookup of the aliases.
    pub(super) async fn find_doubts(&mut self, searches: &[&Search<'_>]) -> Result<Doubts, String> {
        let doubts = searches.iter().enumerate();
        let mut doubts = Doubts::from_iter(
            doubts.filter_map(|(index, search)| Some((index, search.doubt.clone()?))),
        );
        for (index, position) in self.find_rival_markers(searches).await? {
            let doubt = format!(
                "it has only an InstrId, which a transfer with a UETR or TxId had at position {position}, and may \
                 be its resend; send it with its UETR or TxId"
            );
            doubts.insert(index, doubt);
        }
        // The other way round, the alias shows the earlier transfer once that is ordered.
        let (indexes, ids): (Vec<_>, Vec<_>) = (searches.iter().enumerate())
            .filter_map(|(index, search)| {
                Some((index, search.find_shared_id(self.message.has_dated_ids)?))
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
        let searches = (searches.iter().enumerate()).filter(|(_, search)| {
            search.refusal.is_none()
                && search.has_only_instruction_id()
                && search.find_blocker().is_none_or(|holder| holder.relation == Relation::Different)
        });
        let has_submitted_marker = |search: &Search<'_>| {
            self.mode.submits_claims() && search.is_payable() && !search.is_held_back
        };
        let (submitted, searches): (Vec<_>, Vec<_>) =
            searches.partition(|(_, search)| has_submitted_marker(search));
        // The holder of its `InstrId` may also hold the first marker.
        let (indexes, ids): (Vec<_>, Vec<_>) = searches
            .into_iter()
            .flat_map(|(index, search)| {
                let id =
                    search.original.scope_id(&search.original.paid_as, self.message.has_dated_ids);
                let shared = search.find_blocker().map(|_| Marker::SharedInstruction);
                [Marker::Instruction]
                    .into_iter()
                    .chain(shared)
                    .map(move |marker| (index, marker.build_id(&id)))
            })
            .unzip();
        let statuses = self.order.look_up_ids(&ids).await?;
        let markers = indexes.into_iter().zip(statuses).filter_map(|(index, status)| {
            let IdStatus::Final { position, .. } = status else { return None };
            Some((index, position))
        });
        let mut markers = Vec::from_iter(markers);
        let payloads =
            self.order.read_payloads(&markers.iter().map(|marker| marker.1).collect()).await?;
        markers.retain(|(_, position)| {
            !payloads.get(position).is_some_and(|payload| payload.ends_with(ONLY_REFERENCE_MEMO))
        });
        markers.extend(
            submitted.into_iter().filter_map(|(index, search)| Some((index, search.rival_marker?))),
        );
        Ok(markers)
    }

    /// Returns the date of the client's first claims, from the period before `date` on.
    async fn find_first_claim_date(&mut self, date: BusinessDate) -> Result<BusinessDate, String> {
        let (today, period) = (self.message.today, CLAIM_PERIOD_DAY_COUNT);
        let days = (date.0.saturating_sub(period)..=today.0.saturating_add(period))
            .step_by(period.into())
            .map(|day| Some(BusinessDate(day)).filter(|_| self.message.has_dated_ids));
        let mut ids = Vec::from_iter(days.map(|date| Marker::Claims.build_id(&scope_id(date, ""))));
        ids.dedup();
        let claims = self.order.look_up_ids(&ids).await?.into_iter().filter_map(|status| {
            let IdStatus::Final { time, .. } = status else { return None };
            Some(BusinessDate(time?.to_unix_day() as u16))
        });
        Ok(claims.min().unwrap_or(today))
    }

    /// Release 0.4.0 recorded only one reference of a transfer. Any of its payments with the same accounts, amount and
    /// memo may therefore be an earlier version, until a later submission has claimed its other references.
    /// Sets `doubt` of each of `searches`.
    pub(super) async fn search_earlier_release(
        &mut self,
        mut searches: Vec<&mut Search<'_>>,
    ) -> Result<(), String> {
        let mut doubts = self
            .find_equal_payments(&Vec::from_iter(searches.iter().map(|search| &**search)))
            .await?;
        for (index, search) in searches.iter_mut().enumerate() {
            search.doubt = doubts.remove(&index);
        }
        Ok(())
    }

    async fn find_equal_payments(&mut self, searches: &[&Search<'_>]) -> Result<Doubts, String> {
        let (today, mut doubts) = (self.message.today, Doubts::new());
        let get_date = |search: &Search<'_>| search.own.settlement_date.unwrap_or(today);
        let searches = searches.iter().copied().enumerate();
        let Some(first_date) = searches.clone().map(|(_, search)| get_date(search)).min() else {
            return Ok(doubts);
        };
        let end_date = self.find_first_claim_date(first_date).await?;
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
            return Ok(doubts);
        }
        let legs = BTreeSet::from_iter(by_memo.keys().map(|key| key.0));
        let since = BusinessDate(first_date.0.saturating_sub(1));
        for transfers in
            self.order.list_posted_transfers(&legs, since).await?.chunks(COMPARED_COUNT_MAX)
        {
            let positions = transfers.iter().map(|transfer| transfer.position);
            let payloads = self.order.read_payloads(&positions.collect()).await?;
            let list_equal_searches = |PostedTransfer { position, leg, .. }: &PostedTransfer| {
                let leg = (leg.debit, leg.credit, leg.amount);
                let memo = payloads
                    .get(position)
                    .map(|payload| Operation::decode(payload).map_or(&[][..], |(_, memo)| memo));
                (by_memo.range((leg, memo.unwrap_or_default())..))
                    .take_while(move |(key, _)| {
                        key.0 == leg && memo.is_none_or(|memo| key.1 == memo)
                    })
                    .flat_map(|(_, searches)| searches)
            };
            let equal_transfers =
                transfers.iter().filter(|transfer| list_equal_searches(transfer).next().is_some());
            for (transfer, claim) in self.select_unclaimed(equal_transfers.collect()).await? {
                for &(index, search) in list_equal_searches(transfer) {
                    let claim = claim.as_ref().filter(|claim| claim.memo == search.own.memo);
                    if !doubts.contains_key(&index) && search.may_be_paid_as(&transfer.id, claim) {
                        let doubt =
                            describe_doubt(&transfer.id, transfer.position, claim.is_some());
                        doubts.insert(index, doubt);
                    }
                }
            }
        }
        Ok(doubts)
    }

    /// Returns those of `transfers` that no claim precedes, each with the later claim of its ID if the history has one.
    async fn select_unclaimed<'a>(
        &mut self,
        transfers: Vec<&'a PostedTransfer>,
    ) -> Result<Vec<(&'a PostedTransfer, Option<Claim>)>, String> {
        let ids = Vec::from_iter(transfers.iter().map(|transfer| build_claim_id(&transfer.id)));
        let statuses = self.order.look_up_ids(&ids).await?;
        let unclaimed = transfers.into_iter().zip(statuses).filter_map(|(transfer, status)| {
            let IdStatus::Final { position, .. } = status else { return Some((transfer, None)) };
            (position > transfer.position).then_some((transfer, Some(position)))
        });
        let unclaimed = Vec::from_iter(unclaimed);
        let positions = unclaimed.iter().filter_map(|&(_, position)| position);
        let payloads = self.order.read_payloads(&positions.collect()).await?;
        Ok(Vec::from_iter(unclaimed.into_iter().map(|(transfer, position)| {
            (transfer, position.and_then(|position| Claim::decode(payloads.get(&position)?)))
        })))
    }
}

fn describe_doubt(id: &[u8], position: Position, is_claimed: bool) -> String {
    let advice = match is_claimed {
        true => "if this is another payment, send it with a new EndToEndId",
        false => {
            "if this is another payment, submit the message of that one again, and then this one"
        }
    };
    format!(
        "not paid again, since {} at position {position} (posted) may be this payment; {advice}",
        QuotedId(id)
    )
}
