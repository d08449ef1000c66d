//! The balance query.
//!
//! A request is the tag 6 and a list of `u64` account IDs. The response has one record per
//! requested account, in request order: `account: u64, owner: u32, balance: i64,
//! overdraft_limit: u64, currency: [u8; 3], reserved: u64, frozen: u8, is_closed: u8`. Integers are
//! little-endian. Clients up to 0.3.0 send other tags, and get the first four fields.

use std::collections::BTreeSet;

use lanecast_protocol::{ClientId, QueryError};
use serde::{Deserialize, Serialize};

use crate::account_index::AccountHandle;
use crate::account_list::{ACCOUNT_LIST_TAG, list_accounts};
use crate::account_table::AccountTable;
use crate::codec::FieldReader;
use crate::control_table::ControlTable;
use crate::state::LedgerState;
use crate::{AccountId, Currency, DecodeError, Frozen, QUERY_ACCOUNT_COUNT_MAX};

const BALANCE_QUERY_TAG: u8 = 6;
const SHORT_BALANCE_QUERY_TAG: u8 = 1;
const SHORT_ACCOUNT_LIST_TAG: u8 = 2;

/// The state of one account, as a balance query returns it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountBalance {
    pub account: AccountId,
    pub owner: ClientId,
    pub balance: i64,
    pub overdraft_limit: u64,
    pub currency: Currency,
    /// The sum of the open holds that debit the account.
    pub reserved: u64,
    /// The freezes of the account and of its bank, combined.
    pub frozen: Frozen,
    pub is_closed: bool,
}

impl AccountBalance {
    /// Returns the balance less the reserved amount. A debit may take it down to `-overdraft_limit`.
    pub fn compute_available(self) -> i128 {
        i128::from(self.balance) - i128::from(self.reserved)
    }
}

/// Returns the request for the balances of at most [`QUERY_ACCOUNT_COUNT_MAX`] `accounts`.
///
/// The whole query fails, with an error that names the account, if one of `accounts` does not
/// exist or belongs to another client. The operator and auditors may read every account.
pub fn encode_balance_query(accounts: &[AccountId]) -> Vec<u8> {
    let mut request = vec![BALANCE_QUERY_TAG];
    request.extend(accounts.iter().flat_map(|account| account.0.to_le_bytes()));
    request
}

/// Decodes the response to a balance query: one element per requested account, in request order.
pub fn decode_balance_response(response: &[u8]) -> Result<Vec<AccountBalance>, DecodeError> {
    let mut reader = FieldReader(response);
    let mut balances = Vec::new();
    while !reader.0.is_empty() {
        balances.push(AccountBalance {
            account: reader.read_account_id()?,
            owner: reader.read_client_id()?,
            balance: i64::from_le_bytes(reader.read_bytes()?),
            overdraft_limit: reader.read_u64()?,
            currency: reader.read_currency()?,
            reserved: reader.read_u64()?,
            frozen: reader.read_frozen()?,
            is_closed: reader.read_bytes()? != [0],
        });
    }
    Ok(balances)
}

fn decode_balance_query(request: &[u8]) -> Result<&[[u8; 8]], QueryError> {
    let fields = request.split_first();
    let fields =
        fields.filter(|(tag, _)| [BALANCE_QUERY_TAG, SHORT_BALANCE_QUERY_TAG].contains(tag));
    match fields.map(|(_, ids)| ids.as_chunks()) {
        Some((ids, [])) if ids.len() <= QUERY_ACCOUNT_COUNT_MAX => Ok(ids),
        Some((ids, [])) => Err(QueryError::Invalid(format!(
            "the query lists {} accounts; the limit is {QUERY_ACCOUNT_COUNT_MAX}",
            ids.len()
        ))),
        _ => Err(QueryError::Invalid(format!(
            "the request of {} bytes is not the tag {BALANCE_QUERY_TAG} and 8-byte account IDs",
            request.len()
        ))),
    }
}

pub(crate) fn find_readable_account(
    accounts: &AccountTable,
    client_id: ClientId,
    id: AccountId,
) -> Result<AccountHandle, QueryError> {
    if client_id.may_read_all() {
        let build_error = || QueryError::Invalid(format!("account {id} does not exist"));
        return accounts.find_account(id).ok_or_else(build_error);
    }
    // One error for both cases, so that a bank cannot probe for other banks' accounts.
    accounts.find_owned_account(id, client_id).ok_or_else(|| {
        QueryError::Unauthorized(format!("client {client_id} does not own account {id}"))
    })
}

/// Returns the records of the accounts of `handles`. Verifies their rows first, because the digest that other
/// replicas confirm does not show a row that was altered in memory.
fn encode_balances(
    state: &LedgerState,
    handles: &[AccountHandle],
    is_short: bool,
) -> Result<Vec<u8>, String> {
    state.accounts.verify_accounts(handles)?;
    let restricted = handles.iter().filter(|&&handle| state.may_be_restricted(handle));
    let shards =
        restricted.flat_map(|handle| ControlTable::list_status_shards(handle.id, handle.owner));
    (BTreeSet::from_iter(shards).into_iter())
        .try_for_each(|index| state.controls.records.verify_shard(index))?;
    let mut response = Vec::new();
    for record in handles.iter().map(|&handle| state.build_balance(handle)) {
        response.extend(record.account.0.to_le_bytes());
        response.extend(record.owner.0.to_le_bytes());
        response.extend(record.balance.to_le_bytes());
        response.extend(record.overdraft_limit.to_le_bytes());
        if !is_short {
            response.extend(record.currency.to_bytes());
            response.extend(record.reserved.to_le_bytes());
            response.extend([record.frozen as u8, record.is_closed.into()]);
        }
    }
    Ok(response)
}

/// Answers a query for balances, or for a list of accounts.
pub(crate) fn answer_account_query(
    state: &LedgerState,
    client_id: ClientId,
    request: &[u8],
) -> Result<Vec<u8>, QueryError> {
    let handles = match request {
        [ACCOUNT_LIST_TAG | SHORT_ACCOUNT_LIST_TAG, fields @ ..] => {
            list_accounts(&state.accounts, client_id, fields)?
        }
        _ => (decode_balance_query(request)?.iter())
            .map(|&id| AccountId(u64::from_le_bytes(id)))
            .map(|id| find_readable_account(&state.accounts, client_id, id))
            .collect::<Result<_, _>>()?,
    };
    let is_short = matches!(request, [SHORT_BALANCE_QUERY_TAG | SHORT_ACCOUNT_LIST_TAG, ..]);
    encode_balances(state, &handles, is_short).map_err(QueryError::Unavailable)
}
