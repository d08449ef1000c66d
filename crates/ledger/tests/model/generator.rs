//! Random payloads that are mostly valid in a model's state, and that race for its holds.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::specification::{Leg, Model, OPERATOR};

/// The operator and three banks.
pub const CLIENT_COUNT: u32 = 4;
const ACCOUNT_COUNT: u64 = 40;
const CURRENCIES: [[u8; 3]; 3] = [[0; 3], *b"EUR", *b"USD"];

/// A client and a payload.
pub type Submission = (u32, Vec<u8>);

macro_rules! encode_fields {
    ($tag:expr $(, $field:expr)*) => {
        [&[$tag as u8][..] $(, &$field.to_le_bytes())*].concat()
    };
}

pub struct Generator {
    pub random: StdRng,
    /// The longest timeout of most holds.
    timeout_ms_max: u32,
    /// The share of amounts and limits near 2^63.
    extreme_ratio: f64,
    /// The later steps of an exchange, last first.
    planned: Vec<Submission>,
}

impl Generator {
    pub fn new(seed: u64, timeout_ms_max: u32) -> Generator {
        let extreme_ratio = if seed % 4 == 3 { 0.3 } else { 0.0 };
        let random = StdRng::seed_from_u64(seed);
        Generator { random, timeout_ms_max, extreme_ratio, planned: Vec::new() }
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).unwrap()
    }

    fn choose_amount(&mut self, maximum: u64) -> u64 {
        if self.random.random_bool(self.extreme_ratio) {
            self.choose_value(&[1 << 62, (1 << 63) - 1, (1 << 63) - 2])
        } else if self.random.random_bool(0.02) {
            self.choose_value(&[0, 1 << 63])
        } else {
            self.random.random_range(1..=maximum)
        }
    }

    fn choose_account(&mut self) -> u64 {
        self.random.random_range(0..=ACCOUNT_COUNT)
    }

    fn choose_leg(&mut self, model: &Model) -> Leg {
        let debit = self.choose_account();
        let currency = model.accounts.get(&debit).map(|account| account.currency);
        let peers = model.accounts.iter().filter(|(_, peer)| Some(peer.currency) == currency);
        let credit = match peers.choose(&mut self.random) {
            Some((&id, _)) if self.random.random_bool(0.95) => id,
            _ => self.choose_account(),
        };
        Leg { debit, credit, amount: self.choose_amount(20) }
    }

    fn choose_timeout(&mut self) -> u32 {
        match self.random.random_bool(0.02) {
            true => self.choose_value(&[0, u32::MAX]),
            false => self.random.random_range(1..=self.timeout_ms_max),
        }
    }

    pub fn generate_submission(&mut self, model: &Model) -> Submission {
        let (mut client, mut payload) = match self.random.random_range(0..100) {
            _ if !self.planned.is_empty() && self.random.random_bool(0.7) => {
                self.planned.pop().unwrap()
            }
            0..60 if model.accounts.len() < 25 => (OPERATOR, self.generate_opening()),
            0..40 => self.generate_payment(model),
            40..82 => self.generate_settlement(model),
            82..88 => self.plan_exchange(model),
            _ => (OPERATOR, self.generate_control(model)),
        };
        match self.random.random_range(0..100) {
            0..4 => client = self.random.random_range(0..CLIENT_COUNT),
            4 => payload.truncate(self.random.random_range(1..=payload.len())),
            // A larger count of accounts would only slow the model.
            5 if payload.len() > 1 && !matches!(payload[0], 1 | 11) => {
                let index = self.random.random_range(1..payload.len());
                payload[index] ^= self.choose_value(&[1, 4, 128]);
            }
            6..30 => payload.extend(b"memo"),
            _ => {}
        }
        (client, payload)
    }

    fn generate_opening(&mut self) -> Vec<u8> {
        let (first, count) = (self.choose_account(), self.choose_value(&[1u32, 1, 1, 2, 3, 0]));
        let (owner, limit) = (self.random.random_range(0..CLIENT_COUNT), self.choose_amount(100));
        match self.choose_value(&CURRENCIES) {
            [0, 0, 0] => encode_fields!(1, first, count, owner, limit),
            code => [encode_fields!(11, first, count, owner, limit), code.into()].concat(),
        }
    }

    /// Under rule version 3, `range` moves as holds end, so that some numbers are always unused.
    fn choose_hold_number(&mut self, model: &Model, range: std::ops::Range<u64>) -> u64 {
        self.random.random_range(range) + model.ended_holds.len() as u64 / 2
    }

    fn generate_payment(&mut self, model: &Model) -> Submission {
        let Leg { debit, credit, amount } = self.choose_leg(model);
        let payload = match self.random.random_range(0..10) {
            0..2 => encode_fields!(2, debit, credit, amount),
            2 => {
                let (count, next) = (self.random.random_range(0..3u16), self.choose_leg(model));
                encode_fields!(3, count, debit, credit, amount, debit, next.credit, next.amount)
            }
            _ => {
                let (number, timeout_ms) =
                    (self.choose_hold_number(model, 0..6), self.choose_timeout());
                encode_fields!(6, debit, credit, amount, number, timeout_ms)
            }
        };
        (find_owner(model, debit), payload)
    }

    fn generate_settlement(&mut self, model: &Model) -> Submission {
        let Some((&(_, number), hold)) = model.holds.iter().choose(&mut self.random) else {
            return self.generate_payment(model);
        };
        let Leg { debit, credit, amount } = hold.leg;
        let owners = [debit, credit].map(|account| find_owner(model, account));
        let client = self.choose_value(&[owners[0], owners[1], owners[0], owners[1], OPERATOR]);
        let amount = self.choose_value(&[amount, amount, amount / 2, amount + 1]);
        let submissions = [
            (client, encode_fields!(7, debit, credit, amount, number)),
            (client, encode_fields!(8, debit, credit, number)),
            (OPERATOR, encode_fields!(254, debit, credit, number)),
        ];
        // A second settlement races with the first.
        if self.planned.is_empty() && self.random.random_bool(0.3) {
            self.planned.push(submissions.choose(&mut self.random).unwrap().clone());
        }
        submissions[self.choose_value(&[0, 0, 1, 2])].clone()
    }

    fn plan_exchange(&mut self, model: &Model) -> Submission {
        let (first, mut second) = (self.choose_leg(model), self.choose_leg(model));
        let owners = [first.debit, first.credit].map(|account| find_owner(model, account));
        for _ in 0..100 {
            if [second.credit, second.debit].map(|account| find_owner(model, account)) != owners {
                second = self.choose_leg(model);
            }
        }
        let number = self.choose_hold_number(model, 4..9);
        let Leg { debit, credit, amount } = first;
        let post = encode_fields!(10, number, debit, credit, amount);
        let post =
            [post, encode_fields!(0, second.debit, second.credit, second.amount).split_off(1)];
        let poster = self.choose_value(&owners);
        let [earlier, later] = [(first, second), (second, first)].map(|(leg, other)| {
            let (Leg { debit, credit, amount }, timeout_ms) = (leg, self.choose_timeout());
            let expected = other.amount.wrapping_add(self.random.random_bool(0.05).into());
            let payload = encode_fields!(
                9,
                debit,
                credit,
                amount,
                number,
                timeout_ms,
                other.credit,
                expected
            );
            (find_owner(model, debit), payload)
        });
        self.planned = vec![(poster, post.concat()), later];
        earlier
    }

    fn generate_control(&mut self, model: &Model) -> Vec<u8> {
        let (account, frozen) =
            (self.choose_account(), self.choose_value(&[0u8, 0, 0, 0, 0, 1, 2, 3]));
        match self.random.random_range(0..40) {
            0..8 => encode_fields!(13, account, frozen),
            8..11 => {
                let frozen = if self.random.random_bool(0.5) { frozen } else { 0 };
                encode_fields!(14, self.random.random_range(0..=CLIENT_COUNT), frozen)
            }
            11..21 => {
                let Leg { debit, credit, amount } = self.choose_leg(model);
                let length = self.choose_value(&[1u16, 5, 5, 5, 256, 257, 0]);
                let reason = vec![b'x'; length.into()];
                [encode_fields!(15, length, debit, credit, amount), reason].concat()
            }
            21 => encode_fields!(16, account),
            22 => vec![self.choose_value(&[17, 17, 0, 18, 253])],
            23..30 => encode_fields!(4, account, self.choose_amount(100)),
            30..32 => self.generate_opening(),
            _ => self.generate_interest_run(model),
        }
    }

    fn generate_interest_run(&mut self, model: &Model) -> Vec<u8> {
        let rates = [0i32, 10_000_000, 50_000_000, -250_000_000, 500_000_000, 1_000_000_001];
        let (rate, debit_rate) = (self.choose_value(&rates), self.choose_value(&rates));
        let currency = self.choose_value(&CURRENCIES);
        let accounts = model.accounts.iter().filter(|(_, account)| account.owner == OPERATOR);
        let funding = accounts.choose(&mut self.random).map_or(0, |(&id, _)| id);
        let today = (model.time_ms / 86_400_000) as u16;
        let last_date = model.business_dates.get(&currency).map_or(today - 20, |&date| date);
        let date = self.choose_value(&[last_date, last_date + 1, last_date + 1, today + 32]);
        match self.random.random_bool(0.3) {
            true => encode_fields!(5, rate, date, funding),
            false => {
                [encode_fields!(12, rate, date, funding, debit_rate), currency.into()].concat()
            }
        }
    }
}

fn find_owner(model: &Model, account: u64) -> u32 {
    model.accounts.get(&account).map_or(1, |account| account.owner)
}
