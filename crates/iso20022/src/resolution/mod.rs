//! Finds the one ID under which each transfer is paid, whichever of its references a resend keeps.
//!
//! `claims` makes all versions of a transfer agree on that ID. `payments` then reads what the order has under it, and
//! under the IDs that release 0.4.0 or a cancellation may have used, which wrote no claims. `unclaimed` finds the versions
//! that none of these IDs leads to, and `markers` records the references that have no claim. `admission` runs first, and
//! keeps a version that cannot be paid from claiming its references. `equal_transfers` finds the versions that may
//! be resends of either of two transfers.

mod admission;
mod claims;
mod equal_transfers;
mod markers;
mod payments;
mod unclaimed;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanecast_ledger::BusinessDate;
use lanecast_postings::{Encoding, Posting};
use lanecast_protocol::{IdStatus, Position, SubmitStatus};

pub use self::markers::release_ids;
pub use self::unclaimed::{LegKey, PostedTransfer};
use crate::claim::{Claim, ReferenceKind, Relation};
use crate::{Message, Transfer, TransferOutcome};

/// One client's access to the global order. Each call gives final answers, or the cause of its failure.
#[expect(async_fn_in_trait, reason = "no caller sends these futures to another thread")]
pub trait Order {
    /// Returns a final status for each of `postings`, which have the line numbers of their transfers.
    async fn submit_postings(
        &mut self,
        postings: Vec<(u64, Posting)>,
    ) -> Result<Vec<SubmitStatus>, String>;

    /// Returns for each of `ids` a status that is neither `Pending` nor `Unavailable`.
    async fn look_up_ids(&mut self, ids: &[Vec<u8>]) -> Result<Vec<IdStatus>, String>;

    /// Returns the payloads at those of `positions` that the history still has.
    async fn read_payloads(
        &mut self,
        positions: &BTreeSet<Position>,
    ) -> Result<BTreeMap<Position, Vec<u8>>, String>;

    /// Returns whether an earlier release, which wrote no claims, has created the cluster.
    fn predates_claims(&self) -> bool;

    /// Returns the client's posted transfers with one of `legs`, from the start of `since` in UTC, as far as the
    /// statements have them.
    async fn list_posted_transfers(
        &mut self,
        legs: &BTreeSet<LegKey>,
        since: BusinessDate,
    ) -> Result<Vec<PostedTransfer>, String>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResolutionMode {
    /// Claims the references. Only then may a payment follow, which also shows whether its ID is taken.
    Claim,
    /// As `Claim`, before a cancellation, which compares no payload.
    Cancel,
    /// Submits nothing.
    Read,
    /// As `Read`, for transfers that have been resolved with `Claim`. Like that, it makes each cancellation final.
    Finalize,
}

impl ResolutionMode {
    fn submits_claims(self) -> bool {
        matches!(self, ResolutionMode::Claim | ResolutionMode::Cancel)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// With [`ResolutionMode::Claim`], submit under `id`, and resolve a conflict with [`ResolutionMode::Finalize`].
    /// With [`ResolutionMode::Cancel`], `id` is unused or this transfer's. With the other modes, it is not in the order.
    Open {
        id: Vec<u8>,
        is_claimed: bool,
    },
    Decided(TransferOutcome),
    /// The outcome is a conflict with the cancellation under its ID.
    Cancelled(TransferOutcome),
}

/// A claim in the order.
#[derive(Clone)]
struct Holder {
    position: Position,
    /// `None` if the history lacks it.
    claim: Option<Rc<Claim>>,
    /// How the transfer that is resolved relates to it.
    relation: Relation,
}

/// The state of one transfer's resolution.
#[derive(Clone)]
struct Search<'a> {
    transfer: &'a Transfer,
    named_encoding: Option<&'static Encoding>,
    own: Rc<Claim>,
    /// The earliest version of the transfer that is known so far.
    original: Rc<Claim>,
    /// The claims that have been met. The search has stopped unless the last one is of the same payment.
    holders: Vec<Holder>,
    /// The last kind of reference that the search has reached.
    reached_kind: ReferenceKind,
    /// Whether an unrelated transfer holds its `TxId`.
    has_reused_id: bool,
    /// The position of the marker of its `InstrId`, if that was the only reference of just one of the two transfers.
    rival_marker: Option<Position>,
    /// Why it may be a version of a payment to which no claim leads for certain.
    doubt: Option<String>,
    /// Whether `doubt` keeps it from being paid.
    is_held_back: bool,
    /// Whether its only reference is an `InstrId` under which nothing can be paid, since another transfer has marked it.
    has_marked_instruction_id: bool,
    /// Whether it has only an `InstrId`, and an earlier version has claimed that with `MsgId` and the content.
    has_instruction_claim: bool,
    /// Whether an unrelated transfer holds the `InstrId` that is its only reference.
    has_reused_instruction_id: bool,
    /// Whether only `MsgId`, `InstrId` and the content have led to `original`.
    is_matched_by_instruction: bool,
    /// The status of a claim that the cluster has refused.
    refusal: Option<SubmitStatus>,
}

impl Search<'_> {
    fn has_only_instruction_id(&self) -> bool {
        self.original.has_only_instruction_id()
    }

    fn is_payable(&self) -> bool {
        self.refusal.is_none() && self.find_blocker().is_none()
    }

    fn find_blocker(&self) -> Option<&Holder> {
        self.holders.last().filter(|holder| holder.relation != Relation::Same)
    }
}

struct Resolver<'a, O> {
    order: &'a mut O,
    message: &'a Message,
    mode: ResolutionMode,
}

/// Returns one element for each of `transfers`, which are of `message`: `None` if it is unrecognizable.
pub async fn resolve_transfers(
    order: &mut impl Order,
    message: &Message,
    transfers: &[&Transfer],
    mode: ResolutionMode,
) -> Result<Vec<Option<Resolution>>, String> {
    let mut searches = Vec::from_iter(transfers.iter().filter_map(|&transfer| {
        let own = Rc::new(Claim::new(message, transfer)?);
        let (original, holders, reached_kind) = (own.clone(), Vec::new(), ReferenceKind::Uetr);
        Some(Search {
            transfer,
            named_encoding: message.named_encoding,
            own,
            original,
            holders,
            reached_kind,
            has_reused_id: false,
            rival_marker: None,
            doubt: None,
            is_held_back: false,
            has_marked_instruction_id: false,
            has_instruction_claim: false,
            has_reused_instruction_id: false,
            is_matched_by_instruction: false,
            refusal: None,
        })
    }));
    let mut resolver = Resolver { order, message, mode };
    resolver.check_admission(&mut searches).await?;
    resolver.follow_claims(&mut searches).await?;
    if mode.submits_claims() {
        resolver.submit_markers(&mut searches).await?;
    }
    let mut resolutions = resolver.find_payments(&Vec::from_iter(&searches), mode).await?;
    if mode != ResolutionMode::Read {
        resolver.finalize_cancellations(&searches, &mut resolutions).await?;
    }
    let mut resolutions = resolutions.into_iter();
    let take_resolution =
        |transfer: &&Transfer| transfer.payment.as_ref().and_then(|_| resolutions.next());
    Ok(transfers.iter().map(take_resolution).collect())
}
