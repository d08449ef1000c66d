//! Turns the fields of one `CdtTrfTxInf` into a posting.

use chrono::NaiveDate;
use lanecast_ledger::{AccountId, BusinessDate, Operation};
use lanecast_postings::Posting;
use serde::Serialize;

use crate::xml_output::{is_reference, is_uetr};
use crate::{AccountMap, Currency};

/// The limit on the text of one field. The parts of a remittance text count together.
const FIELD_BYTES_MAX: usize = 16 << 10;

/// The paths that are read, below `GrpHdr` or `CdtTrfTxInf`. `@` stands for the attribute `Ccy`.
const PATHS: &[&str] = &[
    "MsgId",
    "NbOfTxs",
    "CtrlSum",
    "TtlIntrBkSttlmAmt",
    "TtlIntrBkSttlmAmt@",
    "IntrBkSttlmDt",
    "IntrBkSttlmAmt",
    "IntrBkSttlmAmt@",
    "PmtId/InstrId",
    "PmtId/EndToEndId",
    "PmtId/TxId",
    "PmtId/UETR",
    "Dbtr/Nm",
    "DbtrAcct/Id/IBAN",
    "DbtrAcct/Id/Othr/Id",
    "DbtrAgt/FinInstnId/BICFI",
    "DbtrAgt/FinInstnId/BIC",
    "DbtrAgt/FinInstnId/ClrSysMmbId/MmbId",
    "Cdtr/Nm",
    "CdtrAcct/Id/IBAN",
    "CdtrAcct/Id/Othr/Id",
    "CdtrAgt/FinInstnId/BICFI",
    "CdtrAgt/FinInstnId/BIC",
    "CdtrAgt/FinInstnId/ClrSysMmbId/MmbId",
    "RmtInf/Ustrd",
    "RmtInf/Strd/CdtrRefInf/Ref",
];

/// The texts of those of `PATHS` that one element has.
#[derive(Default)]
pub(crate) struct Fields(Vec<(&'static str, String)>);

impl Fields {
    /// Ignores any other `path`. `text` is `None` if the element has children.
    pub fn add_text(&mut self, path: &str, text: Option<&str>) -> Result<(), String> {
        let Some(&path) = PATHS.iter().find(|&&known| known == path) else { return Ok(()) };
        let text = text.ok_or_else(|| format!("{path} has a child element"))?;
        match self.0.iter_mut().find(|field| field.0 == path) {
            Some((_, lines)) if path.starts_with("RmtInf") => lines.extend(["\n", text]),
            Some(_) => return Err(format!("{path} is repeated")),
            None => self.0.push((path, text.to_owned())),
        }
        match self.find_text(path).map_or(0, str::len) > FIELD_BYTES_MAX {
            true => Err(format!("{path} exceeds {FIELD_BYTES_MAX} bytes")),
            false => Ok(()),
        }
    }

    /// An empty element counts as absent.
    pub fn find_text(&self, path: &str) -> Option<&str> {
        self.find_nested_text("", path)
    }

    fn find_nested_text(&self, prefix: &str, suffix: &str) -> Option<&str> {
        let field = self.0.iter().find(|field| field.0.strip_prefix(prefix) == Some(suffix))?;
        Some(field.1.as_str()).filter(|text| !text.is_empty())
    }

    pub fn get_text(&self, path: &str) -> Result<&str, String> {
        self.find_text(path).ok_or_else(|| format!("{path} is missing"))
    }

    /// Returns the minor units and the currency of the element `name`.
    pub fn parse_amount(&self, name: &str) -> Result<(u64, Currency), String> {
        let text = self.get_text(name)?;
        let code = self.find_nested_text(name, "@").ok_or_else(|| format!("{name} has no Ccy"))?;
        let currency: Currency = code.parse()?;
        Ok((currency.parse_amount(name, text)?, currency))
    }

    /// `party` is `Dbtr` or `Cdtr`.
    fn find_party_account(&self, party: &str) -> Option<&str> {
        let suffixes = ["Acct/Id/IBAN", "Acct/Id/Othr/Id"];
        suffixes.into_iter().find_map(|suffix| self.find_nested_text(party, suffix))
    }

    /// Returns the account of the first identifier of `party` that `map` has: that of its account, and
    /// then those of its agent.
    fn resolve_party(
        &self,
        party: &str,
        currency: Currency,
        map: &AccountMap,
    ) -> Result<AccountId, String> {
        let find_text = |suffix| self.find_nested_text(party, suffix);
        let agent_suffixes =
            ["Agt/FinInstnId/BICFI", "Agt/FinInstnId/BIC", "Agt/FinInstnId/ClrSysMmbId/MmbId"];
        let agents = agent_suffixes.into_iter().filter_map(find_text);
        // Unlike an IBAN, a proprietary number is unique only within its agent.
        let numbers = (agents.clone())
            .filter_map(|agent| Some(format!("{agent}/{}", find_text("Acct/Id/Othr/Id")?)));
        let iban = find_text("Acct/Id/IBAN").map(String::from);
        let mut identifiers = iban.into_iter().chain(numbers).chain(agents.map(String::from));
        let message = {
            let identifiers = identifiers.clone();
            move || {
                let identifiers = Vec::from_iter(identifiers);
                format!("the account map has no {currency} account for {party}: {identifiers:?}")
            }
        };
        identifiers.find_map(|text| map.find_account(&text, currency)).ok_or_else(message)
    }
}

/// The valid identifiers of a `PmtId`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct References {
    pub instruction_id: Option<Box<str>>,
    pub end_to_end_id: Option<Box<str>>,
    pub transaction_id: Option<Box<str>>,
    pub uetr: Option<Box<str>>,
}

/// One `CdtTrfTxInf`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub line_number: u64,
    pub references: References,
    pub posting: Result<Posting, String>,
}

/// What the creditor's bank needs to book the payment. A file that is submitted again must give the
/// same payload, so never change this form.
#[derive(Serialize)]
struct Memo<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    end_to_end_id: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    settlement_date: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debtor: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    debtor_account: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    creditor: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    creditor_account: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    remittance: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    creditor_reference: Option<&'a str>,
}

pub(crate) struct TransferContext<'a> {
    pub map: &'a AccountMap,
    pub group_header: &'a Fields,
    pub latest_date: NaiveDate,
    pub has_dated_ids: bool,
}

impl TransferContext<'_> {
    pub fn build_transfer(&self, line_number: u64, fields: &Fields) -> Transfer {
        let mut error = None;
        let mut read_reference = |path, is_valid: fn(&str) -> bool, form| {
            let text = fields.find_text(path)?;
            let text = if path == "PmtId/UETR" { text.to_ascii_lowercase() } else { text.into() };
            if !is_valid(&text) {
                error.get_or_insert(format!("{path} {text:?} is not {form}"));
                return None;
            }
            Some(text.into_boxed_str())
        };
        let form = "1 to 35 printable characters";
        let references = References {
            instruction_id: read_reference("PmtId/InstrId", is_reference, form),
            end_to_end_id: read_reference("PmtId/EndToEndId", is_reference, form),
            transaction_id: read_reference("PmtId/TxId", is_reference, form),
            uetr: read_reference("PmtId/UETR", is_uetr, "a version 4 UUID"),
        };
        let posting = error.map_or_else(|| self.build_posting(&references, fields), Err);
        let posting = posting.map_err(|cause| crate::FileError::new(line_number, cause).message);
        Transfer { line_number, references, posting }
    }

    fn build_posting(&self, references: &References, fields: &Fields) -> Result<Posting, String> {
        // A customer chooses `EndToEndId`, so it need not be unique.
        let References { uetr, transaction_id, instruction_id, .. } = references;
        let id = [uetr, transaction_id, instruction_id].into_iter().find_map(Option::as_deref);
        let id = id.ok_or("PmtId has no UETR, TxId or InstrId")?;
        let (amount, currency) = fields.parse_amount("IntrBkSttlmAmt")?;
        if amount == 0 {
            return Err("IntrBkSttlmAmt is 0".to_owned());
        }
        let debit = fields.resolve_party("Dbtr", currency, self.map)?;
        let credit = fields.resolve_party("Cdtr", currency, self.map)?;
        let settlement_date = [fields, self.group_header]
            .into_iter()
            .find_map(|part| part.find_text("IntrBkSttlmDt"));
        settlement_date.map_or(Ok(()), |date| self.check_date(date))?;
        let id = match (self.has_dated_ids, settlement_date) {
            (false, _) => id.into(),
            (true, None) => return Err("IntrBkSttlmDt is missing, and --dated-ids needs it".into()),
            (true, Some(text)) => (text[..10].parse::<BusinessDate>())
                .map_err(|error| format!("IntrBkSttlmDt: {error}"))?
                .scope_id(id.as_bytes()),
        };
        let memo = Memo {
            end_to_end_id: references.end_to_end_id.as_deref(),
            settlement_date,
            debtor: fields.find_text("Dbtr/Nm"),
            debtor_account: fields.find_party_account("Dbtr"),
            creditor: fields.find_text("Cdtr/Nm"),
            creditor_account: fields.find_party_account("Cdtr"),
            remittance: fields.find_text("RmtInf/Ustrd"),
            creditor_reference: fields.find_text("RmtInf/Strd/CdtrRefInf/Ref"),
        };
        let memo = serde_json::to_vec(&memo).expect("a memo has only strings");
        Posting::new(id, &Operation::Transfer { debit, credit, amount }, &memo)
            .map_err(|error| error.message)
    }

    fn check_date(&self, text: &str) -> Result<(), String> {
        // An `xs:date` may end with a time zone.
        match NaiveDate::parse_and_remainder(text, "%Y-%m-%d") {
            Ok((date, zone)) if text.len() - zone.len() == 10 && date <= self.latest_date => Ok(()),
            Ok((date, _)) if date > self.latest_date => Err(format!(
                "IntrBkSttlmDt {date} is in the future, and the ledger settles at once"
            )),
            _ => Err(format!("IntrBkSttlmDt {text:?} is not YYYY-MM-DD")),
        }
    }
}
