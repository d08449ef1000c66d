//! What a row says about the payment whose ID is looked up or cancelled.

use lanecast_ledger::AccountId;
use lanecast_protocol::BusinessDate;

use crate::field::Field;
use crate::posting::Fields;
use crate::text::quote_excerpt;
use crate::{InvalidPosting, ReadOptions};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdRow {
    pub id: Vec<u8>,
    /// The other IDs under which the row's payment may have been submitted.
    pub aliases: Vec<Vec<u8>>,
    /// An account that the payment's submitter owns, if the row states the payment.
    pub debit: Option<AccountId>,
}

impl From<Vec<u8>> for IdRow {
    fn from(id: Vec<u8>) -> IdRow {
        IdRow { id, aliases: Vec::new(), debit: None }
    }
}

impl IdRow {
    pub(crate) fn from_fields(fields: Fields<'_>) -> Result<IdRow, InvalidPosting> {
        let (debit, padded_id) = (find_own_debit(&fields), fields.padded_id);
        let is_ambiguous = fields.is_for_cancellation && debit.is_none();
        let id = fields.into_id()?;
        let Some(padded_id) = padded_id else { return Ok(IdRow { debit, ..id.into() }) };
        // `submit` trims the ID of a payment's row too, but a list may come from any source.
        if is_ambiguous {
            return Err(Field::TransactionId.build_error(format!(
                "transaction_id {} has surrounding spaces; remove them, or use JSON Lines if they \
                 are part of the ID",
                quote_excerpt(padded_id)
            )));
        }
        let date = BusinessDate::split_id(&id).0;
        let alias =
            date.map_or_else(|| padded_id.into(), |date| date.scope_id(padded_id.as_bytes()));
        Ok(IdRow { id, aliases: vec![alias], debit })
    }
}

fn find_own_debit(fields: &Fields<'_>) -> Option<AccountId> {
    let operation = fields.get_text(Field::Operation).unwrap_or("transfer");
    let is_payment = matches!(operation, "transfer" | "reserve" | "reserve_exchange")
        && [Field::Credit, Field::Amount].iter().all(|&field| fields.get_text(field).is_some());
    fields.get_text(Field::Debit).filter(|_| is_payment)?.parse().ok().map(AccountId)
}

/// Refuses the line `text` of a list without a header, if it may stand for another ID or for none.
pub(crate) fn check_list_line(text: &str, options: &ReadOptions) -> Result<(), InvalidPosting> {
    let text = text.trim();
    let is_binary = |bytes: Vec<u8>| str::from_utf8(&bytes).is_err();
    let problem = if options.is_for_cancellation && text.starts_with('"') {
        "is quoted; remove the quotes, or use JSON Lines if they are part of the ID"
    } else if options.trusts_ids {
        return Ok(());
    } else if text.strip_prefix("0x").is_some_and(|text| hex::decode(text).is_ok_and(is_binary)) {
        "may be a binary ID; use JSON Lines with transaction_id_encoding, or pass --trust-ids if \
         it is text"
    } else if options.is_for_cancellation && text.contains(char::is_whitespace) {
        "may be a title; remove it, or pass --trust-ids if it is an ID"
    } else {
        return Ok(());
    };
    Err(Field::TransactionId.build_error(format!("{} {problem}", quote_excerpt(text))))
}
