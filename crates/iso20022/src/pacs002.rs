//! Writes the `FIToFIPmtStsRpt` that answers a pacs.008.
//!
//! A transfer is `RJCT` only if the order shows that it has moved no money. A refusal covers one call, and an
//! earlier submission of the same file may have paid, so all else is `PDNG`.

use std::borrow::Cow;
use std::collections::HashSet;
use std::io::{self, Write};

use lanecast_ledger::get_result_name;
use lanecast_protocol::{Refusal, ResultCode, SubmitStatus};

use crate::xml_output::XmlWriter;
use crate::{Message, MessageHeader, Transfer};

const MESSAGE_NAME: &str = "pacs.002.001.10";
const ROOT: &str = "FIToFIPmtStsRpt";

/// What is known about a transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferOutcome {
    /// The ID that `status` is about. A resend may have that of its first version.
    pub id: Vec<u8>,
    pub status: SubmitStatus,
    pub result: Option<ResultCode>,
    /// Why there is no `result`, unless `status` says it.
    pub cause: Option<String>,
}

/// An `ExternalStatusReason1Code`, and a text.
type Reason<'a> = (&'static str, &'a str);

impl TransferOutcome {
    /// Returns the `TxSts`.
    pub fn get_status_code(&self) -> &'static str {
        match (self.status, self.result) {
            (_, Some(ResultCode::SUCCESS)) => "ACSC",
            (_, Some(_)) | (SubmitStatus::Conflict(_), None) => "RJCT",
            (_, None) => "PDNG",
        }
    }

    fn find_reason(&self) -> Option<(&'static str, Cow<'_, str>)> {
        let name = self.result.map_or(self.status.get_name(), get_result_name);
        let code = match name {
            "posted" => return None,
            "account_not_owned" => "AC02",
            "account_not_found" => "AC03",
            "account_closed" => "AC04",
            "debit_frozen" | "credit_frozen" => "AC06",
            "balance_overflow" => "AM02",
            "currency_mismatch" => "AM03",
            "overdraft_limit_exceeded" => "AM04",
            "conflict" => "AM05",
            _ => "NARR",
        };
        let text = match (&self.cause, self.status) {
            (Some(cause), _) => format!("{name}: {cause}").into(),
            (None, SubmitStatus::Refused(refusal @ Refusal::TooOld)) => format!(
                "{name}: {refusal}. Submitting it again does not help: search the history for its ID"
            )
            .into(),
            (None, SubmitStatus::Refused(refusal)) => format!("{name}: {refusal}").into(),
            (None, _) => name.into(),
        };
        Some((code, text))
    }
}

/// Leaves each position to the first of `outcomes` that has it. The control sums count every transfer of a file, so two
/// that continue one earlier payment are not both settled.
pub fn reject_repeated_payments<'a>(outcomes: impl IntoIterator<Item = &'a mut TransferOutcome>) {
    let mut positions = HashSet::new();
    for outcome in outcomes.into_iter().filter(|outcome| outcome.status.is_acknowledged()) {
        if let Some(position) =
            outcome.status.get_position().filter(|&position| !positions.insert(position))
        {
            (outcome.status, outcome.result) = (SubmitStatus::Conflict(position), None);
            outcome.cause = Some(format!(
                "an earlier transfer of this file is the same payment, at position {position}"
            ));
        }
    }
}

fn get_group_status(statuses: impl Iterator<Item = &'static str> + Clone) -> &'static str {
    match ["PDNG", "ACSC", "RJCT"].map(|name| statuses.clone().any(|status| status == name)) {
        [true, _, _] => "PDNG",
        [false, true, true] => "PART",
        [false, true, false] => "ACSC",
        [false, false, _] => "RJCT",
    }
}

/// Answers a valid `message`, with one of `outcomes` per transfer.
pub fn write_status_report(
    output: impl Write,
    header: MessageHeader,
    message: &Message,
    outcomes: &[TransferOutcome],
) -> io::Result<()> {
    assert_eq!(outcomes.len(), message.transfers.len());
    let group_status = get_group_status(outcomes.iter().map(TransferOutcome::get_status_code));
    let mut xml = start_report(output, header, message, group_status, None)?;
    for (transfer, outcome) in message.transfers.iter().zip(outcomes) {
        write_outcome(&mut xml, transfer, outcome)?;
    }
    xml.finish_document(ROOT)
}

/// Answers a `message` that has errors. `earlier_outcomes` has one element per transfer: its outcome, if an earlier
/// submission may have reached the order. Without them, as in a dry run, no transfer gets a status.
pub fn write_rejection_report(
    output: impl Write,
    header: MessageHeader,
    message: &Message,
    earlier_outcomes: Option<&[Option<TransferOutcome>]>,
) -> io::Result<()> {
    let (code, cause) = match &message.error {
        Some((code, error)) => (*code, error.to_string()),
        None => ("FF01", "a transfer is invalid".to_owned()),
    };
    let outcomes = earlier_outcomes.unwrap_or_default();
    let statuses = (outcomes.iter())
        .map(|outcome| outcome.as_ref().map_or("RJCT", TransferOutcome::get_status_code));
    // The transfers that were not read may be settled, unless the order has none of those that were.
    let is_in_doubt = earlier_outcomes.is_some()
        && !message.is_complete
        && message.id.is_some()
        && (message.transfers.is_empty() || outcomes.iter().any(Option::is_some));
    let group_status = if is_in_doubt { "PDNG" } else { get_group_status(statuses) };
    let text = match earlier_outcomes {
        Some(_) => format!("nothing was submitted: {cause}"),
        None => format!("--check has not looked up earlier submissions: {cause}"),
    };
    let reason = (group_status != "ACSC" || message.error.is_some()).then_some((code, &*text));
    let mut xml = start_report(output, header, message, group_status, reason)?;
    for (index, transfer) in message.transfers.iter().enumerate() {
        let cause = match (outcomes.get(index).and_then(Option::as_ref), &transfer.error) {
            (Some(outcome), _) => {
                write_outcome(&mut xml, transfer, outcome)?;
                continue;
            }
            (None, Some(cause)) => format!("line {}: {cause}", transfer.line_number),
            (None, None) if group_status == "RJCT" => continue,
            (None, None) => "it was not submitted, since the file has errors".to_owned(),
        };
        let status = earlier_outcomes.map(|_| "RJCT");
        write_transfer(&mut xml, transfer, status, Some(("NARR", &cause)), None)?;
    }
    xml.finish_document(ROOT)
}

fn start_report<W: Write>(
    output: W,
    header: MessageHeader,
    message: &Message,
    status: &str,
    reason: Option<Reason<'_>>,
) -> io::Result<XmlWriter<W>> {
    let mut xml = XmlWriter::new(output);
    xml.start_document(MESSAGE_NAME, ROOT, header)?;
    xml.write_group("OrgnlGrpInfAndSts", |xml| {
        xml.write_text("OrgnlMsgId", message.id.as_deref().unwrap_or("NOTPROVIDED"))?;
        xml.write_text("OrgnlMsgNmId", message.name.as_deref().unwrap_or("pacs.008"))?;
        xml.write_text("GrpSts", status)?;
        write_reason(xml, reason)
    })?;
    xml.end_line().map(|()| xml)
}

fn write_reason(xml: &mut XmlWriter<impl Write>, reason: Option<Reason<'_>>) -> io::Result<()> {
    let Some((code, text)) = reason else { return Ok(()) };
    xml.write_group("StsRsnInf", |xml| {
        xml.write_text("Rsn/Cd", code)?;
        xml.write_note("AddtlInf", text, 105)
    })
}

fn write_outcome(
    xml: &mut XmlWriter<impl Write>,
    transfer: &Transfer,
    outcome: &TransferOutcome,
) -> io::Result<()> {
    let (status, reason) = (outcome.get_status_code(), outcome.find_reason());
    let reason = reason.as_ref().map(|(code, text)| (*code, text.as_ref()));
    let position = outcome.status.get_position().filter(|_| outcome.status.is_acknowledged());
    let position = position.map(|position| position.to_string());
    write_transfer(xml, transfer, Some(status), reason, position.as_deref())
}

fn write_transfer(
    xml: &mut XmlWriter<impl Write>,
    Transfer { references, payment, .. }: &Transfer,
    status: Option<&str>,
    reason: Option<Reason<'_>>,
    position: Option<&str>,
) -> io::Result<()> {
    let date = payment.as_ref().and_then(|payment| Some(payment.settlement_date?.to_string()));
    xml.write_group("TxInfAndSts", |xml| {
        xml.write_optional("OrgnlInstrId", references.instruction_id.as_deref())?;
        xml.write_optional("OrgnlEndToEndId", references.end_to_end_id.as_deref())?;
        xml.write_optional("OrgnlTxId", references.transaction_id.as_deref())?;
        xml.write_optional("OrgnlUETR", references.uetr.as_deref())?;
        xml.write_optional("TxSts", status)?;
        write_reason(xml, reason)?;
        xml.write_optional("ClrSysRef", position)?;
        xml.write_optional("OrgnlTxRef/IntrBkSttlmDt", date.as_deref())
    })?;
    xml.end_line()
}
