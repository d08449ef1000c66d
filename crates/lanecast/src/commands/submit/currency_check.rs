//! Refuses the rows whose currency has other decimal places than `--decimal-places`.

use std::collections::BTreeMap;
use std::io;

use anyhow::Context;
use lanecast_client::{ClientError, Reader};
use lanecast_ledger::{AccountId, Currency, Leg, OPEN_COUNT_MAX, Operation};
use lanecast_postings::Posting;
use tokio::sync::mpsc;

use super::QUEUED_ROW_COUNT_MAX;
use super::cluster_check::invalidate_row;
use crate::commands::account_cache::AccountCache;
use crate::commands::output_stream::write_stderr_line;
use crate::commands::posting_input::{InputRow, RowReceiver};

pub struct CurrencyCheck {
    reader: Reader,
    decimal_places: u8,
    /// Whether a cluster that does not answer is asked again without a limit.
    retries_timeouts: bool,
    accounts: AccountCache,
    /// By first account, the count and currency of the earlier rows' openings with other decimal places.
    openings: BTreeMap<u64, (u32, Currency)>,
}

/// Returns, for each amount of `operation`, two accounts that have its currency.
fn list_amount_accounts(operation: &Operation) -> Vec<[AccountId; 2]> {
    let list_leg_accounts = |legs: &[Leg]| legs.iter().map(|leg| [leg.debit, leg.credit]).collect();
    match *operation {
        Operation::Transfer { debit, credit, .. }
        | Operation::Reserve { debit, credit, .. }
        | Operation::Post { debit, credit, .. }
        | Operation::MoveBalance { debit, credit, .. } => vec![[debit, credit]],
        Operation::ReserveExchange { debit, credit, counter_account, .. } => {
            vec![[debit, credit], [counter_account; 2]]
        }
        Operation::MultiTransfer { ref legs } => list_leg_accounts(legs),
        Operation::PostExchange { ref legs, .. } => list_leg_accounts(legs),
        Operation::SetLimit { account, overdraft_limit: 1.. } => vec![[account; 2]],
        _ => Vec::new(),
    }
}

fn decode_operation(input: &InputRow<Posting>) -> Option<Operation> {
    Some(Operation::decode(&input.row.content.as_ref().ok()?.payload).ok()?.0)
}

impl CurrencyCheck {
    pub fn new(reader: Reader, decimal_places: u8, retries_timeouts: bool) -> CurrencyCheck {
        let (accounts, openings) = Default::default();
        CurrencyCheck { reader, decimal_places, retries_timeouts, accounts, openings }
    }

    /// Returns `rows`, of which those that the check refuses are invalid.
    pub fn spawn_filter(mut self, mut rows: RowReceiver<Posting>) -> RowReceiver<Posting> {
        self.openings.clear();
        let (sender, receiver) = mpsc::channel(QUEUED_ROW_COUNT_MAX);
        tokio::spawn(async move {
            let mut items = Vec::new();
            while rows.recv_many(&mut items, QUEUED_ROW_COUNT_MAX).await > 0 {
                let input_error = items.pop_if(|item| item.is_err());
                let mut inputs = Vec::from_iter(items.drain(..).flatten());
                if let Err(error) = self.check_rows(&mut inputs).await {
                    return sender.send(Err(io::Error::other(format!("{error:#}")).into())).await;
                }
                for item in inputs.into_iter().map(Ok).chain(input_error) {
                    sender.send(item).await?;
                }
            }
            Ok(())
        });
        receiver
    }

    pub async fn check_rows(&mut self, inputs: &mut [InputRow<Posting>]) -> anyhow::Result<()> {
        let operations = Vec::from_iter(inputs.iter().map(decode_operation));
        let mut pairs = Vec::from_iter(operations.iter().flatten().flat_map(list_amount_accounts));
        self.accounts.limit_size();
        // The payee of a hold may read only its credit account.
        for side in 0..2 {
            pairs.retain(|pair| self.accounts.find_account(pair[0]).is_none());
            self.load_accounts(pairs.iter().map(|pair| pair[side]).collect()).await?;
        }
        for (input, operation) in inputs.iter_mut().zip(operations) {
            if let Some(message) = operation.and_then(|operation| self.find_mismatch(&operation)) {
                invalidate_row(input, message);
            }
        }
        Ok(())
    }

    async fn load_accounts(&mut self, accounts: Vec<AccountId>) -> anyhow::Result<()> {
        loop {
            let outcome = self.accounts.load_accounts(&mut self.reader, accounts.clone()).await;
            match outcome.as_ref().err().and_then(|error| error.downcast_ref()) {
                Some(error @ ClientError::DeadlineExceeded { .. }) if self.retries_timeouts => {
                    write_stderr_line(&format!("note: {error}; retrying"));
                }
                _ => return outcome.context("cannot read the currencies for --decimal-places"),
            }
        }
    }

    fn find_mismatch(&mut self, operation: &Operation) -> Option<String> {
        if let Operation::OpenCurrencyAccounts { first, count, overdraft_limit, currency, .. } =
            *operation
        {
            let message = self.describe_mismatch(first, currency)?;
            self.openings.insert(first.0, (count, currency));
            return (overdraft_limit > 0).then_some(message);
        }
        list_amount_accounts(operation).into_iter().find_map(|pair| {
            let find_currency = |account| Some((account, self.find_currency(account)?));
            let (account, currency) = pair.into_iter().find_map(find_currency)?;
            self.describe_mismatch(account, currency)
        })
    }

    fn find_currency(&self, account: AccountId) -> Option<Currency> {
        self.accounts.find_account(account).map(|(_, currency)| currency).or_else(|| {
            let lowest_first = account.0.saturating_sub(OPEN_COUNT_MAX.into());
            let mut openings = self.openings.range(lowest_first..=account.0).rev();
            let opening = openings.find(|&(first, &(count, _))| account.0 - first < count.into());
            opening.map(|(_, &(_, currency))| currency)
        })
    }

    /// Returns `None` also for a currency to which ISO 4217 gives no minor units.
    fn describe_mismatch(&self, account: AccountId, currency: Currency) -> Option<String> {
        let iso_currency: lanecast_iso20022::Currency = currency.to_string().parse().ok()?;
        let (expected, actual) = (iso_currency.get_exponent(), self.decimal_places);
        (expected != actual).then(|| {
            format!(
                "account {account} is in {currency}, which has {expected} decimal places, but \
                 --decimal-places is {actual}; submit this currency in its own file, or pass \
                 --trust-decimal-places if the ledger keeps it with {actual}"
            )
        })
    }
}
