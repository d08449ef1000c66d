//! The currency of an account. The ledger only compares currencies, and has no list of them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const LETTER_BITS: usize = 5;

/// Three letters from `A` to `Z`, as in ISO 4217, or [`Currency::NONE`], whose text is empty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Currency(pub(crate) u16);

/// The text is not a [`Currency`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("currency {0:?} is not three letters from A to Z")]
pub struct ParseCurrencyError(String);

impl Currency {
    /// That of the accounts that were opened without a currency. It differs from every other.
    pub const NONE: Currency = Currency(0);

    /// Reads the binary form: three ASCII letters, or three zeros.
    pub(crate) fn from_bytes(bytes: [u8; 3]) -> Option<Currency> {
        let push_letter = |code: u16, letter: &u8| {
            letter.is_ascii_uppercase().then(|| code << LETTER_BITS | u16::from(letter - b'A' + 1))
        };
        match bytes {
            [0, 0, 0] => Some(Currency::NONE),
            _ => bytes.iter().try_fold(0, push_letter).map(Currency),
        }
    }

    pub(crate) fn to_bytes(self) -> [u8; 3] {
        [2, 1, 0].map(|index| match (self.0 >> (index * LETTER_BITS)) as u8 % (1 << LETTER_BITS) {
            0 => 0,
            number => b'A' + number - 1,
        })
    }
}

impl FromStr for Currency {
    type Err = ParseCurrencyError;

    fn from_str(text: &str) -> Result<Currency, ParseCurrencyError> {
        let currency = text.as_bytes().try_into().ok().and_then(Currency::from_bytes);
        currency
            .filter(|&currency| currency != Currency::NONE)
            .ok_or_else(|| ParseCurrencyError(text.to_owned()))
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(String::from_utf8_lossy(&self.to_bytes()).trim_matches('\0'))
    }
}

impl Serialize for Currency {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (*self != Currency::NONE).then(|| self.to_string()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Currency {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Currency, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        text.map_or(Ok(Currency::NONE), |text| text.parse().map_err(de::Error::custom))
    }
}
