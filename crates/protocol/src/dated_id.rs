//! Transaction IDs that are scoped by a business date.
//!
//! The date is part of the ID's bytes: [`MARKER`], the date as a little-endian `u16`, and the client's own
//! ID. Batches, logs, tails and statements therefore carry it without a field of their own.

use crate::commit_time::DAY_MS;
use crate::{BusinessDate, CommitTime, IdTime, Transaction};

/// It is neither UTF-8 nor the start of a UUID, and random bytes start with it with a probability of 2^-64.
const MARKER: [u8; 8] = *b"\xffdate\xfe\xc1\xc0";

impl BusinessDate {
    /// What [`BusinessDate::scope_id`] adds to an ID.
    pub const ID_PREFIX_BYTES: usize = MARKER.len() + size_of::<u16>();
    /// A new ID is refused if its date is more than this many days after the commit time's.
    pub const FUTURE_DAY_COUNT_MAX: u64 = 31;

    /// Returns `id` within this date. Submit, retry and look up the returned bytes.
    ///
    /// ```
    /// use lanecast_protocol::BusinessDate;
    ///
    /// let date: BusinessDate = "2026-03-31".parse()?;
    /// let id = date.scope_id(b"pay-1");
    /// assert_eq!(BusinessDate::split_id(&id), (Some(date), &b"pay-1"[..]));
    /// # Ok::<(), lanecast_protocol::ParseDateError>(())
    /// ```
    pub fn scope_id(self, id: &[u8]) -> Vec<u8> {
        [&MARKER[..], &self.0.to_le_bytes(), id].concat()
    }

    /// Returns the date of `id`, if it has one, and the ID without it.
    #[inline]
    pub fn split_id(id: &[u8]) -> (Option<BusinessDate>, &[u8]) {
        match id.strip_prefix(&MARKER).and_then(<[u8]>::split_first_chunk) {
            Some((&day, undated_id)) => (Some(BusinessDate(u16::from_le_bytes(day))), undated_id),
            None => (None, id),
        }
    }

    /// Returns the last millisecond of this date in UTC, so that its IDs expire once all of it has.
    #[inline]
    pub fn to_id_time(self) -> IdTime {
        IdTime((u64::from(self.0) + 1) * DAY_MS - 1)
    }

    #[inline]
    pub fn is_too_far_after(self, time: CommitTime) -> bool {
        u64::from(self.0) > time.to_unix_day() + BusinessDate::FUTURE_DAY_COUNT_MAX
    }
}

impl<'a> Transaction<'a> {
    #[inline]
    pub fn get_id_date(&self) -> Option<BusinessDate> {
        BusinessDate::split_id(self.id).0
    }

    /// Returns this transaction as its client submitted it before it used dates, if its ID has one.
    #[inline]
    pub fn strip_id_date(self) -> Option<Transaction<'a>> {
        let (date, id) = BusinessDate::split_id(self.id);
        date.map(|_| Transaction { id, ..self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::TRANSACTION_ID_BYTES_MAX;
    use crate::{ClientId, IdHasher, Refusal};

    const DATE: BusinessDate = BusinessDate(20_543);

    #[test]
    fn dated_id_has_fixed_bytes() {
        assert_eq!(DATE.to_string(), "2026-03-31");
        assert_eq!(hex::encode(DATE.scope_id(b"a")), "ff64617465fec1c03f5061");
        for id in [&b"2026-03-31/a"[..], &MARKER, &DATE.scope_id(b"a")[1..]] {
            assert_eq!(BusinessDate::split_id(id), (None, id));
        }
    }

    #[test]
    fn size_limits_apply_to_the_id_without_its_date() {
        let check_id = |id: &[u8]| Refusal::check_sizes(&DATE.scope_id(id), b"");
        assert_eq!(check_id(&[b'a'; TRANSACTION_ID_BYTES_MAX]), Ok(()));
        for id in [&[][..], &[b'a'; TRANSACTION_ID_BYTES_MAX + 1], &DATE.scope_id(b"a")] {
            assert_eq!(check_id(id), Err(Refusal::InvalidId));
        }
    }

    #[test]
    fn dated_id_of_any_length_has_the_last_hour_of_its_date_and_is_no_control_record() {
        for length in 1..=TRANSACTION_ID_BYTES_MAX {
            let id = DATE.scope_id(&vec![b'7'; length]);
            let transaction = Transaction { client_id: ClientId::OPERATOR, id: &id, payload: b"" };
            let (_, payload_hash) = IdHasher::new(&[0; 16]).hash_transaction(transaction);
            assert_eq!(payload_hash.get_id_hour().map(|hour| hour.0), Some(20_543 * 24 + 23));
            assert_eq!((IdTime::from_id(&id), transaction.is_control_record()), (None, false));
        }
    }

    #[test]
    fn date_is_too_far_from_the_32nd_day_after_the_commit_time() {
        let time: CommitTime = "2026-03-31T23:59:59Z".parse().unwrap();
        let dates = [0, DATE.0 + 31, DATE.0 + 32].map(BusinessDate);
        assert_eq!(dates.map(|date| date.is_too_far_after(time)), [false, false, true]);
    }
}
