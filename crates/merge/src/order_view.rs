//! A subscriber's view of the recent global order, built from the first copy of each summary.

use std::collections::VecDeque;

use lanecast_protocol::{
    BatchHeader, Checked, ClusterConfig, Endpoint, EntryId, LaneId, LogIndex, NodeConfig,
    OrderPoint, Outbox, Slot, Summary, Timestamp,
};

use crate::summary_check::{SummaryCheck, SummaryEffect};
use crate::{SummarySubscription, rank_root_aggregators, rank_summary_sources};

/// Holds, per lane, all slots of the rounds after `low_watermark.round` and through `end.round`.
pub struct OrderView {
    subscription: SummarySubscription,
    check: SummaryCheck,
    roots: Vec<Endpoint>,
    slots: Vec<VecDeque<Checked<Slot>>>,
    /// Per lane, a bound on the indexes of the slots at or below the low watermark, once one is known.
    discarded_bounds: Vec<Option<LogIndex>>,
    /// Per lane, the last committed entry that a summary has named.
    frontiers: Vec<EntryId>,
    low_watermark: OrderPoint,
    end: OrderPoint,
}

impl OrderView {
    pub fn new(config: &ClusterConfig, node: &NodeConfig, now: Timestamp) -> OrderView {
        OrderView {
            subscription: SummarySubscription::new(config, rank_summary_sources(config, node), now),
            check: SummaryCheck::default(),
            roots: rank_root_aggregators(config, node),
            slots: vec![VecDeque::new(); config.lanes.len()],
            discarded_bounds: vec![Some(LogIndex(0)); config.lanes.len()],
            frontiers: vec![EntryId::default(); config.lanes.len()],
            low_watermark: OrderPoint::default(),
            end: OrderPoint::default(),
        }
    }

    pub fn update_config(&mut self, config: &ClusterConfig, node: &NodeConfig, now: Timestamp) {
        self.subscription =
            SummarySubscription::new(config, rank_summary_sources(config, node), now);
        self.roots = rank_root_aggregators(config, node);
    }

    /// Returns where a lane node sends its marks: to two leaves whose summaries are current, or else to all roots.
    pub fn list_mark_destinations(&self, now: Timestamp) -> Vec<Endpoint> {
        let mut leaves =
            self.subscription.iter_current(now).filter(|source| !self.roots.contains(source));
        match (leaves.next(), leaves.next()) {
            (Some(first), Some(second)) => vec![first, second],
            _ => self.roots.clone(),
        }
    }

    /// Renews the subscription when that is due. The replies also repair any gap.
    pub fn poll(&mut self, now: Timestamp, outbox: &mut Outbox) {
        self.subscription.poll(now, self.end.round, outbox);
    }

    /// Returns the slots of `summary` that are new, or `None` if it does not extend this view.
    pub fn handle_summary<'a>(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        summary: &'a Summary,
    ) -> Option<&'a [Slot]> {
        let effect = self.check.check_summary(now, source, summary, self.end, &self.roots);
        if !self.check.is_contradicting(source) {
            self.subscription.record_summary(now, source, summary);
        }
        let new_slots = match effect {
            SummaryEffect::Extend(new_slots) => new_slots,
            SummaryEffect::Ignore => return None,
            SummaryEffect::Reset => {
                self.slots.iter_mut().for_each(VecDeque::clear);
                (self.low_watermark, self.end) = Default::default();
                return None;
            }
        };
        for slot in new_slots {
            self.slots[slot.lane.to_index()].push_back(Checked::new(*slot));
        }
        if summary.after_round > self.end.round {
            self.discarded_bounds.fill(None);
        }
        for (bound, frontier) in self.discarded_bounds.iter_mut().zip(&summary.frontiers) {
            *bound = bound.or(Some(frontier.index).filter(|index| index.0 > 0));
        }
        for (known, frontier) in self.frontiers.iter_mut().zip(&summary.frontiers) {
            *known = if frontier.index.0 > 0 { *frontier } else { *known };
        }
        self.end = summary.end;
        if summary.low_watermark > self.low_watermark {
            self.low_watermark = summary.low_watermark;
            for (slots, bound) in self.slots.iter_mut().zip(&mut self.discarded_bounds) {
                while let Some(slot) = slots
                    .pop_front_if(|slot| slot.read_value().header.round <= self.low_watermark.round)
                {
                    *bound = bound.map(|index| index.max(slot.read_value().header.index));
                }
            }
        }
        Some(new_slots)
    }

    /// Returns the slots of `lane` in order, after the prefix for which `is_skipped` holds.
    #[inline]
    pub fn iter_slots(
        &self,
        lane: LaneId,
        is_skipped: impl Fn(&BatchHeader) -> bool,
    ) -> impl Iterator<Item = Slot> {
        let slots = &self.slots[lane.to_index()];
        let is_earlier = |slot: &Checked<Slot>| is_skipped(&slot.get_unverified().header);
        // Most calls are for an entry that no summary has named yet.
        let start = if slots.back().is_none_or(is_earlier) {
            slots.len()
        } else {
            slots.partition_point(is_earlier)
        };
        slots.range(start..).map(Checked::read_value)
    }

    /// Returns whether the slot of an entry may have been discarded or passed over.
    pub fn may_have_discarded(&self, lane: LaneId, index: LogIndex) -> bool {
        self.discarded_bounds[lane.to_index()].is_none_or(|bound| index <= bound)
    }

    pub fn get_frontiers(&self) -> &[EntryId] {
        &self.frontiers
    }

    pub fn get_low_watermark(&self) -> OrderPoint {
        self.low_watermark
    }

    /// Returns the last complete round and the next position.
    pub fn get_end(&self) -> OrderPoint {
        self.end
    }
}
