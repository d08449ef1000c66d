//! Lists of accounts and statements, from replicas that run the ledger.

use lanecast_ledger::{
    AccountBalance, AccountId, AccountListQuery, StatementPage, StatementQuery,
    decode_balance_response,
};
use lanecast_protocol::{CommitTime, Epoch, ErrorKind, Position};

use crate::reader::query_link;
use crate::{ClientError, Reader};

/// Accounts in ascending order, from the state that has applied the positions below `position`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountPage {
    pub position: Position,
    pub accounts: Vec<AccountBalance>,
    /// The query for the next page, unless this is the last.
    pub next_query: Option<AccountListQuery>,
}

pub(crate) fn describe_malformed_answer(expected: &str) -> ClientError {
    ClientError::Unreachable(format!("the replica's answer is not {expected}"))
}

impl Reader {
    /// Returns one page of accounts. `min_position` is as in [`Reader::query`]. Cancel-safe.
    pub async fn fetch_account_page(
        &mut self,
        min_position: Position,
        query: &AccountListQuery,
    ) -> Result<AccountPage, ClientError> {
        let answer = self.query(min_position, &query.encode()).await?;
        let mut accounts = decode_balance_response(&answer.response)
            .map_err(|_| describe_malformed_answer("a list of accounts"))?;
        let next = accounts.get(query.limit as usize);
        let next_query = next.map(|next| AccountListQuery { from: next.account, ..*query });
        accounts.truncate(query.limit as usize);
        Ok(AccountPage { position: answer.position, accounts, next_query })
    }

    /// Does what [`Reader::fetch_account_page`] does, for a `head` that [`Reader::fetch_head_position`] has
    /// returned. If a restore has discarded that `head`, it waits only for the present one. Cancel-safe.
    pub async fn fetch_account_page_after_head(
        &mut self,
        mut head: Position,
        query: &AccountListQuery,
    ) -> Result<AccountPage, ClientError> {
        if query.from > AccountId(0) {
            // This read also updates `observed.epoch`.
            let page = self.fetch_account_page(Position(0), query).await?;
            if page.position >= head {
                return Ok(page);
            }
            if self.observed.epoch > Epoch(0) {
                head = head.min(self.query_head_position().await?);
            }
        }
        self.fetch_account_page(head, query).await
    }

    /// Returns one page of a statement. [`StatementQuery::build_next_query`] gives the query for the
    /// next. `min_position` is as in [`Reader::query`]. Cancel-safe.
    ///
    /// Fails with [`ClientError::HistoryUnavailable`] if the replicas that keep statements all lack a
    /// bound of the range, and with [`ClientError::Restored`] if `query` continues a statement whose
    /// range a restore has changed.
    pub async fn fetch_statement_page(
        &mut self,
        min_position: Position,
        query: &StatementQuery,
    ) -> Result<StatementPage, ClientError> {
        // The order has all positions through `to`.
        let posted_end = match query.until.filter(|_| query.to.is_none()) {
            Some(_) => Some(self.fetch_posted_end(min_position, query.account, None).await?),
            None => None,
        };
        let page = self.request_statement_page(min_position, query).await?;
        // Commit times never decrease, so a posted transaction after the statement makes it final.
        let is_open =
            posted_end.is_some_and(|(end, epoch)| epoch != page.epoch || end <= page.statement_end);
        Ok(StatementPage { is_interim: query.is_interim || is_open, ..page })
    }

    /// Returns the position after the last posted transaction, of any account, whose commit time is before `until`,
    /// and the epoch of that position. The client must be allowed to read `account`. Cancel-safe.
    pub async fn fetch_posted_end(
        &mut self,
        min_position: Position,
        account: AccountId,
        until: Option<CommitTime>,
    ) -> Result<(Position, Epoch), ClientError> {
        let unix_ms =
            until.map_or(u64::MAX, CommitTime::to_unix_ms).min((1 << CommitTime::BIT_COUNT) - 2);
        let [since, until] = [unix_ms, unix_ms + 1].map(CommitTime::from_unix_ms);
        let query = StatementQuery { since, until, limit: 1, ..StatementQuery::new(account) };
        let page = self.request_statement_page(min_position, &query).await?;
        Ok((page.start, page.epoch))
    }

    async fn request_statement_page(
        &mut self,
        min_position: Position,
        query: &StatementQuery,
    ) -> Result<StatementPage, ClientError> {
        let start = query.from.unwrap_or_default();
        let end = query.to.map_or(start, |to| Position(to.0.saturating_add(1)));
        let earlier_read = query.epoch.map(|epoch| (epoch, end));
        // A later page needs only its range, and `min_position` may be of a discarded order.
        let min_position =
            query.epoch.and(query.to).map_or(min_position, |_| min_position.min(end));
        let response =
            self.query_statements(min_position, &query.encode(), earlier_read, start).await?;
        StatementPage::decode(&response)
            .map(|page| StatementPage { epoch: self.observed.epoch, ..page })
            .ok_or_else(|| describe_malformed_answer("a statement"))
    }

    /// Sends `request`, which reads from the position `start`, to a replica that keeps statements.
    pub(crate) async fn query_statements(
        &mut self,
        min_position: Position,
        request: &[u8],
        earlier_read: Option<(Epoch, Position)>,
        start: Position,
    ) -> Result<Vec<u8>, ClientError> {
        let link = &mut self.statement_link;
        if link.count_nodes() == 0 {
            link.discover_statement_nodes().await;
        }
        if link.count_nodes() == 0 {
            return Err(ClientError::Setup(
                "no replica of the cluster file has statements = true".to_owned(),
            ));
        }
        match query_link(link, &mut self.observed, min_position, request, earlier_read).await {
            Err(ClientError::Request {
                kind: ErrorKind::HistoryUnavailable { earliest_position },
                message: cause,
            }) => {
                Err(ClientError::HistoryUnavailable { position: start, earliest_position, cause })
            }
            answer => Ok(answer?.response),
        }
    }
}
