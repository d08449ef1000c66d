//! Measures the CPU time of sending and receiving messages between two buses over loopback.
//!
//! Both buses run on one thread, so the figures include both sides and no cross-thread wake-up.
//! Usage: `cargo run --release -p lanecast-transport --example measure_bus`.

use std::error::Error;

use lanecast_protocol::{
    Batch, ClientId, Endpoint, Generation, GenerationState, LaneMessage, NodeMessage, Outbox, Role,
    Transaction,
};
use lanecast_setup::{InitOptions, initialize_cluster};
use lanecast_transport::{Bus, ClusterDirectory, NodeCredentials, NodeNetwork};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpSocket;

const ITERATION_COUNT: usize = 10_000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn read_cpu_time_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let root = tempfile::tempdir()?;
    let directory = ClusterDirectory::new(&root);
    // A bound socket that does not listen keeps the port for the node.
    let reservation = TcpSocket::new_v4()?;
    reservation.set_reuseaddr(true)?;
    reservation.bind(([127, 0, 0, 1], 0).into())?;
    let address = reservation.local_addr()?.to_string();
    let options = InitOptions {
        lane_node_count: 1,
        replica_count: 0,
        member_count: 1,
        addresses: vec![address],
        ..InitOptions::default()
    };
    let config = initialize_cluster(&directory, &options)?;
    let node = &config.nodes[0];
    let credentials = NodeCredentials::load(directory.get_node_credentials_path(&node.name))?;
    let mut network = NodeNetwork::bind(
        config.clone(),
        node.id,
        &credentials,
        None,
        GenerationState::Known(Generation::UNRECORDED),
    )?;
    let mut sender = Bus::start(network.take_bus_handle(Role::Gateway));
    let mut receiver = Bus::start(network.take_bus_handle(Role::Lane));
    let destination = Endpoint { node: node.id, role: Role::Lane };
    let transaction = Transaction { client_id: ClientId(1), id: &[1; 16], payload: &[2; 227] };
    let (mut outbox, mut inputs) = (Outbox::default(), Vec::new());

    println!("messages/send  batch bytes  us/send  ns/message  ns/byte");
    for (message_count, transaction_count) in [(1, 1), (20, 1), (1, 80), (7, 80), (1, 400)] {
        let batch: Batch = std::iter::repeat_n(transaction, transaction_count).collect();
        let batch_bytes = batch.as_bytes().len();
        let message = NodeMessage::Lane(LaneMessage::Forward {
            route: Default::default(),
            request_id: 1,
            client_unix_ms: None,
            lanes: Vec::new(),
            checksum: Default::default(),
            batch,
        });
        let start_ns = read_cpu_time_ns();
        for _ in 0..ITERATION_COUNT {
            (0..message_count).for_each(|_| outbox.send_message(destination, message.clone()));
            sender.send(&mut outbox);
            while inputs.len() < message_count {
                receiver.receive(&mut inputs).await;
            }
            inputs.clear();
        }
        let send_ns = (read_cpu_time_ns() - start_ns) / ITERATION_COUNT as f64;
        let message_ns = send_ns / message_count as f64;
        let byte_ns = message_ns / batch_bytes as f64;
        let send_us = send_ns / 1000.0;
        println!("{message_count:13}{batch_bytes:13}{send_us:9.1}{message_ns:12.0}{byte_ns:9.2}");
    }
    Ok(())
}
