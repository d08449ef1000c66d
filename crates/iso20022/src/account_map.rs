//! The CSV file that maps the identifiers of ISO 20022 messages to the ledger's accounts.

use std::collections::BTreeMap;
use std::io::Read;

use lanecast_ledger::AccountId;
use lanecast_postings::{CellKind, InputError, ReadOptions, read_table};

use crate::Currency;

const FILE_BYTES_MAX: u64 = 256 << 20;
const COLUMNS: [(&str, CellKind); 3] = [
    ("identifier", CellKind::Identifier),
    ("account", CellKind::Number),
    ("currency", CellKind::Code),
];

/// An identifier has one account per currency. An account has one currency, and any number of
/// identifiers.
#[derive(Debug, Default)]
pub struct AccountMap {
    accounts: BTreeMap<(String, Currency), AccountId>,
    /// The first identifier of each account.
    identifiers: BTreeMap<AccountId, (String, Currency)>,
}

/// Removes spaces, letter case, and the branch code `XXX` that a BIC may have or lack.
pub(crate) fn normalize_identifier(text: &str) -> String {
    let mut text = String::from_iter(text.split_whitespace()).to_ascii_uppercase();
    if text.find('/').unwrap_or(text.len()) == 11 && text.get(8..11) == Some("XXX") {
        text.replace_range(8..11, "");
    }
    text
}

fn has_iban_form(text: &str) -> bool {
    let bytes = text.as_bytes();
    (15..=34).contains(&bytes.len())
        && bytes[..2].iter().all(u8::is_ascii_uppercase)
        && bytes[2..4].iter().all(u8::is_ascii_digit)
        && bytes.iter().all(u8::is_ascii_alphanumeric)
}

/// Returns whether `text` has the form and the check digits of an IBAN.
pub(crate) fn is_iban(text: &str) -> bool {
    let add_digit = |remainder: u32, character: char| {
        let digit = character.to_digit(36)?;
        Some((remainder * if digit < 10 { 10 } else { 100 } + digit) % 97)
    };
    has_iban_form(text)
        && text[4..].chars().chain(text[..4].chars()).try_fold(0, add_digit) == Some(1)
}

impl AccountMap {
    pub fn read_csv(input: impl Read, options: &ReadOptions) -> Result<AccountMap, InputError> {
        let (mut map, mut input) = (AccountMap::default(), input.take(FILE_BYTES_MAX + 1));
        let outcome = read_table(&mut input, &COLUMNS, options, |values| map.add_row(values));
        if input.limit() == 0 {
            let message = format!("the file exceeds {FILE_BYTES_MAX} bytes");
            return Err(InputError::Format { line_number: 1, message });
        }
        outcome.map(|()| map)
    }

    fn add_row(&mut self, [identifier, account, currency]: [String; 3]) -> Result<(), String> {
        let identifier = normalize_identifier(&identifier);
        let is_valid = |byte: u8| byte.is_ascii_graphic() && !b"\"'=".contains(&byte);
        if identifier.is_empty() || identifier.len() > 110 || !identifier.bytes().all(is_valid) {
            return Err(format!(
                "identifier {identifier:?} is not 1 to 110 ASCII characters without quotes and ="
            ));
        }
        if has_iban_form(&identifier) && !is_iban(&identifier) {
            return Err(format!("the IBAN {identifier} has wrong check digits"));
        }
        let account = (account.parse().map(AccountId))
            .map_err(|_| format!("account {account:?} is not an unsigned 64-bit integer"))?;
        let currency: Currency = currency.to_ascii_uppercase().parse()?;
        let (_, known) = self.identifiers.entry(account).or_insert((identifier.clone(), currency));
        if *known != currency {
            return Err(format!("account {account} has both {known} and {currency}"));
        }
        match *self.accounts.entry((identifier.clone(), currency)).or_insert(account) {
            known if known == account => Ok(()),
            known => Err(format!("{identifier} has both {known} and {account} in {currency}")),
        }
    }

    pub(crate) fn find_account(&self, identifier: &str, currency: Currency) -> Option<AccountId> {
        self.accounts.get(&(normalize_identifier(identifier), currency)).copied()
    }

    pub fn find_currency(&self, account: AccountId) -> Option<Currency> {
        self.identifiers.get(&account).map(|(_, currency)| *currency)
    }

    /// Returns the first identifier of `account`, if that is an IBAN.
    pub(crate) fn find_iban(&self, account: AccountId) -> Option<&str> {
        self.identifiers.get(&account).map(|(text, _)| text.as_str()).filter(|text| is_iban(text))
    }
}
