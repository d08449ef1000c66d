//! An output row as named values, from which JSON, CSV and text are written.

use std::borrow::Cow;

use lanecast_ledger::{
    AccountBalance, BusinessDate, Change, Currency, Leg, Operation, StatementEntry, get_result_name,
};
use lanecast_protocol::{CommitTime, IdStatus, Position, ResultCode, SubmitStatus, Transaction};
use serde::ser::{Serialize, SerializeMap, Serializer};

use crate::InvalidPosting;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    /// One of the product's own names, such as a status.
    Name(&'static str),
    /// Text that may quote a client's input.
    Text(Cow<'a, str>),
    /// Bytes that a client chose. Unless they are written as their UTF-8 text, the field
    /// `NAME_encoding` accompanies the field `NAME`.
    Bytes(&'a [u8]),
    /// An integer of at most 32 bits: always a JSON number.
    Integer32(i64),
    /// A signed or unsigned 64-bit integer, written in the [`IntegerStyle`].
    Integer64(i128),
    Date(BusinessDate),
    Time(CommitTime),
    Legs(Vec<Leg>),
}

impl From<u64> for Value<'_> {
    fn from(integer: u64) -> Self {
        Value::Integer64(integer.into())
    }
}

impl From<Position> for Value<'_> {
    fn from(position: Position) -> Self {
        position.0.into()
    }
}

impl From<CommitTime> for Value<'_> {
    fn from(time: CommitTime) -> Self {
        Value::Time(time)
    }
}

impl From<Currency> for Value<'_> {
    fn from(currency: Currency) -> Self {
        (currency != Currency::NONE).then(|| Value::Text(currency.to_string().into())).into()
    }
}

impl From<ResultCode> for Value<'_> {
    fn from(result: ResultCode) -> Self {
        Value::Name(get_result_name(result))
    }
}

impl<'a, T: Into<Value<'a>>> From<Option<T>> for Value<'a> {
    fn from(value: Option<T>) -> Self {
        value.map_or(Value::Null, Into::into)
    }
}

/// Named values, in output order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Record<'a>(pub Vec<(&'static str, Value<'a>)>);

impl<'a> Record<'a> {
    /// The answer to a submission: `transaction_id`, `status`, `position` and `result`.
    pub fn from_outcome(id: &'a [u8], status: SubmitStatus, result: Option<ResultCode>) -> Self {
        Record::from_answer(Some(id), status.get_name(), status.get_position(), result)
    }

    /// The fields of an outcome, with the status `invalid`, and `error`.
    pub fn from_invalid_posting(invalid: &'a InvalidPosting) -> Self {
        let mut record = Record::from_answer(invalid.id.as_deref(), "invalid", None, None);
        record.0.push(("error", Value::Text(invalid.message.as_str().into())));
        record
    }

    /// The answer to a lookup: the fields of an outcome, `as_of` and `time`.
    pub fn from_lookup(id: &'a [u8], status: IdStatus) -> Self {
        let (position, result, as_of, time) = match status {
            IdStatus::Final { position, result, time } => (Some(position), result, None, time),
            IdStatus::NotSeen { as_of } => (None, None, Some(as_of), None),
            IdStatus::Pending | IdStatus::Expired | IdStatus::Unavailable => {
                (None, None, None, None)
            }
        };
        let mut record = Record::from_answer(Some(id), status.get_name(), position, result);
        record.0.extend([("as_of", as_of.into()), ("time", time.into())]);
        record
    }

    /// The fields that the answers to a submission and to a lookup share.
    pub fn from_answer(
        id: Option<&'a [u8]>,
        status: &'static str,
        position: Option<Position>,
        result: Option<ResultCode>,
    ) -> Self {
        let mut record = Record(Vec::with_capacity(8));
        match id {
            Some(id) => record.push_id(id),
            None => record.0.push(("transaction_id", Value::Null)),
        }
        record.0.extend([
            ("status", Value::Name(status)),
            ("position", position.into()),
            ("result", result.into()),
        ]);
        record
    }

    /// Appends `transaction_id`, and `transaction_id_date` if `id` has a date.
    pub fn push_id(&mut self, id: &'a [u8]) {
        let (date, id) = BusinessDate::split_id(id);
        self.0.push(("transaction_id", Value::Bytes(id)));
        self.0.extend(date.map(|date| ("transaction_id_date", Value::Date(date))));
    }

    /// `position`, `client_id`, `transaction_id`, `result`, `operation`, the operation's fields,
    /// `memo` unless it is empty, and `time`. If the payload is not a ledger operation, `operation`
    /// is null and `payload_hex` follows.
    pub fn from_transaction(
        position: Position,
        transaction: Transaction<'a>,
        result: ResultCode,
        time: Option<CommitTime>,
    ) -> Self {
        let mut record = Record(Vec::with_capacity(12));
        record.0.extend([
            ("position", position.into()),
            ("client_id", Value::Integer32(transaction.client_id.0.into())),
        ]);
        record.push_id(transaction.id);
        record.0.push(("result", result.into()));
        match Operation::decode(transaction.payload) {
            Ok((operation, memo)) => {
                let fields = &transaction.payload[..transaction.payload.len() - memo.len()];
                record.push_operation(operation, fields);
                record.0.extend((!memo.is_empty()).then_some(("memo", Value::Bytes(memo))));
            }
            Err(_) => record.0.extend([
                ("operation", Value::Null),
                ("payload_hex", Value::Text(hex::encode(transaction.payload).into())),
            ]),
        }
        record.0.push(("time", time.into()));
        record
    }

    /// `account`, `owner`, `balance`, `overdraft_limit`, `currency`, `reserved`, `available`, `frozen` and `status`.
    pub fn from_balance(balance: AccountBalance) -> Self {
        Record(vec![
            ("account", balance.account.0.into()),
            ("owner", Value::Integer32(balance.owner.0.into())),
            ("balance", Value::Integer64(balance.balance.into())),
            ("overdraft_limit", balance.overdraft_limit.into()),
            ("currency", balance.currency.into()),
            ("reserved", balance.reserved.into()),
            ("available", Value::Integer64(balance.compute_available())),
            ("frozen", Value::Name(balance.frozen.get_name())),
            ("status", Value::Name(if balance.is_closed { "closed" } else { "open" })),
        ])
    }

    /// `position`, `time`, `kind`, `amount`, `balance`, `counterparty`, `overdraft_limit`, `client_id`,
    /// `transaction_id`, `hold`, `hold_amount`, `frozen`, and `transaction_id_date` if the ID has a date.
    pub fn from_statement_entry(entry: &'a StatementEntry) -> Self {
        let [mut overdraft_limit, mut hold_amount, mut frozen] = [const { Value::Null }; 3];
        match entry.change {
            Change::Opened { overdraft_limit: limit }
            | Change::LimitChanged { overdraft_limit: limit } => overdraft_limit = limit.into(),
            Change::Reserved { hold_amount: amount, .. } => {
                hold_amount = Value::Integer64(amount.into());
            }
            Change::FreezeChanged { frozen: value } => frozen = Value::Name(value.get_name()),
            _ => {}
        }
        let (id_date, id) = BusinessDate::split_id(&entry.transaction_id);
        let mut record = Record(vec![
            ("position", entry.position.into()),
            ("time", entry.time.into()),
            ("kind", Value::Name(entry.change.get_name())),
            ("amount", Value::Integer64(entry.change.get_amount().into())),
            ("balance", Value::Integer64(entry.balance.into())),
            ("counterparty", entry.change.get_counterparty().map(|account| account.0).into()),
            ("overdraft_limit", overdraft_limit),
            ("client_id", Value::Integer32(entry.client_id.0.into())),
            ("transaction_id", Value::Bytes(id)),
            ("hold", entry.change.get_hold().map(|hold| hold.0).into()),
            ("hold_amount", hold_amount),
            ("frozen", frozen),
        ]);
        record.0.extend(id_date.map(|date| ("transaction_id_date", Value::Date(date))));
        record
    }

    /// Appends the name and the fields of `operation`, whose binary form is `bytes`.
    fn push_operation(&mut self, operation: Operation, bytes: &'a [u8]) {
        let values = &mut self.0;
        values.push(("operation", Value::Name(get_operation_name(&operation))));
        match operation {
            Operation::Transfer { debit, credit, amount }
            | Operation::Reserve { debit, credit, amount, .. }
            | Operation::ReserveExchange { debit, credit, amount, .. }
            | Operation::Post { debit, credit, amount, .. }
            | Operation::MoveBalance { debit, credit, amount, .. } => {
                values.extend(list_leg_values(&Leg { debit, credit, amount }));
            }
            Operation::Void { debit, credit, .. } | Operation::Expire { debit, credit, .. } => {
                values.extend([("debit", debit.0.into()), ("credit", credit.0.into())]);
            }
            Operation::MultiTransfer { legs } => return values.push(("legs", Value::Legs(legs))),
            Operation::PostExchange { legs, .. } => values.push(("legs", Value::Legs(legs.into()))),
            Operation::OpenAccounts { first, count, owner, overdraft_limit }
            | Operation::OpenCurrencyAccounts { first, count, owner, overdraft_limit, .. } => {
                values.extend([
                    ("first", first.0.into()),
                    ("count", Value::Integer32(count.into())),
                    ("owner", Value::Integer32(owner.0.into())),
                    ("overdraft_limit", overdraft_limit.into()),
                ]);
            }
            Operation::InterestRun { rate_ppb, business_date, funding_account }
            | Operation::CurrencyInterestRun { rate_ppb, business_date, funding_account, .. } => {
                values.extend([
                    ("rate_ppb", Value::Integer32(rate_ppb.into())),
                    ("business_date", Value::Date(business_date)),
                    ("funding_account", funding_account.0.into()),
                ]);
            }
            Operation::SetLimit { account, .. }
            | Operation::FreezeAccount { account, .. }
            | Operation::CloseAccount { account } => values.push(("account", account.0.into())),
            Operation::FreezeBank { owner, .. } => {
                values.push(("owner", Value::Integer32(owner.0.into())));
            }
            Operation::Cancel {} => {}
        }
        self.push_last_fields(&operation, bytes);
    }

    /// Appends the fields that follow those which `operation` shares with its kind.
    fn push_last_fields(&mut self, operation: &Operation, bytes: &'a [u8]) {
        let values = &mut self.0;
        match *operation {
            Operation::Reserve { hold, timeout_ms, .. }
            | Operation::ReserveExchange { hold, timeout_ms, .. } => {
                values.push(("hold", hold.0.into()));
                values.push(("timeout_ms", Value::Integer32(timeout_ms.into())));
                if let Operation::ReserveExchange { counter_account, counter_amount, .. } =
                    *operation
                {
                    values.push(("counter_account", counter_account.0.into()));
                    values.push(("counter_amount", counter_amount.into()));
                }
            }
            Operation::Post { hold, .. }
            | Operation::PostExchange { hold, .. }
            | Operation::Void { hold, .. }
            | Operation::Expire { hold, .. } => values.push(("hold", hold.0.into())),
            Operation::MoveBalance { ref reason, .. } => {
                values.push(("reason", Value::Bytes(&bytes[bytes.len() - reason.len()..])));
            }
            Operation::OpenCurrencyAccounts { currency, .. } => {
                values.push(("currency", currency.into()));
            }
            Operation::CurrencyInterestRun { debit_rate_ppb, currency, .. } => {
                values.push(("debit_rate_ppb", Value::Integer32(debit_rate_ppb.into())));
                values.push(("currency", currency.into()));
            }
            Operation::SetLimit { overdraft_limit, .. } => {
                values.push(("overdraft_limit", overdraft_limit.into()));
            }
            Operation::FreezeAccount { frozen, .. } | Operation::FreezeBank { frozen, .. } => {
                values.push(("frozen", Value::Name(frozen.get_name())));
            }
            _ => {}
        }
    }

    pub fn into_json(self, style: IntegerStyle) -> JsonRecord<'a> {
        JsonRecord { record: self, style }
    }
}

fn get_operation_name(operation: &Operation) -> &'static str {
    match operation {
        Operation::Transfer { .. } => "transfer",
        Operation::MultiTransfer { .. } => "multi_transfer",
        Operation::Reserve { .. } => "reserve",
        Operation::Post { .. } => "post",
        Operation::Void { .. } => "void",
        Operation::Expire { .. } => "expire",
        Operation::ReserveExchange { .. } => "reserve_exchange",
        Operation::PostExchange { .. } => "post_exchange",
        Operation::Cancel { .. } => "cancel",
        Operation::OpenAccounts { .. } | Operation::OpenCurrencyAccounts { .. } => "open_accounts",
        Operation::SetLimit { .. } => "set_limit",
        Operation::InterestRun { .. } | Operation::CurrencyInterestRun { .. } => "interest_run",
        Operation::FreezeAccount { .. } => "freeze_account",
        Operation::FreezeBank { .. } => "freeze_bank",
        Operation::MoveBalance { .. } => "move_balance",
        Operation::CloseAccount { .. } => "close_account",
    }
}

fn list_leg_values<'a>(leg: &Leg) -> [(&'static str, Value<'a>); 3] {
    [("debit", leg.debit.0.into()), ("credit", leg.credit.0.into()), ("amount", leg.amount.into())]
}

/// How JSON holds a 64-bit integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IntegerStyle {
    Number,
    /// A string of decimal digits, which JavaScript does not round.
    String,
}

/// A [`Record`] that serializes as a JSON object.
#[derive(Clone, Debug)]
pub struct JsonRecord<'a> {
    record: Record<'a>,
    style: IntegerStyle,
}

pub(crate) fn convert_legs_to_json(legs: &[Leg], style: IntegerStyle) -> Vec<JsonRecord<'static>> {
    legs.iter().map(|leg| Record(list_leg_values(leg).into()).into_json(style)).collect()
}

impl Serialize for JsonRecord<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        for (name, value) in &self.record.0 {
            map.serialize_key(name)?;
            match value {
                Value::Null => map.serialize_value(&()),
                Value::Name(text) => map.serialize_value(text),
                Value::Text(text) => map.serialize_value(text),
                Value::Bytes(bytes) => match str::from_utf8(bytes) {
                    Ok(text) => map.serialize_value(text),
                    Err(_) => {
                        map.serialize_value(&hex::encode(bytes))?;
                        map.serialize_entry(&format_args!("{name}_encoding"), "hex")
                    }
                },
                Value::Integer32(integer) => map.serialize_value(integer),
                Value::Integer64(integer) => match self.style {
                    IntegerStyle::Number => map.serialize_value(integer),
                    IntegerStyle::String => map.serialize_value(&format_args!("{integer}")),
                },
                Value::Date(date) => map.serialize_value(date),
                Value::Time(time) => map.serialize_value(&format_args!("{time}")),
                Value::Legs(legs) => map.serialize_value(&convert_legs_to_json(legs, self.style)),
            }?;
        }
        map.end()
    }
}
