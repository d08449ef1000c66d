//! The binary form of an operation.
//!
//! A payload is a one-byte tag, the operation's fields in declaration order as fixed-width
//! little-endian integers, and a memo that extends to the end. A list of legs starts with a `u16`
//! count. The size of a reason is a `u16` after the tag. Decoding checks only that each field is a value
//! of its type; the ledger checks the rest.

use lanecast_protocol::{ClientId, OperationLayout, PayloadSplit, TIMER_PAYLOAD_TAG};

use crate::{AccountId, BusinessDate, Currency, Frozen, HoldId, Leg, Operation};

const OPEN_ACCOUNTS_TAG: u8 = 1;
const TRANSFER_TAG: u8 = 2;
const MULTI_TRANSFER_TAG: u8 = 3;
const SET_LIMIT_TAG: u8 = 4;
const INTEREST_RUN_TAG: u8 = 5;
const RESERVE_TAG: u8 = 6;
const POST_TAG: u8 = 7;
const VOID_TAG: u8 = 8;
const RESERVE_EXCHANGE_TAG: u8 = 9;
const POST_EXCHANGE_TAG: u8 = 10;
const OPEN_CURRENCY_ACCOUNTS_TAG: u8 = 11;
const CURRENCY_INTEREST_RUN_TAG: u8 = 12;
const FREEZE_ACCOUNT_TAG: u8 = 13;
const FREEZE_BANK_TAG: u8 = 14;
const MOVE_BALANCE_TAG: u8 = 15;
const CLOSE_ACCOUNT_TAG: u8 = 16;
const CANCEL_TAG: u8 = 17;
const EXPIRE_TAG: u8 = TIMER_PAYLOAD_TAG;

/// Where the memo of each operation starts. A payload that is truncated or has an unknown tag has none.
pub const PAYLOAD_SPLIT: PayloadSplit = PayloadSplit(&[
    OperationLayout { tag: TRANSFER_TAG, fixed_bytes: 25, item_bytes: 0 },
    OperationLayout { tag: MULTI_TRANSFER_TAG, fixed_bytes: 3, item_bytes: 24 },
    OperationLayout { tag: OPEN_ACCOUNTS_TAG, fixed_bytes: 25, item_bytes: 0 },
    OperationLayout { tag: SET_LIMIT_TAG, fixed_bytes: 17, item_bytes: 0 },
    OperationLayout { tag: INTEREST_RUN_TAG, fixed_bytes: 15, item_bytes: 0 },
    OperationLayout { tag: RESERVE_TAG, fixed_bytes: 37, item_bytes: 0 },
    OperationLayout { tag: POST_TAG, fixed_bytes: 33, item_bytes: 0 },
    OperationLayout { tag: VOID_TAG, fixed_bytes: 25, item_bytes: 0 },
    OperationLayout { tag: RESERVE_EXCHANGE_TAG, fixed_bytes: 53, item_bytes: 0 },
    OperationLayout { tag: POST_EXCHANGE_TAG, fixed_bytes: 57, item_bytes: 0 },
    OperationLayout { tag: OPEN_CURRENCY_ACCOUNTS_TAG, fixed_bytes: 28, item_bytes: 0 },
    OperationLayout { tag: CURRENCY_INTEREST_RUN_TAG, fixed_bytes: 22, item_bytes: 0 },
    OperationLayout { tag: FREEZE_ACCOUNT_TAG, fixed_bytes: 10, item_bytes: 0 },
    OperationLayout { tag: FREEZE_BANK_TAG, fixed_bytes: 6, item_bytes: 0 },
    OperationLayout { tag: MOVE_BALANCE_TAG, fixed_bytes: 27, item_bytes: 1 },
    OperationLayout { tag: CLOSE_ACCOUNT_TAG, fixed_bytes: 9, item_bytes: 0 },
    OperationLayout { tag: CANCEL_TAG, fixed_bytes: 1, item_bytes: 0 },
    OperationLayout { tag: EXPIRE_TAG, fixed_bytes: 25, item_bytes: 0 },
]);

/// The reason why bytes are not an operation, a balance query or a balance response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the input ends in a field of {field_bytes} bytes, with {remaining_bytes} bytes left")]
    Truncated { field_bytes: u8, remaining_bytes: u8 },
    #[error("unknown tag {0}")]
    UnknownTag(u8),
    #[error("the field {0} is truncated or invalid")]
    InvalidField(&'static str),
}

/// Reads fixed-width fields from the front of a byte slice.
pub(crate) struct FieldReader<'a>(pub &'a [u8]);

impl FieldReader<'_> {
    #[inline]
    pub fn read_bytes<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (field, rest) = self.0.split_first_chunk().ok_or(DecodeError::Truncated {
            field_bytes: N as u8,
            remaining_bytes: self.0.len() as u8,
        })?;
        self.0 = rest;
        Ok(*field)
    }

    #[inline]
    pub fn read_u64(&mut self) -> Result<u64, DecodeError> {
        self.read_bytes().map(u64::from_le_bytes)
    }

    #[inline]
    pub fn read_account_id(&mut self) -> Result<AccountId, DecodeError> {
        self.read_u64().map(AccountId)
    }

    pub fn read_client_id(&mut self) -> Result<ClientId, DecodeError> {
        self.read_bytes().map(u32::from_le_bytes).map(ClientId)
    }

    pub fn read_currency(&mut self) -> Result<Currency, DecodeError> {
        Currency::from_bytes(self.read_bytes()?).ok_or(DecodeError::InvalidField("currency"))
    }

    pub fn read_frozen(&mut self) -> Result<Frozen, DecodeError> {
        let [index] = self.read_bytes()?;
        Frozen::ALL.get(usize::from(index)).copied().ok_or(DecodeError::InvalidField("frozen"))
    }

    #[inline]
    fn read_hold_id(&mut self) -> Result<HoldId, DecodeError> {
        self.read_u64().map(HoldId)
    }

    #[inline]
    fn read_leg(&mut self) -> Result<Leg, DecodeError> {
        Ok(Leg {
            debit: self.read_account_id()?,
            credit: self.read_account_id()?,
            amount: self.read_u64()?,
        })
    }
}

#[inline]
fn write_leg(leg: Leg, output: &mut Vec<u8>) {
    output.extend([leg.debit.0, leg.credit.0, leg.amount].map(u64::to_le_bytes).as_flattened());
}

fn write_words<const N: usize>(tag: u8, words: [u64; N], output: &mut Vec<u8>) {
    output.push(tag);
    output.extend(words.map(u64::to_le_bytes).as_flattened());
}

/// Returns the fields of `payload` if it is a `Reserve`, which has a timeout, or a `Post`: a fast path of `decode`.
#[inline(always)]
pub(crate) fn decode_hold_operation(payload: &[u8]) -> Option<(Leg, HoldId, Option<u32>)> {
    let [tag @ (RESERVE_TAG | POST_TAG), fields @ ..] = payload else { return None };
    let ([.., id], rest) = split_words::<4>(fields)?;
    let timeout_ms =
        if *tag == RESERVE_TAG { Some(u32::from_le_bytes(*rest.first_chunk()?)) } else { None };
    Some((decode_leg(fields)?, HoldId(id), timeout_ms))
}

/// Reads `N` words after one length check. The errors of `FieldReader` cost 15 instructions per field.
#[inline(always)]
fn split_words<const N: usize>(fields: &[u8]) -> Option<([u64; N], &[u8])> {
    let (bytes, rest) = fields.split_at_checked(8 * N)?;
    let mut words = [0; N];
    for (word, chunk) in words.iter_mut().zip(bytes.as_chunks().0) {
        *word = u64::from_le_bytes(*chunk);
    }
    Some((words, rest))
}

#[inline(always)]
fn decode_leg(fields: &[u8]) -> Option<Leg> {
    let ([debit, credit, amount], _) = split_words(fields)?;
    Some(Leg { debit: AccountId(debit), credit: AccountId(credit), amount })
}

/// Returns the fields of `payload` if it is a single transfer: the fast path of `decode`.
#[inline]
pub(crate) fn decode_transfer(payload: &[u8]) -> Option<Leg> {
    decode_leg(payload.strip_prefix(&[TRANSFER_TAG])?)
}

impl Operation {
    /// The size of an encoded [`Operation::Transfer`] without its memo.
    pub const TRANSFER_BYTES: usize = 25;

    /// Appends the payload that consists of this operation and `memo` to `output`.
    #[inline]
    pub fn encode(&self, memo: &[u8], output: &mut Vec<u8>) {
        match *self {
            Operation::OpenAccounts { first, count, owner, overdraft_limit } => {
                output.push(OPEN_ACCOUNTS_TAG);
                output.extend(first.0.to_le_bytes());
                output.extend(count.to_le_bytes());
                output.extend(owner.0.to_le_bytes());
                output.extend(overdraft_limit.to_le_bytes());
            }
            Operation::Transfer { debit, credit, amount } => {
                output.push(TRANSFER_TAG);
                write_leg(Leg { debit, credit, amount }, output);
            }
            Operation::MultiTransfer { ref legs } => {
                output.push(MULTI_TRANSFER_TAG);
                // A saturated count exceeds `LEG_COUNT_MAX`, so no prefix of `legs` is posted.
                output.extend(u16::try_from(legs.len()).unwrap_or(u16::MAX).to_le_bytes());
                legs.iter().for_each(|&leg| write_leg(leg, output));
            }
            Operation::SetLimit { account, overdraft_limit } => {
                output.push(SET_LIMIT_TAG);
                output.extend(account.0.to_le_bytes());
                output.extend(overdraft_limit.to_le_bytes());
            }
            Operation::InterestRun { rate_ppb, business_date, funding_account } => {
                output.push(INTEREST_RUN_TAG);
                output.extend(rate_ppb.to_le_bytes());
                output.extend(business_date.0.to_le_bytes());
                output.extend(funding_account.0.to_le_bytes());
            }
            _ => self.encode_second_version(output),
        }
        output.extend_from_slice(memo);
    }

    /// Appends an operation that rule version 2 has added.
    fn encode_second_version(&self, output: &mut Vec<u8>) {
        // An operation that extends an earlier one starts with that one's fields.
        let mut write_base = |tag, base: Operation| {
            let tag_index = output.len();
            base.encode(&[], output);
            output[tag_index] = tag;
        };
        match *self {
            Operation::Reserve { debit, credit, amount, hold, timeout_ms } => {
                write_words(RESERVE_TAG, [debit.0, credit.0, amount, hold.0], output);
                output.extend(timeout_ms.to_le_bytes());
            }
            Operation::Post { debit, credit, amount, hold } => {
                write_words(POST_TAG, [debit.0, credit.0, amount, hold.0], output);
            }
            Operation::Void { debit, credit, hold } => {
                write_words(VOID_TAG, [debit.0, credit.0, hold.0], output);
            }
            Operation::Expire { debit, credit, hold } => {
                write_words(EXPIRE_TAG, [debit.0, credit.0, hold.0], output);
            }
            Operation::ReserveExchange {
                debit,
                credit,
                amount,
                hold,
                timeout_ms,
                counter_account,
                counter_amount,
            } => {
                let base = Operation::Reserve { debit, credit, amount, hold, timeout_ms };
                write_base(RESERVE_EXCHANGE_TAG, base);
                output.extend([counter_account.0, counter_amount].map(u64::to_le_bytes).concat());
            }
            Operation::PostExchange { hold, legs } => {
                write_words(POST_EXCHANGE_TAG, [hold.0], output);
                legs.into_iter().for_each(|leg| write_leg(leg, output));
            }
            Operation::OpenCurrencyAccounts { first, count, owner, overdraft_limit, currency } => {
                let base = Operation::OpenAccounts { first, count, owner, overdraft_limit };
                write_base(OPEN_CURRENCY_ACCOUNTS_TAG, base);
                output.extend(currency.to_bytes());
            }
            Operation::CurrencyInterestRun {
                rate_ppb,
                business_date,
                funding_account,
                debit_rate_ppb,
                currency,
            } => {
                let base = Operation::InterestRun { rate_ppb, business_date, funding_account };
                write_base(CURRENCY_INTEREST_RUN_TAG, base);
                output.extend(debit_rate_ppb.to_le_bytes());
                output.extend(currency.to_bytes());
            }
            Operation::FreezeAccount { account, frozen } => {
                write_words(FREEZE_ACCOUNT_TAG, [account.0], output);
                output.push(frozen as u8);
            }
            Operation::FreezeBank { owner, frozen } => {
                output.push(FREEZE_BANK_TAG);
                output.extend(owner.0.to_le_bytes());
                output.push(frozen as u8);
            }
            Operation::MoveBalance { debit, credit, amount, ref reason } => {
                output.push(MOVE_BALANCE_TAG);
                // A saturated size exceeds `REASON_BYTES_MAX`.
                output.extend(u16::try_from(reason.len()).unwrap_or(u16::MAX).to_le_bytes());
                write_leg(Leg { debit, credit, amount }, output);
                output.extend(reason.as_bytes());
            }
            Operation::CloseAccount { account } => {
                write_words(CLOSE_ACCOUNT_TAG, [account.0], output);
            }
            Operation::Cancel {} => output.push(CANCEL_TAG),
            Operation::OpenAccounts { .. }
            | Operation::Transfer { .. }
            | Operation::MultiTransfer { .. }
            | Operation::SetLimit { .. }
            | Operation::InterestRun { .. } => unreachable!("`encode` writes {self:?}"),
        }
    }

    /// Splits `payload` into its operation and its memo.
    pub fn decode(payload: &[u8]) -> Result<(Operation, &[u8]), DecodeError> {
        Operation::decode_with_buffer(payload, &mut Vec::new())
    }

    /// Like `decode`, but a multi-leg transfer takes over the allocation of `leg_buffer`.
    pub(crate) fn decode_with_buffer<'a>(
        payload: &'a [u8],
        leg_buffer: &mut Vec<Leg>,
    ) -> Result<(Operation, &'a [u8]), DecodeError> {
        let mut reader = FieldReader(payload);
        let operation = match reader.read_bytes()? {
            [OPEN_ACCOUNTS_TAG] => Operation::OpenAccounts {
                first: reader.read_account_id()?,
                count: u32::from_le_bytes(reader.read_bytes()?),
                owner: reader.read_client_id()?,
                overdraft_limit: reader.read_u64()?,
            },
            [TRANSFER_TAG] => {
                let Leg { debit, credit, amount } = reader.read_leg()?;
                Operation::Transfer { debit, credit, amount }
            }
            [MULTI_TRANSFER_TAG] => {
                leg_buffer.clear();
                for _ in 0..u16::from_le_bytes(reader.read_bytes()?) {
                    leg_buffer.push(reader.read_leg()?);
                }
                Operation::MultiTransfer { legs: std::mem::take(leg_buffer) }
            }
            [SET_LIMIT_TAG] => Operation::SetLimit {
                account: reader.read_account_id()?,
                overdraft_limit: reader.read_u64()?,
            },
            [INTEREST_RUN_TAG] => Operation::InterestRun {
                rate_ppb: i32::from_le_bytes(reader.read_bytes()?),
                business_date: BusinessDate(u16::from_le_bytes(reader.read_bytes()?)),
                funding_account: reader.read_account_id()?,
            },
            [tag] => Operation::decode_second_version(tag, &mut reader)?,
        };
        Ok((operation, reader.0))
    }

    /// Reads the fields of an operation that rule version 2 has added.
    fn decode_second_version(
        tag: u8,
        reader: &mut FieldReader<'_>,
    ) -> Result<Operation, DecodeError> {
        Ok(match tag {
            RESERVE_TAG => Operation::Reserve {
                debit: reader.read_account_id()?,
                credit: reader.read_account_id()?,
                amount: reader.read_u64()?,
                hold: reader.read_hold_id()?,
                timeout_ms: u32::from_le_bytes(reader.read_bytes()?),
            },
            POST_TAG => {
                let Leg { debit, credit, amount } = reader.read_leg()?;
                Operation::Post { debit, credit, amount, hold: reader.read_hold_id()? }
            }
            VOID_TAG => Operation::Void {
                debit: reader.read_account_id()?,
                credit: reader.read_account_id()?,
                hold: reader.read_hold_id()?,
            },
            EXPIRE_TAG => Operation::Expire {
                debit: reader.read_account_id()?,
                credit: reader.read_account_id()?,
                hold: reader.read_hold_id()?,
            },
            RESERVE_EXCHANGE_TAG => Operation::ReserveExchange {
                debit: reader.read_account_id()?,
                credit: reader.read_account_id()?,
                amount: reader.read_u64()?,
                hold: reader.read_hold_id()?,
                timeout_ms: u32::from_le_bytes(reader.read_bytes()?),
                counter_account: reader.read_account_id()?,
                counter_amount: reader.read_u64()?,
            },
            POST_EXCHANGE_TAG => Operation::PostExchange {
                hold: reader.read_hold_id()?,
                legs: [reader.read_leg()?, reader.read_leg()?],
            },
            OPEN_CURRENCY_ACCOUNTS_TAG => Operation::OpenCurrencyAccounts {
                first: reader.read_account_id()?,
                count: u32::from_le_bytes(reader.read_bytes()?),
                owner: reader.read_client_id()?,
                overdraft_limit: reader.read_u64()?,
                // Without one, a text form could not tell this operation from `OpenAccounts`.
                currency: Some(reader.read_currency()?)
                    .filter(|&currency| currency != Currency::NONE)
                    .ok_or(DecodeError::InvalidField("currency"))?,
            },
            CURRENCY_INTEREST_RUN_TAG => Operation::CurrencyInterestRun {
                rate_ppb: i32::from_le_bytes(reader.read_bytes()?),
                business_date: BusinessDate(u16::from_le_bytes(reader.read_bytes()?)),
                funding_account: reader.read_account_id()?,
                debit_rate_ppb: i32::from_le_bytes(reader.read_bytes()?),
                currency: reader.read_currency()?,
            },
            FREEZE_ACCOUNT_TAG => Operation::FreezeAccount {
                account: reader.read_account_id()?,
                frozen: reader.read_frozen()?,
            },
            FREEZE_BANK_TAG => Operation::FreezeBank {
                owner: reader.read_client_id()?,
                frozen: reader.read_frozen()?,
            },
            MOVE_BALANCE_TAG => {
                let reason_bytes = usize::from(u16::from_le_bytes(reader.read_bytes()?));
                let Leg { debit, credit, amount } = reader.read_leg()?;
                let bytes = reader.0.split_off(..reason_bytes);
                let reason = bytes.and_then(|bytes| str::from_utf8(bytes).ok());
                let reason = reason.ok_or(DecodeError::InvalidField("reason"))?.to_owned();
                Operation::MoveBalance { debit, credit, amount, reason }
            }
            CLOSE_ACCOUNT_TAG => Operation::CloseAccount { account: reader.read_account_id()? },
            CANCEL_TAG => Operation::Cancel {},
            _ => return Err(DecodeError::UnknownTag(tag)),
        })
    }
}
