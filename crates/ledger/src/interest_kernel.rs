//! The inner loop of an interest run, over consecutive accounts.
//!
//! The scalar loop is bound by its 64-bit multiplications. The vector loop computes exactly the same
//! values from operations that AVX-512 has, so replicas on different processors agree.

use crate::AccountId;
use crate::account_table::{Account, WEIGHT_MASK, add_to_checksum, compute_weight_seed};
use crate::block_checksums::BlockChecksum;
use crate::interest::InterestRate;

/// Below this, setting up the vector loop costs more than it saves.
#[cfg(target_arch = "x86_64")]
const VECTOR_ROW_COUNT_MIN: usize = 64;

/// Wrapping sums over the rows of a pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PassSums {
    pub interest_sum: i64,
    /// As in `Totals`, of the new balances.
    pub gross_balance: i128,
    pub balance_checksum: i128,
}

impl PassSums {
    pub fn combine_with(self, other: PassSums) -> PassSums {
        PassSums {
            interest_sum: self.interest_sum.wrapping_add(other.interest_sum),
            gross_balance: self.gross_balance + other.gross_balance,
            balance_checksum: self.balance_checksum.wrapping_add(other.balance_checksum),
        }
    }
}

/// Rows of one block that have consecutive IDs.
pub(crate) struct Segment<'a> {
    pub first_id: AccountId,
    pub first_row_index: usize,
    pub rows: &'a mut [Account],
    pub block_checksum: &'a mut BlockChecksum,
}

impl Segment<'_> {
    pub fn add_interest(self, rate: InterestRate) -> PassSums {
        #[cfg(target_arch = "x86_64")]
        if self.rows.len() >= VECTOR_ROW_COUNT_MIN && is_x86_feature_detected!("avx512dq") {
            #[expect(unsafe_code, reason = "calls a function with a target feature")]
            // SAFETY: the processor has AVX-512 DQ.
            return unsafe { self.add_interest_with_avx512(rate) };
        }
        self.run_scalar_loop(rate)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512dq")]
    fn add_interest_with_avx512(self, rate: InterestRate) -> PassSums {
        let magnitudes = self.rows.iter().map(|account| account.balance.unsigned_abs());
        match rate.is_small_balance(magnitudes.fold(0, u64::max) as i64) {
            true => self.run_vector_loop(rate),
            false => self.run_scalar_loop(rate),
        }
    }

    fn run_scalar_loop(self, rate: InterestRate) -> PassSums {
        let (mut sums, mut block_checksum) = (PassSums::default(), *self.block_checksum);
        for (offset, account) in self.rows.iter_mut().enumerate() {
            let interest = rate.compute_interest(account.balance);
            account.balance += interest;
            block_checksum.record_change(self.first_row_index + offset, interest, 0);
            sums.interest_sum = sums.interest_sum.wrapping_add(interest);
            sums.gross_balance += i128::from(account.balance.unsigned_abs());
            let id = AccountId(self.first_id.0 + offset as u64);
            add_to_checksum(&mut sums.balance_checksum, id, account.balance);
        }
        *self.block_checksum = block_checksum;
        sums
    }

    /// Requires small balances. It has no branch and no 128-bit value, so the compiler vectorizes
    /// it. A 128-bit sum is kept as sums of 32-bit digits, which a block's rows cannot overflow.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    fn run_vector_loop(self, rate: InterestRate) -> PassSums {
        let (mut interest_sum, mut block_checksum) = (0i64, *self.block_checksum);
        let (mut gross_digits, mut checksum_digits) = ([0; 2], [0; 4]);
        for (offset, account) in self.rows.iter_mut().enumerate() {
            let interest = rate.compute_small_interest(account.balance);
            account.balance += interest;
            block_checksum.record_change(self.first_row_index + offset, interest, 0);
            interest_sum = interest_sum.wrapping_add(interest);
            add_digits(&mut gross_digits, 0, account.balance.abs());

            let seed = compute_weight_seed(AccountId(self.first_id.0 + offset as u64));
            let weight = (fold_product(seed, seed ^ WEIGHT_MASK) | 1) as i64;
            let ([w0, w1], [b0, b1]) = (split_digits(weight), split_digits(account.balance));
            // The product of two unsigned digits may exceed `i64`.
            let low_product = w0 as u64 * b0 as u64;
            checksum_digits[0] += low_product as u32 as i64;
            checksum_digits[1] += (low_product >> 32) as i64;
            add_digits(&mut checksum_digits, 1, w0 * b1);
            add_digits(&mut checksum_digits, 1, w1 * b0);
            add_digits(&mut checksum_digits, 2, w1 * b1);
        }
        *self.block_checksum = block_checksum;
        PassSums {
            interest_sum,
            gross_balance: join_digits(&gross_digits),
            balance_checksum: join_digits(&checksum_digits),
        }
    }
}

/// Returns the unsigned low half and the signed high half.
#[inline(always)]
fn split_digits(value: i64) -> [i64; 2] {
    [value & 0xffff_ffff, value >> 32]
}

/// Adds `value * 2^(32 * index)` to `digits`.
#[inline(always)]
fn add_digits(digits: &mut [i64], index: usize, value: i64) {
    let [low, high] = split_digits(value);
    digits[index] += low;
    digits[index + 1] += high;
}

fn join_digits(digits: &[i64]) -> i128 {
    digits.iter().rfold(0, |sum, &digit| (sum << 32).wrapping_add(digit.into()))
}

/// Returns the XOR of the halves of the 128-bit product.
#[inline(always)]
fn fold_product(left: u64, right: u64) -> u64 {
    const LOW: u64 = 0xffff_ffff;
    let ([l0, l1], [r0, r1]) = ([left & LOW, left >> 32], [right & LOW, right >> 32]);
    let (low, first, second) = (l0 * r0, l0 * r1, l1 * r0);
    let middle = (low >> 32) + (first & LOW) + (second & LOW);
    let high = l1 * r1 + (first >> 32) + (second >> 32) + (middle >> 32);
    high ^ (middle << 32 | low & LOW)
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn all_loops_give_the_same_balances_and_sums() {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let loops: [fn(Segment, InterestRate) -> PassSums; 3] = [
            |segment, rate| segment.run_scalar_loop(rate),
            |segment, rate| segment.run_vector_loop(rate),
            |segment, rate| segment.add_interest(rate),
        ];
        // Half of the balances are ties at the rates of 50%, and a tenth at 10%.
        let rates =
            [0, 1, -1, 7, 100_000_000, 500_000_000, -500_000_000, 999_999_999, 1_000_000_000];
        for (rate_ppb, shift) in rates.into_iter().flat_map(|rate| (0..60).map(move |s| (rate, s)))
        {
            let debit_rate_ppb = if shift % 2 == 0 { rate_ppb } else { rate_ppb / -5 };
            let rate = InterestRate::with_debit_rate(rate_ppb, debit_rate_ppb).unwrap();
            let limit = (4_000_000_000_000_000_000 / i64::from(rate_ppb).abs().max(1)) >> shift;
            let mut balances = vec![limit, -limit, limit - limit % 500_000_000];
            balances.extend((0..1000).map(|_| random.random_range(-limit..=limit)));
            let first_id = AccountId((u64::MAX >> shift).saturating_sub(balances.len() as u64 - 1));
            let outcomes = loops.map(|run_loop| {
                let build_account = |&balance| Account { balance, flagged_limit: 0 };
                let mut rows: Vec<_> = balances.iter().map(build_account).collect();
                let block_checksum = &mut BlockChecksum::default();
                let segment =
                    Segment { first_id, first_row_index: 9, rows: &mut rows, block_checksum };
                let sums = run_loop(segment, rate);
                (sums, *block_checksum, Vec::from_iter(rows.iter().map(|row| row.balance)))
            });
            assert!(
                outcomes.iter().all(|item| *item == outcomes[0]),
                "rate_ppb={rate_ppb}, shift={shift}"
            );
        }
    }
}
