//! The binary form of an operation.
//!
//! A payload is a one-byte tag, the operation's fields in declaration order as fixed-width
//! little-endian integers, and a memo that extends to the end. A list of legs starts with a `u16`
//! count. Decoding checks only the layout; the ledger checks the values.

use lanecast_protocol::{ClientId, OperationLayout, PayloadSplit};

use crate::{AccountId, BusinessDate, Leg, Operation};

const OPEN_ACCOUNTS_TAG: u8 = 1;
const TRANSFER_TAG: u8 = 2;
const MULTI_TRANSFER_TAG: u8 = 3;
const SET_LIMIT_TAG: u8 = 4;
const INTEREST_RUN_TAG: u8 = 5;

/// Where the memo of each operation starts. A payload that does not decode has none.
pub const PAYLOAD_SPLIT: PayloadSplit = PayloadSplit(&[
    OperationLayout { tag: TRANSFER_TAG, fixed_bytes: 25, item_bytes: 0 },
    OperationLayout { tag: MULTI_TRANSFER_TAG, fixed_bytes: 3, item_bytes: 24 },
    OperationLayout { tag: OPEN_ACCOUNTS_TAG, fixed_bytes: 25, item_bytes: 0 },
    OperationLayout { tag: SET_LIMIT_TAG, fixed_bytes: 17, item_bytes: 0 },
    OperationLayout { tag: INTEREST_RUN_TAG, fixed_bytes: 15, item_bytes: 0 },
]);

/// The reason why bytes are not an operation, a balance query or a balance response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the input ends in a field of {field_bytes} bytes, with {remaining_bytes} bytes left")]
    Truncated { field_bytes: u8, remaining_bytes: u8 },
    #[error("unknown tag {0}")]
    UnknownTag(u8),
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

/// Returns the fields of `payload` if it is a single transfer: the fast path of `decode`.
#[inline]
pub(crate) fn decode_transfer(payload: &[u8]) -> Option<Leg> {
    FieldReader(payload.strip_prefix(&[TRANSFER_TAG])?).read_leg().ok()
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
        }
        output.extend_from_slice(memo);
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
            [tag] => return Err(DecodeError::UnknownTag(tag)),
        };
        Ok((operation, reader.0))
    }
}
