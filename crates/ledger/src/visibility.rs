//! What a bank may read of the transactions that others submitted.
//!
//! It reads the posted operations that name one of its accounts or itself, and posted interest runs,
//! which may change its balances. Owners never change, so each answer is the same at every later position.

use lanecast_protocol::{ClientId, ResultCode, Transaction};

use crate::account_table::AccountTable;
use crate::{Leg, Operation};

fn find_creditor(accounts: &AccountTable, leg: &Leg) -> Option<ClientId> {
    accounts.find_account(leg.credit).map(|handle| handle.owner)
}

/// Calls `visit` with the submitter and the owner of each affected account. Returns false if every bank is a reader.
#[inline]
pub(crate) fn visit_readers(
    accounts: &AccountTable,
    transaction: Transaction<'_>,
    result: ResultCode,
    mut visit: impl FnMut(ClientId),
) -> bool {
    visit(transaction.client_id);
    if result != ResultCode::SUCCESS {
        return true;
    }
    let mut visit_owner =
        |account| accounts.find_account(account).into_iter().for_each(|handle| visit(handle.owner));
    match Operation::decode(transaction.payload).map(|(operation, _memo)| operation) {
        Ok(
            Operation::Transfer { credit: account, .. }
            | Operation::OpenAccounts { first: account, .. }
            | Operation::OpenCurrencyAccounts { first: account, .. }
            | Operation::Reserve { credit: account, .. }
            | Operation::ReserveExchange { credit: account, .. }
            | Operation::SetLimit { account, .. }
            | Operation::FreezeAccount { account, .. }
            | Operation::CloseAccount { account },
        ) => visit_owner(account),
        // Each leg of an exchange credits the other's payer, so one leg names both banks.
        Ok(
            Operation::Post { debit, credit, .. }
            | Operation::Void { debit, credit, .. }
            | Operation::Expire { debit, credit, .. }
            | Operation::MoveBalance { debit, credit, .. }
            | Operation::PostExchange { legs: [Leg { debit, credit, .. }, _], .. },
        ) => [debit, credit].into_iter().for_each(visit_owner),
        Ok(Operation::FreezeBank { owner, .. }) => visit(owner),
        Ok(Operation::MultiTransfer { legs }) => {
            legs.iter().for_each(|leg| visit_owner(leg.credit))
        }
        Ok(Operation::InterestRun { .. } | Operation::CurrencyInterestRun { .. }) => return false,
        Ok(Operation::Cancel {}) | Err(_) => {}
    }
    true
}

/// Returns a multi-leg transfer without the legs that credit others than `client_id`, if it has any.
/// The memo is left out with them, since it may describe them.
pub(crate) fn redact_legs(
    accounts: &AccountTable,
    client_id: ClientId,
    payload: &[u8],
) -> Option<Vec<u8>> {
    let Ok((Operation::MultiTransfer { mut legs }, _memo)) = Operation::decode(payload) else {
        return None;
    };
    let leg_count = legs.len();
    legs.retain(|leg| find_creditor(accounts, leg) == Some(client_id));
    (legs.len() < leg_count).then(|| {
        let mut redacted = Vec::new();
        Operation::MultiTransfer { legs }.encode(&[], &mut redacted);
        redacted
    })
}
