//! The end-to-end checksums of marks and summaries.
//!
//! A checksum of rounds is a sum with one term per batch, and one per lane and closed round. Members
//! compute the terms when they append an entry. An aggregator only adds and subtracts the members' sums,
//! so a summary matches its checksum only if it has exactly the batches that the lanes have in its rounds.

use std::hash::{Hash, Hasher};
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

use crate::limits::MARK_HEADER_COUNT_MAX;
use crate::{BatchHeader, EntryId, LaneId, MarkReport, OrderPoint, Round, Summary};

/// An odd multiplier, so that each multiplication by it is a bijection.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A sum modulo 2^64. It detects damage, and is no signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderChecksum(u64);

impl OrderChecksum {
    /// Hashes the integers of `value`. A change of any one of them changes the result.
    #[inline]
    pub fn from_value(value: impl Hash) -> OrderChecksum {
        let mut hasher = WordHasher(MULTIPLIER);
        value.hash(&mut hasher);
        OrderChecksum(hasher.finish())
    }

    #[inline]
    pub fn from_batch((lane, header): (LaneId, BatchHeader)) -> OrderChecksum {
        OrderChecksum::from_value((lane, header))
    }

    /// Returns the terms of `lane_count` lanes that have closed `after_round + 1 ..= last_round`.
    pub fn from_rounds(after_round: Round, last_round: Round, lane_count: usize) -> OrderChecksum {
        let round_count = last_round.0.saturating_sub(after_round.0);
        OrderChecksum(round_count.wrapping_mul(lane_count as u64).wrapping_mul(MULTIPLIER))
    }

    pub fn from_end(end: OrderPoint) -> OrderChecksum {
        OrderChecksum::from_value((0_u8, end))
    }

    pub fn from_low_watermark(low_watermark: OrderPoint) -> OrderChecksum {
        OrderChecksum::from_value((1_u8, low_watermark))
    }

    #[inline]
    pub fn from_frontier(lane: LaneId, frontier: EntryId) -> OrderChecksum {
        OrderChecksum::from_value((2_u8, lane, frontier))
    }

    /// Requires one frontier per lane, in lane order.
    pub fn from_frontiers(frontiers: &[EntryId]) -> OrderChecksum {
        (0..).zip(frontiers).map(|(lane, &id)| Self::from_frontier(LaneId(lane), id)).sum()
    }
}

impl Add for OrderChecksum {
    type Output = OrderChecksum;

    fn add(self, other: OrderChecksum) -> OrderChecksum {
        OrderChecksum(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for OrderChecksum {
    fn add_assign(&mut self, other: OrderChecksum) {
        *self = *self + other;
    }
}

impl Sub for OrderChecksum {
    type Output = OrderChecksum;

    fn sub(self, other: OrderChecksum) -> OrderChecksum {
        OrderChecksum(self.0.wrapping_sub(other.0))
    }
}

impl Sum for OrderChecksum {
    fn sum<I: Iterator<Item = OrderChecksum>>(terms: I) -> OrderChecksum {
        terms.fold(OrderChecksum::default(), Add::add)
    }
}

/// Hashes each integer as one 64-bit word, so the result does not depend on the platform.
struct WordHasher(u64);

impl Hasher for WordHasher {
    #[inline]
    fn write_u64(&mut self, word: u64) {
        let product = (self.0 ^ word).wrapping_mul(MULTIPLIER);
        self.0 = product ^ product >> 32;
    }

    #[inline]
    fn write_u32(&mut self, word: u32) {
        self.write_u64(word.into());
    }

    #[inline]
    fn write_u16(&mut self, word: u16) {
        self.write_u64(word.into());
    }

    #[inline]
    fn write_usize(&mut self, word: usize) {
        self.write_u64(word as u64);
    }

    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.write_u64(byte.into()));
    }

    /// Mixes once more, so that changes of the last words of two terms do not cancel in their sum.
    #[inline]
    fn finish(&self) -> u64 {
        let mut hasher = WordHasher(self.0);
        hasher.write_u64(0);
        hasher.0
    }
}

/// The checksums of a [`MarkReport`] or a [`Summary`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OrderChecksums {
    /// Covers the message's rounds and their batches.
    pub rounds: OrderChecksum,
    /// Covers a report's other fields, or a summary's `end`, `low_watermark` and `frontiers`.
    pub fields: OrderChecksum,
}

impl MarkReport {
    /// Returns the round through which `headers` is complete.
    pub fn get_covered_round(&self) -> Round {
        self.headers.get(MARK_HEADER_COUNT_MAX - 1).map_or(self.mark.round, |header| header.round)
    }

    /// Computes the checksum of the report's rounds through `last_round` from `headers`.
    pub fn compute_round_checksum(&self, last_round: Round) -> OrderChecksum {
        let headers = self.headers.iter().filter(|header| header.round <= last_round);
        OrderChecksum::from_rounds(self.after_round, last_round, 1)
            + headers.map(|&header| OrderChecksum::from_batch((self.lane, header))).sum()
    }

    pub fn compute_field_checksum(&self) -> OrderChecksum {
        let MarkReport { lane, incarnation, mark, commit, order_point, low_watermark, .. } = self;
        let voters = &self.voters[..];
        OrderChecksum::from_value((lane, incarnation, mark, voters))
            + OrderChecksum::from_value((commit, order_point, low_watermark))
    }

    /// Returns the value that `checksums` has in an intact report.
    pub fn compute_checksums(&self) -> OrderChecksums {
        let rounds = self.compute_round_checksum(self.get_covered_round());
        OrderChecksums { rounds, fields: self.compute_field_checksum() }
    }
}

impl Summary {
    /// Computes the checksum of the summary's rounds through `last_round` from `slots`.
    pub fn compute_round_checksum(&self, last_round: Round) -> OrderChecksum {
        let slots = self.slots.iter().filter(|slot| slot.header.round <= last_round);
        OrderChecksum::from_rounds(self.after_round, last_round, self.frontiers.len())
            + slots.map(|slot| OrderChecksum::from_batch((slot.lane, slot.header))).sum()
    }

    /// Returns the value that `checksums` has in an intact summary.
    pub fn compute_checksums(&self) -> OrderChecksums {
        let fields = OrderChecksum::from_end(self.end)
            + OrderChecksum::from_low_watermark(self.low_watermark)
            + OrderChecksum::from_frontiers(&self.frontiers);
        OrderChecksums { rounds: self.compute_round_checksum(self.end.round), fields }
    }

    /// Returns whether the summary matches its checksums, and its slots have the order and the positions
    /// that the merge rule gives them before `end`.
    pub fn is_intact(&self) -> bool {
        let lane_count = self.frontiers.len();
        let (mut next_position, mut next_key) = (self.end.position, (self.end.round, u64::MAX));
        for slot in self.slots.iter().rev() {
            let BatchHeader { round, count, .. } = slot.header;
            if slot.lane.to_index() >= lane_count || round <= self.after_round {
                return false;
            }
            let key = (round, slot.lane.compute_rank(round, lane_count));
            if key >= next_key || slot.position.0.checked_add(count.into()) != Some(next_position.0)
            {
                return false;
            }
            (next_position, next_key) = (slot.position, key);
        }
        self.after_round <= self.end.round && self.checksums == self.compute_checksums()
    }
}

impl LaneId {
    /// Returns the lane's index in the order of `round`, which starts at lane `round % lane_count`.
    #[inline]
    pub fn compute_rank(self, round: Round, lane_count: usize) -> u64 {
        let (lane, first_lane) = (u64::from(self.0), round.0 % lane_count as u64);
        if lane >= first_lane { lane - first_lane } else { lane + lane_count as u64 - first_lane }
    }
}
