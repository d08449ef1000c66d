//! ISO 4217 currencies, and exact conversions between their major and minor units.

use std::fmt;
use std::str::FromStr;

use lanecast_postings::MajorUnits;

/// The `totalDigits` of the schemas' amounts.
const DIGIT_COUNT_MAX: u32 = 18;

/// A currency that has minor units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Currency {
    code: &'static str,
    pub(crate) exponent: u8,
}

impl FromStr for Currency {
    type Err = String;

    fn from_str(code: &str) -> Result<Currency, String> {
        iso_currency::Currency::from_code(code)
            .and_then(|currency| {
                Some(Currency { code: currency.code(), exponent: currency.exponent()? as u8 })
            })
            .ok_or_else(|| format!("{code:?} is not an ISO 4217 currency with minor units"))
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.code)
    }
}

/// Returns an `xs:decimal` times 10<sup>`exponent`</sup>, or a predicate that says why it is invalid.
pub(crate) fn parse_decimal(text: &str, exponent: u8) -> Result<u64, String> {
    // The schema's type also allows `+1`, `1.` and `.5`.
    let text = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let whole = if whole.is_empty() && !fraction.is_empty() { "0" } else { whole };
    // Trailing zeros do not change the value, but `2.500` may have a thousands separator.
    let is_ambiguous = fraction.len() == 3 && (1..=3).contains(&whole.len());
    let fraction = if is_ambiguous { fraction } else { fraction.trim_end_matches('0') };
    let text = if fraction.is_empty() { whole.to_owned() } else { format!("{whole}.{fraction}") };
    MajorUnits { decimal_places: exponent, decimal_separator: Some('.') }.parse_amount(&text)
}

pub(crate) fn format_decimal(minor_units: u128, exponent: u8) -> String {
    let (scale, width) = (10u128.pow(exponent.into()), usize::from(exponent));
    match exponent {
        0 => minor_units.to_string(),
        _ => format!("{}.{:0width$}", minor_units / scale, minor_units % scale),
    }
}

impl Currency {
    /// Returns the number of decimal places.
    pub fn get_exponent(self) -> u8 {
        self.exponent
    }

    /// Returns the minor units of the element `name`, whose content is `text`.
    pub(crate) fn parse_amount(self, name: &str, text: &str) -> Result<u64, String> {
        let amount = parse_decimal(text, self.exponent);
        let amount = amount.map_err(|cause| format!("{name} {text:?} in {self} {cause}"))?;
        self.format_amount(amount).map(|_| amount)
    }

    pub(crate) fn format_amount(self, minor_units: u64) -> Result<String, String> {
        let text = format_decimal(minor_units.into(), self.exponent);
        match minor_units < 10u64.pow(DIGIT_COUNT_MAX) {
            true => Ok(text),
            false => Err(format!("{text} {self} has more than {DIGIT_COUNT_MAX} digits")),
        }
    }
}
