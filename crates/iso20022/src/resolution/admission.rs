//! Finds the versions that cannot be paid, before they claim anything.
//!
//! A claim holds its reference for good. That of an unpaid version would lead every later version to an ID without a
//! payment, and away from the one that has it.

use lanecast_ledger::{Marker, Rejection};
use lanecast_protocol::{IdStatus, SubmitStatus};

use super::{Order, Resolution, ResolutionMode, Resolver, Search};
use crate::claim::ReferenceKind;

impl<O: Order> Resolver<'_, O> {
    pub(super) async fn check_admission(
        &mut self,
        searches: &mut [Search<'_>],
    ) -> Result<(), String> {
        self.check_instruction_ids(searches).await?;
        if self.order.predates_claims() {
            self.search_earlier_release(searches.iter_mut().collect()).await?;
            if self.mode.submits_claims() {
                self.hold_back_doubted(searches).await?;
            }
        }
        Ok(())
    }

    /// A marker follows the claims of its transfer, so it is looked up before them.
    async fn check_instruction_ids(&mut self, searches: &mut [Search<'_>]) -> Result<(), String> {
        let has_dated_ids = self.message.has_dated_ids;
        let mut searches =
            Vec::from_iter(searches.iter_mut().filter(|search| search.has_only_instruction_id()));
        let ids = Vec::from_iter(searches.iter().map(|Search { own, .. }| {
            Marker::Instruction.build_id(&own.scope_id(&own.paid_as, has_dated_ids))
        }));
        let is_ordered = |status: &IdStatus| matches!(status, IdStatus::Final { .. });
        let mut markers = self.order.look_up_ids(&ids).await?.into_iter();
        searches.retain(|_| markers.next().as_ref().is_some_and(is_ordered));
        let ids = Vec::from_iter(searches.iter().flat_map(|search| {
            [ReferenceKind::LocalId, ReferenceKind::Instruction]
                .map(|kind| search.own.build_id(kind, has_dated_ids).expect("it has an InstrId"))
        }));
        let claims = self.order.look_up_ids(&ids).await?;
        for (search, claims) in searches.into_iter().zip(claims.chunks(2)) {
            // A transfer with only this `InstrId` would have claimed it before its marker.
            search.has_marked_instruction_id = !is_ordered(&claims[0]);
            search.has_instruction_claim = is_ordered(&claims[1]);
        }
        Ok(())
    }

    /// Sets `is_held_back` for each search with a doubt that no ordered transaction decides.
    async fn hold_back_doubted(&mut self, searches: &mut [Search<'_>]) -> Result<(), String> {
        let has_dated_ids = self.message.has_dated_ids;
        let mut doubted =
            Vec::from_iter(searches.iter_mut().filter(|search| search.doubt.is_some()));
        let ids = Vec::from_iter(
            doubted.iter().map(|Search { own, .. }| own.scope_id(&own.paid_as, has_dated_ids)),
        );
        let mut statuses = self.order.look_up_ids(&ids).await?.into_iter();
        let mut repeated = Vec::new();
        doubted.retain(|search| {
            let is_repeated = matches!(statuses.next(), Some(IdStatus::Final { result, .. })
                if result != Some(Rejection::Cancelled.into()));
            repeated.extend(is_repeated.then(|| Search::clone(search)));
            !is_repeated
        });
        if doubted.is_empty() {
            return Ok(());
        }
        // The claims of a repeated transfer may show that an equal one of its message is another payment.
        if !repeated.is_empty() {
            self.follow_claims(&mut repeated).await?;
            self.search_earlier_release(doubted.iter_mut().map(|search| &mut **search).collect())
                .await?;
            doubted.retain(|search| search.doubt.is_some());
        }
        let mut probes = Vec::from_iter(doubted.iter().map(|search| Search::clone(search)));
        let mode = ResolutionMode::Read;
        let mut reader = Resolver { order: &mut *self.order, message: self.message, mode };
        reader.follow_claims(&mut probes).await?;
        let resolutions = reader.find_payments(&Vec::from_iter(&probes), mode).await?;
        for (search, resolution) in doubted.into_iter().zip(resolutions) {
            search.is_held_back = matches!(resolution, Resolution::Decided(outcome)
                if outcome.status == SubmitStatus::Unknown);
        }
        Ok(())
    }
}
