//! What `submit` and `statement` share for ISO 20022 files.

use std::fs::File;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use lanecast_client::Reader;
use lanecast_iso20022::{AccountMap, Message, MessageHeader};
use lanecast_ledger::{
    AccountBalance, AccountId, Currency, QUERY_ACCOUNT_COUNT_MAX, decode_balance_response,
    encode_balance_query,
};
use lanecast_postings::{Encoding, ReadOptions, escape_message};
use lanecast_protocol::{BusinessDate, ClientId, CommitTime, Position};

use super::posting_input::Input;

pub fn load_account_map(path: &Path, options: &ReadOptions) -> anyhow::Result<AccountMap> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    AccountMap::read_csv(file, options)
        .map_err(|error| anyhow!("account map {path:?}, {}", escape_message(&error.to_string())))
}

/// An error means that the input is unreadable, and says nothing about the message.
pub fn read_message(
    input: Input,
    map: &AccountMap,
    encoding: Option<&'static Encoding>,
    has_dated_ids: bool,
) -> anyhow::Result<Message> {
    let file_bytes = input.regular_file.as_ref().and(input.progress.length());
    let today = BusinessDate(chrono::Local::now().date_naive().to_epoch_days().try_into()?);
    let options =
        lanecast_iso20022::ReadOptions { map, encoding, file_bytes, today, has_dated_ids };
    Message::read_xml(input.progress.wrap_read(input.stream), options)
        .map_err(|error| anyhow!("cannot read the message: {}", escape_message(&error.to_string())))
}

/// Fails if the ledger has one of `accounts` in another currency than `map`, whose amounts would then be
/// misread, or with another owner than `payer`. `head` is the end of the order.
pub async fn check_mapped_accounts(
    reader: &mut Reader,
    head: Position,
    map: &AccountMap,
    accounts: &[AccountId],
    payer: Option<ClientId>,
) -> anyhow::Result<()> {
    for accounts in accounts.chunks(QUERY_ACCOUNT_COUNT_MAX) {
        let answer = reader.query(head, &encode_balance_query(accounts)).await?;
        for AccountBalance { account, currency, owner, .. } in
            decode_balance_response(&answer.response)?
        {
            if let Some(payer) = payer {
                ensure!(
                    owner == payer,
                    "account {account} belongs to client {owner}, and this is client {payer}; name its owner with --client"
                );
            }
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

pub fn read_clock() -> anyhow::Result<CommitTime> {
    let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis();
    Ok(CommitTime::try_from(unix_ms as u64)?)
}

pub fn build_message_header() -> anyhow::Result<MessageHeader> {
    Ok(MessageHeader { id: rand::random(), creation_time: read_clock()? })
}
