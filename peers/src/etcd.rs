//! etcd: a batch is one transaction of puts, sent to the leader in central, or to the nearest
//! member once that one is dead.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use etcd_client::{KvClient, StatusResponse, Txn, TxnOp};
use tokio::time::timeout;

use crate::cluster::{Cluster, Node};
use crate::load::{Batch, Batching, Client};
use crate::network::CENTRAL;
use crate::run::{REQUEST_TIMEOUT, System};

pub struct Etcd;

impl System for Etcd {
    type Client = EtcdClient;
    const PORT_COUNT: usize = 2;
    const BATCHING: Batching =
        Batching { linger_ms: 5, transaction_count_max: 1000, in_flight_count_max: 256 };

    fn start_servers(&self, cluster: &mut Cluster) -> Result<()> {
        let format_member =
            |node: &Node| format!("{}=http://{}", node.name, node.advertised_address);
        let members = Vec::from_iter(cluster.nodes.iter().map(format_member)).join(",");
        for node_index in 0..cluster.nodes.len() {
            let node = &cluster.nodes[node_index];
            cluster.start_server(vec![
                format!("--name={}", node.name),
                format!("--data-dir={}", node.data_path.display()),
                format!("--listen-client-urls=http://{}", node.client_address),
                format!("--advertise-client-urls=http://{}", node.client_address),
                format!("--listen-peer-urls=http://{}", node.replication_address),
                format!("--initial-advertise-peer-urls=http://{}", node.advertised_address),
                format!("--initial-cluster={members}"),
                "--pre-vote".to_owned(),
                "--max-txn-ops=10000".to_owned(),
                "--quota-backend-bytes=8589934592".to_owned(),
                "--log-level=error".to_owned(),
            ])?;
        }
        Ok(())
    }

    async fn find_leader(&self, cluster: &Cluster) -> Result<usize> {
        let mut leader_index = None;
        for (node_index, node) in cluster.nodes.iter().enumerate() {
            let status = fetch_status(node).await?;
            if status.leader() == get_member_id(&status)? {
                leader_index = Some(node_index);
            }
        }
        leader_index.context("no etcd member leads")
    }

    async fn move_leader(&self, cluster: &Cluster, leader_index: usize) -> Result<()> {
        let member_id = get_member_id(&fetch_status(&cluster.nodes[CENTRAL]).await?)?;
        let mut leader = connect_member(&cluster.nodes[leader_index].client_address).await?;
        leader.move_leader(member_id).await?;
        Ok(())
    }

    async fn connect_client(
        &self,
        cluster: &Cluster,
        region_index: usize,
        _: Batching,
    ) -> Result<EtcdClient> {
        let mut members = Vec::new();
        for address in cluster.list_dial_addresses(region_index) {
            members.push(connect_member(&address).await?.kv_client());
        }
        Ok(EtcdClient { members, member_index: AtomicUsize::new(0) })
    }
}

async fn connect_member(address: &str) -> Result<etcd_client::Client> {
    Ok(etcd_client::Client::connect([address], None).await?)
}

async fn fetch_status(node: &Node) -> Result<StatusResponse> {
    Ok(connect_member(&node.client_address).await?.status().await?)
}

fn get_member_id(status: &StatusResponse) -> Result<u64> {
    Ok(status.header().context("the status has no header")?.member_id())
}

pub struct EtcdClient {
    /// In order of preference.
    members: Vec<KvClient>,
    member_index: AtomicUsize,
}

impl Client for EtcdClient {
    async fn submit_batch(&self, batch: &Batch) -> Result<()> {
        let puts = batch.iter_transactions().map(|(id, payload)| TxnOp::put(id, payload, None));
        let transaction = Txn::new().and_then(Vec::from_iter(puts));
        let index = self.member_index.load(Ordering::Relaxed);
        let result = timeout(REQUEST_TIMEOUT, self.members[index].clone().txn(transaction)).await?;
        // A status that has a source is a transport error, not an answer of the member.
        if let Err(etcd_client::Error::GRpcStatus(status)) = &result
            && std::error::Error::source(status).is_some()
        {
            self.member_index.store((index + 1) % self.members.len(), Ordering::Relaxed);
        }
        result?;
        Ok(())
    }
}
