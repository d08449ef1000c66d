//! Turns the text of a posting's fields, from any format, into an ID and a payload.

use std::borrow::Cow;
use std::str::FromStr;

use lanecast_ledger::{AccountId, Currency, Frozen, HoldId, Leg, Operation};
use lanecast_protocol::limits::TRANSACTION_ID_BYTES_MAX;
use lanecast_protocol::{BusinessDate, ClientId, CommitTime, Refusal, RuleVersion};
use serde_json::value::RawValue;

use crate::field::Field;
use crate::json_input::{describe_json_error, read_json_fields};
use crate::text::quote_excerpt;
use crate::{MajorUnits, ReadOptions};

pub(crate) const OPERATION_NAMES: [&str; 16] = [
    "transfer",
    "multi_transfer",
    "reserve",
    "post",
    "void",
    "expire",
    "reserve_exchange",
    "post_exchange",
    "cancel",
    "open_accounts",
    "set_limit",
    "interest_run",
    "freeze_account",
    "freeze_bank",
    "move_balance",
    "close_account",
];

/// A transaction within the size limits, ready to be submitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posting {
    pub id: Vec<u8>,
    pub payload: Vec<u8>,
}

/// The reason why a text is not a posting.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct InvalidPosting {
    /// `None` if the text has no readable ID.
    pub id: Option<Vec<u8>>,
    /// The field that `message` is about, if there is one.
    pub field: Option<&'static str>,
    pub message: String,
}

impl From<String> for InvalidPosting {
    fn from(message: String) -> InvalidPosting {
        InvalidPosting { id: None, field: None, message }
    }
}

impl Posting {
    /// Encodes `operation` and `memo`, and checks the size limits.
    pub fn new(id: Vec<u8>, operation: &Operation, memo: &[u8]) -> Result<Posting, InvalidPosting> {
        let mut payload = Vec::with_capacity(Operation::TRANSFER_BYTES + memo.len());
        operation.encode(memo, &mut payload);
        Posting::from_payload(id, payload)
    }

    fn from_payload(id: Vec<u8>, payload: Vec<u8>) -> Result<Posting, InvalidPosting> {
        let Err(refusal) = Refusal::check_sizes(&id, &payload) else {
            return Ok(Posting { id, payload });
        };
        let (id_bytes, payload_bytes) = (count_id_bytes(&id), payload.len());
        let message = format!("{refusal} (id_bytes={id_bytes}, payload_bytes={payload_bytes})");
        let field = if refusal == Refusal::InvalidId { Field::TransactionId } else { Field::Memo };
        Err(field.build_error(message).with_id(id))
    }
}

impl InvalidPosting {
    /// Leaves out an oversized `id`, so that an error's size does not depend on the input.
    fn with_id(self, id: Vec<u8>) -> InvalidPosting {
        InvalidPosting {
            id: (count_id_bytes(&id) <= TRANSACTION_ID_BYTES_MAX).then_some(id),
            ..self
        }
    }
}

fn count_id_bytes(id: &[u8]) -> usize {
    BusinessDate::split_id(id).1.len()
}

/// Returns the ID for the fields `transaction_id`, `transaction_id_encoding` and `transaction_id_date`, and
/// checks its size.
pub fn parse_id(
    text: &str,
    encoding: Option<&str>,
    date: Option<BusinessDate>,
) -> Result<Vec<u8>, InvalidPosting> {
    let mut fields = Fields { default_id_date: date, ..Fields::default() };
    fields.set_text(Field::TransactionId, text.into());
    fields.texts[Field::TransactionIdEncoding as usize] = encoding.map(Cow::Borrowed);
    fields.into_id()
}

/// The text of each field that is present. A field is removed when it is used.
#[derive(Default)]
pub(crate) struct Fields<'a> {
    texts: [Option<Cow<'a, str>>; Field::NAMES.len()],
    /// Whether a JSON number above 2^53 - 1 is an error.
    pub requires_safe_numbers: bool,
    /// Whether an operation ignores an unused `currency` or `reason`, and one of rule version 1 all fields
    /// of version 2, as it does unknown ones.
    pub ignores_unknown_fields: bool,
    major_units: Option<MajorUnits>,
    /// The date of the ID, if the field `transaction_id_date` is absent.
    default_id_date: Option<BusinessDate>,
    pub is_for_cancellation: bool,
    now: Option<CommitTime>,
    /// The CSV cell of the ID, if trimming has changed it.
    pub padded_id: Option<&'a str>,
    /// The `payload_hex` of an export's row, which applies if the row has no operation.
    pub payload_digits: Option<&'a str>,
    pub is_control_record: bool,
}

impl<'a> Fields<'a> {
    pub fn with_options(options: &ReadOptions) -> Fields<'a> {
        let ReadOptions { major_units, default_id_date, is_for_cancellation, now, .. } = *options;
        Fields { major_units, default_id_date, is_for_cancellation, now, ..Fields::default() }
    }

    pub fn set_text(&mut self, field: Field, text: Cow<'a, str>) {
        self.texts[field as usize] = Some(text);
    }

    pub fn get_text(&self, field: Field) -> Option<&str> {
        self.texts[field as usize].as_deref()
    }

    /// Adds the ID of these fields to `error`, if it is readable.
    pub fn attach_id(mut self, error: InvalidPosting) -> InvalidPosting {
        match self.take_id() {
            Ok(id) => error.with_id(id),
            Err(_) => error,
        }
    }

    pub fn into_posting(mut self) -> Result<Posting, InvalidPosting> {
        let id = self.take_id()?;
        let date_and_time = BusinessDate::split_id(&id).0.zip(self.now);
        if date_and_time.is_some_and(|(date, now)| date.is_too_far_after(now)) {
            let message = Refusal::DateTooFar.to_string();
            return Err(Field::TransactionIdDate.build_error(message).with_id(id));
        }
        if let Some(digits) = self.payload_digits
            && self.texts.iter().all(Option::is_none)
        {
            return match hex::decode(digits) {
                Ok(payload) => Posting::from_payload(id, payload),
                Err(error) => {
                    let message = format!("payload_hex is not hexadecimal: {error}");
                    Err(InvalidPosting::from(message).with_id(id))
                }
            };
        }
        let memo = self.texts[Field::Memo as usize].take().unwrap_or_default();
        let memo = self.decode_bytes(Field::Memo, memo, Field::MemoEncoding);
        match memo.and_then(|memo| Ok((self.take_operation()?, memo))) {
            Ok((operation, memo)) => Posting::new(id, &operation, &memo),
            Err(error) => Err(error.with_id(id)),
        }
    }

    pub fn into_id(mut self) -> Result<Vec<u8>, InvalidPosting> {
        let id = self.take_id()?;
        let Err(refusal) = Refusal::check_sizes(&id, &[]) else { return Ok(id) };
        let message = format!("{refusal} (id_bytes={})", count_id_bytes(&id));
        Err(Field::TransactionId.build_error(message).with_id(id))
    }

    fn take_id(&mut self) -> Result<Vec<u8>, InvalidPosting> {
        let text = self.take_text(Field::TransactionId)?;
        let id = self.decode_bytes(Field::TransactionId, text, Field::TransactionIdEncoding)?;
        let date = match self.texts[Field::TransactionIdDate as usize] {
            Some(_) => Some(self.take_date(Field::TransactionIdDate)?),
            None => self.default_id_date,
        };
        Ok(match date {
            Some(date) => date.scope_id(&id),
            None => id.into(),
        })
    }

    fn take_date(&mut self, field: Field) -> Result<BusinessDate, InvalidPosting> {
        let text = self.take_text(field)?;
        text.parse().map_err(|_| {
            let text = quote_excerpt(&text);
            field.build_error(format!(
                "{field} {text} is not YYYY-MM-DD from 1970-01-01 to 2149-06-06"
            ))
        })
    }

    fn take_operation(&mut self) -> Result<Operation, InvalidPosting> {
        let name = self.take_text(Field::Operation)?;
        let operation = match &*name {
            "transfer" => {
                let Leg { debit, credit, amount } = self.take_leg()?;
                Operation::Transfer { debit, credit, amount }
            }
            "multi_transfer" => Operation::MultiTransfer { legs: self.take_legs()? },
            "reserve" | "reserve_exchange" => self.take_reservation(name != "reserve")?,
            "post" => {
                let Leg { debit, credit, amount } = self.take_leg()?;
                Operation::Post { debit, credit, amount, hold: self.take_hold()? }
            }
            "post_exchange" => Operation::PostExchange {
                hold: self.take_hold()?,
                legs: self.take_legs()?.try_into().map_err(|legs: Vec<_>| {
                    Field::Legs.build_error(format!("legs has {} elements; expected 2", legs.len()))
                })?,
            },
            "void" | "expire" => {
                let debit = AccountId(self.take_integer(Field::Debit)?);
                let (credit, hold) =
                    (AccountId(self.take_integer(Field::Credit)?), self.take_hold()?);
                match &*name {
                    "void" => Operation::Void { debit, credit, hold },
                    _ => Operation::Expire { debit, credit, hold },
                }
            }
            "cancel" => Operation::Cancel {},
            "freeze_account" => Operation::FreezeAccount {
                account: AccountId(self.take_integer(Field::Account)?),
                frozen: self.take_frozen()?,
            },
            "freeze_bank" => Operation::FreezeBank {
                owner: ClientId(self.take_integer(Field::Owner)?),
                frozen: self.take_frozen()?,
            },
            "move_balance" => self.take_balance_move()?,
            "close_account" => {
                Operation::CloseAccount { account: AccountId(self.take_integer(Field::Account)?) }
            }
            "open_accounts" => self.take_opening()?,
            "set_limit" => Operation::SetLimit {
                account: AccountId(self.take_integer(Field::Account)?),
                overdraft_limit: self.take_amount(Field::OverdraftLimit)?,
            },
            "interest_run" => self.take_interest_run()?,
            _ => {
                return Err(Field::Operation.build_error(format!(
                    "unknown operation {}; expected {}",
                    quote_excerpt(&name),
                    OPERATION_NAMES.join(", ")
                )));
            }
        };
        if self.ignores_unknown_fields {
            let is_of_first_version = operation.get_rule_version() == RuleVersion::FIRST;
            let fields = Field::ALL.iter().filter(|field| {
                matches!(field, Field::Currency | Field::Reason)
                    || (is_of_first_version && field.is_of_second_version())
            });
            fields.for_each(|&field| self.texts[field as usize] = None);
        }
        self.require_all_used(&name)?;
        Ok(operation)
    }

    fn take_reservation(&mut self, is_exchange: bool) -> Result<Operation, InvalidPosting> {
        let Leg { debit, credit, amount } = self.take_leg()?;
        let (hold, timeout_ms) = (self.take_hold()?, self.take_integer(Field::TimeoutMs)?);
        if !is_exchange {
            return Ok(Operation::Reserve { debit, credit, amount, hold, timeout_ms });
        }
        Ok(Operation::ReserveExchange {
            debit,
            credit,
            amount,
            hold,
            timeout_ms,
            counter_account: AccountId(self.take_integer(Field::CounterAccount)?),
            counter_amount: self.take_amount(Field::CounterAmount)?,
        })
    }

    fn take_opening(&mut self) -> Result<Operation, InvalidPosting> {
        let first = AccountId(self.take_integer(Field::First)?);
        let (count, owner) =
            (self.take_integer(Field::Count)?, ClientId(self.take_integer(Field::Owner)?));
        let overdraft_limit = self.take_amount(Field::OverdraftLimit)?;
        Ok(match self.take_currency()? {
            Currency::NONE => Operation::OpenAccounts { first, count, owner, overdraft_limit },
            currency => {
                Operation::OpenCurrencyAccounts { first, count, owner, overdraft_limit, currency }
            }
        })
    }

    fn take_balance_move(&mut self) -> Result<Operation, InvalidPosting> {
        let (Leg { debit, credit, amount }, text) =
            (self.take_leg()?, self.take_text(Field::Reason)?);
        let bytes = self.decode_bytes(Field::Reason, text, Field::ReasonEncoding)?;
        let reason = String::from_utf8(bytes.into())
            .map_err(|_| Field::Reason.build_error("reason is not UTF-8".to_owned()))?;
        Ok(Operation::MoveBalance { debit, credit, amount, reason })
    }

    fn take_hold(&mut self) -> Result<HoldId, InvalidPosting> {
        self.take_integer(Field::Hold).map(HoldId)
    }

    fn take_currency(&mut self) -> Result<Currency, InvalidPosting> {
        let Some(text) = self.texts[Field::Currency as usize].take() else {
            return Ok(Currency::NONE);
        };
        text.to_ascii_uppercase().parse().map_err(|_| {
            let text = quote_excerpt(&text);
            Field::Currency.build_error(format!("currency {text} is not three letters, like EUR"))
        })
    }

    fn take_frozen(&mut self) -> Result<Frozen, InvalidPosting> {
        let text = self.take_text(Field::Frozen)?;
        let is_match = |frozen: &Frozen| frozen.get_name().eq_ignore_ascii_case(&text);
        Frozen::ALL.into_iter().find(is_match).ok_or_else(|| {
            let text = quote_excerpt(&text);
            Field::Frozen.build_error(format!("frozen {text} is not debits, credits, both or none"))
        })
    }

    fn take_interest_run(&mut self) -> Result<Operation, InvalidPosting> {
        let business_date = self.take_date(Field::BusinessDate)?;
        let rate_ppb = self.take_integer(Field::RatePpb)?;
        let funding_account = AccountId(self.take_integer(Field::FundingAccount)?);
        let has_debit_rate = self.texts[Field::DebitRatePpb as usize].is_some();
        let debit_rate_ppb =
            if has_debit_rate { self.take_integer(Field::DebitRatePpb)? } else { rate_ppb };
        Ok(match self.take_currency()? {
            Currency::NONE if !has_debit_rate => {
                Operation::InterestRun { rate_ppb, business_date, funding_account }
            }
            currency => Operation::CurrencyInterestRun {
                rate_ppb,
                business_date,
                funding_account,
                debit_rate_ppb,
                currency,
            },
        })
    }

    fn take_leg(&mut self) -> Result<Leg, InvalidPosting> {
        Ok(Leg {
            debit: AccountId(self.take_integer(Field::Debit)?),
            credit: AccountId(self.take_integer(Field::Credit)?),
            amount: self.take_amount(Field::Amount)?,
        })
    }

    fn require_all_used(&self, object_name: &str) -> Result<(), InvalidPosting> {
        let Some(index) = self.texts.iter().position(Option::is_some) else { return Ok(()) };
        let field = Field::ALL[index];
        Err(field.build_error(format!("unknown field `{field}` in {object_name}")))
    }

    fn take_text(&mut self, field: Field) -> Result<Cow<'a, str>, InvalidPosting> {
        self.texts[field as usize]
            .take()
            .ok_or_else(|| field.build_error(format!("missing field `{field}`")))
    }

    fn take_amount(&mut self, field: Field) -> Result<u64, InvalidPosting> {
        let Some(major_units) = self.major_units else { return self.take_integer(field) };
        let text = self.take_text(field)?;
        (major_units.parse_amount(&text))
            .map_err(|cause| field.build_error(format!("{field} {} {cause}", quote_excerpt(&text))))
    }

    /// Accepts only decimal digits: `1.250`, `1,250` and `1250.00` each have two readings.
    fn take_integer<T: FromStr>(&mut self, field: Field) -> Result<T, InvalidPosting> {
        let text = self.take_text(field)?;
        text.parse().ok().filter(|_| !text.starts_with('+')).ok_or_else(|| {
            let expected = match field {
                Field::Amount | Field::CounterAmount | Field::OverdraftLimit => {
                    "an unsigned 64-bit integer of minor units (1250 for 12.50)"
                }
                Field::Count | Field::Owner | Field::TimeoutMs => "an unsigned 32-bit integer",
                Field::RatePpb | Field::DebitRatePpb => "a signed 32-bit integer",
                _ => "an unsigned 64-bit integer",
            };
            let text = quote_excerpt(&text);
            field.build_error(format!(
                "{field} {text} is not {expected}; use no separator, fraction or exponent"
            ))
        })
    }

    fn decode_bytes(
        &mut self,
        field: Field,
        text: Cow<'a, str>,
        encoding_field: Field,
    ) -> Result<Cow<'a, [u8]>, InvalidPosting> {
        match (self.texts[encoding_field as usize].take().as_deref(), text) {
            (None, Cow::Borrowed(text)) => Ok(text.as_bytes().into()),
            (None, Cow::Owned(text)) => Ok(text.into_bytes().into()),
            (Some("hex"), text) => {
                let bytes = hex::decode(text.strip_prefix("0x").unwrap_or(&text));
                bytes.map(Cow::Owned).map_err(|error| {
                    field.build_error(format!("{field} is not hexadecimal: {error}"))
                })
            }
            (Some(encoding), _) => {
                let message = format!("unknown {encoding_field} {}", quote_excerpt(encoding));
                Err(encoding_field.build_error(message))
            }
        }
    }

    /// Parses a JSON array of objects with `debit`, `credit` and `amount`.
    fn take_legs(&mut self) -> Result<Vec<Leg>, InvalidPosting> {
        let json = self.take_text(Field::Legs)?;
        let objects: Vec<&RawValue> = serde_json::from_str(&json).map_err(|error| {
            let cause = describe_json_error(&error);
            Field::Legs.build_error(format!("legs is not a JSON array: {cause}"))
        })?;
        let Fields { requires_safe_numbers, major_units, .. } = *self;
        let parse_leg = |object: &RawValue| {
            let mut fields = Fields { requires_safe_numbers, major_units, ..Fields::default() };
            read_json_fields(object.get(), &ReadOptions::default(), &mut fields)?;
            let leg = fields.take_leg()?;
            fields.require_all_used("a leg").map(|()| leg)
        };
        let legs = objects.into_iter().map(parse_leg).enumerate().map(|(index, leg)| {
            leg.map_err(|error| Field::Legs.build_error(format!("legs[{index}]: {error}")))
        });
        legs.collect()
    }
}
