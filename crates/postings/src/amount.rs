//! Amounts in major units, converted exactly to minor units.

/// States that amounts and overdraft limits are in major units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MajorUnits {
    /// One major unit has `10^decimal_places` minor units.
    pub decimal_places: u8,
    /// `None` accepts a point or a comma, unless it could be a thousands separator.
    pub decimal_separator: Option<char>,
}

impl MajorUnits {
    /// Returns the minor units of `text`, or a predicate that says why it is invalid.
    pub fn parse_amount(self, text: &str) -> Result<u64, String> {
        let is_separator = |character| match self.decimal_separator {
            Some(separator) => character == separator,
            None => matches!(character, '.' | ','),
        };
        let (whole, fraction) = text.split_once(is_separator).unwrap_or((text, ""));
        let digits = || whole.bytes().chain(fraction.bytes());
        if whole.is_empty()
            || text.ends_with(is_separator)
            || !digits().all(|byte| byte.is_ascii_digit())
        {
            let separator = self.decimal_separator.unwrap_or('.');
            return Err(format!(
                "is not a number like 1234{separator}5; use no sign, currency, thousands separator \
                 or exponent"
            ));
        }
        // Even a trailing zero is refused: `1.000` may be one thousand.
        let Some(zero_count) = usize::from(self.decimal_places).checked_sub(fraction.len()) else {
            return Err(format!("has more than {} decimal places", self.decimal_places));
        };
        let may_be_thousands = fraction.len() == 3 && whole.len() <= 3 && !whole.starts_with('0');
        if may_be_thousands && self.decimal_separator.is_none() {
            return Err("may have a thousands separator; pass --decimal-separator".into());
        }
        (digits().chain(std::iter::repeat_n(b'0', zero_count)))
            .try_fold(0u64, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()))
            .ok_or_else(|| "exceeds 2^64 - 1 minor units".into())
    }
}
