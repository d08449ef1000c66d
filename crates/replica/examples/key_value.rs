//! A key-value store that runs as a replica.
//!
//!     cargo run --release -p lanecast-replica --example key_value -- DIR replica-east-1
//!
//! A transaction is `KEY=VALUE`, which sets a key, or `KEY`, which deletes it. A query is a key, and
//! its response is the value. Each client has its own keys.
//!
//! Rule version 2 adds `KEY+=VALUE`, which appends to a value. Under version 1 it sets the key `KEY+`.

use std::collections::BTreeMap;
use std::io;

use lanecast_replica::{
    Batch, ClientId, LogWriter, Position, QueryError, ResultCode, RuleVersion, StateDigest,
    StateMachine, Transaction, run_state_machine,
};

const EMPTY_KEY: ResultCode = ResultCode(1);
const UNKNOWN_KEY: ResultCode = ResultCode(2);
const APPEND_VERSION: RuleVersion = RuleVersion(2);

/// An ordered map, because a snapshot must not depend on hash iteration order.
#[derive(Debug, Default, PartialEq)]
pub struct KeyValueStore {
    values: BTreeMap<(ClientId, Vec<u8>), Vec<u8>>,
    /// The replica sets it after each restore, so a snapshot omits it.
    rule_version: RuleVersion,
}

impl KeyValueStore {
    /// Any payload gets a result: a client can order arbitrary bytes.
    fn apply_transaction(&mut self, transaction: Transaction<'_>) -> ResultCode {
        let mut fields = transaction.payload.splitn(2, |&byte| byte == b'=');
        let Some(key) = fields.next().filter(|key| !key.is_empty()) else { return EMPTY_KEY };
        let mut key = (transaction.client_id, key.to_vec());
        match fields.next() {
            Some(suffix) if self.rule_version >= APPEND_VERSION && key.1.ends_with(b"+") => {
                key.1.pop();
                let Some(value) = self.values.get_mut(&key) else { return UNKNOWN_KEY };
                value.extend(suffix);
                ResultCode::SUCCESS
            }
            Some(value) => {
                self.values.insert(key, value.to_vec());
                ResultCode::SUCCESS
            }
            None => self.values.remove(&key).map_or(UNKNOWN_KEY, |_| ResultCode::SUCCESS),
        }
    }
}

impl StateMachine for KeyValueStore {
    fn get_name(&self) -> &str {
        "key-value"
    }

    fn get_highest_rule_version(&self) -> RuleVersion {
        APPEND_VERSION
    }

    fn set_rule_version(&mut self, version: RuleVersion) {
        self.rule_version = version;
    }

    fn apply_batch(&mut self, _: Position, batch: &Batch, results: &mut Vec<ResultCode>) {
        results.extend(batch.iter().map(|transaction| self.apply_transaction(transaction)));
    }

    fn compute_digest(&self) -> StateDigest {
        let mut hasher = blake3::Hasher::new();
        self.write_snapshot(&mut hasher).expect("a hasher accepts all writes");
        hasher.finalize().into()
    }

    fn write_snapshot(&self, output: &mut dyn io::Write) -> io::Result<()> {
        output.write_all(&postcard::to_vec(&self.values).map_err(io::Error::other)?)
    }

    fn restore_snapshot(&mut self, input: &mut dyn io::Read) -> io::Result<()> {
        let mut bytes = Vec::new();
        input.read_to_end(&mut bytes)?;
        self.values = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        Ok(())
    }

    fn answer_query(&self, client_id: ClientId, key: &[u8]) -> Result<Vec<u8>, QueryError> {
        let value = self.values.get(&(client_id, key.to_vec())).cloned();
        value.ok_or_else(|| {
            QueryError::Invalid(format!("key \"{}\" is not set", key.escape_ascii()))
        })
    }
}

fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [cluster_directory, name] = &arguments[..] else {
        anyhow::bail!("usage: key_value CLUSTER_DIRECTORY REPLICA_NAME");
    };
    tracing_subscriber::fmt().with_writer(LogWriter::default).init();
    let result = run_state_machine(cluster_directory, name, KeyValueStore::default());
    io::Write::flush(&mut LogWriter)?;
    Ok(result?)
}

#[test]
fn store_applies_queries_and_restores() {
    let payloads: [&[u8]; 5] = [b"a=1", b"b=2=3", b"a", b"a", b"=4"];
    let client_id = ClientId(1);
    let batch =
        Batch::from_iter(payloads.map(|payload| Transaction { client_id, id: b"x", payload }));
    let (mut store, mut results) = (KeyValueStore::default(), Vec::new());
    store.apply_batch(Position(0), &batch, &mut results);
    assert_eq!(results, [0, 0, 0, 2, 1].map(ResultCode));
    assert_eq!(store.answer_query(client_id, b"b"), Ok(b"2=3".to_vec()));
    assert!(store.answer_query(ClientId(2), b"b").is_err());

    let (mut snapshot, mut restored) = (Vec::new(), KeyValueStore::default());
    store.write_snapshot(&mut snapshot).unwrap();
    restored.restore_snapshot(&mut &snapshot[..]).unwrap();
    assert_eq!(restored, store);
}
