//! What `submit` and `statement` share for ISO 20022 files.

use std::fs::File;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow};
use lanecast_iso20022::{AccountMap, MessageHeader};
use lanecast_postings::{Encoding, escape_message};
use lanecast_protocol::CommitTime;

pub fn load_account_map(
    path: &Path,
    encoding: Option<&'static Encoding>,
) -> anyhow::Result<AccountMap> {
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    AccountMap::read_csv(file, encoding)
        .map_err(|error| anyhow!("account map {path:?}, {}", escape_message(&error.to_string())))
}

pub fn build_message_header() -> anyhow::Result<MessageHeader> {
    let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis();
    Ok(MessageHeader { id: rand::random(), creation_time: CommitTime::try_from(unix_ms as u64)? })
}
