//! The wall-clock time of a position. It never affects the order; see `docs/guarantees.md`.

use std::fmt;
use std::num::NonZero;
use std::str::FromStr;

use chrono::{DateTime, NaiveDate, NaiveTime, SecondsFormat};
use serde::{Deserialize, Serialize};

use crate::Position;

pub(crate) const DAY_MS: u64 = 86_400_000;

/// Milliseconds since the Unix epoch, from 1 to 2<sup>[`CommitTime::BIT_COUNT`]</sup> - 1. Its text
/// form is RFC 3339 in UTC. `None` orders below every time, and represents a position without one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct CommitTime(NonZero<u64>);

/// The value is not a [`CommitTime`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a time from 1970 to 2526 such as 2026-03-31T17:00:00Z, \
     2026-03-31T18:00:00+01:00 or 2026-03-31 (00:00 UTC)"
)]
pub struct InvalidTime(String);

impl CommitTime {
    pub const BIT_COUNT: u32 = 44;

    /// Returns `None` if `unix_ms` is out of range.
    pub fn from_unix_ms(unix_ms: u64) -> Option<CommitTime> {
        NonZero::new(unix_ms).filter(|_| unix_ms >> CommitTime::BIT_COUNT == 0).map(CommitTime)
    }

    pub fn to_unix_ms(self) -> u64 {
        self.0.get()
    }

    /// Returns the number of whole days since 1970-01-01 in UTC.
    pub fn to_unix_day(self) -> u64 {
        self.to_unix_ms() / DAY_MS
    }
}

impl TryFrom<u64> for CommitTime {
    type Error = InvalidTime;

    fn try_from(unix_ms: u64) -> Result<CommitTime, InvalidTime> {
        CommitTime::from_unix_ms(unix_ms).ok_or_else(|| InvalidTime(format!("{unix_ms} ms")))
    }
}

impl FromStr for CommitTime {
    type Err = InvalidTime;

    /// Rounds up to a representable time, which compares equally with every other as a lower bound.
    fn from_str(text: &str) -> Result<CommitTime, InvalidTime> {
        let time = DateTime::parse_from_rfc3339(text).map(|time| time.to_utc()).or_else(|_| {
            text.parse::<NaiveDate>().map(|date| date.and_time(NaiveTime::MIN).and_utc())
        });
        let unix_us = time.ok().and_then(|time| u64::try_from(time.timestamp_micros()).ok());
        unix_us
            .and_then(|unix_us| CommitTime::from_unix_ms(unix_us.div_ceil(1000).max(1)))
            .ok_or_else(|| InvalidTime(text.to_owned()))
    }
}

impl fmt::Display for CommitTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time =
            DateTime::from_timestamp_millis(self.to_unix_ms() as i64).expect("it has 44 bits");
        formatter.write_str(&time.to_rfc3339_opts(SecondsFormat::Millis, true))
    }
}

/// Appends the `time` of `position` to a list of the positions at which the time changes.
pub fn push_time(
    times: &mut Vec<(Position, CommitTime)>,
    position: Position,
    time: Option<CommitTime>,
) {
    let last_time = times.last().map(|last| last.1);
    times.extend(time.filter(|_| time != last_time).map(|time| (position, time)));
}

/// Returns the time of `position` in a list that [`push_time`] has built.
pub fn find_time(times: &[(Position, CommitTime)], position: Position) -> Option<CommitTime> {
    times[..times.partition_point(|change| change.0 <= position)].last().map(|change| change.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_parsed_and_printed_in_utc() {
        for (text, expected) in [
            ("2026-03-31", "2026-03-31T00:00:00.000Z"),
            ("2026-03-31T18:00:00.25+01:00", "2026-03-31T17:00:00.250Z"),
            ("2026-03-31 17:00:00.0001Z", "2026-03-31T17:00:00.001Z"),
            ("1970-01-01", "1970-01-01T00:00:00.001Z"),
        ] {
            assert_eq!(text.parse::<CommitTime>().unwrap().to_string(), expected);
        }
        for text in ["", "2026-03-31T17:00:00", "2026-02-30", "1969-12-31", "2600-01-01", "17"] {
            assert_eq!(text.parse::<CommitTime>(), Err(InvalidTime(text.to_owned())));
        }
    }
}
