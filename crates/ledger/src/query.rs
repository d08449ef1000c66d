//! The balance query.
//!
//! A request is the tag 1 and a list of `u64` account IDs. The response has one record per
//! requested account, in request order: `account: u64, owner: u32, balance: i64,
//! overdraft_limit: u64`. Integers are little-endian.

use lanecast_protocol::{ClientId, QueryError};
use serde::{Deserialize, Serialize};

use crate::account_index::AccountHandle;
use crate::account_table::AccountTable;
use crate::codec::FieldReader;
use crate::{AccountId, DecodeError, QUERY_ACCOUNT_COUNT_MAX};

const BALANCE_QUERY_TAG: u8 = 1;

/// The state of one account, as a balance query returns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountBalance {
    pub account: AccountId,
    pub owner: ClientId,
    pub balance: i64,
    pub overdraft_limit: u64,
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
        });
    }
    Ok(balances)
}

fn decode_balance_query(request: &[u8]) -> Result<&[[u8; 8]], QueryError> {
    match request.strip_prefix(&[BALANCE_QUERY_TAG]).map(<[u8]>::as_chunks) {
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
pub(crate) fn encode_balances(
    accounts: &AccountTable,
    handles: &[AccountHandle],
) -> Result<Vec<u8>, QueryError> {
    accounts.verify_accounts(handles).map_err(QueryError::Unavailable)?;
    let mut response = Vec::new();
    for &handle in handles {
        let account = accounts.get_account(handle);
        response.extend(handle.id.0.to_le_bytes());
        response.extend(handle.owner.0.to_le_bytes());
        response.extend(account.balance.to_le_bytes());
        response.extend(account.overdraft_limit.to_le_bytes());
    }
    Ok(response)
}

pub(crate) fn answer_balance_query(
    accounts: &AccountTable,
    client_id: ClientId,
    request: &[u8],
) -> Result<Vec<u8>, QueryError> {
    let ids = decode_balance_query(request)?.iter().map(|&id| AccountId(u64::from_le_bytes(id)));
    let handles: Result<Vec<_>, _> =
        ids.map(|id| find_readable_account(accounts, client_id, id)).collect();
    encode_balances(accounts, &handles?)
}
