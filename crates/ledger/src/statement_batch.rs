//! The query for the statements of many accounts: the tag 32, and a [`StatementBatchQuery`] in the
//! postcard format. The response is a list of [`StatementPage`]s in that format.

use std::ops::Range;

use lanecast_protocol::{Position, QueryError};
use serde::{Deserialize, Serialize};

use crate::account_list::{decode_query, encode_query};
use crate::{AccountId, StatementPage};

const STATEMENT_BATCH_TAG: u8 = 32;

/// Selects the entries of `accounts` at `positions`.
///
/// The answer has one page for each of the first accounts, at least one. Only the last page may end before
/// `positions` does. The query fails only if that of its first account alone would.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementBatchQuery {
    /// 1 to [`StatementBatchQuery::ACCOUNT_COUNT_MAX`], in any order. Ascending ones are read fastest.
    pub accounts: Vec<AccountId>,
    pub positions: Range<Position>,
    /// Where the page of the first account starts, from `positions.start` to `positions.end`.
    pub first_start: Position,
}

impl StatementBatchQuery {
    pub const ACCOUNT_COUNT_MAX: usize = 4096;

    pub fn encode(&self) -> Vec<u8> {
        encode_query(STATEMENT_BATCH_TAG, self)
    }

    /// Returns `None` if `request` is another kind of query.
    pub fn decode(request: &[u8]) -> Option<Result<StatementBatchQuery, QueryError>> {
        request.strip_prefix(&[STATEMENT_BATCH_TAG]).map(decode_query)
    }

    /// Checks this query against an order that ends before `order_end`.
    pub fn check_bounds(&self, order_end: Position) -> Result<(), QueryError> {
        let StatementBatchQuery { accounts, positions: Range { start, end }, first_start } = self;
        let (count, count_max) = (accounts.len(), Self::ACCOUNT_COUNT_MAX);
        let message = if !(1..=count_max).contains(&count) {
            format!("the query has {count} accounts; expected 1 to {count_max}")
        } else if !(start..=end).contains(&first_start) {
            format!("first_start={first_start} is not within positions={start}..{end}")
        } else if *end > order_end {
            format!(
                "positions={start}..{end} is beyond the order, which ends before position {order_end}"
            )
        } else {
            return Ok(());
        };
        Err(QueryError::Invalid(message))
    }

    /// Returns the positions that are selected of the account with `account_index`.
    pub fn get_positions(&self, account_index: usize) -> Range<Position> {
        (if account_index == 0 { self.first_start } else { self.positions.start })
            ..self.positions.end
    }

    pub fn encode_pages(pages: &[StatementPage]) -> Vec<u8> {
        postcard::to_vec(pages).expect("pages are serializable")
    }

    /// Drops the last of `pages` until the others fit in `bytes_max` or one is left, and encodes those.
    pub fn encode_first_pages(mut pages: &[StatementPage], bytes_max: usize) -> Vec<u8> {
        loop {
            let response = Self::encode_pages(pages);
            if response.len() <= bytes_max || pages.len() == 1 {
                return response;
            }
            pages = &pages[..(pages.len() * bytes_max / response.len()).max(1)];
        }
    }

    /// Returns `None` unless `response` is an answer to this query.
    pub fn decode_pages(&self, response: &[u8]) -> Option<Vec<StatementPage>> {
        let pages: Vec<StatementPage> = postcard::from_bytes(response).ok()?;
        let is_valid = |(index, page): (usize, &StatementPage)| {
            let is_cut =
                index + 1 == pages.len() && page.start < page.end && page.end < page.statement_end;
            self.get_positions(index) == (page.start..page.statement_end)
                && (page.end == page.statement_end || is_cut)
        };
        ((1..=self.accounts.len()).contains(&pages.len()) && pages.iter().enumerate().all(is_valid))
            .then_some(pages)
    }
}
