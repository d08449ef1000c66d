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
    let id = format!("claim-{}", &hash.to_hex()[..32]).into_bytes();
    date.map(|date| date.scope_id(&id)).unwrap_or(id)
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
