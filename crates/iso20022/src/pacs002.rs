//! Writes the `FIToFIPmtStsRpt` that answers a pacs.008.
//!
//! A submitted transfer is `RJCT` only if its payload can never be paid under its ID. A refusal covers
//! one call, and an earlier submission of the same file may have paid, so all else is `PDNG`.

use std::io::{self, Write};

use lanecast_ledger::get_result_name;
use lanecast_protocol::{ResultCode, SubmitStatus};

use crate::xml_output::XmlWriter;
use crate::{Message, MessageHeader, References};

const MESSAGE_NAME: &str = "pacs.002.001.10";
const ROOT: &str = "FIToFIPmtStsRpt";

/// The status of a transfer's last call, and the ledger's result if that is known.
pub type TransferOutcome = (SubmitStatus, Option<ResultCode>);

/// An `ExternalStatusReason1Code`, and a text.
type Reason<'a> = (&'static str, &'a str);

fn get_transfer_status(outcome: TransferOutcome) -> (&'static str, Option<Reason<'static>>) {
    match outcome {
        (_, Some(ResultCode::SUCCESS)) => ("ACSC", None),
        (_, Some(result)) => {
            let name = get_result_name(result);
            let code = match name {
                "account_not_owned" => "AC02",
                "account_not_found" => "AC03",
                "account_closed" => "AC04",
                "debit_frozen" | "credit_frozen" => "AC06",
                "balance_overflow" => "AM02",
                "currency_mismatch" => "AM03",
                "overdraft_limit_exceeded" => "AM04",
                _ => "NARR",
            };
            ("RJCT", Some((code, name)))
        }
        (SubmitStatus::Conflict(_), None) => ("RJCT", Some(("AM05", "conflict"))),
        (status, None) => ("PDNG", Some(("NARR", status.get_name()))),
    }
}

/// Answers a valid `message`. A transfer beyond `outcomes` is pending.
pub fn write_status_report(
    output: impl Write,
    header: MessageHeader,
    message: &Message,
    outcomes: &[TransferOutcome],
) -> io::Result<()> {
    let unknown = std::iter::repeat((SubmitStatus::Unknown, None));
    let outcomes = outcomes.iter().copied().chain(unknown).take(message.transfers.len());
    let has_status = |name| outcomes.clone().any(|outcome| get_transfer_status(outcome).0 == name);
    let group_status = match ["PDNG", "ACSC", "RJCT"].map(has_status) {
        [true, _, _] => "PDNG",
        [false, true, true] => "PART",
        [false, true, false] => "ACSC",
        [false, false, _] => "RJCT",
    };
    let mut xml = start_report(output, header, message, group_status, None)?;
    for (transfer, outcome) in message.transfers.iter().zip(outcomes) {
        let (status, reason) = get_transfer_status(outcome);
        let cause = match outcome.0 {
            SubmitStatus::Refused(refusal) => Some(format!("{}: {refusal}", outcome.0.get_name())),
            _ => None,
        };
        let reason = reason.map(|(code, name)| (code, cause.as_deref().unwrap_or(name)));
        let position = outcome.0.get_position().filter(|_| outcome.0.is_acknowledged());
        let position = position.map(|position| position.to_string());
        write_transfer(&mut xml, &transfer.references, status, reason, position.as_deref())?;
    }
    xml.finish_document(ROOT)
}

/// Answers a `message` that has errors, and lists its invalid transfers.
pub fn write_rejection_report(
    output: impl Write,
    header: MessageHeader,
    message: &Message,
) -> io::Result<()> {
    let (code, cause) = match &message.error {
        Some((code, error)) => (*code, error.to_string()),
        None => ("FF01", "a transfer is invalid".to_owned()),
    };
    let text = format!("nothing was submitted: {cause}");
    let mut xml = start_report(output, header, message, "RJCT", Some((code, &text)))?;
    for transfer in &message.transfers {
        if let Err(cause) = &transfer.posting {
            let text = format!("line {}: {cause}", transfer.line_number);
            write_transfer(&mut xml, &transfer.references, "RJCT", Some(("NARR", &text)), None)?;
        }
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

fn write_transfer(
    xml: &mut XmlWriter<impl Write>,
    references: &References,
    status: &str,
    reason: Option<Reason<'_>>,
    position: Option<&str>,
) -> io::Result<()> {
    xml.write_group("TxInfAndSts", |xml| {
        xml.write_optional("OrgnlInstrId", references.instruction_id.as_deref())?;
        xml.write_optional("OrgnlEndToEndId", references.end_to_end_id.as_deref())?;
        xml.write_optional("OrgnlTxId", references.transaction_id.as_deref())?;
        xml.write_optional("OrgnlUETR", references.uetr.as_deref())?;
        xml.write_text("TxSts", status)?;
        write_reason(xml, reason)?;
        xml.write_optional("ClrSysRef", position)
    })?;
    xml.end_line()
}
