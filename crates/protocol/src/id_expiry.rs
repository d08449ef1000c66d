//! Which transaction IDs of a lane have expired: the operator's horizon, and the clients it applies to.

use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BusinessDate, ClientId, IdTime, Transaction};

/// In place of the only field that releases up to 0.3.0 wrote, this announces all fields.
const EXTENSION_MARKER: IdTime = IdTime(u64::MAX);

/// How a client's IDs carry a time. The IDs of a client without a policy are opaque, and never expire.
/// Variants are stored by index, so never reorder them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum IdPolicy {
    /// An ID that [`IdTime::from_id`] accepts is a UUIDv7. Any other is opaque.
    UuidV7,
    /// Each new ID has a date from [`BusinessDate::scope_id`].
    BusinessDate,
}

impl IdPolicy {
    pub const ALL: [IdPolicy; 2] = [IdPolicy::UuidV7, IdPolicy::BusinessDate];

    /// Returns the policy under which `id` has a time, and that time.
    #[inline]
    pub fn match_id(id: &[u8]) -> Option<(IdPolicy, IdTime)> {
        match BusinessDate::split_id(id) {
            (Some(date), _) => Some((IdPolicy::BusinessDate, date.to_id_time())),
            (None, _) => Some((IdPolicy::UuidV7, IdTime::from_id(id)?)),
        }
    }
}

/// Policies in the order of their clients. A client may have several, and never loses one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<(ClientId, IdPolicy)>")]
pub struct IdPolicies(Arc<[(ClientId, IdPolicy)]>);

impl From<Vec<(ClientId, IdPolicy)>> for IdPolicies {
    /// Takes linear time for one sorted list or two, such as those in each lane's checkpoint.
    fn from(mut policies: Vec<(ClientId, IdPolicy)>) -> IdPolicies {
        policies.sort();
        policies.dedup();
        IdPolicies(if policies.is_empty() { Arc::default() } else { policies.into() })
    }
}

impl FromIterator<(ClientId, IdPolicy)> for IdPolicies {
    fn from_iter<I: IntoIterator<Item = (ClientId, IdPolicy)>>(policies: I) -> IdPolicies {
        Vec::from_iter(policies).into()
    }
}

impl IdPolicies {
    /// The most that a leader logs, since each checkpoint of its lane repeats them.
    pub const COUNT_MAX: usize = 4096;

    pub fn as_slice(&self) -> &[(ClientId, IdPolicy)] {
        &self.0
    }

    #[inline]
    pub fn has_policy(&self, client_id: ClientId, policy: IdPolicy) -> bool {
        self.0.binary_search(&(client_id, policy)).is_ok()
    }

    /// Returns the time in the ID of `transaction`, if a policy of its client gives it one.
    #[inline]
    pub fn find_id_time(&self, transaction: Transaction<'_>) -> Option<IdTime> {
        let (policy, time) = IdPolicy::match_id(transaction.id)?;
        self.has_policy(transaction.client_id, policy).then_some(time)
    }

    fn iter_additions(&self, base: &IdPolicies) -> impl Iterator<Item = (ClientId, IdPolicy)> {
        let mut remaining = base.as_slice();
        self.0.iter().copied().filter(move |policy| {
            remaining = &remaining[remaining.iter().take_while(|other| *other < policy).count()..];
            remaining.first() != Some(policy)
        })
    }
}

/// The state of a lane, or what an entry adds to it. Each field only grows, so an ID that has expired
/// stays expired. The default value expires nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct IdExpiry {
    /// The horizon of a release up to 0.3.0, which may have dropped the earlier UUIDv7 IDs of any
    /// client. No leader raises it.
    pub universal_horizon: IdTime,
    /// An ID has expired if its client's policy gives it an earlier time.
    pub horizon: IdTime,
    pub policies: IdPolicies,
}

impl IdExpiry {
    pub fn is_empty(&self) -> bool {
        self.get_highest_horizon() == IdTime(0) && self.policies.0.is_empty()
    }

    pub fn get_highest_horizon(&self) -> IdTime {
        self.universal_horizon.max(self.horizon)
    }

    /// A dated ID has also expired if it has without its date: its client may have submitted it so.
    #[inline]
    pub fn is_expired(&self, transaction: Transaction<'_>) -> bool {
        self.is_below_horizon(transaction)
            || transaction.strip_id_date().is_some_and(|undated| self.is_below_horizon(undated))
    }

    #[inline]
    fn is_below_horizon(&self, transaction: Transaction<'_>) -> bool {
        let is_below = |horizon, find_time: &dyn Fn() -> Option<IdTime>| {
            horizon > IdTime(0) && find_time().is_some_and(|time| time < horizon)
        };
        is_below(self.horizon, &|| self.policies.find_id_time(transaction))
            || is_below(self.universal_horizon, &|| IdTime::from_id(transaction.id))
    }

    /// Takes the higher horizons, and the union of the policies.
    pub fn merge_changes(&mut self, changes: &IdExpiry) {
        self.universal_horizon = self.universal_horizon.max(changes.universal_horizon);
        self.horizon = self.horizon.max(changes.horizon);
        let additions = Vec::from_iter(changes.policies.iter_additions(&self.policies));
        if !additions.is_empty() {
            self.policies = self.policies.0.iter().copied().chain(additions).collect();
        }
    }

    /// Returns the part of this value that would change `base`.
    pub fn compute_changes(&self, base: &IdExpiry) -> IdExpiry {
        let select_higher = |own, other| if own > other { own } else { IdTime(0) };
        IdExpiry {
            universal_horizon: select_higher(self.universal_horizon, base.universal_horizon),
            horizon: select_higher(self.horizon, base.horizon),
            policies: self.policies.iter_additions(&base.policies).collect(),
        }
    }

    /// Returns whether the formats of 0.3.0, which have only `universal_horizon`, cannot hold this value.
    pub fn needs_extension(&self) -> bool {
        self.horizon > IdTime(0)
            || !self.policies.0.is_empty()
            || self.universal_horizon == EXTENSION_MARKER
    }
}

/// The entries of earlier releases must keep their bytes, which their chain hashes cover.
impl Serialize for IdExpiry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.needs_extension() {
            let fields = (self.universal_horizon, self.horizon, &self.policies);
            (EXTENSION_MARKER, fields).serialize(serializer)
        } else {
            self.universal_horizon.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for IdExpiry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<IdExpiry, D::Error> {
        deserializer.deserialize_tuple(2, ExpiryVisitor)
    }
}

struct ExpiryVisitor;

impl<'de> Visitor<'de> for ExpiryVisitor {
    type Value = IdExpiry;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a horizon, or a marker and the fields of IdExpiry")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<IdExpiry, A::Error> {
        let universal_horizon =
            fields.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if universal_horizon != EXTENSION_MARKER {
            return Ok(IdExpiry { universal_horizon, ..IdExpiry::default() });
        }
        let (universal_horizon, horizon, policies) =
            fields.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
        Ok(IdExpiry { universal_horizon, horizon, policies })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_expiry(universal_horizon: u64, horizon: u64, client_ids: &[u32]) -> IdExpiry {
        let policies = client_ids.iter().map(|&id| (ClientId(id), IdPolicy::UuidV7)).collect();
        IdExpiry {
            universal_horizon: IdTime(universal_horizon),
            horizon: IdTime(horizon),
            policies,
        }
    }

    #[test]
    fn horizon_of_an_earlier_release_keeps_its_bytes() {
        for (expiry, expected) in [
            (build_expiry(0, 0, &[]), "00"),
            (build_expiry(300, 0, &[]), "ac02"),
            (build_expiry(300, 5, &[9, 7]), "ffffffffffffffffff01 ac02 05 02 0700 0900"),
            (build_expiry(0, 0, &[7]), "ffffffffffffffffff01 00 00 01 0700"),
        ] {
            let value = (expiry, 0xee_u8);
            let bytes = postcard::to_vec(&value).unwrap();
            assert_eq!(hex::encode(&bytes), expected.replace(' ', "") + "ee");
            assert_eq!(postcard::from_bytes::<(IdExpiry, u8)>(&bytes).unwrap(), value);
        }
    }

    #[test]
    fn only_the_horizon_of_an_earlier_release_applies_to_a_client_without_a_policy() {
        let expiry = build_expiry(10, 20, &[1]);
        let is_expired = |client_id, id: &[u8]| {
            expiry.is_expired(Transaction { client_id: ClientId(client_id), id, payload: b"" })
        };
        let ids = [9, 10, 19, 20].map(|time| IdTime(time).build_uuid(0));
        assert_eq!(ids.map(|id| is_expired(1, &id)), [true, true, true, false]);
        assert_eq!(ids.map(|id| is_expired(2, &id)), [true, false, false, false]);
        assert!(!is_expired(1, b"invoice-1"));
    }

    #[test]
    fn dated_id_expires_after_the_end_of_its_date_or_with_its_undated_form() {
        let (date, next_date) = (BusinessDate(100), BusinessDate(101));
        let old_uuid = next_date.scope_id(&IdTime(5).build_uuid(0));
        let ids = [date.scope_id(b"a"), next_date.scope_id(b"a"), old_uuid];
        let list_expired = |horizon, policies: &[IdPolicy]| {
            let policies = policies.iter().map(|&policy| (ClientId(1), policy)).collect();
            let expiry = IdExpiry { horizon: IdTime(horizon), policies, ..IdExpiry::default() };
            ids.each_ref().map(|id| {
                expiry.is_expired(Transaction { client_id: ClientId(1), id, payload: b"" })
            })
        };
        let midnight_ms = 101 * 86_400_000;
        assert_eq!(list_expired(midnight_ms - 1, &[IdPolicy::BusinessDate]), [false; 3]);
        assert_eq!(list_expired(midnight_ms, &[IdPolicy::BusinessDate]), [true, false, false]);
        assert_eq!(list_expired(midnight_ms, &IdPolicy::ALL), [true, false, true]);
        assert_eq!(list_expired(midnight_ms, &[]), [false; 3]);
    }

    #[test]
    fn changes_never_lower_a_horizon_or_remove_a_policy() {
        let (mut base, other) = (build_expiry(10, 20, &[1, 3]), build_expiry(0, 15, &[2, 3]));
        assert_eq!(other.compute_changes(&base), build_expiry(0, 0, &[2]));
        base.merge_changes(&other);
        assert_eq!(base, build_expiry(10, 20, &[1, 2, 3]));
        assert!(other.compute_changes(&base).is_empty());
    }
}
