//! Turns the fields of one `CdtTrfTxInf` into a payment.

use std::collections::HashMap;

use lanecast_ledger::{AccountId, BusinessDate, Operation};
use lanecast_postings::Posting;
use serde::Serialize;

use crate::AccountMap;
use crate::fields::{Digest, Fields, compute_digest};
use crate::party::resolve_party;
use crate::xml_output::{is_reference, is_uetr};

/// The longest `IntrBkSttlmDt` that is copied into a memo, even if it is invalid.
const DATE_BYTES_MAX: usize = 32;

/// The valid identifiers of a `PmtId`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct References {
    pub instruction_id: Option<Box<str>>,
    pub end_to_end_id: Option<Box<str>>,
    pub transaction_id: Option<Box<str>>,
    pub uetr: Option<Box<str>>,
}

impl References {
    /// Returns the ID of a transfer that is not a resend. A customer chooses `EndToEndId`, so it need not be unique.
    pub fn find_id(&self) -> Option<&str> {
        self.uetr.as_deref().or(self.find_local_id())
    }

    /// Returns the `TxId`, unless it is a placeholder beside a `UETR`.
    pub(crate) fn find_tx_id(&self) -> Option<&str> {
        self.transaction_id.as_deref().filter(|&text| text != "NOTPROVIDED" || self.uetr.is_none())
    }

    /// Returns the `TxId`, or the `InstrId` if that is the only reference.
    pub(crate) fn find_local_id(&self) -> Option<&str> {
        self.find_tx_id().or(self.instruction_id.as_deref().filter(|_| self.uetr.is_none()))
    }
}

/// One `CdtTrfTxInf`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub line_number: u64,
    pub references: References,
    /// Why it must not be paid.
    pub error: Option<String>,
    /// Present also after most errors, since another map or release may have accepted the transfer.
    pub(crate) payment: Option<Payment>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Payment {
    pub debit: Option<AccountId>,
    pub credit: Option<AccountId>,
    pub amount: u64,
    pub memo: Box<[u8]>,
    pub settlement_date: Option<BusinessDate>,
    /// Of all that describes the payment. It depends on neither the references, the date nor the map.
    pub content_digest: Digest,
    /// Of the amount, and the memo without its date.
    pub memo_digest: Digest,
    /// Of `MsgId`, `InstrId`, the content, and the number of earlier transfers that have the same.
    pub instruction_digest: Option<Digest>,
}

/// Returns the digest that equal transfers of one message share.
pub(crate) fn compute_instruction_base(
    message_id: &str,
    instruction_id: &str,
    content: Digest,
) -> Digest {
    compute_digest(&[message_id.as_bytes(), instruction_id.as_bytes(), &content])
}

/// Returns the `instruction_digest` of the transfer with `base` that is the `occurrence`th of its message.
pub(crate) fn add_occurrence(base: Digest, occurrence: u32) -> Digest {
    compute_digest(&[&base, &occurrence.to_le_bytes()])
}

impl Transfer {
    /// Returns the ID that it has unless it is a resend, or `None` if it is unrecognizable.
    pub fn build_id(&self, has_dated_ids: bool) -> Option<Vec<u8>> {
        let date = self.payment.as_ref()?.settlement_date.filter(|_| has_dated_ids);
        Some(scope_id(date, self.references.find_id()?))
    }

    /// Returns the posting that pays this transfer under `id`, unless it has an error.
    pub fn build_posting(&self, id: Vec<u8>) -> Option<Posting> {
        self.payment.as_ref().filter(|_| self.error.is_none())?.build_posting(id)?.ok()
    }
}

pub(crate) fn scope_id(date: Option<BusinessDate>, text: &str) -> Vec<u8> {
    date.map_or_else(|| text.into(), |date| date.scope_id(text.as_bytes()))
}

impl Payment {
    fn build_posting(&self, id: Vec<u8>) -> Option<Result<Posting, String>> {
        let operation =
            Operation::Transfer { debit: self.debit?, credit: self.credit?, amount: self.amount };
        Some(Posting::new(id, &operation, &self.memo).map_err(|error| error.message))
    }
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
    pub today: BusinessDate,
    pub has_dated_ids: bool,
    pub instruction_counts: &'a mut HashMap<Digest, u32>,
    pub mixed_case_uetrs: &'a mut HashMap<Box<str>, Box<str>>,
}

impl TransferContext<'_> {
    pub fn build_transfer(&mut self, line_number: u64, fields: &Fields) -> Transfer {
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
        if let Some((uetr, text)) = references.uetr.as_ref().zip(fields.find_text("PmtId/UETR"))
            && **uetr != *text
            && text.contains(|character: char| character.is_ascii_lowercase())
        {
            self.mixed_case_uetrs.insert(uetr.clone(), text.into());
        }
        let mut errors = Vec::from_iter(error);
        let payment = self.build_payment(&references, fields, &mut errors);
        let payment = payment.map_err(|error| errors.push(error)).ok();
        let error = errors.first().map(|cause| crate::FileError::new(line_number, cause).message);
        Transfer { line_number, references, error, payment }
    }

    /// Appends to `errors` those that leave the payment recognizable.
    fn build_payment(
        &mut self,
        references: &References,
        fields: &Fields,
        errors: &mut Vec<String>,
    ) -> Result<Payment, String> {
        let id = references.find_id().ok_or("PmtId has no UETR, TxId or InstrId")?;
        let (amount, currency) = fields.parse_amount("IntrBkSttlmAmt")?;
        if amount == 0 {
            return Err("IntrBkSttlmAmt is 0".to_owned());
        }
        let [debit, credit] = ["Dbtr", "Cdtr"].map(|party| {
            resolve_party(fields, party, currency, self.map)
                .map_err(|error| errors.push(error))
                .ok()
        });
        let date_text = [fields, self.group_header]
            .into_iter()
            .find_map(|part| part.find_text("IntrBkSttlmDt"));
        let settlement_date = date_text.map(|text| self.parse_date(text, errors)).transpose()?;
        if self.has_dated_ids && settlement_date.is_none() {
            errors.push("IntrBkSttlmDt is missing, and --dated-ids needs it".into());
        }
        let mut time_paths = ["SttlmTmReq/FrTm", "SttlmTmReq/RjctTm"].into_iter();
        if let Some(path) = time_paths.find(|path| fields.find_text(path).is_some()) {
            errors.push(format!("{path} is not supported: the ledger settles at once"));
        }
        let memo = Memo {
            end_to_end_id: references.end_to_end_id.as_deref(),
            settlement_date: None,
            debtor: fields.find_text("Dbtr/Nm"),
            debtor_account: fields.find_party_account("Dbtr"),
            creditor: fields.find_text("Cdtr/Nm"),
            creditor_account: fields.find_party_account("Cdtr"),
            remittance: fields.find_text("RmtInf/Ustrd"),
            creditor_reference: fields.find_text("RmtInf/Strd/CdtrRefInf/Ref"),
        };
        let encode_memo =
            |memo: &Memo<'_>| serde_json::to_vec(memo).expect("a memo has only strings");
        let memo_digest = compute_digest(&[&amount.to_le_bytes(), &encode_memo(&memo)]);
        let memo = encode_memo(&Memo { settlement_date: date_text, ..memo }).into();
        let content_digest = fields.compute_content_digest(amount, currency);
        let instruction_digest = (references.instruction_id.as_deref())
            .map(|instruction_id| self.compute_instruction_digest(instruction_id, content_digest));
        let payment = Payment {
            debit,
            credit,
            amount,
            memo,
            settlement_date,
            content_digest,
            memo_digest,
            instruction_digest,
        };
        payment.build_posting(id.into()).transpose()?;
        Ok(payment)
    }

    fn compute_instruction_digest(
        &mut self,
        instruction_id: &str,
        content_digest: Digest,
    ) -> Digest {
        let message_id = self.group_header.find_text("MsgId").unwrap_or_default();
        let digest = compute_instruction_base(message_id, instruction_id, content_digest);
        let count = self.instruction_counts.entry(digest).or_default();
        *count += 1;
        add_occurrence(digest, *count)
    }

    fn parse_date(&self, text: &str, errors: &mut Vec<String>) -> Result<BusinessDate, String> {
        let describe_error = || {
            let excerpt = &text[..text.floor_char_boundary(DATE_BYTES_MAX)];
            format!("IntrBkSttlmDt {excerpt:?} is not YYYY-MM-DD")
        };
        let parts = text.split_at_checked(10).filter(|_| text.len() <= DATE_BYTES_MAX);
        let (date, zone) = parts.ok_or_else(describe_error)?;
        let date: BusinessDate = date.parse().map_err(|_| describe_error())?;
        // An `xs:date` may end with a time zone.
        let is_zone_valid = matches!(
            zone.as_bytes(),
            [] | [b'Z'] | [b'+' | b'-', b'0' | b'1', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9']
        );
        if !is_zone_valid {
            errors.push(describe_error());
        } else if date > self.today {
            errors.push(format!(
                "IntrBkSttlmDt {date} is in the future, and the ledger settles at once; it is {} in the time zone \
                 of this command (TZ)",
                self.today
            ));
        }
        Ok(date)
    }
}
