//! Decides the outcome of transfers from the transactions that the order has under their references.

use std::collections::{BTreeMap, BTreeSet};

use lanecast_ledger::{BusinessDate, Marker, Operation, Rejection, get_result_name};
use lanecast_postings::QuotedId;
use lanecast_protocol::{IdStatus, Position, Refusal, ResultCode, SubmitStatus};

use super::{Holder, Order, Resolution, ResolutionMode, Resolver, Search};
use crate::claim::{ReferenceKind, Relation, decode_again};
use crate::{Message, TransferOutcome};

/// A dated `UETR` or an `InstrId` without a claim is searched this many days before and after its settlement date.
const UNCLAIMED_DAY_COUNT: u16 = 7;
const NEW_REFERENCES_ADVICE: &str =
    "if this is another payment, send it with a new TxId, UETR and InstrId";

/// An ordered transaction that may be the payment of a search.
struct Candidate {
    id: Vec<u8>,
    position: Position,
    result: Option<ResultCode>,
    /// Whether other payments may have `id`: it is an `InstrId`, or a `TxId` that is known to be reused.
    is_reusable: bool,
}

impl Candidate {
    fn is_cancelled(&self, payload: Option<&[u8]>) -> bool {
        self.result == Some(Rejection::Cancelled.into())
            || payload.is_some_and(|payload| {
                matches!(Operation::decode(payload), Ok((Operation::Cancel {}, _)))
            })
    }
}

impl Search<'_> {
    /// Returns the other IDs under which a version without claims may have been ordered, each with `is_reusable`.
    fn list_aliases(&self, message: &Message) -> Vec<(Vec<u8>, bool)> {
        let (has_dated_ids, today) = (message.has_dated_ids, message.today);
        let (own, mut aliases) = (&self.own, Vec::new());
        if self.reached_kind > ReferenceKind::Uetr {
            for claim in [own, &self.original] {
                let tx_id = claim.tx_id.as_ref().filter(|&text| *text != claim.paid_as);
                aliases.extend(
                    tx_id.map(|text| (claim.scope_id(text, has_dated_ids), self.has_reused_id)),
                );
            }
            aliases.dedup();
            let garbled_id = decode_again(&own.paid_as, self.named_encoding);
            let garbled_id = garbled_id.map(|text| own.scope_id(&text, has_dated_ids));
            aliases.extend(
                garbled_id.filter(|id| Refusal::check_sizes(id, &[]).is_ok()).map(|id| (id, false)),
            );
            let instruction_id = (self.transfer.references.instruction_id.as_deref())
                .filter(|&text| text != own.paid_as && Some(text) != own.tx_id.as_deref());
            aliases.extend(instruction_id.map(|text| (own.scope_id(text, has_dated_ids), true)));
        }
        if let Some(uetr) = own.find_uetr() {
            let capitals = Some(uetr.to_ascii_uppercase()).filter(|text| text != uetr);
            let written = message.mixed_case_uetrs.get(uetr).map(|text| &**text);
            let spellings = capitals.as_deref().into_iter().chain(written);
            aliases.extend(spellings.map(|text| (own.scope_id(text, has_dated_ids), false)));
        }
        let original = Some(&self.original).filter(|claim| claim.paid_as != own.paid_as);
        for claim in [own].into_iter().chain(original).filter(|_| has_dated_ids) {
            let Some((uetr, date)) = claim.find_uetr().zip(claim.settlement_date) else { continue };
            let last_day =
                date.0.saturating_add(UNCLAIMED_DAY_COUNT).min(today.0.saturating_add(1));
            let days = (date.0.saturating_sub(UNCLAIMED_DAY_COUNT)..=last_day)
                .filter(|&day| day != date.0);
            aliases.extend(days.map(|day| (BusinessDate(day).scope_id(uetr.as_bytes()), false)));
        }
        aliases
    }

    /// Returns the IDs of this version and of those that it has met.
    fn list_payment_ids(&self, has_dated_ids: bool) -> Vec<(Vec<u8>, bool)> {
        let claims = self.holders.iter().filter_map(|holder| holder.claim.as_ref());
        let claims = [&self.own].into_iter().chain(claims);
        let mut ids = Vec::from_iter(
            claims.map(|claim| (claim.scope_id(&claim.paid_as, has_dated_ids), false)),
        );
        ids.dedup();
        ids[0].1 = self.has_reused_instruction_id;
        ids
    }

    /// Returns the claim that has led to `candidate`, as far as that is known.
    fn find_holder(&self, candidate: &Candidate) -> Option<&Holder> {
        let (date, text) = BusinessDate::split_id(&candidate.id);
        self.holders.iter().find(|holder| {
            holder.position < candidate.position
                && holder.claim.as_ref().is_none_or(|claim| {
                    // Only a `UETR` is one payment on all dates.
                    let has_date = date.is_none() || date == claim.settlement_date;
                    claim.paid_as.as_bytes() == text && (has_date || claim.find_uetr().is_some())
                })
        })
    }

    /// Returns `None` if `candidate` is unrelated. `payload` is `None` if the history lacks it.
    fn compare_with_candidate(
        &self,
        candidate: &Candidate,
        payload: Option<&[u8]>,
    ) -> Option<Relation> {
        let payment = self.transfer.payment.as_ref().expect("a search has a payment");
        let Some(payload) = payload else { return Some(Relation::Ambiguous) };
        let difference = payment.compare_with_payload(payload, self.named_encoding);
        if candidate.is_reusable {
            return difference.map(|_| Relation::Ambiguous);
        }
        let Some(difference) = difference else { return Some(Relation::Different) };
        if let Some(holder) = self.find_holder(candidate) {
            return Some(holder.relation);
        }
        let text = BusinessDate::split_id(&candidate.id).1;
        let is_uetr = [&self.own, &self.original]
            .iter()
            .any(|claim| claim.find_uetr().map(str::as_bytes) == Some(text));
        // A later claim with the same memo may describe the candidate, in more detail than its payload.
        let has_rival =
            self.find_blocker().and_then(|holder| holder.claim.as_ref()).is_some_and(|claim| {
                claim.paid_as.as_bytes() == text
                    && claim.memo == self.own.memo
                    && claim.settlement_date == self.own.settlement_date
            });
        let is_ambiguous = has_rival
            || difference.has_other_characters
            || difference.has_other_bank
            || (!is_uetr && difference.has_other_date);
        Some(if is_ambiguous { Relation::Ambiguous } else { Relation::Same })
    }

    /// Returns the resolution that the most significant of `candidates` implies.
    fn resolve_from_candidates(
        &self,
        candidates: &[Candidate],
        payloads: &BTreeMap<Position, Vec<u8>>,
        mode: ResolutionMode,
    ) -> Option<Resolution> {
        let related = candidates.iter().filter_map(|candidate| {
            let payload = payloads.get(&candidate.position).map(Vec::as_slice);
            Some((candidate, payload, self.compare_with_candidate(candidate, payload)?))
        });
        let may_be_paid = |candidate: &Candidate| {
            candidate.result.is_none_or(|result| result == ResultCode::SUCCESS)
        };
        let (candidate, payload, relation) = related
            .filter(|(candidate, ..)| may_be_paid(candidate) || !candidate.is_reusable)
            .min_by_key(|&(candidate, payload, relation)| {
                let is_alias =
                    BusinessDate::split_id(&candidate.id).1 != self.own.paid_as.as_bytes();
                // The first cancellation is the bank's, and has caused the later one.
                let cancellation = candidate.is_cancelled(payload).then_some(candidate.position);
                let is_different = relation == Relation::Different;
                (is_different, !may_be_paid(candidate), relation, cancellation, is_alias)
            })?;
        let Candidate { position, result, .. } = *candidate;
        let id = candidate.id.clone();
        let is_cancelled = candidate.is_cancelled(payload);
        let result_name = result.map_or("no result yet", get_result_name);
        let subject = format!("{} at position {position} ({result_name})", QuotedId(&id));
        let (status, cause) = match relation {
            Relation::Same => {
                return Some(Resolution::Decided(TransferOutcome {
                    id,
                    status: SubmitStatus::Duplicate(position),
                    result,
                    cause: None,
                }));
            }
            _ if is_cancelled => (
                SubmitStatus::Conflict(position),
                format!("{} was cancelled at position {position}", QuotedId(&id)),
            ),
            // Without the payload, only a submission shows whether a rejected transaction has other content.
            Relation::Ambiguous
                if may_be_paid(candidate)
                    || (payload.is_none() && mode == ResolutionMode::Read) =>
            {
                let doubt = if payload.is_some() {
                    "may be this payment"
                } else {
                    "is no longer in the history"
                };
                (
                    SubmitStatus::Unknown,
                    format!("not paid again, since {subject} {doubt}; {NEW_REFERENCES_ADVICE}"),
                )
            }
            _ => (
                SubmitStatus::Conflict(position),
                format!(
                    "it shares a reference with {subject}, which has other content; {NEW_REFERENCES_ADVICE}"
                ),
            ),
        };
        let outcome = TransferOutcome { id, status, result: None, cause: Some(cause) };
        Some(if is_cancelled {
            Resolution::Cancelled(outcome)
        } else {
            Resolution::Decided(outcome)
        })
    }

    /// Returns the resolution of a search without a related transaction.
    fn resolve_from_claims(&self, has_dated_ids: bool, doubt: Option<String>) -> Resolution {
        let id = self.original.scope_id(&self.original.paid_as, has_dated_ids);
        let (status, cause) = match (self.refusal, self.find_blocker()) {
            (None, None | Some(Holder { relation: Relation::Different, .. }))
                if doubt.is_some() =>
            {
                (SubmitStatus::Unknown, doubt)
            }
            (None, None) => return Resolution::Open { id, is_claimed: !self.holders.is_empty() },
            (Some(status), _) => (status, None),
            (None, Some(&Holder { position, relation, ref claim })) => {
                let (status, description) = match (relation, claim) {
                    (Relation::Different, _) => {
                        (SubmitStatus::Conflict(position), "has other content")
                    }
                    (_, Some(_)) => {
                        (SubmitStatus::Unknown, "is not paid yet, and may be this payment")
                    }
                    (_, None) => (SubmitStatus::Unknown, "is no longer in the history"),
                };
                let name =
                    claim.as_ref().map(|claim| format!(" {:?}", claim.paid_as)).unwrap_or_default();
                let cause = format!(
                    "it shares a reference with the transfer{name} that was claimed at position {position}, which \
                     {description}; {NEW_REFERENCES_ADVICE}"
                );
                (status, Some(cause))
            }
        };
        Resolution::Decided(TransferOutcome { id, status, result: None, cause })
    }
}

impl<O: Order> Resolver<'_, O> {
    pub(super) async fn find_payments(
        &mut self,
        searches: &[&Search<'_>],
        mode: ResolutionMode,
    ) -> Result<Vec<Resolution>, String> {
        let (message, has_dated_ids) = (self.message, self.message.has_dated_ids);
        let mut doubts = self.find_doubts(searches).await?;
        let mut candidates = Vec::from_iter(searches.iter().map(|_| Vec::new()));
        self.add_candidates(searches, &mut candidates, |_, search, _| search.list_aliases(message))
            .await?;
        self.adopt_cancelled_instructions(searches, &mut candidates).await?;
        let is_original =
            |search: &Search<'_>| search.own == search.original && search.find_blocker().is_none();
        // Most transfers are new. Their submission shows whether their own ID is taken.
        let expired_indexes = self
            .add_candidates(searches, &mut candidates, |index, search, aliases| {
                let is_new =
                    aliases.is_empty() && is_original(search) && !doubts.contains_key(&index);
                match mode == ResolutionMode::Claim && is_new {
                    true => Vec::new(),
                    false => search.list_payment_ids(has_dated_ids),
                }
            })
            .await?;
        let positions = candidates.iter().flatten().map(|candidate| candidate.position);
        let payloads = self.order.read_payloads(&positions.collect()).await?;
        Ok(Vec::from_iter(searches.iter().zip(candidates).enumerate().map(
            |(index, (search, candidates))| {
                let id = search.own.scope_id(&search.own.paid_as, has_dated_ids);
                // The cluster compares payloads even if the history lacks them, and a taken ID pays nothing.
                let needs_submission = candidates.iter().any(|candidate| {
                    candidate.id == id
                        && !payloads.contains_key(&candidate.position)
                        && search
                            .find_holder(candidate)
                            .map_or(mode == ResolutionMode::Claim, |holder| {
                                holder.relation == Relation::Same
                            })
                });
                if mode.submits_claims() && needs_submission {
                    return Resolution::Open { id, is_claimed: true };
                }
                // A conflict does not undo an earlier version that was paid under another ID.
                let resolution = (search.resolve_from_candidates(&candidates, &payloads, mode))
                    .filter(|resolution| {
                        let is_conflict = matches!(
                            resolution,
                            Resolution::Cancelled(outcome) | Resolution::Decided(outcome)
                                if matches!(outcome.status, SubmitStatus::Conflict(_))
                        );
                        !(is_conflict && doubts.contains_key(&index))
                    });
                if resolution.is_none() && expired_indexes.contains(&index) {
                    let status = SubmitStatus::Refused(Refusal::TooOld);
                    return Resolution::Decided(TransferOutcome {
                        id,
                        status,
                        result: None,
                        cause: None,
                    });
                }
                resolution.unwrap_or_else(|| {
                    search.resolve_from_claims(has_dated_ids, doubts.remove(&index))
                })
            },
        )))
    }

    /// An `InstrId` that was cancelled before any transfer had it counts as a cancelled reference. A later cancellation
    /// of it was refused, or has used `--exact-ids`.
    async fn adopt_cancelled_instructions(
        &mut self,
        searches: &[&Search<'_>],
        candidates: &mut [Vec<Candidate>],
    ) -> Result<(), String> {
        let cancelled =
            Vec::from_iter(searches.iter().zip(candidates).flat_map(|(search, candidates)| {
                let instruction_id = search.transfer.references.instruction_id.as_deref();
                candidates.iter_mut().filter(move |candidate| {
                    let text = BusinessDate::split_id(&candidate.id).1;
                    candidate.is_reusable
                        && candidate.is_cancelled(None)
                        && instruction_id.map(str::as_bytes) == Some(text)
                })
            }));
        let ids = Vec::from_iter(
            cancelled.iter().map(|candidate| Marker::Instruction.build_id(&candidate.id)),
        );
        for (candidate, status) in cancelled.into_iter().zip(self.order.look_up_ids(&ids).await?) {
            candidate.is_reusable =
                matches!(status, IdStatus::Final { position, .. } if position < candidate.position);
        }
        Ok(())
    }

    /// Looks up the IDs that `list_ids` gives for each search and its candidates, and adds those that are ordered.
    /// Returns the indexes of the searches with an expired ID, which may have been ordered.
    async fn add_candidates(
        &mut self,
        searches: &[&Search<'_>],
        candidates: &mut [Vec<Candidate>],
        list_ids: impl Fn(usize, &Search<'_>, &[Candidate]) -> Vec<(Vec<u8>, bool)>,
    ) -> Result<BTreeSet<usize>, String> {
        let (mut ids, mut owners, mut expired_indexes) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (index, search) in
            searches.iter().enumerate().filter(|(_, search)| search.refusal.is_none())
        {
            for (id, is_reusable) in list_ids(index, search, &candidates[index]) {
                ids.push(id);
                owners.push((index, is_reusable));
            }
        }
        let statuses = self.order.look_up_ids(&ids).await?;
        for ((id, (index, is_reusable)), status) in ids.into_iter().zip(owners).zip(statuses) {
            expired_indexes.extend((status == IdStatus::Expired).then_some(index));
            let IdStatus::Final { position, result, time } = status else { continue };
            // Nothing tells which use of a `TxId` its cancellation has meant, so it stops each later one.
            let Search { own, original, .. } = searches[index];
            let text = str::from_utf8(BusinessDate::split_id(&id).1).ok();
            let is_cancelled_tx_id = result == Some(Rejection::Cancelled.into())
                && [own, original].iter().any(|claim| claim.tx_id.as_deref() == text);
            let is_reusable = is_reusable && !is_cancelled_tx_id;
            // Under a reusable ID, only a recent transaction may be an earlier version.
            let is_earlier_payment =
                (time.zip(searches[index].own.settlement_date)).is_some_and(|(time, date)| {
                    time.to_unix_day() + u64::from(UNCLAIMED_DAY_COUNT) < date.0.into()
                });
            if !(is_reusable && is_earlier_payment) {
                candidates[index].push(Candidate { id, position, result, is_reusable });
            }
        }
        Ok(expired_indexes)
    }
}
