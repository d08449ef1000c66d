//! The owners and currencies of accounts, which never change, for the checks that precede a submission.

use std::collections::HashMap;

use lanecast_client::{ClientError, Reader};
use lanecast_ledger::{
    AccountBalance, AccountId, AccountListQuery, Currency, QUERY_ACCOUNT_COUNT_MAX,
    decode_balance_response, encode_balance_query,
};
use lanecast_protocol::{ClientId, ErrorKind, Position};

const ACCOUNT_COUNT_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct AccountCache(HashMap<AccountId, (ClientId, Currency)>);

impl AccountCache {
    /// Returns the owner and the currency of `account`, if it has been loaded.
    pub fn find_account(&self, account: AccountId) -> Option<(ClientId, Currency)> {
        self.0.get(&account).copied()
    }

    /// Discards all accounts if there are too many. Call it between two batches of rows.
    pub fn limit_size(&mut self) {
        if self.0.len() > ACCOUNT_COUNT_MAX {
            self.0.clear();
        }
    }

    /// Loads those of `accounts` that exist and that the client may read.
    pub async fn load_accounts(
        &mut self,
        reader: &mut Reader,
        mut accounts: Vec<AccountId>,
    ) -> anyhow::Result<()> {
        accounts.retain(|account| !self.0.contains_key(account));
        if accounts.is_empty() {
            return Ok(());
        }
        accounts.sort_unstable();
        accounts.dedup();
        let head = reader.query_head_position().await?;
        for accounts in accounts.chunks(QUERY_ACCOUNT_COUNT_MAX) {
            let balances = match reader.query(head, &encode_balance_query(accounts)).await {
                // One account that is missing or unreadable fails the whole query.
                Err(ClientError::Request {
                    kind: ErrorKind::Invalid | ErrorKind::Unauthorized,
                    ..
                }) => list_readable_accounts(reader, head, accounts).await?,
                answer => decode_balance_response(&answer?.response)?,
            };
            self.0.extend(balances.iter().map(|row| (row.account, (row.owner, row.currency))));
        }
        Ok(())
    }
}

/// Reads the pages of the account list that cover `accounts`, which ascend.
async fn list_readable_accounts(
    reader: &mut Reader,
    head: Position,
    mut accounts: &[AccountId],
) -> Result<Vec<AccountBalance>, ClientError> {
    let mut balances = Vec::new();
    while let Some(&from) = accounts.first() {
        let mut query = AccountListQuery { from, ..AccountListQuery::default() };
        query.limit = query.limit.min(accounts.len() as u32);
        let page = reader.fetch_account_page(head, &query).await?;
        let is_listed = |row: &AccountBalance| accounts.binary_search(&row.account).is_ok();
        balances.extend(page.accounts.into_iter().filter(is_listed));
        let Some(next_query) = page.next_query else { break };
        accounts = &accounts[accounts.partition_point(|&account| account < next_query.from)..];
    }
    Ok(balances)
}
