//! The argument of `archive prune --before`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use lanecast_archive::Checkpoint;
use lanecast_protocol::{CommitTime, Position};

const TIME_EXAMPLE: &str = "2026-01-31T00:00:00Z";
/// The start of 2010. Lower numbers, such as 10^9, are not taken for times.
const UNIX_SECONDS_MIN: u64 = 1_262_304_000;
const FUTURE_DURATION_MAX: Duration = Duration::from_secs(366 * 86_400);

#[derive(Clone, Copy)]
pub enum PruneBound {
    Position(Position),
    Time(Option<CommitTime>),
}

pub fn parse_bound(text: &str) -> Result<PruneBound> {
    if let Ok(position) = text.parse() {
        return Ok(PruneBound::Position(Position(position)));
    }
    let time = humantime::parse_rfc3339(text)
        .with_context(|| format!("expected a position, or a time such as {TIME_EXAMPLE}"))?;
    let unix_ms = time.duration_since(UNIX_EPOCH)?.as_millis();
    Ok(PruneBound::Time(CommitTime::from_unix_ms(unix_ms.try_into()?)))
}

impl PruneBound {
    /// Returns whether all transactions of `checkpoint` are known to precede this bound. Those of 0.1.0 have no time.
    pub fn is_after(self, checkpoint: &Checkpoint) -> bool {
        match self {
            PruneBound::Position(position) => checkpoint.position <= position,
            PruneBound::Time(bound) => checkpoint.time.is_some_and(|time| Some(time) < bound),
        }
    }

    /// Refuses a date or a Unix time that, as a position after `archive_end`, would select all history.
    pub fn check_ambiguity(self, archive_end: Position) -> Result<()> {
        let PruneBound::Position(position) = self else { return Ok(()) };
        ensure!(
            position <= archive_end || !is_plausible_time(position.0),
            "--before={position} looks like a time, but a number is a position, and the archive \
             ends at position={archive_end}; write a time as {TIME_EXAMPLE}"
        );
        Ok(())
    }
}

/// Returns whether `number` is a recent time: a prefix of YYYYMMDDhhmmss, or a Unix time in s, ms, µs or ns.
fn is_plausible_time(number: u64) -> bool {
    let digits = number.to_string();
    let calendar_time =
        "00000101000000".get(digits.len()..).filter(|_| digits.len() >= 6).and_then(|rest| {
            let mut text = format!("{digits}{rest}Z");
            for (index, separator) in [(12, ':'), (10, ':'), (8, 'T'), (6, '-'), (4, '-')] {
                text.insert(index, separator);
            }
            humantime::parse_rfc3339(&text).ok()?.duration_since(UNIX_EPOCH).ok()
        });
    let unix_times =
        [0, 3, 6, 9].map(|exponent| Duration::from_secs(number / 10_u64.pow(exponent)));
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    let range = Duration::from_secs(UNIX_SECONDS_MIN)..now + FUTURE_DURATION_MAX;
    calendar_time.iter().chain(&unix_times).any(|time| range.contains(time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoint_without_a_time_precedes_no_time() {
        let bound = parse_bound(TIME_EXAMPLE).unwrap();
        let is_after = |time| bound.is_after(&Checkpoint { time, ..Default::default() });
        assert!(is_after(CommitTime::from_unix_ms(1_700_000_000_000)));
        assert!(!is_after(CommitTime::from_unix_ms(1_800_000_000_000)));
        assert!(!is_after(None));
    }

    #[test]
    fn date_or_unix_time_after_the_end_of_the_archive_is_no_position() {
        let check_bound = |text, end| parse_bound(text).unwrap().check_ambiguity(Position(end));
        for text in ["202510", "20251012", "20251012235959", "1760227200", "1760227200000"] {
            let error = check_bound(text, 104).unwrap_err().to_string();
            assert!(error.contains("looks like a time"), "{error}");
            check_bound(text, text.parse().unwrap()).unwrap();
        }
        for text in ["105", "999999", "20251312", "1000000000", "18446744073709551615"] {
            check_bound(text, 104).unwrap();
        }
    }
}
