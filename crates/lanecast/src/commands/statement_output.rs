//! The formats of `lanecast statement`.

use std::io::{self, BufWriter};
use std::path::Path;

use anyhow::{Context, ensure};
use lanecast_client::Reader;
use lanecast_iso20022::{BookedEntry, StatementPeriod, StatementWriter};
use lanecast_ledger::AccountId;
use lanecast_postings::{ReadOptions, Record, Value};
use lanecast_protocol::Position;

use super::iso_files::{build_message_header, check_mapped_accounts, load_account_map};
use super::output_stream::OutputStream;
use super::row_output::{RowFormat, RowWriter, write_text_fields};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum StatementFormat {
    /// One line of text per row.
    Text,
    /// One JSON object per line.
    Jsonl,
    /// Comma-separated values with a header.
    Csv,
    /// An ISO 20022 statement. It needs --account-map.
    #[value(name = "camt.053", alias = "camt053")]
    Camt053,
}

pub enum StatementOutput {
    Rows(RowWriter<OutputStream>),
    Camt053 {
        writer: Box<StatementWriter<BufWriter<OutputStream>>>,
        period: Option<StatementPeriod>,
    },
}

impl StatementOutput {
    pub fn open(
        format: StatementFormat,
        columns: &'static [&str],
        account_map: Option<&Path>,
        map_options: &ReadOptions,
    ) -> anyhow::Result<StatementOutput> {
        let output = OutputStream::open_standard_output()?;
        let format = match format {
            StatementFormat::Text => RowFormat::Text,
            StatementFormat::Jsonl => RowFormat::Jsonl,
            StatementFormat::Csv => RowFormat::Csv,
            StatementFormat::Camt053 => {
                let path = account_map.context("--format camt.053 needs --account-map")?;
                let (map, header) = (load_account_map(path, map_options)?, build_message_header()?);
                let writer = StatementWriter::new(BufWriter::new(output), map, header);
                return Ok(StatementOutput::Camt053 { writer: writer.into(), period: None });
            }
        };
        ensure!(account_map.is_none(), "--account-map needs --format camt.053");
        Ok(StatementOutput::Rows(RowWriter::new(output, format, columns)?))
    }

    /// Call it before the rows of `accounts` are written. `head` is the end of the order.
    pub async fn check_accounts(
        &self,
        reader: &mut Reader,
        head: Position,
        accounts: &[AccountId],
    ) -> anyhow::Result<()> {
        let StatementOutput::Camt053 { writer, .. } = self else { return Ok(()) };
        check_mapped_accounts(reader, head, writer.get_map(), accounts, None).await
    }

    /// Call it before the first row of a camt.053.
    pub fn set_period(&mut self, statement_period: StatementPeriod) {
        if let StatementOutput::Camt053 { period, .. } = self {
            *period = Some(statement_period);
        }
    }

    /// Takes each account's opening balance, entries and closing balance in this order.
    pub fn write_row(&mut self, record: Record<'_>) -> io::Result<()> {
        let (writer, period) = match self {
            StatementOutput::Rows(writer) => return writer.write_row(record, write_text_fields),
            StatementOutput::Camt053 { writer, period } => {
                (writer, period.expect("the period is set"))
            }
        };
        let find_value = |name| record.0.iter().find(|field| field.0 == name).map(|field| &field.1);
        let find_integer = |name| match find_value(name) {
            Some(&Value::Integer64(integer)) => Some(integer),
            _ => None,
        };
        let get_integer = |name| find_integer(name).expect("each row has this field");
        let (position, balance) =
            (Position(get_integer("position") as u64), get_integer("balance"));
        match (find_value("kind"), find_value("transaction_id")) {
            (Some(Value::Name("opening_balance")), _) => {
                writer.start_statement(AccountId(get_integer("account") as u64), balance as i64)
            }
            (Some(Value::Name("closing_balance" | "interim_balance")), _) => {
                writer.finish_statement(balance as i64, period)
            }
            (Some(Value::Name(kind)), Some(Value::Bytes(transaction_id))) => {
                let time = match find_value("time") {
                    Some(&Value::Time(time)) => Some(time),
                    _ => None,
                };
                let counterparty = find_integer("counterparty").map(|id| AccountId(id as u64));
                let transaction_id_date = match find_value("transaction_id_date") {
                    Some(&Value::Date(date)) => Some(date),
                    _ => None,
                };
                let amount = get_integer("amount") as i64;
                let entry = BookedEntry {
                    position,
                    time,
                    kind,
                    amount,
                    counterparty,
                    transaction_id,
                    transaction_id_date,
                };
                writer.add_entry(entry)
            }
            _ => unreachable!("{record:?} is not a row of a statement"),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            StatementOutput::Rows(writer) => writer.flush(),
            StatementOutput::Camt053 { .. } => Ok(()),
        }
    }

    /// Marks the output as complete.
    pub fn finish(mut self) -> io::Result<()> {
        match &mut self {
            StatementOutput::Rows(writer) => writer.flush(),
            StatementOutput::Camt053 { writer, .. } => writer.finish_document(),
        }
    }
}
