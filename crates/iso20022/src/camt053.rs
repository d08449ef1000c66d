//! Writes a `BkToCstmrStmt` with one `Stmt` per account.
//!
//! The closing balance precedes the entries, so these wait in a temporary file. A document that is not
//! finished is not well-formed.

use std::io::{self, BufWriter, Seek, Write};

use lanecast_ledger::AccountId;
use lanecast_postings::QuotedBytes;
use lanecast_protocol::{BusinessDate, CommitTime, Position};
use tempfile::SpooledTempFile;

use crate::xml_output::{XmlWriter, is_reference, is_uetr};
use crate::{AccountMap, Currency, MessageHeader};

const MESSAGE_NAME: &str = "camt.053.001.08";
const ROOT: &str = "BkToCstmrStmt";
/// The entries of an account stay in memory up to this size.
const SPOOL_BYTES: usize = 8 << 20;

/// The commit times that all statements of a message cover.
#[derive(Clone, Copy, Debug)]
pub struct StatementPeriod {
    pub since: Option<CommitTime>,
    /// The first time that is left out.
    pub until: CommitTime,
    /// Whether the last balances may still change.
    pub is_interim: bool,
}

/// A change of an account's balance. A debit is negative.
#[derive(Clone, Copy, Debug)]
pub struct BookedEntry<'a> {
    pub position: Position,
    pub time: Option<CommitTime>,
    pub kind: &'a str,
    pub amount: i64,
    pub counterparty: Option<AccountId>,
    pub transaction_id: &'a [u8],
    pub transaction_id_date: Option<BusinessDate>,
}

struct OpenStatement {
    account: AccountId,
    currency: Currency,
    opening_balance: i64,
    first_time: Option<CommitTime>,
    /// The position of the last `Ntry`, and how many have that position.
    last_entry: Option<(Position, u32)>,
    entries: XmlWriter<BufWriter<SpooledTempFile>>,
}

/// For each account, call `start_statement`, `add_entry` and `finish_statement` in this order.
pub struct StatementWriter<W: Write> {
    xml: XmlWriter<W>,
    map: AccountMap,
    header: MessageHeader,
    statement: Option<OpenStatement>,
    statement_count: u64,
}

impl<W: Write> StatementWriter<W> {
    pub fn new(output: W, map: AccountMap, header: MessageHeader) -> Self {
        let xml = XmlWriter::new(output);
        StatementWriter { xml, map, header, statement: None, statement_count: 0 }
    }

    pub fn get_map(&self) -> &AccountMap {
        &self.map
    }

    pub fn start_statement(&mut self, account: AccountId, opening_balance: i64) -> io::Result<()> {
        let currency = self.map.find_currency(account).ok_or_else(|| {
            io::Error::other(format!("the account map has no row for account {account}"))
        })?;
        let entries = XmlWriter::new(BufWriter::new(SpooledTempFile::new(SPOOL_BYTES)));
        self.statement = Some(OpenStatement {
            account,
            currency,
            opening_balance,
            first_time: None,
            last_entry: None,
            entries,
        });
        Ok(())
    }

    /// Leaves out an entry whose amount is 0.
    pub fn add_entry(&mut self, entry: BookedEntry<'_>) -> io::Result<()> {
        let statement = self.statement.as_mut().expect("a statement is open");
        statement.first_time = statement.first_time.or(entry.time);
        if entry.amount == 0 {
            return Ok(());
        }
        let time = entry.time.map(|time| time.to_string());
        let (entry_count, reference) = match statement.last_entry {
            Some((position, count)) if position == entry.position => {
                (count + 1, format!("{position}-{}", count + 1))
            }
            _ => (1, entry.position.to_string()),
        };
        statement.last_entry = Some((entry.position, entry_count));
        statement.entries.write_group("Ntry", |xml| {
            xml.write_signed_amount(entry.amount, statement.currency)?;
            xml.write_text("Sts/Cd", "BOOK")?;
            xml.write_optional("BookgDt/DtTm", time.as_deref())?;
            xml.write_optional("ValDt/Dt", time.as_deref().map(|time| &time[..10]))?;
            xml.write_text("AcctSvcrRef", &reference)?;
            xml.write_group("BkTxCd", |xml| write_transaction_code(xml, &entry))?;
            xml.write_group("NtryDtls/TxDtls", |xml| write_details(xml, &entry, &self.map))
        })?;
        statement.entries.end_line()
    }

    pub fn finish_statement(
        &mut self,
        closing_balance: i64,
        period: StatementPeriod,
    ) -> io::Result<()> {
        let statement = self.statement.take().expect("a statement is open");
        let (xml, header, currency) = (&mut self.xml, self.header, statement.currency);
        let closing_code = if period.is_interim { "ITBD" } else { "CLBD" };
        // The period leaves `until` out, so a day's statement ends on that day.
        let last_ms = period.until.to_unix_ms().saturating_sub(1);
        let end = CommitTime::from_unix_ms(last_ms).expect("it is at most a commit time");
        let start = period.since.or(statement.first_time).unwrap_or(end).min(end);
        if self.statement_count == 0 {
            xml.start_document(MESSAGE_NAME, ROOT, header)?;
        }
        self.statement_count += 1;
        xml.open_elements("Stmt")?;
        xml.write_text("Id", &format!("{:024x}-{}", header.id >> 32, self.statement_count))?;
        xml.write_text("CreDtTm", &header.creation_time.to_string())?;
        xml.write_group("FrToDt", |xml| {
            xml.write_text("FrDtTm", &start.to_string())?;
            xml.write_text("ToDtTm", &end.to_string())
        })?;
        xml.write_group("Acct", |xml| {
            write_account_id(xml, statement.account, &self.map)?;
            xml.write_text("Ccy", &currency.to_string())
        })?;
        xml.end_line()?;
        let opening = ("OPBD", statement.opening_balance, start);
        for (code, balance, time) in [opening, (closing_code, closing_balance, end)] {
            xml.write_group("Bal", |xml| {
                xml.write_text("Tp/CdOrPrtry/Cd", code)?;
                xml.write_signed_amount(balance, currency)?;
                xml.write_text("Dt/DtTm", &time.to_string())
            })?;
            xml.end_line()?;
        }
        let mut entries = statement.entries.0.into_inner().into_inner()?;
        entries.rewind()?;
        io::copy(&mut entries, xml.0.get_mut())?;
        xml.close_elements("Stmt")?;
        xml.end_line()
    }

    pub fn finish_document(&mut self) -> io::Result<()> {
        if self.statement_count == 0 {
            return Err(io::Error::other("a camt.053 needs at least one account"));
        }
        self.xml.finish_document(ROOT)
    }
}

fn write_account_id(
    xml: &mut XmlWriter<impl Write>,
    account: AccountId,
    map: &AccountMap,
) -> io::Result<()> {
    match map.find_iban(account) {
        Some(iban) => xml.write_text("Id/IBAN", iban),
        None => xml.write_text("Id/Othr/Id", &account.to_string()),
    }
}

fn write_transaction_code(
    xml: &mut XmlWriter<impl Write>,
    entry: &BookedEntry<'_>,
) -> io::Result<()> {
    let (domain, [debit_family, credit_family], subfamily) = match entry.kind {
        "interest" => ("ACMT", ["MDOP", "MCOP"], "INTR"),
        "moved" => ("ACMT", ["MDOP", "MCOP"], "ADJT"),
        _ => ("PMNT", ["ICDT", "RCDT"], "BOOK"),
    };
    xml.write_group("Domn", |xml| {
        xml.write_text("Cd", domain)?;
        xml.write_group("Fmly", |xml| {
            xml.write_text("Cd", if entry.amount < 0 { debit_family } else { credit_family })?;
            xml.write_text("SubFmlyCd", subfamily)
        })
    })?;
    xml.write_text("Prtry/Cd", entry.kind)
}

fn write_details(
    xml: &mut XmlWriter<impl Write>,
    entry: &BookedEntry<'_>,
    map: &AccountMap,
) -> io::Result<()> {
    let id = str::from_utf8(entry.transaction_id).ok();
    let (uetr, reference) = (id.filter(|id| is_uetr(id)), id.filter(|id| is_reference(id)));
    xml.write_optional("Refs/UETR", uetr)?;
    xml.write_optional("Refs/TxId", reference)?;
    if let Some(account) = entry.counterparty {
        let path = if entry.amount < 0 { "RltdPties/CdtrAcct" } else { "RltdPties/DbtrAcct" };
        xml.write_group(path, |xml| write_account_id(xml, account, map))?;
    }
    let date = entry.transaction_id_date.map(|date| date.to_string());
    xml.write_optional("RltdDts/IntrBkSttlmDt", date.as_deref())?;
    if uetr.or(reference).is_none() {
        // An escaped ID of 64 bytes has at most 386 characters.
        let text = format!("transaction_id={}", QuotedBytes(entry.transaction_id));
        xml.write_note("AddtlTxInf", &text, 500)?;
    }
    Ok(())
}
