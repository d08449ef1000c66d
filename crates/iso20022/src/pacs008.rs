//! Reads and checks a whole `FIToFICstmrCdtTrf` of any version.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use chrono::{DateTime, NaiveDate};
use encoding_rs::Encoding;
use lanecast_ledger::{AccountId, Operation};
use lanecast_postings::QuotedId;
use lanecast_protocol::CommitTime;

use crate::currency::{format_decimal, parse_decimal};
use crate::transfer::{Fields, TransferContext};
use crate::xml_input::{XmlHandler, read_document};
use crate::xml_output::{NAMESPACE_PREFIX, is_reference};
use crate::{AccountMap, Currency, FileError, Transfer};

pub const TRANSFER_COUNT_MAX: usize = 1_000_000;
const ROOT: &str = "FIToFICstmrCdtTrf";
/// The offset of the time zone in which a date begins first.
const ZONE_OFFSET_MS_MAX: i64 = 14 * 3_600_000;

#[derive(Clone, Copy)]
pub struct ReadOptions<'a> {
    pub map: &'a AccountMap,
    /// The encoding of input without a byte-order mark. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    pub now: CommitTime,
    /// Whether each ID is scoped by its `IntrBkSttlmDt`.
    pub has_dated_ids: bool,
}

/// A pacs.008, as far as it is readable. Submit it only if [`Message::list_errors`] has none.
#[derive(Debug, Default)]
pub struct Message {
    pub id: Option<String>,
    /// For example, `pacs.008.001.08`.
    pub name: Option<String>,
    pub transfers: Vec<Transfer>,
    /// A defect of the whole message, with its ISO 20022 reason code.
    pub(crate) error: Option<(&'static str, FileError)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Section {
    /// Outside `ROOT`, which may be within an envelope.
    Envelope,
    Root,
    GroupHeader,
    Transfer,
    Supplement,
}

struct MessageReader<'a> {
    map: &'a AccountMap,
    latest_date: NaiveDate,
    has_dated_ids: bool,
    message: Message,
    namespace: String,
    section: Section,
    /// The open elements within `section`, and the length of `path` before each.
    path: String,
    path_lengths: Vec<usize>,
    fields: Fields,
    /// The line on which `section` starts.
    line_number: u64,
    group_header: Option<(u64, Fields)>,
    /// The sums of the readable amounts, and their number.
    sums: BTreeMap<Currency, u128>,
    amount_count: usize,
}

impl Message {
    pub fn read_xml(input: impl Read, options: ReadOptions<'_>) -> Message {
        let latest_time = options.now.to_unix_ms() as i64 + ZONE_OFFSET_MS_MAX;
        let latest_time = DateTime::from_timestamp_millis(latest_time).expect("it has 44 bits");
        let mut reader = MessageReader {
            map: options.map,
            latest_date: latest_time.date_naive(),
            has_dated_ids: options.has_dated_ids,
            message: Message::default(),
            namespace: String::new(),
            section: Section::Envelope,
            path: String::new(),
            path_lengths: Vec::new(),
            fields: Fields::default(),
            line_number: 1,
            group_header: None,
            sums: BTreeMap::new(),
            amount_count: 0,
        };
        let error =
            match (read_document(input, options.encoding, &mut reader), &reader.group_header) {
                (Err(error), _) => Some(("FF01", error)),
                (Ok(()), None) => {
                    let message =
                        format!("the file has no {ROOT}/GrpHdr of {NAMESPACE_PREFIX}pacs.008");
                    Some(("FF01", FileError::new(1, message)))
                }
                (Ok(()), Some((line_number, header))) => (reader.check_totals(header).err())
                    .map(|(code, message)| (code, FileError::new(*line_number, message))),
            };
        let mut message = Message { error, ..reader.message };
        message.refuse_repeated_ids();
        message
    }

    pub fn list_errors(&self) -> impl Iterator<Item = FileError> {
        let transfer_errors = self.transfers.iter().filter_map(|transfer| {
            Some(FileError::new(transfer.line_number, transfer.posting.as_ref().err()?))
        });
        transfer_errors.chain(self.error.iter().map(|(_, error)| error.clone()))
    }

    /// Returns the distinct accounts that the valid transfers debit.
    pub fn list_debit_accounts(&self) -> Vec<AccountId> {
        let accounts = self.transfers.iter().filter_map(|transfer| {
            match Operation::decode(&transfer.posting.as_ref().ok()?.payload) {
                Ok((Operation::Transfer { debit, .. }, _)) => Some(debit),
                other => unreachable!("{other:?} is not a transfer"),
            }
        });
        Vec::from_iter(BTreeSet::from_iter(accounts))
    }

    /// The control sums count each of two equal transfers, and the cluster would pay only one.
    fn refuse_repeated_ids(&mut self) {
        let mut ids =
            Vec::from_iter((self.transfers.iter().enumerate()).filter_map(|(index, transfer)| {
                Some((transfer.posting.as_ref().ok()?.id.as_slice(), index))
            }));
        ids.sort_unstable();
        let repeats = ids.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| {
            let (id, line_number) = (QuotedId(pair[0].0), self.transfers[pair[0].1].line_number);
            (pair[1].1, format!("the transfer on line {line_number} also has the ID {id}"))
        });
        for (index, message) in Vec::from_iter(repeats) {
            self.transfers[index].posting = Err(message);
        }
    }
}

impl MessageReader<'_> {
    fn check_totals(&self, header: &Fields) -> Result<(), (&'static str, String)> {
        let (count, stated) = (self.message.transfers.len(), header.find_text("NbOfTxs"));
        if count == 0 || stated.and_then(|text| text.parse().ok()) != Some(count) {
            let stated = stated.unwrap_or_default();
            return Err(("AM18", format!("NbOfTxs is {stated:?}, with {count} CdtTrfTxInf")));
        }
        // A transfer without a readable amount has its own error.
        match self.amount_count == count {
            true => self.check_sums(header).map_err(|message| ("AM10", message)),
            false => Ok(()),
        }
    }

    fn check_sums(&self, header: &Fields) -> Result<(), String> {
        if let Some(text) = header.find_text("CtrlSum") {
            // It adds the amounts irrespective of their currencies, and has any number of places.
            let exponent = self.sums.keys().map(|currency| currency.exponent).max().unwrap_or(0);
            let sum: u128 = (self.sums.iter())
                .map(|(currency, sum)| sum * 10u128.pow((exponent - currency.exponent).into()))
                .sum();
            let digits = if text.contains('.') { text.trim_end_matches('0') } else { text };
            if parse_decimal(digits, exponent).map(u128::from) != Ok(sum) {
                let sum = format_decimal(sum, exponent);
                return Err(format!("CtrlSum is {text:?}, but the amounts add up to {sum}"));
            }
        }
        if let Some(text) = header.find_text("TtlIntrBkSttlmAmt") {
            let (total, currency) = header.parse_amount("TtlIntrBkSttlmAmt")?;
            if self.sums != BTreeMap::from([(currency, total.into())]) {
                let sums = self.sums.iter().map(|(currency, &sum)| {
                    format!("{} {currency}", format_decimal(sum, currency.exponent))
                });
                let sums = Vec::from_iter(sums).join(" and ");
                return Err(format!(
                    "TtlIntrBkSttlmAmt is {text} {currency}, but the amounts add up to {sums}"
                ));
            }
        }
        Ok(())
    }

    fn start_envelope_element(&mut self, namespace: &str, name: &str) -> Result<(), String> {
        // Some schemes insert their own name before `pacs.008`.
        let message_name = namespace.rsplit([':', '/']).next().filter(|text| is_reference(text));
        let message_name = message_name.filter(|text| text.contains("pacs.008."));
        match (name, message_name) {
            (ROOT, Some(_)) if self.message.name.is_some() => {
                Err("the file has a second message; submit each in its own file".to_owned())
            }
            (ROOT, Some(message_name)) => {
                self.message.name = Some(message_name.to_owned());
                (self.namespace, self.section) = (namespace.to_owned(), Section::Root);
                Ok(())
            }
            (ROOT | "Document", None) => {
                Err(format!("{name} has the namespace {namespace:?}, not that of a pacs.008"))
            }
            _ => Ok(()),
        }
    }

    fn finish_section(&mut self) -> Result<(), String> {
        let fields = std::mem::take(&mut self.fields);
        match (std::mem::replace(&mut self.section, Section::Root), &self.group_header) {
            (Section::GroupHeader, None) => {
                let id = fields.get_text("MsgId")?;
                if !is_reference(id) {
                    return Err(format!("MsgId {id:?} is not 1 to 35 printable characters"));
                }
                self.message.id = Some(id.to_owned());
                self.group_header = Some((self.line_number, fields));
            }
            (Section::GroupHeader, Some(_)) => return Err("GrpHdr is repeated".to_owned()),
            (Section::Transfer, None) => return Err("CdtTrfTxInf precedes GrpHdr".to_owned()),
            (Section::Transfer, Some(_)) if self.message.transfers.len() == TRANSFER_COUNT_MAX => {
                return Err(format!("the file has more than {TRANSFER_COUNT_MAX} transfers"));
            }
            (Section::Transfer, Some((_, group_header))) => {
                if let Ok((amount, currency)) = fields.parse_amount("IntrBkSttlmAmt") {
                    *self.sums.entry(currency).or_default() += u128::from(amount);
                    self.amount_count += 1;
                }
                let context = TransferContext {
                    map: self.map,
                    group_header,
                    latest_date: self.latest_date,
                    has_dated_ids: self.has_dated_ids,
                };
                self.message.transfers.push(context.build_transfer(self.line_number, &fields));
            }
            (Section::Envelope | Section::Root | Section::Supplement, _) => {}
        }
        Ok(())
    }
}

impl XmlHandler for MessageReader<'_> {
    fn start_element(
        &mut self,
        line_number: u64,
        namespace: &str,
        name: &str,
        currency: Option<&str>,
    ) -> Result<(), String> {
        if self.section == Section::Envelope {
            return self.start_envelope_element(namespace, name);
        }
        let is_supplement =
            self.section == Section::Supplement || self.path.contains("SplmtryData");
        if namespace != self.namespace && !is_supplement {
            return Err(format!("{name} has the namespace {namespace:?}, unlike {ROOT}"));
        }
        if self.section == Section::Root {
            self.line_number = line_number;
            self.section = match name {
                "GrpHdr" => Section::GroupHeader,
                "CdtTrfTxInf" => Section::Transfer,
                "SplmtryData" => Section::Supplement,
                _ => return Err(format!("{ROOT} has the unknown element {name}")),
            };
            return Ok(());
        }
        self.path_lengths.push(self.path.len());
        self.path.extend([if self.path.is_empty() { "" } else { "/" }, name]);
        currency.map_or(Ok(()), |code| self.fields.add_text(&format!("{}@", self.path), Some(code)))
    }

    fn end_element(&mut self, text: Option<&str>) -> Result<(), String> {
        match (self.section, self.path_lengths.pop()) {
            (Section::Envelope | Section::Root, _) => self.section = Section::Envelope,
            (_, None) => self.finish_section()?,
            (_, Some(length)) => {
                self.fields.add_text(&self.path, text)?;
                self.path.truncate(length);
            }
        }
        Ok(())
    }
}
