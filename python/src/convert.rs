//! Conversions between Python objects and the client's values and errors.

use lanecast_client::ClientError;
use lanecast_ledger::{AccountId, Currency, Frozen, HoldId, Leg, Operation};
use lanecast_postings::{Posting, Record, Value};
use lanecast_protocol::{BusinessDate, ClientId, ErrorKind};
use pyo3::exceptions::{PyOverflowError, PyTypeError};
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyString, PyTuple};
use pyo3::{IntoPyObjectExt, import_exception, intern};

import_exception!(lanecast.errors, AuthenticationError);
import_exception!(lanecast.errors, ClosedError);
import_exception!(lanecast.errors, ConfigurationError);
import_exception!(lanecast.errors, HistoryUnavailableError);
import_exception!(lanecast.errors, InvalidRequestError);
import_exception!(lanecast.errors, RestoredError);
import_exception!(lanecast.errors, UnauthorizedError);
import_exception!(lanecast.errors, UnavailableError);

pub fn convert_error(error: ClientError) -> PyErr {
    let message = error.to_string();
    match error {
        ClientError::Setup(_) => ConfigurationError::new_err(message),
        ClientError::Rejected(_) => AuthenticationError::new_err(message),
        ClientError::Request { kind: ErrorKind::Unauthorized, .. } => {
            UnauthorizedError::new_err(message)
        }
        ClientError::Request { kind: ErrorKind::Invalid | ErrorKind::Malformed, .. } => {
            InvalidRequestError::new_err(message)
        }
        ClientError::Request { .. }
        | ClientError::Unreachable(_)
        | ClientError::DeadlineExceeded { .. } => UnavailableError::new_err(message),
        ClientError::HistoryUnavailable { earliest_position, .. } => {
            HistoryUnavailableError::new_err((message, earliest_position.0))
        }
        ClientError::Restored { resume_position, resume_epoch } => {
            RestoredError::new_err((message, resume_position.0, resume_epoch.0))
        }
        ClientError::Closed => ClosedError::new_err("the client is closed"),
    }
}

/// Converts each item of `iterable`. An exception gets a note with `name` and the item's index.
pub fn extract_items<T>(
    iterable: &Bound<'_, PyAny>,
    name: &str,
    extract_item: impl Fn(&Bound<'_, PyAny>) -> PyResult<T>,
) -> PyResult<Vec<T>> {
    let py = iterable.py();
    let items = iterable.try_iter()?.enumerate().map(|(index, item)| {
        py.check_signals()?;
        extract_item(&item?).or_else(|error| {
            error.add_note(py, format!("in {name}[{index}]; nothing was sent"))?;
            Err(error)
        })
    });
    items.collect()
}

/// Returns `bytes`, or the UTF-8 encoding of a `str`.
pub fn extract_bytes<'a>(value: &'a Bound<'_, PyAny>, name: &str) -> PyResult<&'a [u8]> {
    if let Ok(text) = value.cast::<PyString>() {
        return Ok(text.to_str()?.as_bytes());
    }
    let bytes = value.cast::<PyBytes>().map_err(|_| build_type_error(value, name, "str or bytes"));
    Ok(bytes?.as_bytes())
}

pub fn extract_id(
    value: &Bound<'_, PyAny>,
    name: &str,
    date: Option<BusinessDate>,
) -> PyResult<Vec<u8>> {
    let id = extract_bytes(value, name)?;
    Ok(date.map_or_else(|| id.to_vec(), |date| date.scope_id(id)))
}

/// Refuses a `datetime`, whose date depends on a time zone.
pub fn extract_date(value: &Bound<'_, PyAny>) -> PyResult<BusinessDate> {
    let date = value.str()?.to_str()?.parse();
    date.map_err(|error| InvalidRequestError::new_err(format!("{error}")))
}

/// Refuses `bool`, `float` and `Decimal`, even if the value is integral.
pub fn extract_integer<T: TryFrom<i128>>(value: &Bound<'_, PyAny>, name: &str) -> PyResult<T> {
    let build_range_error = || {
        let range = std::any::type_name::<T>();
        InvalidRequestError::new_err(format!("{name}={value} is outside the range of {range}"))
    };
    let integer = value.extract::<u64>().map(i128::from);
    match integer.or_else(|_| value.extract::<i64>().map(i128::from)) {
        Ok(integer) if !value.is_instance_of::<PyBool>() => {
            T::try_from(integer).map_err(|_| build_range_error())
        }
        Err(error) if error.is_instance_of::<PyOverflowError>(value.py()) => {
            Err(build_range_error())
        }
        Ok(_) | Err(_) => Err(build_type_error(value, name, "int")),
    }
}

fn build_type_error(value: &Bound<'_, PyAny>, name: &str, expected: &str) -> PyErr {
    PyTypeError::new_err(format!("{name} must be {expected}, not {}", value.get_type()))
}

macro_rules! get_integer {
    ($object:expr, $name:literal) => {
        extract_integer(&$object.getattr(intern!($object.py(), $name))?, $name)?
    };
}

pub fn extract_posting(object: &Bound<'_, PyAny>) -> PyResult<Posting> {
    let py = object.py();
    let id = object.getattr_opt(intern!(py, "transaction_id"))?;
    let id = id.ok_or_else(|| build_type_error(object, "a posting", "Posting"))?;
    let operation = extract_operation(&object.getattr(intern!(py, "operation"))?)?;
    let memo = object.getattr(intern!(py, "memo"))?;
    let date = object.getattr_opt(intern!(py, "transaction_id_date"))?;
    let date = date.filter(|date| !date.is_none()).map(|date| extract_date(&date)).transpose()?;
    let id = extract_id(&id, "transaction_id", date)?;
    Posting::new(id, &operation, extract_bytes(&memo, "memo")?)
        .map_err(|error| InvalidRequestError::new_err(error.message))
}

fn extract_operation(object: &Bound<'_, PyAny>) -> PyResult<Operation> {
    let name = object.getattr_opt(intern!(object.py(), "name"))?;
    Ok(match name.as_ref().and_then(|name| name.extract::<&str>().ok()) {
        Some("transfer") => {
            let Leg { debit, credit, amount } = extract_leg(object)?;
            Operation::Transfer { debit, credit, amount }
        }
        Some("multi_transfer") => Operation::MultiTransfer {
            legs: extract_items(&object.getattr("legs")?, "legs", extract_transfer_leg)?,
        },
        Some("open_accounts") => {
            let (first, count) =
                (AccountId(get_integer!(object, "first")), get_integer!(object, "count"));
            let owner = ClientId(get_integer!(object, "owner"));
            let overdraft_limit = get_integer!(object, "overdraft_limit");
            match extract_currency(object)? {
                Currency::NONE => Operation::OpenAccounts { first, count, owner, overdraft_limit },
                currency => Operation::OpenCurrencyAccounts {
                    first,
                    count,
                    owner,
                    overdraft_limit,
                    currency,
                },
            }
        }
        Some("set_limit") => Operation::SetLimit {
            account: AccountId(get_integer!(object, "account")),
            overdraft_limit: get_integer!(object, "overdraft_limit"),
        },
        Some("interest_run") => extract_interest_run(object)?,
        Some(
            name @ ("reserve" | "reserve_exchange" | "post" | "post_exchange" | "void" | "expire"),
        ) => extract_hold_operation(object, name)?,
        Some("cancel") => Operation::Cancel {},
        Some("freeze_account") => Operation::FreezeAccount {
            account: AccountId(get_integer!(object, "account")),
            frozen: extract_frozen(object)?,
        },
        Some("freeze_bank") => Operation::FreezeBank {
            owner: ClientId(get_integer!(object, "owner")),
            frozen: extract_frozen(object)?,
        },
        Some("move_balance") => {
            let Leg { debit, credit, amount } = extract_leg(object)?;
            Operation::MoveBalance {
                debit,
                credit,
                amount,
                reason: object.getattr("reason")?.extract()?,
            }
        }
        Some("close_account") => {
            Operation::CloseAccount { account: AccountId(get_integer!(object, "account")) }
        }
        _ => return Err(build_type_error(object, "operation", "a ledger operation")),
    })
}

fn extract_hold_operation(object: &Bound<'_, PyAny>, name: &str) -> PyResult<Operation> {
    let hold = HoldId(get_integer!(object, "hold"));
    if name == "post_exchange" {
        let legs = extract_items(&object.getattr("legs")?, "legs", extract_transfer_leg)?;
        let legs = legs.try_into().map_err(|legs: Vec<_>| {
            InvalidRequestError::new_err(format!("legs has {} elements; expected 2", legs.len()))
        })?;
        return Ok(Operation::PostExchange { hold, legs });
    }
    let debit = AccountId(get_integer!(object, "debit"));
    let credit = AccountId(get_integer!(object, "credit"));
    Ok(match name {
        "void" => Operation::Void { debit, credit, hold },
        "expire" => Operation::Expire { debit, credit, hold },
        "post" => Operation::Post { debit, credit, amount: get_integer!(object, "amount"), hold },
        "reserve" => Operation::Reserve {
            debit,
            credit,
            amount: get_integer!(object, "amount"),
            hold,
            timeout_ms: get_integer!(object, "timeout_ms"),
        },
        _ => Operation::ReserveExchange {
            debit,
            credit,
            amount: get_integer!(object, "amount"),
            hold,
            timeout_ms: get_integer!(object, "timeout_ms"),
            counter_account: AccountId(get_integer!(object, "counter_account")),
            counter_amount: get_integer!(object, "counter_amount"),
        },
    })
}

fn extract_interest_run(object: &Bound<'_, PyAny>) -> PyResult<Operation> {
    let rate_ppb = get_integer!(object, "rate_ppb");
    let business_date = extract_date(&object.getattr("business_date")?)?;
    let funding_account = AccountId(get_integer!(object, "funding_account"));
    let debit_rate = object.getattr_opt("debit_rate_ppb")?.filter(|value| !value.is_none());
    let debit_rate = debit_rate.map(|value| extract_integer(&value, "debit_rate_ppb"));
    Ok(match (extract_currency(object)?, debit_rate.transpose()?) {
        (Currency::NONE, None) => {
            Operation::InterestRun { rate_ppb, business_date, funding_account }
        }
        (currency, debit_rate) => Operation::CurrencyInterestRun {
            rate_ppb,
            business_date,
            funding_account,
            debit_rate_ppb: debit_rate.unwrap_or(rate_ppb),
            currency,
        },
    })
}

fn extract_currency(object: &Bound<'_, PyAny>) -> PyResult<Currency> {
    let Some(value) = object.getattr_opt("currency")?.filter(|value| !value.is_none()) else {
        return Ok(Currency::NONE);
    };
    let currency = value.extract::<&str>()?.to_ascii_uppercase().parse();
    currency.map_err(|error| InvalidRequestError::new_err(format!("{error}")))
}

fn extract_frozen(object: &Bound<'_, PyAny>) -> PyResult<Frozen> {
    let name: String = object.getattr("frozen")?.extract()?;
    Frozen::ALL.into_iter().find(|frozen| frozen.get_name() == name).ok_or_else(|| {
        InvalidRequestError::new_err(format!(
            "frozen={name:?} is not debits, credits, both or none"
        ))
    })
}

/// Refuses the other operations that have the fields of a leg.
fn extract_transfer_leg(object: &Bound<'_, PyAny>) -> PyResult<Leg> {
    let name = object.getattr_opt(intern!(object.py(), "name"))?;
    match name.as_ref().and_then(|name| name.extract::<&str>().ok()) {
        Some("transfer") => extract_leg(object),
        _ => Err(build_type_error(object, "a leg", "Transfer")),
    }
}

fn extract_leg(object: &Bound<'_, PyAny>) -> PyResult<Leg> {
    Ok(Leg {
        debit: AccountId(get_integer!(object, "debit")),
        credit: AccountId(get_integer!(object, "credit")),
        amount: get_integer!(object, "amount"),
    })
}

/// Converts records, and shares one Python string between all uses of a name.
pub struct RecordConverter<'py> {
    py: Python<'py>,
    names: Vec<(&'static str, Bound<'py, PyString>)>,
}

impl<'py> RecordConverter<'py> {
    pub fn new(py: Python<'py>) -> Self {
        RecordConverter { py, names: Vec::new() }
    }

    pub fn build_tuple(&mut self, record: Record<'_>) -> PyResult<Bound<'py, PyTuple>> {
        let values = record.0.into_iter().map(|(_, value)| self.convert_value(value));
        let values = values.collect::<PyResult<Vec<_>>>()?;
        PyTuple::new(self.py, values)
    }

    pub fn build_dict(&mut self, record: Record<'_>) -> PyResult<Bound<'py, PyDict>> {
        let dict = PyDict::new(self.py);
        for (name, value) in record.0 {
            dict.set_item(self.intern_name(name), self.convert_value(value)?)?;
        }
        Ok(dict)
    }

    fn intern_name(&mut self, name: &'static str) -> Bound<'py, PyString> {
        let index =
            self.names.iter().position(|(known_name, _)| *known_name == name).unwrap_or_else(
                || {
                    self.names.push((name, PyString::intern(self.py, name)));
                    self.names.len() - 1
                },
            );
        self.names[index].1.clone()
    }

    fn convert_value(&mut self, value: Value<'_>) -> PyResult<Bound<'py, PyAny>> {
        let py = self.py;
        match value {
            Value::Null => Ok(py.None().into_bound(py)),
            Value::Name(name) => Ok(self.intern_name(name).into_any()),
            Value::Text(text) => text.into_bound_py_any(py),
            Value::Bytes(bytes) => match str::from_utf8(bytes) {
                Ok(text) => text.into_bound_py_any(py),
                Err(_) => bytes.into_bound_py_any(py),
            },
            Value::Integer32(integer) => integer.into_bound_py_any(py),
            // Under the stable ABI, a 128-bit conversion takes several Python operations.
            Value::Integer64(integer) => match i64::try_from(integer) {
                Ok(integer) => integer.into_bound_py_any(py),
                Err(_) => integer.into_bound_py_any(py),
            },
            Value::Date(date) => date.to_string().into_bound_py_any(py),
            Value::Time(time) => time.to_unix_ms().into_bound_py_any(py),
            Value::Legs(legs) => {
                let legs = legs.iter().map(|leg| (leg.debit.0, leg.credit.0, leg.amount));
                legs.collect::<Vec<_>>().into_bound_py_any(py)
            }
        }
    }
}
