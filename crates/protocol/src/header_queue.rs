//! The batch headers of consecutive rounds, with running sums of their [checksums](crate::OrderChecksum).
//!
//! The checksum of a range of rounds comes from the sums that were stored when the headers were added,
//! and from the two headers next to the range. It therefore does not match the range's headers if one of
//! them has since changed, been lost or moved across an end of the range.

use std::collections::VecDeque;

use crate::{BatchHeader, LaneId, OrderChecksum, Round};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Item<T> {
    lane: LaneId,
    header: BatchHeader,
    value: T,
    /// The sums of the batches' terms, without and with this batch. Only differences are meaningful.
    previous_sum: OrderChecksum,
    sum: OrderChecksum,
}

impl<T> Item<T> {
    fn compute_term(&self) -> OrderChecksum {
        OrderChecksum::from_batch((self.lane, self.header))
    }
}

/// Holds a `T` with each header. The default queue is for one lane.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeaderQueue<T = ()> {
    lane_count: usize,
    /// By ascending round.
    items: VecDeque<Item<T>>,
    /// The sum through the last discarded batch.
    discarded_sum: OrderChecksum,
    end_round: Round,
    /// The sum through the last batch, plus the terms of the rounds through `end_round`.
    end_sum: OrderChecksum,
    /// The difference between the checksums that `append_rounds` was given and those of its batches.
    error: OrderChecksum,
}

impl<T> Default for HeaderQueue<T> {
    fn default() -> HeaderQueue<T> {
        HeaderQueue::new(1)
    }
}

impl<T> HeaderQueue<T> {
    pub fn new(lane_count: usize) -> HeaderQueue<T> {
        let (items, discarded_sum, end_round, end_sum, error) = Default::default();
        HeaderQueue { lane_count, items, discarded_sum, end_round, end_sum, error }
    }

    /// Adds a batch of the sender's own log. Requires that no batch has a later round.
    pub fn push_header(&mut self, lane: LaneId, header: BatchHeader, value: T) {
        let (previous_sum, term) = (self.get_last_sum(), OrderChecksum::from_batch((lane, header)));
        self.items.push_back(Item { lane, header, value, previous_sum, sum: previous_sum + term });
        self.end_sum += term;
    }

    /// Adds the rounds after `get_end_round()` and through `end_round`, for which another process has
    /// stated `checksum`. If `batches` does not match it, no later checksum of this queue matches either.
    pub fn append_rounds(
        &mut self,
        batches: impl IntoIterator<Item = (LaneId, BatchHeader, T)>,
        end_round: Round,
        checksum: OrderChecksum,
    ) {
        let expected_sum = self.end_sum + checksum;
        batches.into_iter().for_each(|(lane, header, value)| self.push_header(lane, header, value));
        self.set_end_round(end_round);
        self.error += expected_sum - self.end_sum;
    }

    /// Records that the queue has all batches through `round`, and removes any later ones.
    pub fn set_end_round(&mut self, round: Round) {
        let mut sum = self.get_last_sum();
        while let Some(item) = self.items.pop_back_if(|item| item.header.round > round) {
            sum = sum - item.compute_term();
        }
        self.end_round = round;
        self.end_sum = sum + OrderChecksum::from_rounds(Round(0), round, self.lane_count);
    }

    pub fn discard_through(&mut self, round: Round) {
        while let Some(item) = self.items.pop_front_if(|item| item.header.round <= round) {
            self.discarded_sum = item.previous_sum + item.compute_term();
        }
    }

    /// Returns the checksum of the rounds after `after_round` and through `last_round`. Requires that
    /// none of them is discarded.
    pub fn compute_checksum(&self, after_round: Round, last_round: Round) -> OrderChecksum {
        if last_round <= after_round {
            return self.error;
        }
        let previous = self.count_through(after_round).checked_sub(1);
        let start_sum = (previous.map(|index| &self.items[index]))
            .map_or(self.discarded_sum, |item| item.previous_sum + item.compute_term());
        let end_sum = (self.items.get(self.count_through(last_round)))
            .map_or(self.get_last_sum(), |item| item.sum - item.compute_term());
        let last_round = last_round.min(self.end_round);
        end_sum - start_sum
            + OrderChecksum::from_rounds(after_round, last_round, self.lane_count)
            + self.error
    }

    /// Iterates over the batches after `after_round` and through `last_round`.
    pub fn iter_batches(
        &self,
        after_round: Round,
        last_round: Round,
    ) -> impl ExactSizeIterator<Item = (LaneId, BatchHeader, &T)> {
        let start = self.count_through(after_round);
        let items = self.items.range(start..self.count_through(last_round).max(start));
        items.map(|item| (item.lane, item.header, &item.value))
    }

    pub fn get_end_round(&self) -> Round {
        self.end_round
    }

    pub fn get_header_count(&self) -> usize {
        self.items.len()
    }

    fn get_last_sum(&self) -> OrderChecksum {
        self.end_sum - OrderChecksum::from_rounds(Round(0), self.end_round, self.lane_count)
    }

    fn count_through(&self, round: Round) -> usize {
        self.items.partition_point(|item| item.header.round <= round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LogIndex, Term};

    const END_ROUND: u64 = 12;

    fn build_header(round: u64) -> BatchHeader {
        BatchHeader { term: Term(1), index: LogIndex(round), round: Round(round), count: 5 }
    }

    /// Returns a queue with batches in the rounds 2, 4, 7 and 10, of which the first is discarded.
    fn build_queue() -> HeaderQueue {
        let mut queue = HeaderQueue::default();
        for round in [2, 4, 7, 10] {
            queue.push_header(LaneId(3), build_header(round), ());
        }
        queue.set_end_round(Round(END_ROUND));
        queue.discard_through(Round(2));
        queue
    }

    /// Returns the batches of a range, if they match its checksum.
    fn read_range(
        queue: &HeaderQueue,
        after: u64,
        last: u64,
    ) -> Option<Vec<(LaneId, BatchHeader)>> {
        let (after_round, last_round) = (Round(after), Round(last));
        let batches = queue.iter_batches(after_round, last_round);
        let batches = Vec::from_iter(batches.map(|(lane, header, _)| (lane, header)));
        let checksum = OrderChecksum::from_rounds(after_round, last_round, 1)
            + batches.iter().copied().map(OrderChecksum::from_batch).sum();
        (checksum == queue.compute_checksum(after_round, last_round)).then_some(batches)
    }

    /// Requires that each range of the damaged queue is correct or detected, and that one is detected.
    fn assert_damage_is_detected(damage: impl Fn(&mut HeaderQueue)) {
        let (intact, mut damaged, mut detected_count) = (build_queue(), build_queue(), 0);
        damage(&mut damaged);
        for after in 2..END_ROUND {
            for last in after + 1..=END_ROUND + 2 {
                let expected = read_range(&intact, after, last);
                assert_eq!(expected.is_some(), last <= END_ROUND, "after={after} last={last}");
                match read_range(&damaged, after, last) {
                    None => detected_count += u32::from(expected.is_some()),
                    actual => assert_eq!(actual, expected, "after={after} last={last} {damaged:?}"),
                }
            }
        }
        assert!(detected_count > 0, "{damaged:?}");
    }

    #[test]
    fn lost_repeated_or_changed_header_matches_no_checksum() {
        for index in 0..3 {
            assert_damage_is_detected(|queue| _ = queue.items.remove(index));
            assert_damage_is_detected(|queue| {
                queue.items.insert(index, queue.items[index].clone())
            });
            assert_damage_is_detected(|queue| queue.items[index].header.count += 1);
            assert_damage_is_detected(|queue| queue.items[index].lane.0 += 1);
            for round in (0..20).filter(|&round| round != [4, 7, 10][index]) {
                assert_damage_is_detected(|queue| queue.items[index].header.round = Round(round));
            }
        }
    }

    #[test]
    fn changed_end_round_matches_no_checksum() {
        assert_damage_is_detected(|queue| queue.end_round.0 += 2);
    }

    #[test]
    fn appended_rounds_that_differ_from_their_stated_checksum_match_no_checksum() {
        let (mut queue, header) = (build_queue(), build_header(13));
        let checksum = OrderChecksum::from_rounds(Round(END_ROUND), Round(14), 1)
            + OrderChecksum::from_batch((LaneId(3), header));
        let mut intact = queue.clone();
        intact.append_rounds([(LaneId(3), header, ())], Round(14), checksum);
        assert_eq!(read_range(&intact, 12, 13), Some(vec![(LaneId(3), header)]));
        queue.append_rounds([], Round(14), checksum);
        assert_eq!(read_range(&queue, 12, 13), None);
    }
}
