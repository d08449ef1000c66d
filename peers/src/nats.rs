//! NATS JetStream: a batch is one message with a `Nats-Msg-Id`, in a stream with three replicas
//! that syncs every write.

use std::fs;

use anyhow::{Context, Result};
use async_nats::jetstream::{self, message::PublishMessage, stream};
use async_nats::{ConnectOptions, ServerAddr};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::cluster::{Cluster, Node};
use crate::load::{Batch, Batching, Client, TRANSACTION_BYTES};
use crate::network::CENTRAL;
use crate::run::{REQUEST_TIMEOUT, System};

/// The name of the stream, and its only subject.
const STREAM_NAME: &str = "postings";

pub struct Nats;

impl System for Nats {
    type Client = NatsClient;
    const PORT_COUNT: usize = 2;
    const BATCHING: Batching =
        Batching { linger_ms: 10, transaction_count_max: 4000, in_flight_count_max: 64 };

    fn start_servers(&self, cluster: &mut Cluster) -> Result<()> {
        for node_index in 0..cluster.nodes.len() {
            let node = &cluster.nodes[node_index];
            let others = cluster.nodes.iter().filter(|other| other.name != node.name);
            let format_route = |other: &Node| format!("nats://{}", other.advertised_address);
            let config = json!({
                "server_name": node.name,
                "listen": node.client_address,
                "max_pending": 512 << 20,
                "jetstream": { "store_dir": node.data_path, "sync_interval": "always" },
                "cluster": {
                    "name": "peers",
                    "listen": node.replication_address,
                    "advertise": node.advertised_address,
                    "routes": Vec::from_iter(others.map(format_route)),
                },
            });
            let path = node.data_path.with_extension("conf");
            fs::write(&path, serde_json::to_string_pretty(&config)?)?;
            cluster.start_server(vec![format!("--config={}", path.display())])?;
        }
        Ok(())
    }

    async fn prepare_cluster(&self, cluster: &Cluster) -> Result<()> {
        let config = stream::Config {
            name: STREAM_NAME.to_owned(),
            num_replicas: cluster.nodes.len(),
            storage: stream::StorageType::File,
            ..Default::default()
        };
        connect_region(cluster, CENTRAL).await?.get_or_create_stream(config).await?;
        Ok(())
    }

    async fn find_leader(&self, cluster: &Cluster) -> Result<usize> {
        let stream = connect_region(cluster, CENTRAL).await?.get_stream(STREAM_NAME).await?;
        let leader = stream.cached_info().cluster.as_ref().and_then(|info| info.leader.as_deref());
        let leader_index = cluster.nodes.iter().position(|node| Some(node.name) == leader);
        leader_index.context("the stream has no leader")
    }

    async fn move_leader(&self, cluster: &Cluster, _: usize) -> Result<()> {
        let context = connect_region(cluster, CENTRAL).await?;
        let subject = format!("STREAM.LEADER.STEPDOWN.{STREAM_NAME}");
        let _: Value = context.request(subject, &json!({})).await?;
        Ok(())
    }

    async fn connect_client(
        &self,
        cluster: &Cluster,
        region_index: usize,
        _: Batching,
    ) -> Result<NatsClient> {
        Ok(NatsClient(connect_region(cluster, region_index).await?))
    }
}

/// Connects to the server in central, and to the nearest one once that is dead.
async fn connect_region(cluster: &Cluster, region_index: usize) -> Result<jetstream::Context> {
    let addresses = cluster.list_dial_addresses(region_index);
    let addresses: Vec<ServerAddr> =
        addresses.iter().map(|address| address.parse()).collect::<Result<_, _>>()?;
    // A discovered address would bypass the link emulator.
    let options = ConnectOptions::new().ignore_discovered_servers().retain_servers_order();
    let mut context = jetstream::new(options.connect(addresses).await?);
    context.set_timeout(REQUEST_TIMEOUT);
    Ok(context)
}

pub struct NatsClient(jetstream::Context);

impl Client for NatsClient {
    async fn submit_batch(&self, batch: &Batch) -> Result<()> {
        let mut bytes = Vec::with_capacity(batch.sequences.clone().count() * TRANSACTION_BYTES);
        for (id, payload) in batch.iter_transactions() {
            bytes.extend_from_slice(&id);
            bytes.extend_from_slice(payload);
        }
        let message_id = format!("{}-{}", batch.region_index, batch.sequences.start);
        let message = PublishMessage::build().message_id(message_id).payload(bytes.into());
        let publish = async { self.0.send_publish(STREAM_NAME, message).await?.await };
        timeout(REQUEST_TIMEOUT, publish).await??;
        Ok(())
    }
}
