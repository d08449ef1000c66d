//! The CSV file that maps the identifiers of ISO 20022 messages to the ledger's accounts.

use std::collections::BTreeMap;
use std::io::Read;

use encoding_rs::{Encoding, UTF_8};
use lanecast_ledger::AccountId;
use lanecast_postings::TextDecoder;

use crate::{Currency, FileError};

const FILE_BYTES_MAX: u64 = 256 << 20;
const COLUMNS: [&str; 3] = ["identifier", "account", "currency"];
const SEPARATORS: [u8; 4] = *b",;\t|";
/// The most lines that are searched for the header.
const PREAMBLE_LINE_COUNT_MAX: usize = 32;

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

/// Returns whether `text` has the form and the check digits of an IBAN.
pub(crate) fn is_iban(text: &str) -> bool {
    let bytes = text.as_bytes();
    let add_digit = |remainder: u32, byte: &u8| {
        let digit = char::from(*byte).to_digit(36)?;
        Some((remainder * if digit < 10 { 10 } else { 100 } + digit) % 97)
    };
    (15..=34).contains(&bytes.len())
        && bytes[..2].iter().all(u8::is_ascii_uppercase)
        && bytes[2..4].iter().all(u8::is_ascii_digit)
        && bytes[4..].iter().chain(&bytes[..4]).try_fold(0, add_digit) == Some(1)
}

fn open_csv(text: &str, separator: u8) -> csv::Reader<&[u8]> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(separator).has_headers(false).flexible(true).trim(csv::Trim::All);
    builder.from_reader(text.as_bytes())
}

/// Returns the index of each of `COLUMNS` if `record` is a header that has each once.
fn find_columns(record: &csv::StringRecord) -> Option<[usize; 3]> {
    let [identifier, account, currency] = COLUMNS.map(|name| {
        let mut cells = record.iter().enumerate().filter(|cell| cell.1.eq_ignore_ascii_case(name));
        cells.next().filter(|_| cells.next().is_none()).map(|cell| cell.0)
    });
    Some([identifier?, account?, currency?])
}

fn find_separator(text: &str) -> Option<u8> {
    text.lines().take(PREAMBLE_LINE_COUNT_MAX).find_map(|line| {
        SEPARATORS.into_iter().find(|&separator| {
            open_csv(line, separator).records().flatten().any(|row| find_columns(&row).is_some())
        })
    })
}

impl AccountMap {
    /// `encoding` is that of input without a byte-order mark. The default is UTF-8.
    pub fn read_csv(
        input: impl Read,
        encoding: Option<&'static Encoding>,
    ) -> Result<AccountMap, FileError> {
        let mut text = String::new();
        let decoder = TextDecoder::open_buffered(input, encoding.unwrap_or(UTF_8).new_decoder());
        let byte_count = decoder.take(FILE_BYTES_MAX + 1).read_to_string(&mut text);
        if byte_count.map_err(|error| FileError::new(1, error))? as u64 > FILE_BYTES_MAX {
            return Err(FileError::new(1, format!("the file exceeds {FILE_BYTES_MAX} bytes")));
        }
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let missing_header =
            || FileError::new(1, "expected the header identifier,account,currency");
        let separator = find_separator(&text).ok_or_else(missing_header)?;
        let (mut map, mut header) = (AccountMap::default(), None);
        let (mut reader, mut record) = (open_csv(&text, separator), csv::StringRecord::new());
        while reader.read_record(&mut record).map_err(|error| FileError::new(1, error))? {
            let position = reader.position();
            let has_line_break = text.as_bytes()[position.byte() as usize - 1] == b'\n';
            let line_number = position.line() - u64::from(has_line_break);
            let value_count = record.iter().filter(|cell| !cell.is_empty()).count();
            let outcome = match (find_columns(&record), header) {
                (Some(columns), _) => {
                    header = Some((columns, record.len()));
                    Ok(())
                }
                _ if value_count == 0 => Ok(()),
                (None, None) if value_count < COLUMNS.len() => Ok(()),
                (None, None) => Err("a row is above the header".to_owned()),
                // An unclosed quote would otherwise hide the following rows.
                _ if record.as_slice().contains('\n') => Err("a cell has a line break".to_owned()),
                (None, Some((columns, cell_count))) if record.len() == cell_count => {
                    map.add_row(columns.map(|index| &record[index]))
                }
                (None, Some((_, cell_count))) => {
                    Err(format!("the row has {} cells, and the header {cell_count}", record.len()))
                }
            };
            outcome.map_err(|message| FileError::new(line_number, message))?;
        }
        header.map(|_| map).ok_or_else(missing_header)
    }

    fn add_row(&mut self, [identifier, account, currency]: [&str; 3]) -> Result<(), String> {
        let identifier = normalize_identifier(identifier);
        let is_valid = |byte: u8| byte.is_ascii_graphic();
        if identifier.is_empty() || identifier.len() > 70 || !identifier.bytes().all(is_valid) {
            return Err(format!("identifier {identifier:?} is not 1 to 70 ASCII characters"));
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
