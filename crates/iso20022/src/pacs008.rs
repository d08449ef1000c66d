//! Reads and checks a whole `FIToFICstmrCdtTrf` of any version.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, Read};

use encoding_rs::Encoding;
use lanecast_ledger::{AccountId, BusinessDate};

use crate::currency::{format_decimal, parse_decimal};
use crate::fields::{Digest, Fields};
use crate::transfer::TransferContext;
use crate::xml_input::{FILE_BYTES_MAX, XmlHandler, read_document};
use crate::xml_output::{NAMESPACE_PREFIX, is_reference};
use crate::{AccountMap, Currency, FileError, Transfer};

pub const TRANSFER_COUNT_MAX: usize = 1_000_000;
const ROOT: &str = "FIToFICstmrCdtTrf";
const FIRST_VERSION_ROOT: &str = "pacs.008.001.01";
/// Elements that show another message in an envelope, whatever their namespace.
const MESSAGE_ELEMENTS: [&str; 5] = ["GrpHdr", "Assgnmt", "CdtTrfTxInf", "TxInf", "TxInfAndSts"];

#[derive(Clone, Copy)]
pub struct ReadOptions<'a> {
    pub map: &'a AccountMap,
    /// The encoding of input without a byte-order mark or a declared encoding. The default is UTF-8.
    pub encoding: Option<&'static Encoding>,
    /// The size of the input, if it is known.
    pub file_bytes: Option<u64>,
    /// The local date.
    pub today: BusinessDate,
    /// Whether each ID is scoped by its `IntrBkSttlmDt`.
    pub has_dated_ids: bool,
}

/// A pacs.008, as far as it is readable. Submit it only if [`Message::list_errors`] has none.
#[derive(Debug)]
pub struct Message {
    pub id: Option<String>,
    /// For example, `pacs.008.001.08`.
    pub name: Option<String>,
    pub transfers: Vec<Transfer>,
    /// Whether the document was read to its end, so that `transfers` lacks none.
    pub is_complete: bool,
    /// A defect of the whole message, with its ISO 20022 reason code.
    pub(crate) error: Option<(&'static str, FileError)>,
    pub(crate) today: BusinessDate,
    pub has_dated_ids: bool,
    /// That of `--encoding`, which release 0.4.0 applied whatever the message declared.
    pub(crate) named_encoding: Option<&'static Encoding>,
    /// How many transfers have each `InstrId` and content.
    pub(crate) instruction_counts: HashMap<Digest, u32>,
    /// The text of each `UETR` that has both capitals and lowercase letters, by its lowercase form.
    pub(crate) mixed_case_uetrs: HashMap<Box<str>, Box<str>>,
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
    message: Message,
    /// That of the elements within `ROOT`, once one has been read.
    namespace: Option<String>,
    /// The line of the envelope's open element, if that is `CpyDplct`.
    copy_line_number: Option<u64>,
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
    /// An error means that the input is unreadable, and says nothing about the message.
    pub fn read_xml(input: impl Read, options: ReadOptions<'_>) -> io::Result<Message> {
        let ReadOptions { map, encoding, file_bytes, today, has_dated_ids } = options;
        let (id, name, transfers, error) = (None, None, Vec::new(), None);
        let mut reader = MessageReader {
            map,
            message: Message {
                id,
                name,
                transfers,
                is_complete: false,
                error,
                today,
                has_dated_ids,
                named_encoding: encoding,
                instruction_counts: HashMap::new(),
                mixed_case_uetrs: HashMap::new(),
            },
            namespace: None,
            copy_line_number: None,
            section: Section::Envelope,
            path: String::new(),
            path_lengths: Vec::new(),
            fields: Fields::default(),
            line_number: 1,
            group_header: None,
            sums: BTreeMap::new(),
            amount_count: 0,
        };
        let outcome = match file_bytes.is_some_and(|bytes| bytes > FILE_BYTES_MAX) {
            true => Err(FileError::new(1, format!("the file exceeds {FILE_BYTES_MAX} bytes"))),
            false => read_document(input, encoding, &mut reader)?,
        };
        let is_complete = outcome.is_ok();
        let error = match (outcome, &reader.group_header) {
            (Err(error), _) => Some(("FF01", error)),
            (Ok(()), None) => {
                let message =
                    format!("the file has no {ROOT}/GrpHdr of {NAMESPACE_PREFIX}pacs.008");
                Some(("FF01", FileError::new(1, message)))
            }
            (Ok(()), Some((line_number, header))) => (reader.check_totals(header).err())
                .map(|(code, message)| (code, FileError::new(*line_number, message))),
        };
        let error = reader.message.error.take().or(error);
        let mut message = Message { is_complete, error, ..reader.message };
        message.refuse_repeated_references();
        Ok(message)
    }

    /// Returns the defect of the whole message, if it has one.
    pub fn get_error(&self) -> Option<&FileError> {
        self.error.as_ref().map(|(_, error)| error)
    }

    pub fn list_errors(&self) -> impl Iterator<Item = FileError> {
        let transfer_errors = self.transfers.iter().filter_map(|transfer| {
            Some(FileError::new(transfer.line_number, transfer.error.as_ref()?))
        });
        transfer_errors.chain(self.get_error().cloned())
    }

    /// Returns the distinct accounts that the transfers debit, as far as the map has them.
    pub fn list_debit_accounts(&self) -> Vec<AccountId> {
        let accounts =
            self.transfers.iter().filter_map(|transfer| transfer.payment.as_ref()?.debit);
        Vec::from_iter(BTreeSet::from_iter(accounts))
    }

    /// The control sums count each of two transfers that share a reference, and only one would be paid.
    fn refuse_repeated_references(&mut self) {
        let mut references = Vec::new();
        for (index, transfer) in self.transfers.iter().enumerate() {
            let Some(payment) = &transfer.payment else { continue };
            let date = payment.settlement_date.filter(|_| self.has_dated_ids);
            references.extend(transfer.references.uetr.as_deref().map(|text| (text, None, index)));
            references.extend(transfer.references.find_local_id().map(|text| (text, date, index)));
        }
        references.sort_unstable();
        let repeats =
            references.iter().zip(references.iter().skip(1)).filter_map(|(first, second)| {
                let (text, line_number) = (first.0, self.transfers[first.2].line_number);
                let is_repeated = (first.0, first.1) == (second.0, second.1);
                is_repeated.then(|| {
                    (
                        second.2,
                        format!("the transfer on line {line_number} also has the ID {text:?}"),
                    )
                })
            });
        for (index, message) in Vec::from_iter(repeats) {
            self.transfers[index].error.get_or_insert(message);
        }
    }
}

/// Returns the name of the pacs.008 whose elements have `namespace`.
fn find_message_name(namespace: &str) -> Option<&str> {
    // Some schemes insert their own name before `pacs.008`, or append their own version.
    namespace
        .rsplit([':', '/'])
        .take(2)
        .find(|text| is_reference(text) && text.contains("pacs.008"))
}

/// Refuses a message that the ledger must not settle: another party does, or has done.
fn check_settlement_method(header: &Fields) -> Result<(), String> {
    match header.find_text("SttlmInf/SttlmMtd") {
        None | Some("CLRG") => Ok(()),
        Some("INDA") if !header.has_settlement_account => Ok(()),
        Some("INDA") => {
            Err("SttlmAcct is not supported: the account map selects the accounts".to_owned())
        }
        Some(method) => {
            Err(format!("SttlmMtd is {method:?}, and the ledger settles only CLRG and INDA"))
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

    /// Records the first defect after which the transfers are still readable.
    fn refuse_message(&mut self, line_number: u64, cause: String) {
        self.message.error.get_or_insert_with(|| ("FF01", FileError::new(line_number, cause)));
    }

    fn start_envelope_element(
        &mut self,
        line_number: u64,
        namespace: &str,
        name: &str,
    ) -> Result<(), String> {
        let iso_name = namespace.strip_prefix(NAMESPACE_PREFIX);
        let is_other_message = MESSAGE_ELEMENTS.contains(&name)
            || find_message_name(namespace).is_none()
                && (name == "Document" || iso_name.is_some_and(|name| !name.starts_with("head.")));
        self.copy_line_number = (name == "CpyDplct").then_some(line_number);
        match name {
            ROOT | FIRST_VERSION_ROOT if self.namespace.is_some() => {
                return Err("the file has a second message; submit each in its own file".to_owned());
            }
            ROOT | FIRST_VERSION_ROOT => self.section = Section::Root,
            _ if is_other_message => self.refuse_message(
                line_number,
                format!("{name} belongs to another message: its namespace {namespace:?} or its parent is not that of a pacs.008"),
            ),
            _ => {}
        }
        Ok(())
    }

    fn end_envelope_element(&mut self, text: Option<&str>) {
        if let (Some(line_number), Some(code)) = (self.copy_line_number.take(), text)
            && code != "DUPL"
        {
            self.refuse_message(
                line_number,
                format!("CpyDplct is {code:?}: a copy is for information, and is not settled"),
            );
        }
    }

    /// A bulk file has `ROOT` in its own namespace, so the first element within it decides.
    fn check_namespace(&mut self, namespace: &str, name: &str) -> Result<(), String> {
        match (&self.namespace, self.section) {
            (None, _) => {
                let message_name = find_message_name(namespace).ok_or_else(|| {
                    format!("{name} has the namespace {namespace:?}, not that of a pacs.008")
                })?;
                self.message.name = Some(message_name.to_owned());
                self.namespace = Some(namespace.to_owned());
                Ok(())
            }
            (Some(expected), _) if namespace == expected => Ok(()),
            (_, Section::Supplement) => Ok(()),
            _ if self.path.contains("SplmtryData") => Ok(()),
            _ => Err(format!("{name} has the namespace {namespace:?}, unlike GrpHdr")),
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
                if let Err(cause) = check_settlement_method(&fields) {
                    self.refuse_message(self.line_number, cause);
                }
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
                let mut context = TransferContext {
                    map: self.map,
                    group_header,
                    today: self.message.today,
                    has_dated_ids: self.message.has_dated_ids,
                    instruction_counts: &mut self.message.instruction_counts,
                    mixed_case_uetrs: &mut self.message.mixed_case_uetrs,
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
            return self.start_envelope_element(line_number, namespace, name);
        }
        self.check_namespace(namespace, name)?;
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
            (Section::Envelope, _) => self.end_envelope_element(text),
            (Section::Root, _) => self.section = Section::Envelope,
            (_, None) => self.finish_section()?,
            (_, Some(length)) => {
                self.fields.add_text(&self.path, text)?;
                self.path.truncate(length);
            }
        }
        Ok(())
    }
}
