//! The query that lists accounts: the tag 7, and an [`AccountListQuery`] in the postcard format. Its
//! response is that of the balance query.

use lanecast_protocol::{ClientId, QueryError};
use serde::{Deserialize, Serialize};

use crate::account_index::AccountHandle;
use crate::account_table::{AccountTable, StoredRange};
use crate::{AccountId, PAGE_ROW_COUNT_MAX};

pub(crate) const ACCOUNT_LIST_TAG: u8 = 7;

/// Asks for one page of accounts, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountListQuery {
    /// Only the operator and auditors may name another client. Without it, a bank gets its own
    /// accounts, and they get all.
    pub owner: Option<ClientId>,
    /// The lowest account.
    pub from: AccountId,
    /// The most accounts: 1 to [`PAGE_ROW_COUNT_MAX`].
    pub limit: u32,
}

impl Default for AccountListQuery {
    fn default() -> AccountListQuery {
        AccountListQuery { owner: None, from: AccountId(0), limit: PAGE_ROW_COUNT_MAX }
    }
}

impl AccountListQuery {
    /// Returns the request. It asks for one more account, at which the next page starts.
    pub fn encode(&self) -> Vec<u8> {
        encode_query(ACCOUNT_LIST_TAG, self)
    }
}

pub(crate) fn encode_query(tag: u8, query: &impl Serialize) -> Vec<u8> {
    let mut request = vec![tag];
    postcard::to_extend(query, &mut request).expect("a query is serializable");
    request
}

pub(crate) fn decode_query<'a, T: Deserialize<'a>>(fields: &'a [u8]) -> Result<T, QueryError> {
    match postcard::take_from_bytes(fields) {
        Ok((query, [])) => Ok(query),
        _ => Err(QueryError::Invalid(format!(
            "the query's {} bytes of fields are malformed",
            fields.len()
        ))),
    }
}

pub(crate) fn check_limit(limit: u32) -> Result<(), QueryError> {
    match limit {
        1..=PAGE_ROW_COUNT_MAX => Ok(()),
        _ => Err(QueryError::Invalid(format!("limit={limit} is not 1 to {PAGE_ROW_COUNT_MAX}"))),
    }
}

pub(crate) fn list_accounts(
    accounts: &AccountTable,
    client_id: ClientId,
    fields: &[u8],
) -> Result<Vec<AccountHandle>, QueryError> {
    let AccountListQuery { owner, from, limit } = decode_query(fields)?;
    check_limit(limit)?;
    let ranges: Box<dyn Iterator<Item = StoredRange>> = match owner {
        None if client_id.may_read_all() => Box::new(accounts.iter_ranges_from(from)),
        Some(owner) if owner != client_id && !client_id.may_read_all() => {
            let message = format!("client {client_id} may not list the accounts of owner={owner}");
            return Err(QueryError::Unauthorized(message));
        }
        _ => Box::new(accounts.iter_owned_ranges_from(owner.unwrap_or(client_id), from)),
    };
    let ids = ranges.flat_map(|stored| stored.range.iter_ids()).take(limit as usize + 1);
    Ok(ids.filter_map(|id| accounts.find_account(id)).collect())
}
