//! The calendar date of an interest run or of a transaction ID. It comes from the transaction, never from a clock.

use std::fmt;
use std::str::FromStr;

use chrono::{Days, NaiveDate};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const EPOCH: NaiveDate = NaiveDate::from_ymd_opt(1970, 1, 1).unwrap();

/// A date as the number of days since 1970-01-01. Its text and JSON form is `YYYY-MM-DD`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BusinessDate(pub u16);

/// The text is not a [`BusinessDate`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a business date of the form YYYY-MM-DD from 1970-01-01 to 2149-06-06")]
pub struct ParseDateError(String);

impl FromStr for BusinessDate {
    type Err = ParseDateError;

    fn from_str(text: &str) -> Result<BusinessDate, ParseDateError> {
        let date = text.parse::<NaiveDate>().ok();
        date.and_then(|date| u16::try_from((date - EPOCH).num_days()).ok())
            .map(BusinessDate)
            .ok_or_else(|| ParseDateError(text.to_owned()))
    }
}

impl fmt::Display for BusinessDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (EPOCH + Days::new(self.0.into())).fmt(formatter)
    }
}

impl Serialize for BusinessDate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for BusinessDate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<BusinessDate, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}
