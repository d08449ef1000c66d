//! The statements of many accounts, which the replica reads together.

use std::collections::VecDeque;
use std::ops::Range;

use lanecast_ledger::{AccountId, StatementBatchQuery, StatementPage};
use lanecast_protocol::{Epoch, Position};

use crate::ledger_reads::describe_malformed_answer;
use crate::{ClientError, Reader};

/// The accounts of the first query. A later one has twice as many as its predecessor got answered.
const FIRST_ACCOUNT_COUNT: usize = 256;

/// What remains to be read of the statements of some accounts, which all cover the same positions.
#[derive(Clone, Debug)]
pub struct StatementCursor {
    accounts: VecDeque<AccountId>,
    positions: Range<Position>,
    epoch: Epoch,
    /// Where the next page of the first account starts.
    next_start: Position,
    query_account_count: usize,
}

impl StatementCursor {
    /// `positions` must exist in the order of `epoch`, as those of a [`StatementPage`] do.
    pub fn new(
        accounts: impl IntoIterator<Item = AccountId>,
        positions: Range<Position>,
        epoch: Epoch,
    ) -> StatementCursor {
        StatementCursor {
            accounts: accounts.into_iter().collect(),
            next_start: positions.start,
            positions,
            epoch,
            query_account_count: FIRST_ACCOUNT_COUNT,
        }
    }

    /// Returns the account of the next page, or `None` once all statements are complete.
    pub fn get_next_account(&self) -> Option<AccountId> {
        self.accounts.front().copied()
    }
}

impl Reader {
    /// Returns the next pages of `cursor` with their accounts, and advances it. It returns none at the end.
    /// A page is the last of its account if its `end` is its `statement_end`. Cancel-safe.
    ///
    /// Fails as [`Reader::fetch_statement_page`] does for [`StatementCursor::get_next_account`].
    pub async fn fetch_statement_pages(
        &mut self,
        cursor: &mut StatementCursor,
    ) -> Result<Vec<(AccountId, StatementPage)>, ClientError> {
        if cursor.accounts.is_empty() {
            return Ok(Vec::new());
        }
        let query = StatementBatchQuery {
            accounts: cursor.accounts.iter().copied().take(cursor.query_account_count).collect(),
            positions: cursor.positions.clone(),
            first_start: cursor.next_start,
        };
        let (end, request) = (query.positions.end, query.encode());
        let earlier_read = Some((cursor.epoch, end));
        let response =
            self.query_statements(end, &request, earlier_read, query.first_start).await?;
        let pages = query
            .decode_pages(&response)
            .ok_or_else(|| describe_malformed_answer("a list of statements"))?;
        let cut_end = pages.last().map(|page| page.end).filter(|&page_end| page_end < end);
        cursor.accounts.drain(..pages.len() - usize::from(cut_end.is_some()));
        cursor.next_start = cut_end.unwrap_or(query.positions.start);
        cursor.query_account_count = StatementBatchQuery::ACCOUNT_COUNT_MAX.min(2 * pages.len());
        let pages =
            pages.into_iter().map(|page| StatementPage { epoch: self.observed.epoch, ..page });
        Ok(query.accounts.into_iter().zip(pages).collect())
    }
}
