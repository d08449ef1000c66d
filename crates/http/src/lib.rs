//! The node role `http`: the ledger as an HTTP/JSON API, described in `docs/http.md`.
//!
//! The role authenticates a client's certificate, and then acts for that client through
//! `lanecast-client`. Gateways and replicas decide all permissions, as for a native session.

mod backend;
mod body;
mod cluster_probe;
mod connection;
mod error;
mod incomplete_batches;
mod quota;
mod routes;
mod schemas;
mod state;
mod submitter;

use std::net::TcpListener;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use lanecast_protocol::{Input, Outbox, RoleStatus};
use lanecast_transport::{Bus, BusHandle, NodeWatch, accept_connections, get_open_file_limit};
use tokio::sync::Notify;

use crate::cluster_probe::probe_cluster;
use crate::state::Server;

const THREAD_COUNT_MAX: usize = 8;
/// Under contention, a thread of another role gets three times the CPU time of one of this role.
const NICE_INCREMENT: i32 = 5;
const EVICTION_INTERVAL: Duration = Duration::from_secs(30);
const SESSION_EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

/// Serves the API on `listener` with threads of its own, and status requests on `bus`. Returns only
/// if it cannot start.
pub fn run_http(listener: TcpListener, view: NodeWatch, bus: BusHandle) -> io::Result<()> {
    // On Linux this applies to the calling thread, and to those that it creates.
    rustix::process::nice(NICE_INCREMENT).ok();
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads((core_count / 2).clamp(1, THREAD_COUNT_MAX))
        .thread_name("http")
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let server = Arc::new(Server::new(view, get_open_file_limit()));
        let admit_connection = |stream| connection::admit_connection(server.clone(), stream);
        tokio::select! {
            () = accept_connections(listener, get_open_file_limit() / 4, admit_connection) => {}
            () = serve_bus(&server, Bus::start(bus)) => {}
        }
        Ok(())
    })
}

async fn serve_bus(server: &Server, mut bus: Bus) {
    let (mut inputs, mut outbox) = (Vec::new(), Outbox::default());
    let mut evictions = tokio::time::interval(EVICTION_INTERVAL);
    let mut expiries = tokio::time::interval(SESSION_EXPIRY_INTERVAL);
    let contact = Notify::new();
    let mut probes = pin!(probe_cluster(server.view.clone(), &contact));
    bus.record_order_progress();
    loop {
        tokio::select! {
            () = bus.receive(&mut inputs) => {}
            never = &mut probes => match never {},
            () = contact.notified() => bus.record_order_progress(),
            _ = evictions.tick() => server.evict_idle_clients(),
            _ = expiries.tick() => server.close_expired_sessions(Instant::now()),
        }
        for input in inputs.drain(..) {
            if let Input::Request { session, request } = input {
                outbox.answer_status_request(session, &request, || {
                    RoleStatus::Http(server.get_status())
                });
            }
        }
        bus.send(&mut outbox);
    }
}
