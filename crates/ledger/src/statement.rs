//! The query for a page of an account's statement: the tag 5, and a [`StatementQuery`] in the
//! postcard format. The response is a [`StatementPage`] in that format.

use lanecast_protocol::{ClientId, CommitTime, Epoch, Position, QueryError};
use serde::{Deserialize, Serialize};

use crate::account_list::{check_limit, decode_query, encode_query};
use crate::{AccountId, Frozen, HoldId, PAGE_ROW_COUNT_MAX};

const STATEMENT_TAG: u8 = 5;
/// Clients up to 0.3.0 send it. They decode only the first four variants of [`Change`].
const FIRST_VERSION_STATEMENT_TAG: u8 = 3;

/// Selects the entries of `account` that are within all of the given bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementQuery {
    pub account: AccountId,
    /// The first position. Without it and `since`, the statement starts at position 0.
    pub from: Option<Position>,
    /// The last position. Without it and `until`, the statement ends where the order does.
    pub to: Option<Position>,
    /// The earliest commit time.
    pub since: Option<CommitTime>,
    /// The first commit time that is left out.
    pub until: Option<CommitTime>,
    /// A page ends at the latest with the transaction that brings it to this many entries: 1 to
    /// [`PAGE_ROW_COUNT_MAX`].
    pub limit: u32,
    /// The epoch of the page that this query continues. The client checks it; it is not encoded.
    #[serde(skip)]
    pub epoch: Option<Epoch>,
    /// That of the page that this query continues. It is not encoded.
    #[serde(skip)]
    pub is_interim: bool,
}

/// What a posted transaction did to one account. The stored statements hold it, so never reorder it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A transfer, or one leg of a multi-leg transfer. A debit is negative.
    Transfer {
        amount: i64,
        counterparty: AccountId,
    },
    /// Never 0.
    Interest {
        amount: i64,
    },
    Opened {
        overdraft_limit: u64,
    },
    LimitChanged {
        overdraft_limit: u64,
    },
    /// A hold was opened. `hold_amount` is negative for the payer, and does not change the balance.
    Reserved {
        hold_amount: i64,
        counterparty: AccountId,
        hold: HoldId,
    },
    HoldPosted {
        amount: i64,
        counterparty: AccountId,
        hold: HoldId,
    },
    Voided {
        counterparty: AccountId,
        hold: HoldId,
    },
    Expired {
        counterparty: AccountId,
        hold: HoldId,
    },
    /// The operator moved a balance from a frozen account.
    Moved {
        amount: i64,
        counterparty: AccountId,
    },
    /// The account's own freeze. That of its bank has no entry.
    FreezeChanged {
        frozen: Frozen,
    },
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementEntry {
    pub position: Position,
    pub time: Option<CommitTime>,
    /// The submitter.
    pub client_id: ClientId,
    pub transaction_id: Vec<u8>,
    pub change: Change,
    /// The balance after this entry.
    pub balance: i64,
}

/// All entries of an account from the position `start` and below `end`. It may have none although
/// another page follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementPage {
    pub start: Position,
    pub end: Position,
    /// The end of the last page of this statement.
    pub statement_end: Position,
    /// The balance before `start`. It is 0 before the account is opened.
    pub opening_balance: i64,
    pub entries: Vec<StatementEntry>,
    /// The epoch in which the page was read. The client sets it; it is not encoded.
    #[serde(skip)]
    pub epoch: Epoch,
    /// Whether later transactions may yet be before the statement's `until`, and change its last balance. The client
    /// sets it; it is not encoded.
    #[serde(skip)]
    pub is_interim: bool,
}

impl StatementQuery {
    /// Returns the query for the whole history of `account`.
    pub fn new(account: AccountId) -> StatementQuery {
        let limit = PAGE_ROW_COUNT_MAX;
        StatementQuery {
            account,
            from: None,
            to: None,
            since: None,
            until: None,
            limit,
            epoch: None,
            is_interim: false,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        encode_query(STATEMENT_TAG, self)
    }

    /// Returns `None` if `request` is another kind of query.
    pub fn decode(request: &[u8]) -> Option<Result<StatementQuery, QueryError>> {
        match request {
            [STATEMENT_TAG | FIRST_VERSION_STATEMENT_TAG, fields @ ..] => {
                Some(decode_query(fields))
            }
            _ => None,
        }
    }

    /// Returns whether the sender of `request` needs [`StatementPage::convert_to_first_version`].
    pub fn is_first_version(request: &[u8]) -> bool {
        request.first() == Some(&FIRST_VERSION_STATEMENT_TAG)
    }

    /// Checks this query against an order that ends before `end`.
    pub fn check_bounds(&self, end: Position) -> Result<(), QueryError> {
        check_limit(self.limit)?;
        let message = match *self {
            StatementQuery { from: Some(from), to: Some(to), .. } if to < from => {
                format!("to={to} is below from={from}")
            }
            StatementQuery { since: Some(since), until: Some(until), .. } if until <= since => {
                format!("until={until} is not after since={since}")
            }
            StatementQuery { from: Some(from), .. } if from > end => {
                format!("from={from} is beyond the order, which ends before position {end}")
            }
            StatementQuery { to: Some(to), .. } if to >= end => {
                format!("to={to} is beyond the order, which ends before position {end}")
            }
            _ => return Ok(()),
        };
        Err(QueryError::Invalid(message))
    }

    /// Returns the query for the page after `page`, unless that is the last.
    pub fn build_next_query(&self, page: &StatementPage) -> Option<StatementQuery> {
        (page.end < page.statement_end).then(|| StatementQuery {
            from: Some(page.end),
            to: Some(Position(page.statement_end.0 - 1)),
            limit: self.limit,
            epoch: Some(page.epoch),
            is_interim: page.is_interim,
            ..StatementQuery::new(self.account)
        })
    }
}

impl Change {
    /// Returns what this adds to the balance.
    pub fn get_amount(self) -> i64 {
        match self {
            Change::Transfer { amount, .. }
            | Change::Interest { amount }
            | Change::HoldPosted { amount, .. }
            | Change::Moved { amount, .. } => amount,
            Change::Opened { .. }
            | Change::LimitChanged { .. }
            | Change::Reserved { .. }
            | Change::Voided { .. }
            | Change::Expired { .. }
            | Change::FreezeChanged { .. }
            | Change::Closed => 0,
        }
    }

    /// Returns the other account of a transfer or a hold.
    pub fn get_counterparty(self) -> Option<AccountId> {
        match self {
            Change::Transfer { counterparty, .. }
            | Change::Reserved { counterparty, .. }
            | Change::HoldPosted { counterparty, .. }
            | Change::Voided { counterparty, .. }
            | Change::Expired { counterparty, .. }
            | Change::Moved { counterparty, .. } => Some(counterparty),
            _ => None,
        }
    }

    pub fn get_hold(self) -> Option<HoldId> {
        match self {
            Change::Reserved { hold, .. }
            | Change::HoldPosted { hold, .. }
            | Change::Voided { hold, .. }
            | Change::Expired { hold, .. } => Some(hold),
            _ => None,
        }
    }

    /// Returns the entry's `kind`.
    pub fn get_name(self) -> &'static str {
        match self {
            Change::Transfer { .. } => "transfer",
            Change::Interest { .. } => "interest",
            Change::Opened { .. } => "opened",
            Change::LimitChanged { .. } => "limit_changed",
            Change::Reserved { .. } => "reserved",
            Change::HoldPosted { .. } => "hold_posted",
            Change::Voided { .. } => "voided",
            Change::Expired { .. } => "expired",
            Change::Moved { .. } => "moved",
            Change::FreezeChanged { .. } => "freeze_changed",
            Change::Closed => "closed",
        }
    }
}

impl StatementPage {
    /// Turns each later kind of entry into a transfer, or removes it if it changes no balance.
    pub fn convert_to_first_version(&mut self) {
        self.entries.retain_mut(|StatementEntry { change, .. }| {
            if let Change::HoldPosted { amount, counterparty, .. }
            | Change::Moved { amount, counterparty } = *change
            {
                *change = Change::Transfer { amount, counterparty };
            }
            change.get_amount() != 0
                || matches!(change, Change::Opened { .. } | Change::LimitChanged { .. })
        });
    }

    pub fn get_closing_balance(&self) -> i64 {
        self.entries.last().map_or(self.opening_balance, |entry| entry.balance)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_vec(self).expect("a page is serializable")
    }

    pub fn decode(response: &[u8]) -> Option<StatementPage> {
        postcard::from_bytes(response).ok()
    }
}
