//! Claims the references of transfers, one kind after the other.
//!
//! The first claim of a reference holds it for good. A transfer that meets the claim of its earlier version continues
//! as that version: it claims that version's remaining references, and its own, with that version's claim.
//!
//! Invariants:
//! - A claim that is submitted for a reference describes a version that holds its own references of earlier kinds,
//!   and of that kind unless this is the one. So any submitter can finish what a killed one has begun.
//! - A payment uses the ID of a version that holds all its references. Two such versions share none.

use std::collections::BTreeMap;
use std::rc::Rc;

use lanecast_ledger::{BusinessDate, CLAIM_PERIOD_DAY_COUNT, get_claim_period_end};
use lanecast_postings::Posting;
use lanecast_protocol::{IdStatus, Position};

use super::markers::submit_cancellations;
use super::{Holder, Order, Resolver, Search};
use crate::claim::{Claim, ReferenceKind, Relation};

/// With a date, this ID shows that the client has claimed a `UETR` in that date's claim period.
const PERIOD_MARKER_ID: &[u8] = b"claim-period";

/// One reference of one search.
struct Step {
    search_index: usize,
    id: Vec<u8>,
    /// Whether it is a reference of `Search::own`, and not of `Search::original`.
    is_own: bool,
    /// The position of the reference's holder, and whether that is known to be `Search::original`.
    holder: Option<(Position, bool)>,
}

/// The index of a search, and its `TxId` that an unrelated transfer holds.
type ReusedId = (usize, Option<String>);

impl Search<'_> {
    fn get_claim(&self, is_own: bool) -> &Claim {
        if is_own { &self.own } else { &self.original }
    }

    /// Returns whether it has met a version that had another `InstrId` or index in the same message. The holder of its
    /// own instruction may then be an equal transfer of that message.
    fn has_other_instruction(&self) -> bool {
        let (own, original) = (&self.own, &self.original);
        original.message_id == own.message_id
            && original.instruction.is_some()
            && original.instruction != own.instruction
    }
}

impl<O: Order> Resolver<'_, O> {
    pub(super) async fn follow_claims(
        &mut self,
        searches: &mut [Search<'_>],
    ) -> Result<(), String> {
        let has_dated_ids = self.message.has_dated_ids;
        for kind in [
            ReferenceKind::Uetr,
            ReferenceKind::LocalId,
            ReferenceKind::DatedMessage,
            ReferenceKind::Instruction,
        ] {
            let mut original_ids = vec![None; searches.len()];
            for is_own in [false, true] {
                let mut steps = Vec::new();
                for (search_index, search) in searches.iter_mut().enumerate() {
                    if !search.is_payable() {
                        continue;
                    }
                    search.reached_kind = kind;
                    if is_own && Rc::ptr_eq(&search.own, &search.original) {
                        continue;
                    }
                    let id = search.get_claim(is_own).build_id(kind, has_dated_ids);
                    if std::mem::replace(&mut original_ids[search_index], id.clone()) != id {
                        steps.extend(id.map(|id| Step { search_index, id, is_own, holder: None }));
                    }
                }
                if !steps.is_empty() {
                    let reused_ids = self.run_steps(searches, steps, kind).await?;
                    self.follow_reused_ids(searches, &reused_ids).await?;
                }
            }
        }
        self.check_equal_transfers(searches).await
    }

    async fn follow_reused_ids(
        &mut self,
        searches: &mut [Search<'_>],
        reused_ids: &[ReusedId],
    ) -> Result<(), String> {
        for kind in [
            ReferenceKind::ReusedIdAndMemo,
            ReferenceKind::ReusedIdAndMessage,
            ReferenceKind::ReusedIdAndDate,
        ] {
            let steps = Vec::from_iter(reused_ids.iter().filter_map(|(search_index, tx_id)| {
                let search = Some(&searches[*search_index]).filter(|search| search.is_payable())?;
                let is_own = search.original.tx_id != *tx_id;
                let claim = Some(search.get_claim(is_own)).filter(|claim| claim.tx_id == *tx_id)?;
                let id = claim.build_id(kind, self.message.has_dated_ids)?;
                Some(Step { search_index: *search_index, id, is_own, holder: None })
            }));
            if !steps.is_empty() {
                self.run_steps(searches, steps, kind).await?;
            }
        }
        Ok(())
    }

    /// Returns the `TxId`s that unrelated transfers hold.
    async fn run_steps(
        &mut self,
        searches: &mut [Search<'_>],
        mut steps: Vec<Step>,
        kind: ReferenceKind,
    ) -> Result<Vec<ReusedId>, String> {
        let has_periods = kind == ReferenceKind::Uetr && self.message.has_dated_ids;
        let is_read_only = |step: &mut Step| {
            let search = &searches[step.search_index];
            let is_own = step.is_own || Rc::ptr_eq(&search.own, &search.original);
            !self.mode.submits_claims()
                || search.is_held_back
                || (search.has_marked_instruction_id && is_own)
        };
        let mut read_steps = Vec::from_iter(steps.extract_if(.., is_read_only));
        if !steps.is_empty() {
            if has_periods {
                self.mark_periods(searches, &mut steps).await?;
            }
            self.submit_claims(searches, &mut steps).await?;
        }
        if !read_steps.is_empty() {
            let ids = Vec::from_iter(read_steps.iter().map(|step| step.id.clone()));
            self.adopt_earlier_holders(read_steps.iter_mut().collect(), &ids).await?;
            steps.append(&mut read_steps);
        }
        if has_periods && !steps.is_empty() {
            self.search_other_periods(&mut steps).await?;
        }
        if kind.includes_message_id() && self.message.has_dated_ids {
            self.search_adjacent_periods(&mut steps).await?;
        }
        let holders = steps.iter().filter_map(|step| step.holder);
        let positions = holders.filter(|&(_, is_original)| !is_original).map(|holder| holder.0);
        let payloads = self.order.read_payloads(&positions.collect()).await?;
        let mut reused_ids = Vec::new();
        for step in steps {
            let (search, Some((position, is_original))) =
                (&mut searches[step.search_index], step.holder)
            else {
                continue;
            };
            let claim = match is_original {
                true => Some(search.original.clone()),
                false => {
                    payloads.get(&position).and_then(|payload| Claim::decode(payload)).map(Rc::new)
                }
            };
            if kind == ReferenceKind::Instruction
                && step.is_own
                && search.has_other_instruction()
                && claim.as_ref() != Some(&search.original)
            {
                continue;
            }
            let claimant = search.get_claim(step.is_own);
            let relation = match &claim {
                Some(claim) if *claim == search.original => Some(Relation::Same),
                Some(claim) => {
                    claimant.compare_with_holder(claim, kind, self.message.has_dated_ids)
                }
                None => Some(Relation::Ambiguous),
            };
            let Some(relation) = relation else {
                if kind == ReferenceKind::LocalId {
                    reused_ids.push((step.search_index, claimant.tx_id.clone()));
                    search.has_reused_id = true;
                }
                continue;
            };
            if kind == ReferenceKind::LocalId
                && relation == Relation::Different
                && search.has_instruction_claim
            {
                search.has_reused_instruction_id = true;
                continue;
            }
            if let (Relation::Same, Some(claim)) = (relation, &claim) {
                search.is_matched_by_instruction |=
                    kind == ReferenceKind::Instruction && claim.paid_as != search.original.paid_as;
                search.original.clone_from(claim);
            }
            search.holders.push(Holder { position, claim, relation });
        }
        Ok(reused_ids)
    }

    /// Removes the steps whose claims are refused.
    async fn submit_claims(
        &mut self,
        searches: &mut [Search<'_>],
        steps: &mut Vec<Step>,
    ) -> Result<(), String> {
        let postings = steps.iter().map(|step| {
            let Search { transfer, original, .. } = &searches[step.search_index];
            (transfer.line_number, Posting { id: step.id.clone(), payload: original.encode() })
        });
        let mut statuses = self.order.submit_postings(postings.collect()).await?.into_iter();
        steps.retain_mut(|step| {
            let status = statuses.next().expect("each posting has a status");
            step.holder =
                status.get_position().map(|position| (position, status.is_acknowledged()));
            searches[step.search_index].refusal = step.holder.is_none().then_some(status);
            step.holder.is_some()
        });
        Ok(())
    }

    /// Looks up one of `ids` for each of `steps`. The claim with the lowest position holds the reference.
    async fn adopt_earlier_holders(
        &mut self,
        steps: Vec<&mut Step>,
        ids: &[Vec<u8>],
    ) -> Result<(), String> {
        for (step, status) in steps.into_iter().zip(self.order.look_up_ids(ids).await?) {
            if let IdStatus::Final { position, .. } = status
                && step.holder.is_none_or(|(known, _)| position < known)
            {
                step.holder = Some((position, false));
            }
        }
        Ok(())
    }

    /// Records the period of each step before its claim. Removes the steps whose periods are refused.
    async fn mark_periods(
        &mut self,
        searches: &mut [Search<'_>],
        steps: &mut Vec<Step>,
    ) -> Result<(), String> {
        let today = self.message.today;
        let get_date = |step: &Step| BusinessDate::split_id(&step.id).0.unwrap_or(today);
        let get_line_number = |step: &Step| searches[step.search_index].transfer.line_number;
        let line_numbers =
            BTreeMap::from_iter(steps.iter().map(|step| (get_date(step), get_line_number(step))));
        let markers = (line_numbers.iter())
            .map(|(date, &line_number)| (line_number, date.scope_id(PERIOD_MARKER_ID)));
        let statuses = submit_cancellations(self.order, markers).await?;
        let statuses = BTreeMap::from_iter(line_numbers.into_keys().zip(statuses));
        steps.retain(|step| {
            let status = statuses[&get_date(step)];
            searches[step.search_index].refusal = status.get_position().is_none().then_some(status);
            status.get_position().is_some()
        });
        Ok(())
    }

    async fn search_adjacent_periods(&mut self, steps: &mut [Step]) -> Result<(), String> {
        let last_end = get_claim_period_end(self.get_last_date());
        for shift_day in [u16::checked_sub, u16::checked_add] {
            let (other_steps, ids): (Vec<_>, Vec<_>) = (steps.iter_mut())
                .filter_map(|step| {
                    let (end, text) = BusinessDate::split_id(&step.id);
                    let end = BusinessDate(shift_day(end?.0, CLAIM_PERIOD_DAY_COUNT)?);
                    let id = (end <= last_end).then(|| end.scope_id(text))?;
                    Some((step, id))
                })
                .unzip();
            self.adopt_earlier_holders(other_steps, &ids).await?;
        }
        Ok(())
    }

    /// Returns the latest settlement date that a claim may have. Another time zone's date is at most 2 days ahead.
    fn get_last_date(&self) -> BusinessDate {
        BusinessDate(self.message.today.0.saturating_add(2))
    }

    /// A `UETR` identifies one payment on any date. The claims of all periods are in one lane, so of two concurrent
    /// ones, the later finds the earlier.
    async fn search_other_periods(&mut self, steps: &mut [Step]) -> Result<(), String> {
        let days = (0..=self.get_last_date().0).step_by(CLAIM_PERIOD_DAY_COUNT.into());
        let dates = Vec::from_iter(days.map(|day| get_claim_period_end(BusinessDate(day))));
        let marker_ids = Vec::from_iter(dates.iter().map(|date| date.scope_id(PERIOD_MARKER_ID)));
        for (date, status) in dates.into_iter().zip(self.order.look_up_ids(&marker_ids).await?) {
            if matches!(status, IdStatus::Final { .. }) {
                let (other_steps, ids): (Vec<_>, Vec<_>) = (steps.iter_mut())
                    .filter_map(|step| {
                        let id = date.scope_id(BusinessDate::split_id(&step.id).1);
                        (id != step.id).then_some((step, id))
                    })
                    .unzip();
                self.adopt_earlier_holders(other_steps, &ids).await?;
            }
        }
        Ok(())
    }
}
