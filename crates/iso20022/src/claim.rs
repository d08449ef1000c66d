//! A claim reserves one reference of a transfer, and describes that transfer. This file also decides whether two
//! transfers that share a reference are one payment.

use encoding_rs::Encoding;
use lanecast_ledger::{BusinessDate, Operation, build_claim_id, get_claim_period_end};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::account_map::{is_iban, normalize_identifier};
use crate::fields::{Digest, compute_digest};
use crate::transfer::{Payment, add_occurrence, compute_instruction_base, scope_id};
use crate::{Message, Transfer};

/// The kinds of reference, in the order in which they are claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReferenceKind {
    Uetr,
    /// The `TxId`, or the `InstrId` if that is the only reference.
    LocalId,
    /// The `TxId` and the memo together. These three replace a `TxId` that an unrelated transfer holds, and so connect
    /// the same transfers as that `TxId` would.
    ReusedIdAndMemo,
    ReusedIdAndMessage,
    ReusedIdAndDate,
    /// With dated IDs, `MsgId`, `TxId` and the memo together.
    DatedMessage,
    /// `MsgId`, `InstrId` and the content together.
    Instruction,
}

impl ReferenceKind {
    /// Returns whether it includes the `MsgId`. With dated IDs, it is then claimed for a period, so that it connects the
    /// versions of a message with different dates.
    pub fn includes_message_id(self) -> bool {
        matches!(self, ReferenceKind::DatedMessage | ReferenceKind::Instruction)
    }
}

/// How a transfer relates to an earlier one that shares a reference with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Relation {
    Same,
    Ambiguous,
    Different,
}

/// The memo of a claim. A file that is submitted again must give the same bytes, so never change this form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The ID of the payment, without its date.
    pub paid_as: String,
    pub message_id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tx_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub settlement_date: Option<BusinessDate>,
    #[serde(with = "hex")]
    pub content: Digest,
    #[serde(with = "hex")]
    pub memo: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instruction: Option<String>,
}

impl Claim {
    /// Returns `None` if `transfer` is unrecognizable.
    pub fn new(message: &Message, transfer: &Transfer) -> Option<Claim> {
        let payment = transfer.payment.as_ref()?;
        Some(Claim {
            paid_as: transfer.references.find_id()?.to_owned(),
            message_id: message.id.clone()?,
            tx_id: transfer.references.find_tx_id().map(String::from),
            settlement_date: payment.settlement_date,
            content: payment.content_digest,
            memo: payment.memo_digest,
            instruction: payment.instruction_digest.map(hex::encode),
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut payload = Vec::with_capacity(320);
        Operation::Cancel {}.encode(&[], &mut payload);
        serde_json::to_writer(&mut payload, self).expect("a claim has only strings");
        payload
    }

    pub fn decode(payload: &[u8]) -> Option<Claim> {
        serde_json::from_slice(Operation::decode(payload).ok()?.1).ok()
    }

    pub fn find_uetr(&self) -> Option<&str> {
        // No other reference has as many characters.
        let has_uetr = self.paid_as.len() == 36 && self.paid_as.is_ascii();
        has_uetr.then_some(&self.paid_as)
    }

    pub fn has_only_instruction_id(&self) -> bool {
        self.tx_id.is_none() && self.find_uetr().is_none()
    }

    /// Returns whether this transfer, which has `instruction_id` and no `TxId`, may share that reference with an
    /// earlier version of `other`.
    pub fn may_share_instruction_id(&self, instruction_id: &str, other: &Claim) -> bool {
        let Some(instruction) = &other.instruction else { return true };
        let digest = compute_instruction_base(&other.message_id, instruction_id, other.content);
        self.instruction == other.instruction
            || *instruction == hex::encode(add_occurrence(digest, 1))
    }

    /// Returns `text` as an ID with the settlement date, if `has_dated_ids`.
    pub fn scope_id(&self, text: &str, has_dated_ids: bool) -> Vec<u8> {
        scope_id(self.settlement_date.filter(|_| has_dated_ids), text)
    }

    /// Returns the ID under which the reference of `kind` is claimed, if the transfer has one.
    pub fn build_id(&self, kind: ReferenceKind, has_dated_ids: bool) -> Option<Vec<u8>> {
        // These are longer than any reference.
        let format_reused_id =
            |digest| Some(format!("reused-{}-{}", hex::encode(digest), self.tx_id.as_ref()?));
        let text = match kind {
            ReferenceKind::Uetr => self.find_uetr()?.to_owned(),
            ReferenceKind::LocalId if self.find_uetr().is_some() => self.tx_id.clone()?,
            ReferenceKind::LocalId => self.paid_as.clone(),
            ReferenceKind::ReusedIdAndMemo => format_reused_id(self.memo)?,
            ReferenceKind::ReusedIdAndMessage => {
                format_reused_id(compute_digest(&[b"message", self.message_id.as_bytes()]))?
            }
            ReferenceKind::ReusedIdAndDate => {
                let date = self.settlement_date.map(|date| date.to_string()).unwrap_or_default();
                format_reused_id(compute_digest(&[b"date", date.as_bytes()]))?
            }
            ReferenceKind::DatedMessage => {
                let tx_id = self.tx_id.as_ref().filter(|_| has_dated_ids)?;
                let parts = [self.message_id.as_bytes(), tx_id.as_bytes(), &self.memo];
                format!("message-{}", hex::encode(compute_digest(&parts)))
            }
            ReferenceKind::Instruction => format!("instruction-{}", self.instruction.as_ref()?),
        };
        let date = self.settlement_date.filter(|_| has_dated_ids);
        let date = if kind.includes_message_id() { date.map(get_claim_period_end) } else { date };
        Some(build_claim_id(&scope_id(date, &text)))
    }

    /// Compares this transfer with the `holder` of its reference of `kind`. Returns `None` if that reference does
    /// not connect them.
    pub fn compare_with_holder(
        &self,
        holder: &Claim,
        kind: ReferenceKind,
        has_dated_ids: bool,
    ) -> Option<Relation> {
        let has_tx_ids = self.tx_id.is_some() && holder.tx_id.is_some();
        if kind == ReferenceKind::Instruction && has_tx_ids && self.tx_id != holder.tx_id {
            return None;
        }
        // A bank with dated IDs may use all of these again on another date.
        if has_dated_ids
            && kind.includes_message_id()
            && self.settlement_date != holder.settlement_date
        {
            return Some(Relation::Ambiguous);
        }
        let is_same_message = self.message_id == holder.message_id;
        // A `TxId` is unique only for a period, so a bank may use it again beside a new `UETR`.
        let is_unrelated = !is_same_message
            && self.memo != holder.memo
            && self.settlement_date != holder.settlement_date;
        if kind == ReferenceKind::LocalId && has_tx_ids && is_unrelated {
            return None;
        }
        let has_other_uetr =
            self.find_uetr().zip(holder.find_uetr()).is_some_and(|(own, other)| own != other);
        let differences =
            [!is_same_message, has_other_uetr, self.settlement_date != holder.settlement_date];
        // A recurring payment with a reused `TxId` differs in at least two. An `InstrId` is unique only in its message.
        let is_resend = differences.into_iter().filter(|&differs| differs).count() <= 1
            && (is_same_message || has_tx_ids);
        Some(match (self.content == holder.content, kind == ReferenceKind::Uetr) {
            (true, has_same_uetr) if has_same_uetr || is_resend => Relation::Same,
            (true, _) => Relation::Ambiguous,
            (false, has_same_uetr)
                if self.memo == holder.memo
                    && (has_same_uetr
                        || is_same_message
                        || (has_tx_ids && self.settlement_date == holder.settlement_date)) =>
            {
                Relation::Ambiguous
            }
            (false, _) => Relation::Different,
        })
    }
}

/// How the payload of an ordered transaction differs from a payment.
pub(crate) struct PayloadDifference {
    pub has_other_date: bool,
    /// It differs in characters outside ASCII, as after a wrong decoding.
    pub has_other_characters: bool,
    /// It has other accounts for both parties, as in another currency, or for a party without an IBAN.
    pub has_other_bank: bool,
}

impl Payment {
    /// Returns `None` if `payload` is not a transfer with this amount and, but for the difference, this memo.
    pub fn compare_with_payload(
        &self,
        payload: &[u8],
        named_encoding: Option<&'static Encoding>,
    ) -> Option<PayloadDifference> {
        let Ok((Operation::Transfer { debit, credit, amount }, memo)) = Operation::decode(payload)
        else {
            return None;
        };
        let mut own: Map<String, Value> = serde_json::from_slice(&self.memo).ok()?;
        let mut other: Map<String, Value> = serde_json::from_slice(memo).ok()?;
        let has_other_date = own.remove("settlement_date") != other.remove("settlement_date");
        let has_iban = |name| {
            own.get(name)
                .and_then(Value::as_str)
                .is_some_and(|text| is_iban(&normalize_identifier(text)))
        };
        let [has_other_debit, has_other_credit] = [(self.debit, debit), (self.credit, credit)]
            .map(|(mapped, paid)| mapped.is_some_and(|account| account != paid));
        let has_other_bank = (has_other_debit && (has_other_credit || !has_iban("debtor_account")))
            || (has_other_credit && !has_iban("creditor_account"));
        let [own, other] = [own, other].map(|memo| Value::from(memo).to_string());
        let has_other_characters =
            own != other && decode_again(&own, named_encoding).as_ref() != Some(&other);
        let [own, other] = [own, other].map(|memo| memo.replace(|c: char| !c.is_ascii(), ""));
        (amount == self.amount && own == other).then_some(PayloadDifference {
            has_other_date,
            has_other_characters,
            has_other_bank,
        })
    }
}

/// Returns what release 0.4.0 read for `text` of a UTF-8 message, if `--encoding` has changed it.
pub(crate) fn decode_again(
    text: &str,
    named_encoding: Option<&'static Encoding>,
) -> Option<String> {
    let decoded = named_encoding?.decode_without_bom_handling(text.as_bytes()).0;
    (decoded != text).then(|| decoded.into_owned())
}
