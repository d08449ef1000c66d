//! The IDs of claims. A claim is a `cancel` that reserves one reference of an ISO 20022 transfer, such as its
//! `TxId`, and names the ID under which that transfer is paid. See `docs/iso20022.md`.

use lanecast_protocol::BusinessDate;

/// A dated `UETR` is claimed under the last date of a period of this length, which is at most 31 days ahead.
pub const CLAIM_PERIOD_DAY_COUNT: u16 = 28;
/// No `TxId` has as many characters.
const UETR_BYTES: usize = 36;

/// Returns the last date of the claim period of `date`.
pub fn get_claim_period_end(date: BusinessDate) -> BusinessDate {
    BusinessDate(
        (date.0 - date.0 % CLAIM_PERIOD_DAY_COUNT).saturating_add(CLAIM_PERIOD_DAY_COUNT - 1),
    )
}

/// Returns the ID of the claim of `reference`, which may have a date. A `UETR` may be in any letter case.
/// Claims are in the order for good, so never change this function.
pub fn build_claim_id(reference: &[u8]) -> Vec<u8> {
    let (date, text) = BusinessDate::split_id(reference);
    let (date, hash) = match text.len() == UETR_BYTES && text.is_ascii() {
        true => (date.map(get_claim_period_end), blake3::hash(&text.to_ascii_lowercase())),
        false => (date, blake3::hash(text)),
    };
    let id = format_id(b"claim-", hash);
    date.map(|date| date.scope_id(&id)).unwrap_or(id)
}

/// A `cancel` whose ID records a fact about the client's pacs.008 transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Marker {
    /// The client has claims or markers in the claim period of the reference's date.
    Claims,
    /// A transfer has the reference as its `InstrId`.
    Instruction,
    /// A transfer has it as its `InstrId` beside other references, and an earlier one as its only reference.
    SharedInstruction,
    /// A transfer has it as its `EndToEndId`, `MsgId` or reused `TxId`. Its cancellation does not stop that transfer.
    Description,
    /// Once the reference is cancelled, no transfer that has its claim or `Instruction` is paid.
    Release,
}

impl Marker {
    /// Returns the ID of this marker of `reference`, which may have a date. Never change this function.
    pub fn build_id(self, reference: &[u8]) -> Vec<u8> {
        let (date, text) = BusinessDate::split_id(reference);
        let (date, id) = match self {
            Marker::Claims => (date.map(get_claim_period_end), b"claim-references".into()),
            Marker::Instruction => (date, format_id(b"claim-i-", blake3::hash(text))),
            Marker::SharedInstruction => (date, format_id(b"claim-s-", blake3::hash(text))),
            Marker::Description => (date, format_id(b"claim-d-", blake3::hash(text))),
            Marker::Release => (date, format_id(b"claim-r-", blake3::hash(text))),
        };
        date.map(|date| date.scope_id(&id)).unwrap_or(id)
    }
}

/// Returns `prefix` and the first 32 hex digits of `hash`.
fn format_id(prefix: &[u8], hash: blake3::Hash) -> Vec<u8> {
    let digits: [u8; 32] = std::array::from_fn(|index| {
        b"0123456789abcdef"[usize::from(hash.as_bytes()[index / 2] >> (4 - index % 2 * 4) & 15)]
    });
    [prefix, &digits].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_uetr_shares_its_claim_between_dates_and_letter_cases() {
        let build_id = |date: &str, text: &str| {
            build_claim_id(&date.parse::<BusinessDate>().unwrap().scope_id(text.as_bytes()))
        };
        let uetr = "3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30";
        assert_eq!(build_id("2026-03-30", uetr), build_id("2026-03-31", &uetr.to_uppercase()));
        assert_ne!(build_id("2026-03-30", "pay-1"), build_id("2026-03-31", "pay-1"));
        assert_ne!(build_claim_id(b"pay-1"), build_claim_id(b"PAY-1"));
        // The BLAKE3 hash of the empty input.
        assert_eq!(build_claim_id(b""), b"claim-af1349b9f5f9a1a6a0404dea36dcc949");
    }
}
