//! TigerBeetle: a batch is one request of 128-byte transfers, the only size that it has.
//!
//! A session has one request in flight, so a region has as many sessions as requests in flight. The
//! client library finds the primary and retries by itself.

use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::load::{Batch, Batching, Client};
use crate::run::System;
use crate::tigerbeetle_client::{ClientLibrary, Operation, Session};

const CLUSTER_ID: u128 = 1;
const VIEW_CHANGE_DURATION: Duration = Duration::from_secs(2);
const ACCOUNT_COUNT: u128 = 10_000;
/// The size of an account and of a transfer.
const RECORD_BYTES: usize = 128;
const LEDGER_OFFSET: usize = 112;
const CODE_OFFSET: usize = 116;

pub struct TigerBeetle(Arc<ClientLibrary>);

impl TigerBeetle {
    pub fn new(client_library: &Path) -> Result<TigerBeetle> {
        Ok(TigerBeetle(Arc::new(ClientLibrary::load(client_library)?)))
    }

    fn open_session(&self, cluster: &Cluster, region_index: usize) -> Result<Session> {
        let addresses = cluster.nodes.iter().map(|node| node.dial_addresses[region_index].as_str());
        Session::open(self.0.clone(), CLUSTER_ID, &Vec::from_iter(addresses).join(","))
    }
}

impl System for TigerBeetle {
    type Client = TigerBeetleClient;
    const PORT_COUNT: usize = 1;
    const BATCHING: Batching =
        Batching { linger_ms: 20, transaction_count_max: 8189, in_flight_count_max: 4 };

    fn start_servers(&self, cluster: &mut Cluster) -> Result<()> {
        for (replica_index, node) in cluster.nodes.iter().enumerate() {
            let output = (Command::new(&cluster.server_binary).arg("format"))
                .args([format!("--cluster={CLUSTER_ID}"), format!("--replica={replica_index}")])
                .arg(format!("--replica-count={}", cluster.nodes.len()))
                .arg(&node.data_path)
                .output()
                .with_context(|| format!("cannot run {}", cluster.server_binary.display()))?;
            let log = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "cannot format {}: {log}", node.data_path.display());
        }
        for replica_index in 0..cluster.nodes.len() {
            let node = &cluster.nodes[replica_index];
            let mut addresses =
                Vec::from_iter(cluster.nodes.iter().map(|node| node.advertised_address.as_str()));
            addresses[replica_index] = &node.replication_address;
            cluster.start_server(vec![
                "start".to_owned(),
                format!("--addresses={}", addresses.join(",")),
                "--cache-grid=1GiB".to_owned(),
                "--experimental".to_owned(),
                "--commit-stall-probability=0/100".to_owned(),
                "--cache-transfers=256MiB".to_owned(),
                node.data_path.display().to_string(),
            ])?;
        }
        Ok(())
    }

    async fn prepare_cluster(&self, cluster: &Cluster) -> Result<()> {
        let mut session = self.open_session(cluster, self.find_leader(cluster).await?)?;
        let accounts = Vec::from_iter((1..=ACCOUNT_COUNT).map(|id| encode_record(&[id])));
        for accounts in accounts.chunks(Self::BATCHING.transaction_count_max as usize) {
            session.submit_request(Operation::CreateAccounts, accounts.concat()).await?;
        }
        Ok(())
    }

    /// The servers have no status request, but they log each view that they enter.
    async fn find_leader(&self, cluster: &Cluster) -> Result<usize> {
        let mut leader_indexes = Vec::new();
        for node_index in 0..cluster.nodes.len() {
            let log = cluster.read_log(node_index)?;
            let line = log.lines().rfind(|line| line.contains(": transition_to_"));
            let line = line.with_context(|| format!("replica {node_index} has entered no view"))?;
            if line.ends_with(" primary") {
                leader_indexes.push(node_index);
            }
        }
        let [leader_index] = leader_indexes[..] else { bail!("primaries={leader_indexes:?}") };
        Ok(leader_index)
    }

    /// There is no request for this either, so the primary is paused until the next one takes over.
    async fn move_leader(&self, cluster: &Cluster, leader_index: usize) -> Result<()> {
        cluster.processes[leader_index].send_signal(Signal::STOP)?;
        tokio::time::sleep(VIEW_CHANGE_DURATION).await;
        cluster.processes[leader_index].send_signal(Signal::CONT)
    }

    async fn connect_client(
        &self,
        cluster: &Cluster,
        region_index: usize,
        batching: Batching,
    ) -> Result<TigerBeetleClient> {
        // The first request of a session also registers it.
        let sessions = (0..batching.in_flight_count_max).map(async |_| {
            let mut session = self.open_session(cluster, region_index)?;
            session.submit_request(Operation::CreateAccounts, encode_record(&[1]).into()).await?;
            anyhow::Ok(session)
        });
        Ok(TigerBeetleClient { idle_sessions: Mutex::new(try_join_all(sessions).await?) })
    }
}

/// Encodes an account or transfer that starts with `fields`, in ledger 1 and with code 1.
fn encode_record(fields: &[u128]) -> [u8; RECORD_BYTES] {
    let mut record = [0; RECORD_BYTES];
    for (bytes, field) in record.as_chunks_mut().0.iter_mut().zip(fields) {
        *bytes = field.to_le_bytes();
    }
    (record[LEDGER_OFFSET], record[CODE_OFFSET]) = (1, 1);
    record
}

pub struct TigerBeetleClient {
    idle_sessions: Mutex<Vec<Session>>,
}

impl Client for TigerBeetleClient {
    async fn submit_batch(&self, batch: &Batch) -> Result<()> {
        let encode_transfer = |id| {
            let debit = rand::random_range(0..ACCOUNT_COUNT);
            let credit = (debit + rand::random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
            encode_record(&[id, debit + 1, credit + 1, 1])
        };
        let transfers = Vec::from_iter(batch.iter_ids().map(encode_transfer)).into_flattened();
        let session = self.idle_sessions.lock().expect("no holder panics").pop();
        let mut session = session.context("all sessions have a request in flight")?;
        let result = session.submit_request(Operation::CreateTransfers, transfers).await;
        self.idle_sessions.lock().expect("no holder panics").push(session);
        result
    }
}
