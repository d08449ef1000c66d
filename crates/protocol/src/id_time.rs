//! The time that a UUIDv7 transaction ID carries (RFC 9562, section 5.7).

use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 3_600_000;
const TEXT_HYPHEN_OFFSETS: [usize; 4] = [8, 13, 18, 23];

/// Milliseconds since the Unix epoch, from an ID or from the operator. No node reads it from a clock.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct IdTime(pub u64);

/// Whole hours since the Unix epoch, below 2<sup>[`IdHour::BIT_COUNT`]</sup> in a record.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct IdHour(pub u64);

impl IdHour {
    /// Enough until August 2089.
    pub const BIT_COUNT: u32 = 20;
}

impl IdTime {
    /// Returns the time of `id` if it is a UUID with version 7 and variant `0b10`: either 16 bytes,
    /// or 36 characters of hyphenated hexadecimal in any case.
    #[inline]
    pub fn from_id(id: &[u8]) -> Option<IdTime> {
        let uuid = match id.len() {
            16 => u128::from_be_bytes(id.try_into().ok()?),
            36 if id[14] == b'7' => parse_uuid_text(id)?,
            _ => return None,
        };
        let (version, variant) = ((uuid >> 76) & 0xf, (uuid >> 62) & 0b11);
        ((version, variant) == (7, 0b10)).then_some(IdTime((uuid >> 80) as u64))
    }

    /// Returns the UUIDv7 with the low 48 bits of this time and the low 62 bits of `suffix`.
    pub fn build_uuid(self, suffix: u64) -> [u8; 16] {
        let low_bits = 0b10 << 62 | suffix & (u64::MAX >> 2);
        (u128::from(self.0) << 80 | 7 << 76 | u128::from(low_bits)).to_be_bytes()
    }

    /// Rounds down, so `self.to_hour() < other.to_hour()` implies `self < other`.
    #[inline]
    pub fn to_hour(self) -> IdHour {
        IdHour(self.0 / HOUR_MS)
    }
}

fn parse_uuid_text(text: &[u8]) -> Option<u128> {
    if TEXT_HYPHEN_OFFSETS.iter().any(|&offset| text[offset] != b'-') {
        return None;
    }
    let (mut digits, mut uuid) = ([0; 32], [0; 16]);
    digits[..8].copy_from_slice(&text[..8]);
    digits[8..12].copy_from_slice(&text[9..13]);
    digits[12..16].copy_from_slice(&text[14..18]);
    digits[16..20].copy_from_slice(&text[19..23]);
    digits[20..].copy_from_slice(&text[24..]);
    hex::decode_to_slice(digits, &mut uuid).ok()?;
    Some(u128::from_be_bytes(uuid))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClientId, IdHasher, Transaction};

    const TEXT: &str = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F";
    const TIME: IdTime = IdTime(1_645_557_742_000);

    fn decode_text(text: &str) -> Vec<u8> {
        hex::decode(text.replace('-', "")).unwrap()
    }

    #[test]
    fn binary_and_text_forms_have_the_same_time() {
        let built = TIME.build_uuid(u64::MAX).to_vec();
        for id in [TEXT.into(), TEXT.to_lowercase().into(), decode_text(TEXT), built] {
            assert_eq!(IdTime::from_id(&id), Some(TIME), "id={}", id.escape_ascii());
        }
    }

    #[test]
    fn other_ids_have_no_time() {
        let (version_4, variant_3) = (TEXT.replace("-7CC3", "-4CC3"), TEXT.replace("-98", "-C8"));
        let binary_ids = [decode_text(&version_4), decode_text(&variant_3)];
        let text_ids = [
            version_4,
            variant_3,
            TEXT.replace('-', ""),
            TEXT.replace('-', "_"),
            TEXT.replace("398F", "398G"),
            format!("{{{TEXT}}}"),
            TEXT[..35].to_owned(),
        ];
        for id in text_ids.map(String::into_bytes).into_iter().chain(binary_ids) {
            assert_eq!(IdTime::from_id(&id), None, "id={}", id.escape_ascii());
        }
    }

    #[test]
    fn payload_hash_holds_the_hour_of_a_uuid_only_if_that_fits() {
        let hash_payload = |id: &[u8], payload: &[u8]| {
            let transaction = Transaction { client_id: ClientId(1), id, payload };
            IdHasher::new(&[0; 16]).hash_transaction(transaction).1
        };
        let end_ms = HOUR_MS << IdHour::BIT_COUNT;
        for number in 0..64 {
            for (time, has_hour) in [(0, true), (end_ms - 1, true), (end_ms, false)] {
                let id = IdTime(time).build_uuid(number);
                let expected = has_hour.then_some(IdTime(time).to_hour());
                assert_eq!(hash_payload(&id, b"a").get_id_hour(), expected);
                assert_ne!(hash_payload(&id, b"a"), hash_payload(&id, b"b"));
            }
            assert_eq!(hash_payload(&number.to_le_bytes(), b"a").get_id_hour(), None);
        }
    }
}
