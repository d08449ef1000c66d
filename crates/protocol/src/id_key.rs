//! The keys and values of the ID index.

use std::hash::Hasher;

use serde::{Deserialize, Serialize};
use siphasher::sip128::{Hasher128, SipHasher13};
use twox_hash::XxHash3_64;

use crate::{
    ClusterId, ClusterVersion, IdHour, IdPolicies, IdPolicy, IdTime, LaneId, Position, RuleVersion,
    Transaction,
};

/// The keyed 128-bit hash of a (client, transaction ID) pair. Its bits are uniformly distributed,
/// and clients cannot predict them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IdKey(pub u128);

/// Tells a retry (`duplicate`) from a reused ID (`conflict`).
///
/// The top bit marks an ID that has a date or the form of a UUIDv7. Its hour then follows, and 43 bits of hash remain, so a
/// record has the same size for every ID. Other IDs have 63 bits of hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadHash(pub u64);

impl PayloadHash {
    const EXPIRY_FLAG: u64 = 1 << 63;
    const HOUR_SHIFT: u32 = 63 - IdHour::BIT_COUNT;

    /// An `id_time` whose hour does not fit is left out, and its record is kept indefinitely.
    #[inline]
    pub fn new(hash: u64, id_time: Option<IdTime>) -> PayloadHash {
        PayloadHash(match id_time.map(IdTime::to_hour) {
            Some(IdHour(hour)) if hour < 1 << IdHour::BIT_COUNT => {
                Self::EXPIRY_FLAG | hour << Self::HOUR_SHIFT | hash >> (64 - Self::HOUR_SHIFT)
            }
            _ => hash & !Self::EXPIRY_FLAG,
        })
    }

    /// Returns the hour that the ID carries, if it has a date or the form of a UUIDv7.
    #[inline]
    pub fn get_id_hour(self) -> Option<IdHour> {
        self.0.checked_sub(Self::EXPIRY_FLAG).map(|bits| IdHour(bits >> Self::HOUR_SHIFT))
    }
}

/// What the ID index stores about a transaction whose position is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdRecord {
    /// The position, with [`IdRecord::can_expire`] in its top bit. It is stored and sent in this form.
    pub(crate) flagged_position: u64,
    pub payload_hash: PayloadHash,
}

const _: () = assert!(size_of::<(IdKey, IdRecord)>() == crate::ID_RECORD_BYTES);

impl IdRecord {
    const CAN_EXPIRE_FLAG: u64 = 1 << 63;

    /// Requires `position < 2^63`.
    #[inline]
    pub const fn new(position: Position, payload_hash: PayloadHash, can_expire: bool) -> IdRecord {
        let flag = if can_expire { Self::CAN_EXPIRE_FLAG } else { 0 };
        IdRecord { flagged_position: position.0 | flag, payload_hash }
    }

    #[inline]
    pub const fn get_position(self) -> Position {
        Position(self.flagged_position & !Self::CAN_EXPIRE_FLAG)
    }

    /// Returns whether the lane had committed a policy that gives the ID a time when it indexed the ID.
    /// It is false in the records of releases up to 0.3.0.
    #[inline]
    pub const fn can_expire(self) -> bool {
        self.flagged_position >= Self::CAN_EXPIRE_FLAG
    }

    /// Returns the hour after whose expiry the record may be dropped.
    #[inline]
    pub fn get_expiry_hour(self) -> Option<IdHour> {
        self.payload_hash.get_id_hour().filter(|_| self.can_expire())
    }

    #[inline]
    pub fn is_expired(self, first_hour: IdHour) -> bool {
        self.get_expiry_hour().is_some_and(|hour| hour < first_hour)
    }
}

/// What the ID index needs to find an ID.
#[derive(Clone, Copy, Debug)]
pub struct IdLookup {
    pub lane: LaneId,
    pub key: IdKey,
    /// The hour in the payload hash, which depends on the ID alone.
    pub hour: Option<IdHour>,
}

impl IdLookup {
    /// The second argument is the result of [`IdHasher::hash_transaction`], for any payload.
    #[inline]
    pub fn new(lane: LaneId, (key, payload_hash): (IdKey, PayloadHash)) -> IdLookup {
        IdLookup { lane, key, hour: payload_hash.get_id_hour() }
    }
}

/// Hashes transactions under the cluster's secret key, which all lane nodes share.
#[derive(Clone, Copy)]
pub struct IdHasher(SipHasher13);

impl IdHasher {
    pub fn new(secret_key: &[u8; 16]) -> IdHasher {
        IdHasher(SipHasher13::new_with_key(secret_key))
    }

    /// Returns a public value that identifies the secret key. No transaction has an empty input.
    pub fn compute_key_check(&self) -> u64 {
        self.0.finish()
    }

    #[inline]
    pub fn hash_transaction(&self, transaction: Transaction<'_>) -> (IdKey, PayloadHash) {
        let mut hasher = self.0;
        hasher.write(&transaction.client_id.0.to_le_bytes());
        hasher.write(transaction.id);
        let key = hasher.finish128().as_u128();
        // For a payload of 234 bytes this takes 23 ns, and the same function of `xxhash-rust` 40.
        let payload_hash = XxHash3_64::oneshot_with_seed(key as u64, transaction.payload);
        let id_time = IdPolicy::match_id(transaction.id).map(|(_, time)| time);
        (IdKey(key), PayloadHash::new(payload_hash, id_time))
    }

    /// Requires that the transaction's lane has committed `policies`.
    #[inline]
    pub fn build_record(
        &self,
        transaction: Transaction<'_>,
        position: Position,
        policies: &IdPolicies,
    ) -> (IdKey, IdRecord) {
        let (key, payload_hash) = self.hash_transaction(transaction);
        let can_expire =
            payload_hash.get_id_hour().is_some() && policies.find_id_time(transaction).is_some();
        (key, IdRecord::new(position, payload_hash, can_expire))
    }
}

impl ClusterId {
    /// Returns the ID of a new cluster: the check value of its random key, and the XXH3 of that value. The
    /// seed of the hash states the ledger's first rule version, which thus reaches every replay and never changes.
    pub fn from_key_check(key_check: u64, ledger_version: RuleVersion) -> ClusterId {
        let seed = u64::from(ledger_version.0 - RuleVersion::FIRST.0);
        let hash = XxHash3_64::oneshot_with_seed(seed, &key_check.to_be_bytes());
        ClusterId((u128::from(key_check) << 64 | u128::from(hash)).to_be_bytes())
    }

    /// Returns the arguments of `from_key_check`, or `None` for the random ID that the releases up to 0.2.0 wrote.
    fn decode_fields(self) -> Option<(u64, RuleVersion)> {
        // Includes the versions of later releases, so that this one refuses to apply their clusters.
        const LEDGER_VERSION_MAX: u32 = 64;
        let key_check = (u128::from_be_bytes(self.0) >> 64) as u64;
        let mut fields = (1..=LEDGER_VERSION_MAX).map(|version| (key_check, RuleVersion(version)));
        fields.find(|&(key_check, version)| ClusterId::from_key_check(key_check, version) == self)
    }

    /// Returns the [`IdHasher::compute_key_check`] of the cluster's key, unless the ID is random.
    pub fn get_key_check(self) -> Option<u64> {
        self.decode_fields().map(|(key_check, _)| key_check)
    }

    /// Returns the rule version of the state machine `name` at position 0.
    pub fn get_initial_rule_version(self, name: &str) -> RuleVersion {
        let fields = self.decode_fields().filter(|_| name == "ledger");
        fields.map_or(RuleVersion::FIRST, |(_, version)| version)
    }

    /// Returns the cluster version before any control record. The ledger's version shows which release created
    /// the cluster, and no earlier one can join it.
    pub fn get_initial_cluster_version(self) -> ClusterVersion {
        match self.get_initial_rule_version("ledger").0 {
            ..=2 => ClusterVersion::FIRST,
            _ => ClusterVersion(4),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cluster_id_states_the_check_value_of_its_key_unless_it_is_random() {
        let key_check = IdHasher::new(&[7; 16]).compute_key_check();
        for version in [1, 2, 3].map(RuleVersion) {
            let id = ClusterId::from_key_check(key_check, version);
            assert_eq!(id.get_key_check(), Some(key_check));
            let versions = ["ledger", "other"].map(|name| id.get_initial_rule_version(name));
            assert_eq!(versions, [version, RuleVersion::FIRST]);
            assert_eq!(id.get_initial_cluster_version().0, if version.0 < 3 { 3 } else { 4 });
        }
        assert_eq!(ClusterId([7; 16]).get_initial_rule_version("ledger"), RuleVersion::FIRST);
        assert_ne!(IdHasher::new(&[6; 16]).compute_key_check(), key_check);
        assert_eq!(ClusterId([7; 16]).get_key_check(), None);
    }
}
