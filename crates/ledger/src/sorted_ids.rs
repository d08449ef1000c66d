//! A sorted array of account IDs, with a radix table that usually replaces its binary search.
//!
//! The table divides the span of the IDs into equal buckets, and a search covers only one of them.
//! See `journal/replica-cost.md`.

use crate::AccountId;

const BUCKET_COUNT: usize = 1 << 13;

#[derive(Clone, Default)]
pub(crate) struct SortedIds {
    ids: Vec<AccountId>,
    /// Element `b` is the number of IDs in the buckets below `b`. It is empty while `ids` is.
    bucket_starts: Vec<u32>,
    /// Bucket `b` starts at the ID `base + (b << shift)`. The first and the last are unbounded.
    base: u64,
    shift: u32,
}

impl SortedIds {
    #[inline(always)]
    pub fn get_id(&self, index: usize) -> AccountId {
        self.ids[index]
    }

    /// Returns the number of IDs that are at most `id`.
    #[inline(always)]
    pub fn count_through(&self, id: AccountId) -> usize {
        let bucket = self.find_bucket(id);
        let Some(&[start, end]) = self.bucket_starts.get(bucket..bucket + 2) else { return 0 };
        let (start, end) = (start as usize, end as usize);
        if end - start <= 1 {
            // An ID in a later bucket is greater, so an empty bucket needs no branch of its own.
            return start + self.ids.get(start).map_or(0, |&first| usize::from(first <= id));
        }
        start + self.ids[start..end].partition_point(|&other| other <= id)
    }

    /// Inserts `id`, and returns its index.
    pub fn insert_id(&mut self, id: AccountId) -> usize {
        let index = self.count_through(id);
        self.ids.insert(index, id);
        let bucket = self.find_bucket(id);
        let is_outside = id.0 < self.base || (id.0 - self.base) >> self.shift > bucket as u64;
        if is_outside || self.bucket_starts.is_empty() {
            self.rebuild_buckets();
        } else {
            self.bucket_starts[bucket + 1..].iter_mut().for_each(|start| *start += 1);
        }
        index
    }

    #[inline(always)]
    fn find_bucket(&self, id: AccountId) -> usize {
        (id.0.saturating_sub(self.base) >> self.shift).min(BUCKET_COUNT as u64 - 1) as usize
    }

    /// Leaves a quarter of the span free on each side, so the span grows geometrically between calls.
    fn rebuild_buckets(&mut self) {
        let (first, last) = (self.ids[0].0, self.ids[self.ids.len() - 1].0);
        let margin = (last - first) / 4;
        self.base = first.saturating_sub(margin);
        let span = last.saturating_add(margin) - self.base;
        self.shift = (u64::BITS - span.leading_zeros()).saturating_sub(BUCKET_COUNT.ilog2());
        let count_below = |bucket| self.ids.partition_point(|&id| self.find_bucket(id) < bucket);
        self.bucket_starts = (0..=BUCKET_COUNT).map(|bucket| count_below(bucket) as u32).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_equals_a_binary_search_for_any_distribution_and_order() {
        let distributions: [fn(u64) -> u64; 5] = [
            |index| 1 + index * 1111,
            |index| u64::MAX - index * 300,
            |index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15),
            |index| index % 7 * 1_000_000_000_000 + index * 256,
            |index| (1 << (index % 64)) + index / 64 * 3,
        ];
        for compute_id in distributions {
            let (mut sorted, mut expected) = (SortedIds::default(), Vec::new());
            assert_eq!(sorted.count_through(AccountId(5)), 0);
            for id in (0..400).map(compute_id) {
                expected.insert(sorted.insert_id(AccountId(id)), id);
                assert!(expected.is_sorted());
                let neighbors = |&id: &u64| [id.wrapping_sub(1), id, id.wrapping_add(1)];
                for probe in expected.iter().flat_map(neighbors).chain([0, u64::MAX]) {
                    let expected_count = expected.partition_point(|&other| other <= probe);
                    assert_eq!(
                        sorted.count_through(AccountId(probe)),
                        expected_count,
                        "id={probe}"
                    );
                }
            }
        }
    }
}
