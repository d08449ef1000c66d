//! Checks each summary against the order that its receiver already has.
//!
//! A summary that contradicts that order is ignored. If a majority of the roots keeps contradicting
//! it, the receiver's order is the wrong one, and the receiver rebuilds it from those roots.
//!
//! A receiver that has no order, or has fallen behind, continues from the low watermark: an order point that
//! a lane has committed, and that the summary's checksums cover.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use lanecast_protocol::{
    Endpoint, OrderPoint, Position, Round, SUBSCRIPTION_LEASE, Slot, Summary, Timestamp,
};

/// A root counts against the receiver once its summaries have contradicted it for this long.
const CONTRADICTION_DURATION_MIN: Duration = Duration::from_millis(300);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SummaryEffect<'a> {
    /// The summary extends the order by these slots. Rounds at or below its low watermark may be
    /// passed over, as no aggregator retains them.
    Extend(&'a [Slot]),
    Ignore,
    /// The receiver must discard its order.
    Reset,
}

#[derive(Default)]
pub(crate) struct SummaryCheck {
    /// Per aggregator, the times of its first and last contradiction since it last agreed.
    contradictions: BTreeMap<Endpoint, RangeInclusive<Timestamp>>,
}

impl SummaryCheck {
    /// Returns what `summary` does to an order that has reached `end`.
    pub fn check_summary<'a>(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        summary: &'a Summary,
        end: OrderPoint,
        roots: &[Endpoint],
    ) -> SummaryEffect<'a> {
        self.contradictions.retain(|_, times| now < *times.end() + SUBSCRIPTION_LEASE);
        let (position, slots) = split_summary(summary, end.round);
        let is_adjacent = (summary.after_round..=summary.end.round).contains(&end.round);
        let is_from_low_watermark =
            end.round < summary.after_round && summary.after_round == summary.low_watermark.round;
        if !is_consistent(summary.end, end)
            || (is_adjacent && position != end.position)
            || (is_from_low_watermark
                && (position != summary.low_watermark.position || position < end.position))
        {
            return self.record_contradiction(now, source, end, roots);
        }
        if is_adjacent {
            self.contradictions.remove(&source);
        }
        let is_usable = (is_adjacent || is_from_low_watermark) && !self.is_contradicting(source);
        // The driver has verified `summary` too, but before it waited among the step's inputs.
        if is_usable && summary.end.round > end.round && summary.is_intact() {
            SummaryEffect::Extend(slots)
        } else {
            SummaryEffect::Ignore
        }
    }

    pub fn is_contradicting(&self, source: Endpoint) -> bool {
        self.contradictions.contains_key(&source)
    }

    fn record_contradiction(
        &mut self,
        now: Timestamp,
        source: Endpoint,
        end: OrderPoint,
        roots: &[Endpoint],
    ) -> SummaryEffect<'static> {
        let times = self.contradictions.entry(source).or_insert_with(|| {
            tracing::error!(aggregator = %source.node, ?end, "ignoring summaries that contradict the known order");
            now..=now
        });
        *times = *times.start()..=now;
        let is_persistent = |times: &RangeInclusive<Timestamp>| {
            *times.end() >= *times.start() + CONTRADICTION_DURATION_MIN
        };
        let (opposing_roots, other_roots): (Vec<Endpoint>, Vec<Endpoint>) = (roots.iter())
            .partition(|root| self.contradictions.get(root).is_some_and(is_persistent));
        if opposing_roots.len() <= other_roots.len() {
            return SummaryEffect::Ignore;
        }
        tracing::error!(?end, "discarding the known order, which most roots contradict");
        self.contradictions = other_roots.into_iter().map(|root| (root, now..=now)).collect();
        SummaryEffect::Reset
    }
}

/// Returns the next position after `round`, and the slots from there on.
fn split_summary(summary: &Summary, round: Round) -> (Position, &[Slot]) {
    let known_count = summary.slots.partition_point(|slot| slot.header.round <= round);
    let slots = &summary.slots[known_count..];
    (slots.first().map_or(summary.end.position, |slot| slot.position), slots)
}

/// Returns whether one order can pass through both points.
fn is_consistent(first: OrderPoint, second: OrderPoint) -> bool {
    let position_order = first.position.cmp(&second.position);
    position_order == Ordering::Equal || position_order == first.round.cmp(&second.round)
}
