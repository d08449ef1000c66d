//! Searches the statements for a client's earlier transfers.

use std::collections::BTreeSet;

use lanecast_client::{ClientError, Reader, StatementCursor};
use lanecast_iso20022::{LegKey, PostedTransfer};
use lanecast_ledger::{BusinessDate, Change, Leg, StatementQuery};
use lanecast_protocol::{ClientId, CommitTime};

const DAY_MS: u64 = 86_400_000;

/// See [`lanecast_iso20022::Order::list_posted_transfers`]. Requires that `legs` is not empty.
pub async fn list_posted_transfers(
    reader: &mut Reader,
    client_id: ClientId,
    legs: &BTreeSet<LegKey>,
    since: BusinessDate,
) -> Result<Vec<PostedTransfer>, ClientError> {
    let accounts = BTreeSet::from_iter(legs.iter().map(|leg| leg.0));
    let account = *accounts.first().expect("legs is not empty");
    let end = reader.query_head_position().await?;
    let since = CommitTime::from_unix_ms(u64::from(since.0) * DAY_MS);
    let query = StatementQuery { since, limit: 1, ..StatementQuery::new(account) };
    let mut start = match reader.fetch_statement_page(end, &query).await {
        Ok(page) => page.start,
        Err(ClientError::HistoryUnavailable { earliest_position, .. }) => earliest_position,
        // No replica keeps statements.
        Err(ClientError::Setup(_)) => end,
        Err(error) => return Err(error),
    };
    let (epoch, mut transfers) = (reader.get_lookup_epoch().unwrap_or_default(), Vec::new());
    let mut cursor = StatementCursor::new(accounts.iter().copied(), start..end, epoch);
    while start < end && cursor.get_next_account().is_some() {
        let pages = match reader.fetch_statement_pages(&mut cursor).await {
            Err(ClientError::HistoryUnavailable { earliest_position, .. })
                if earliest_position > start =>
            {
                start = earliest_position;
                cursor = StatementCursor::new(accounts.iter().copied(), start..end, epoch);
                continue;
            }
            pages => pages?,
        };
        for (debit, page) in pages {
            for entry in page.entries.into_iter().filter(|entry| entry.client_id == client_id) {
                if let Change::Transfer { amount: change @ ..0, counterparty: credit } =
                    entry.change
                    && legs.contains(&(debit, credit, change.unsigned_abs()))
                {
                    let leg = Leg { debit, credit, amount: change.unsigned_abs() };
                    transfers.push(PostedTransfer {
                        position: entry.position,
                        id: entry.transaction_id,
                        leg,
                    });
                }
            }
        }
    }
    Ok(transfers)
}
