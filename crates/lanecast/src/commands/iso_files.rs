//! What `submit` and `statement` share for ISO 20022 files.

use std::fs::File;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use lanecast_client::Reader;
use lanecast_iso20022::{AccountMap, MessageHeader};
use lanecast_ledger::{
    AccountBalance, AccountId, Currency, QUERY_ACCOUNT_COUNT_MAX, decode_balance_response,
    encode_balance_query,
};
use lanecast_postings::{Encoding, escape_message};
use lanecast_protocol::{CommitTime, Position};

pub fn load_account_map(
    path: &Path,
    encoding: Option<&'static Encoding>,
) -> anyhow::Result<AccountMap> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    AccountMap::read_csv(file, encoding)
        .map_err(|error| anyhow!("account map {path:?}, {}", escape_message(&error.to_string())))
}

/// Fails if the ledger has one of `accounts` in another currency than `map`, whose amounts would then be
/// misread. `head` is the end of the order.
pub async fn check_currencies(
    reader: &mut Reader,
    head: Position,
    map: &AccountMap,
    accounts: &[AccountId],
) -> anyhow::Result<()> {
    for accounts in accounts.chunks(QUERY_ACCOUNT_COUNT_MAX) {
        let answer = reader.query(head, &encode_balance_query(accounts)).await?;
        for AccountBalance { account, currency, .. } in decode_balance_response(&answer.response)? {
            if let Some(mapped) = map.find_currency(account).filter(|_| currency != Currency::NONE)
            {
                ensure!(
                    mapped.to_string() == currency.to_string(),
                    "account {account} has {mapped} in the account map, but {currency} in the ledger"
                );
            }
        }
    }
    Ok(())
}

pub fn build_message_header() -> anyhow::Result<MessageHeader> {
    let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis();
    Ok(MessageHeader { id: rand::random(), creation_time: CommitTime::try_from(unix_ms as u64)? })
}
