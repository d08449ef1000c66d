//! Finds the ledger's account of a transfer's debtor or creditor.

use lanecast_ledger::AccountId;

use crate::account_map::{is_iban, normalize_identifier};
use crate::fields::Fields;
use crate::{AccountMap, Currency};

/// A form in which the map may have a party, or a part of one.
#[derive(Clone)]
struct Identifier {
    text: String,
    /// The complete form, if `text` lacks a part and may be another party's.
    complete_text: Option<String>,
}

/// Returns `value` within `scheme`, and then its incomplete forms.
fn list_forms(scheme: Option<&str>, value: &str) -> Vec<Identifier> {
    let complete_text =
        scheme.map_or_else(|| value.to_owned(), |scheme| format!("{scheme}:{value}"));
    let mut texts = vec![complete_text.clone(), value.into(), value.trim_start_matches('0').into()];
    texts.dedup();
    Vec::from_iter(texts.into_iter().map(|text| {
        let complete_text = (text != complete_text).then(|| complete_text.clone());
        Identifier { text, complete_text }
    }))
}

/// Returns the identifiers of `party`, from the most specific one.
fn list_identifiers(
    fields: &Fields,
    party: &str,
    is_mapped: impl Fn(&str) -> bool,
) -> Result<Vec<Identifier>, String> {
    let find_text = |suffixes: &[&str]| {
        suffixes.iter().find_map(|suffix| fields.find_nested_text(party, suffix))
    };
    let build_identifier = |text: &str| Identifier { text: text.to_owned(), complete_text: None };
    let iban = find_text(&["Acct/Id/IBAN"]);
    if let Some(iban) = iban.filter(|iban| !is_iban(&normalize_identifier(iban))) {
        return Err(format!("{party}Acct/Id/IBAN {iban:?} has a wrong form or wrong check digits"));
    }
    let bic = find_text(&["Agt/FinInstnId/BICFI", "Agt/FinInstnId/BIC"]).map(normalize_identifier);
    let mut agents = Vec::from_iter(bic.as_deref().map(build_identifier));
    if let Some(member_id) = find_text(&["Agt/FinInstnId/ClrSysMmbId/MmbId"]) {
        let system = find_text(&[
            "Agt/FinInstnId/ClrSysMmbId/ClrSysId/Cd",
            "Agt/FinInstnId/ClrSysMmbId/ClrSysId/Prtry",
        ]);
        agents.extend(list_forms(system, member_id));
    }
    // A bank's row covers each of its branches that has none.
    let bank_bic = bic
        .as_deref()
        .filter(|bic| bic.len() == 11 && !is_mapped(bic))
        .and_then(|bic| bic.get(..8));
    agents.extend(bank_bic.map(build_identifier));

    let mut identifiers = Vec::from_iter(iban.map(build_identifier));
    if let Some(number) = find_text(&["Acct/Id/Othr/Id", "Acct/Id/BBAN", "Acct/Id/PrtryAcct/Id"]) {
        let scheme = find_text(&["Acct/Id/Othr/SchmeNm/Cd", "Acct/Id/Othr/SchmeNm/Prtry"]);
        let numbers = list_forms(scheme.filter(|&scheme| scheme != "BBAN"), number);
        // Unlike an IBAN, a number is unique only within its agent.
        for (agent, number) in
            agents.iter().flat_map(|agent| numbers.iter().map(move |number| (agent, number)))
        {
            let text = format!("{}/{}", agent.text, number.text);
            let [agent, number] =
                [agent, number].map(|part| part.complete_text.as_ref().unwrap_or(&part.text));
            let complete_text =
                Some(format!("{agent}/{number}")).filter(|complete| *complete != text);
            identifiers.push(Identifier { text, complete_text });
        }
    }
    identifiers.extend(agents);
    Ok(identifiers)
}

/// Returns the account of the first identifier of `party` that `map` has. `party` is `Dbtr` or `Cdtr`.
pub(crate) fn resolve_party(
    fields: &Fields,
    party: &str,
    currency: Currency,
    map: &AccountMap,
) -> Result<AccountId, String> {
    let identifiers =
        list_identifiers(fields, party, |text| map.find_account(text, currency).is_some())?;
    for Identifier { text, complete_text } in &identifiers {
        match (map.find_account(text, currency), complete_text) {
            (None, _) => {}
            (Some(account), None) => return Ok(account),
            (Some(_), Some(complete_text)) => {
                return Err(format!(
                    "{party} is {complete_text:?}, and the account map has only {text:?}, which may be another \
                     party; add a row for {complete_text:?}"
                ));
            }
        }
    }
    let complete = identifiers.iter().filter(|identifier| identifier.complete_text.is_none());
    let texts = Vec::from_iter(complete.map(|identifier| &identifier.text));
    Err(format!("the account map has no {currency} account for {party}: {texts:?}"))
}
