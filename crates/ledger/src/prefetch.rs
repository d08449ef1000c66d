//! Decodes the frequent operations ahead of their turn, and loads what they touch into the CPU cache.
//!
//! The loads have loops of their own, so that their cache misses overlap. Handles never change, so each
//! prefetched operation stays valid whatever is applied before it.

use lanecast_protocol::{ClientId, Transaction};

use crate::account_index::{AccountHandle, AccountIndex};
use crate::account_table::AccountTable;
use crate::codec::{decode_hold_operation, decode_transfer};
use crate::ended_holds::get_watermark_key;
use crate::state::LedgerState;
use crate::{Currency, HoldId, Leg};

/// A leg between two existing accounts of one currency.
#[derive(Clone, Copy)]
pub(crate) struct ResolvedLeg {
    pub leg: Leg,
    owners: [ClientId; 2],
    row_indexes: [u32; 2],
}

impl ResolvedLeg {
    #[inline(always)]
    fn new(leg: Leg, accounts: &AccountTable) -> Option<ResolvedLeg> {
        let (debit, credit) =
            (accounts.find_account(leg.debit)?, accounts.find_account(leg.credit)?);
        let (owners, row_indexes) =
            ([debit.owner, credit.owner], [debit.row_index, credit.row_index]);
        (debit.currency == credit.currency).then_some(ResolvedLeg { leg, owners, row_indexes })
    }

    /// Both handles state no currency, which the rules of a leg only compare.
    #[inline(always)]
    pub fn get_handles(&self) -> [AccountHandle; 2] {
        let (ResolvedLeg { leg, owners, row_indexes }, currency) = (*self, Currency::NONE);
        [
            AccountHandle { id: leg.debit, owner: owners[0], currency, row_index: row_indexes[0] },
            AccountHandle { id: leg.credit, owner: owners[1], currency, row_index: row_indexes[1] },
        ]
    }
}

/// A `Reserve` if it has `timeout_ms`, and otherwise a `Post`.
#[derive(Clone, Copy)]
pub(crate) struct HoldOperation {
    pub resolved: ResolvedLeg,
    pub id: HoldId,
    pub timeout_ms: Option<u32>,
}

/// Reused allocations. Their contents are not part of the state.
#[derive(Clone, Default)]
pub(crate) struct Prefetcher {
    /// The transfers that pass `LedgerState::check_leg`.
    pub transfers: Vec<ResolvedLeg>,
}

/// A transaction that is not in `Prefetcher::transfers`.
pub(crate) struct OtherTransaction<'a> {
    /// The number of those transfers that precede it.
    pub transfer_count: usize,
    pub transaction: Transaction<'a>,
    pub hold_operation: Option<HoldOperation>,
}

impl Prefetcher {
    /// Replaces `transfers`, and appends the rest of `transactions` to `others`.
    #[inline(always)]
    pub fn prefetch_transactions<'a>(
        &mut self,
        state: &LedgerState,
        transactions: impl Iterator<Item = Transaction<'a>>,
        others: &mut Vec<OtherTransaction<'a>>,
    ) {
        let (accounts, transfers) = (&state.accounts, &mut self.transfers);
        transfers.clear();
        for transaction in transactions {
            if let Some(leg) = decode_transfer(transaction.payload)
                && let Some(resolved) = ResolvedLeg::new(leg, accounts)
                && let [debit, credit] = resolved.get_handles()
                && LedgerState::check_leg(transaction.client_id, leg, [Some(debit), Some(credit)])
                    .is_ok()
            {
                transfers.push(resolved);
            } else {
                let transfer_count = transfers.len();
                others.push(OtherTransaction { transfer_count, transaction, hold_operation: None });
            }
        }
        let has_holds = state.holds.records.get_record_count() > 0;
        transfers.iter().for_each(|resolved| prefetch_leg(accounts, resolved, has_holds));
    }
}

/// Loads the index entries of the accounts of the transfers among `transactions`.
#[inline(never)]
pub(crate) fn prefetch_index<'a>(
    index: &AccountIndex,
    transactions: impl Iterator<Item = Transaction<'a>>,
) {
    for leg in transactions.filter_map(|transaction| decode_transfer(transaction.payload)) {
        index.prefetch_entry(leg.debit);
        index.prefetch_entry(leg.credit);
    }
}

/// Sets the `hold_operation` of each reservation and post in `others`.
#[inline(never)]
pub(crate) fn prefetch_hold_operations(state: &LedgerState, others: &mut [OtherTransaction<'_>]) {
    for other in &mut *others {
        if let Some((leg, id, timeout_ms)) = decode_hold_operation(other.transaction.payload)
            && let Some(resolved) = ResolvedLeg::new(leg, &state.accounts)
        {
            other.hold_operation = Some(HoldOperation { resolved, id, timeout_ms });
        }
    }
    for HoldOperation { resolved, id, .. } in others.iter().flat_map(|other| &other.hold_operation)
    {
        prefetch_leg(&state.accounts, resolved, true);
        let key = [resolved.leg.debit.0, id.0];
        state.holds.records.prefetch_shard(key);
        state.ended_holds.recent.prefetch_shard(key);
        state.ended_holds.watermarks.prefetch_shard(get_watermark_key(key));
    }
    for HoldOperation { resolved, id, .. } in others.iter().flat_map(|other| &other.hold_operation)
    {
        let key = [resolved.leg.debit.0, id.0];
        state.holds.records.prefetch_record(key);
        state.ended_holds.recent.prefetch_record(key);
        state.ended_holds.watermarks.prefetch_record(get_watermark_key(key));
    }
}

#[inline(always)]
fn prefetch_leg(accounts: &AccountTable, resolved: &ResolvedLeg, has_holds: bool) {
    let [debit, credit] = resolved.get_handles();
    accounts.prefetch_account(debit);
    accounts.prefetch_account(credit);
    if has_holds {
        accounts.prefetch_reserved(debit);
    }
}
