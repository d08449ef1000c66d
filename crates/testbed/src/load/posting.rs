//! The bytes of a bank's postings.
//!
//! Everything about a posting is a function of the seed, the bank and its sequence number, so a
//! retry or a check regenerates the bytes instead of storing them.

use std::io::Write;

use lanecast_ledger::{AccountId, Operation, Rejection};
use lanecast_protocol::{ClientId, ResultCode};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::accounts::{AccountLayout, ORDINARY_AMOUNT_MAX, OVERDRAFT_AMOUNT};
use super::clock::{MILLISECOND, RunTime};
use super::distribution::{Arrivals, Zipf, compute_bank_shares};
use super::record::AttemptKind;
use crate::workload::{IdDates, IdFormat, MemoFormat, Traffic, Workload};

const REFERENCE_ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
const REFERENCE_BYTES: usize = 35;
const REMITTANCE_PHRASES: [&str; 16] = [
    "INVOICE ",
    "PAYMENT FOR ORDER ",
    "CUSTOMER NO ",
    "/RFB/",
    "/ROC/",
    "SALARY PERIOD ",
    "RENT UNIT ",
    "CONTRACT ",
    "LESS CREDIT NOTE ",
    "POLICY PREMIUM ",
    "DELIVERY NOTE ",
    "VAT ID ",
    "LOAN INSTALMENT ",
    "DIRECT DEBIT MANDATE ",
    "PURCHASE ORDER ",
    "STATEMENT OF ACCOUNT ",
];

/// One transaction's bytes, in allocations that are reused.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionBuffer {
    pub id: Vec<u8>,
    pub payload: Vec<u8>,
}

/// The independent random streams of one sequence number.
#[derive(Clone, Copy)]
enum Stream {
    Content,
    Retry,
    Conflict,
    Arrivals,
}

/// Generates the postings of one bank.
#[derive(Clone, Debug)]
pub struct PostingGenerator {
    bank_index: u32,
    bank_seed: u64,
    traffic: Traffic,
    layout: AccountLayout,
    debit_ranks: Zipf,
    credit_ranks: Zipf,
    /// With `traffic.id_dates`, the first sequence number of each date after the first.
    day_starts: Vec<u32>,
}

impl PostingGenerator {
    pub fn new(workload: &Workload, bank_index: u32) -> PostingGenerator {
        let traffic = workload.traffic.clone();
        let layout = AccountLayout::new(&traffic);
        let accounts = layout.get_bank_accounts(bank_index);
        let mut generator = PostingGenerator {
            bank_index,
            bank_seed: xxh3_64_with_seed(&bank_index.to_le_bytes(), workload.seed),
            layout,
            debit_ranks: Zipf::new(accounts.end - accounts.start, traffic.account_zipf),
            credit_ranks: Zipf::new(traffic.account_count, traffic.account_zipf),
            traffic,
            day_starts: Vec::new(),
        };
        if let Some(IdDates { day_s, .. }) = workload.traffic.id_dates {
            let share = compute_bank_shares(workload)[bank_index as usize];
            let arrivals = Arrivals::new(&workload.phases, share, generator.open_arrival_stream());
            for (sequence, due_s) in (0..).zip(arrivals) {
                generator.day_starts.resize((due_s / day_s) as usize, sequence);
            }
        }
        generator
    }

    pub fn get_client_id(&self) -> ClientId {
        ClientId(self.bank_index + 1)
    }

    pub fn is_flooding(&self) -> bool {
        self.traffic.flood.is_some_and(|flood| flood.client_id == self.get_client_id().0)
    }

    /// Returns the random stream for the bank's due times.
    pub fn open_arrival_stream(&self) -> Xoshiro256PlusPlus {
        self.open_stream(Stream::Arrivals, 0)
    }

    #[inline]
    fn open_stream(&self, stream: Stream, sequence: u32) -> Xoshiro256PlusPlus {
        let offset = (stream as u64) << 32 | u64::from(sequence);
        Xoshiro256PlusPlus::seed_from_u64(self.bank_seed.wrapping_add(offset))
    }

    /// Returns the delay after which posting `sequence` is sent again unchanged, if it is.
    #[inline]
    pub fn plan_retry(&self, sequence: u32) -> Option<RunTime> {
        self.plan_repeat(Stream::Retry, sequence, self.traffic.retry_ratio)
    }

    /// Returns the delay after which posting `sequence` is sent with another payload, if it is.
    #[inline]
    pub fn plan_conflict(&self, sequence: u32) -> Option<RunTime> {
        self.plan_repeat(Stream::Conflict, sequence, self.traffic.conflict_ratio)
    }

    #[inline]
    fn plan_repeat(&self, stream: Stream, sequence: u32, ratio: f64) -> Option<RunTime> {
        if ratio == 0.0 {
            return None;
        }
        let mut random = self.open_stream(stream, sequence);
        let [delay_min, delay_max] = self.traffic.retry_delay_ms.map(|ms| ms * MILLISECOND);
        (random.random::<f64>() < ratio).then(|| random.random_range(delay_min..=delay_max))
    }

    /// Takes the first value of a posting's content stream.
    fn draw_overdraft(&self, random: &mut Xoshiro256PlusPlus) -> bool {
        random.random::<f64>() < self.traffic.overdraft_ratio
    }

    /// Returns the result that the ledger must give posting `sequence`, at any position.
    pub fn predict_result(&self, sequence: u32) -> ResultCode {
        if self.draw_overdraft(&mut self.open_stream(Stream::Content, sequence)) {
            Rejection::OverdraftLimitExceeded.into()
        } else {
            ResultCode::SUCCESS
        }
    }

    /// Replaces `buffer` with posting `sequence`. A conflict differs only in its amount.
    pub fn write_posting(&self, sequence: u32, kind: AttemptKind, buffer: &mut TransactionBuffer) {
        let random = &mut self.open_stream(Stream::Content, sequence);
        let is_overdraft = self.draw_overdraft(random);
        let amount = if is_overdraft {
            OVERDRAFT_AMOUNT
        } else {
            random.random_range(1..=ORDINARY_AMOUNT_MAX)
        };
        let amount = amount + u64::from(kind == AttemptKind::Conflict);
        let first_account = self.layout.get_bank_accounts(self.bank_index).start;
        let debit = first_account + self.debit_ranks.sample_rank(random);
        let mut credit =
            self.layout.get_ranked_account(self.credit_ranks.sample_rank(random) as u32);
        if credit == debit {
            credit = debit % self.traffic.account_count + 1;
        }

        let TransactionBuffer { id, payload } = buffer;
        write_id(self.traffic.id_format, sequence, random, id);
        if self.traffic.id_dates.is_some() {
            let day_index = self.day_starts.partition_point(|&start| start <= sequence);
            *id = IdDates::get_date(day_index as u16).scope_id(id);
        }
        payload.clear();
        Operation::Transfer { debit: AccountId(debit), credit: AccountId(credit), amount }
            .encode(&[], payload);
        let [bytes_min, bytes_max] = self.traffic.payload_bytes;
        let payload_bytes = random.random_range(bytes_min..=bytes_max) - id.len();
        append_memo(self.traffic.memo, payload_bytes, random, payload);
    }
}

fn write_id(format: IdFormat, sequence: u32, random: &mut Xoshiro256PlusPlus, id: &mut Vec<u8>) {
    id.clear();
    match format {
        IdFormat::Uuid4 => {
            let mut uuid = random.random::<u128>().to_le_bytes();
            uuid[6] = uuid[6] & 0x0f | 0x40;
            uuid[8] = uuid[8] & 0x3f | 0x80;
            id.extend_from_slice(&uuid);
        }
        IdFormat::Text35 => {
            id.resize(REFERENCE_BYTES, 0);
            random.fill_bytes(id);
            id.iter_mut().for_each(|byte| *byte = REFERENCE_ALPHABET[usize::from(*byte % 32)]);
        }
        IdFormat::Sequence => {
            let number = 2 * u64::from(sequence) + random.random_range(1..=2);
            write!(id, "{number}").expect("writing to a Vec cannot fail");
        }
    }
}

/// Extends `payload` to `payload_bytes`.
fn append_memo(
    format: MemoFormat,
    payload_bytes: usize,
    random: &mut Xoshiro256PlusPlus,
    payload: &mut Vec<u8>,
) {
    match format {
        MemoFormat::Random => {
            let memo_start = payload.len();
            payload.resize(payload_bytes, 0);
            random.fill_bytes(&mut payload[memo_start..]);
        }
        MemoFormat::Text => {
            while payload.len() < payload_bytes {
                let phrase = REMITTANCE_PHRASES[random.random_range(..REMITTANCE_PHRASES.len())];
                payload.extend_from_slice(phrase.as_bytes());
                let digits = random.random::<u64>().to_le_bytes().map(|byte| b'0' + byte % 10);
                payload.extend_from_slice(&digits);
                payload.push(b' ');
            }
            payload.truncate(payload_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use lanecast_ledger::Ledger;
    use lanecast_protocol::{BatchBuilder, Position, StateMachine, Transaction};

    use super::*;
    use crate::load::accounts::build_interest_run;
    use crate::load::parse_test_workload;

    fn generate_posting(bank: &PostingGenerator, sequence: u32) -> TransactionBuffer {
        let mut buffer = TransactionBuffer::default();
        bank.write_posting(sequence, AttemptKind::First, &mut buffer);
        buffer
    }

    #[test]
    fn ledger_gives_the_predicted_results() {
        for accounts in
            ["bank_count = 1\naccount_count = 2", "bank_count = 3\naccount_count = 200003"]
        {
            let workload = parse_test_workload(&format!("{accounts}\noverdraft_ratio = 0.1"));
            let (mut batch, mut expected) = (BatchBuilder::default(), Vec::new());
            let mut operations = AccountLayout::new(&workload.traffic).build_openings();
            operations.extend([0, 1].map(build_interest_run));
            for operation in operations {
                let mut payload = Vec::new();
                operation.encode(&[], &mut payload);
                batch.push(Transaction {
                    client_id: ClientId::OPERATOR,
                    id: b"a",
                    payload: &payload,
                });
                expected.push(ResultCode::SUCCESS);
            }
            for bank_index in 0..workload.traffic.bank_count {
                let bank = PostingGenerator::new(&workload, bank_index);
                for sequence in 0..10_000 {
                    let TransactionBuffer { id, payload } = &generate_posting(&bank, sequence);
                    batch.push(Transaction { client_id: bank.get_client_id(), id, payload });
                    expected.push(bank.predict_result(sequence));
                }
            }
            let mut results = Vec::new();
            Ledger::default().apply_batch(Position(0), &batch.take_batch(), &mut results);
            assert!(results == expected, "{accounts}");
            let refused_count = results.iter().filter(|&&code| code != ResultCode::SUCCESS).count();
            assert!((90..110).contains(&(1000 * refused_count / results.len())), "{refused_count}");
        }
    }

    #[test]
    fn ids_are_unique_and_sizes_span_the_range() {
        for formats in
            ["id_format = 'uuid4'", "id_format = 'text35'\nmemo = 'text'", "id_format = 'sequence'"]
        {
            let workload = parse_test_workload(&format!("{formats}\npayload_bytes = [64, 70]"));
            let bank = PostingGenerator::new(&workload, 0);
            let postings: Vec<_> = (0..5000).map(|index| generate_posting(&bank, index)).collect();
            let ids: HashSet<_> = postings.iter().map(|posting| &posting.id).collect();
            assert_eq!(ids.len(), 5000, "{formats}");
            let sizes = postings.iter().map(|posting| posting.id.len() + posting.payload.len());
            assert_eq!(sizes.collect::<HashSet<_>>(), (64..=70).collect(), "{formats}");
        }
    }

    #[test]
    fn bytes_depend_only_on_seed_bank_and_sequence() {
        let workload = parse_test_workload("");
        let bank = PostingGenerator::new(&workload, 4);
        let original = generate_posting(&bank, 7);
        let mut repeat = generate_posting(&bank, 8);
        PostingGenerator::new(&workload, 4).write_posting(7, AttemptKind::Retry, &mut repeat);
        assert_eq!(repeat, original);
        bank.write_posting(7, AttemptKind::Conflict, &mut repeat);
        assert!(repeat.id == original.id && repeat.payload != original.payload);
        assert_ne!(generate_posting(&PostingGenerator::new(&workload, 5), 7).id, original.id);
        let other_seed = Workload { seed: 2, ..workload };
        assert_ne!(generate_posting(&PostingGenerator::new(&other_seed, 4), 7).id, original.id);
    }

    #[test]
    fn id_has_the_date_in_which_it_is_due() {
        let workload = Workload::from_toml(
            "seed = 1\nphases = [{ duration_s = 10, rate = 0, end_rate = 200 }]\n\
             traffic = { bank_count = 1, id_dates = { day_s = 2, kept_day_count = 1 } }",
        )
        .unwrap();
        let bank = PostingGenerator::new(&workload, 0);
        let arrivals = Arrivals::new(&workload.phases, 1.0, bank.open_arrival_stream());
        let dates = (0..).zip(arrivals).map(|(sequence, due_s)| {
            let date =
                lanecast_protocol::BusinessDate::split_id(&generate_posting(&bank, sequence).id).0;
            assert_eq!(date, Some(IdDates::get_date(due_s as u16 / 2)), "due_s={due_s}");
            date
        });
        assert_eq!(dates.max().flatten().unwrap().to_string(), "2000-01-05");
    }

    #[test]
    fn retries_follow_their_ratio_and_delay_range() {
        let workload = parse_test_workload("retry_ratio = 0.1\nretry_delay_ms = [10, 20]");
        let bank = PostingGenerator::new(&workload, 0);
        let delays: Vec<_> = (0..100_000).filter_map(|index| bank.plan_retry(index)).collect();
        assert!((9700..10_300).contains(&delays.len()), "{}", delays.len());
        assert!(delays.iter().all(|delay| (10_000..=20_000).contains(delay)));
        assert!((0..1000).all(|index| bank.plan_conflict(index).is_none()));
    }
}
