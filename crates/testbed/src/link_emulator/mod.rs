//! An HTTP CONNECT proxy that adds regional delays and network faults to a local cluster.
//!
//! One thread accepts connections and performs their handshakes (`acceptor`). Each established
//! connection then belongs to one relay thread (`relay`), which holds the bytes of each direction
//! in a queue until they are due (`connection`, `delay_queue`).
//!
//! Invariants: no byte, end of stream or reset is delivered before its delay has passed, each
//! direction stays in order, and the emulator connects only to nodes of the cluster file.

mod acceptor;
mod connection;
mod control;
mod delay_queue;
mod rate_limiter;
mod relay;
mod topology;

use std::io::{BufRead, Read, Write};
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use acceptor::Acceptor;
#[cfg(feature = "fuzzing")]
pub use acceptor::check_connect_request;
use anyhow::{Context, Result, ensure};
pub use control::{Command, IsolationTarget, READY_LINE, Reply};
use lanecast_protocol::{ClusterConfig, ProxyScope};
use relay::RelayHandle;
use tokio::sync::watch;
use topology::{Topology, resolve_address};

/// More threads shorten the wait behind other connections' copies, but wake up more often.
const RELAY_THREAD_COUNT_MAX: usize = 3;
/// Local connections carry four times the bytes and most of the messages.
const ALL_LINKS_RELAY_THREAD_COUNT_MAX: usize = 8;
const COMMAND_BYTES_MAX: u64 = 4096;

#[derive(Clone, Copy, Debug, Default)]
pub struct EmulatorOptions {
    /// The largest random addition to a round trip between regions; half of it per direction.
    pub jitter: Duration,
    /// The seed of the jitter.
    pub seed: u64,
}

/// A running emulator. Dropping it closes its listener and all connections.
pub struct LinkEmulator {
    address: SocketAddr,
    /// The acceptor stops when this sender is dropped.
    topology: watch::Sender<Arc<Topology>>,
    relays: Vec<RelayHandle>,
    /// Declared last, so that the threads are joined after the sender is dropped.
    _threads: ThreadGroup,
}

impl LinkEmulator {
    /// Listens on the proxy address of `config`, which must be a loopback address.
    pub fn start(config: &ClusterConfig, options: EmulatorOptions) -> Result<LinkEmulator> {
        let proxy = config.proxy.as_ref().context("the cluster file has no [proxy] table")?;
        let listen_address = resolve_address(&proxy.address)?;
        ensure!(
            listen_address.ip().is_loopback(),
            "proxy.address={:?} is not a loopback address",
            proxy.address
        );
        let mut threads = ThreadGroup::default();
        let (topology, topology_receiver) =
            watch::channel(Arc::new(Topology::new(config, options.jitter)?));
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let thread_count_max = match proxy.scope {
            ProxyScope::CrossRegion => RELAY_THREAD_COUNT_MAX,
            ProxyScope::All => ALL_LINKS_RELAY_THREAD_COUNT_MAX,
        };
        let relays = (0..core_count.div_ceil(4).min(thread_count_max))
            .map(|_| RelayHandle::start(topology.borrow().clone(), &mut threads))
            .collect::<Result<Vec<_>, _>>()
            .context("cannot start a relay thread")?;
        let acceptor = Acceptor { topology: topology_receiver, relays: relays.clone() };
        let address = (acceptor.start(listen_address, options.seed, &mut threads))
            .with_context(|| format!("cannot listen on proxy.address={:?}", proxy.address))?;
        Ok(LinkEmulator { address, topology, relays, _threads: threads })
    }

    /// Also connects to the addresses that later revisions of the cluster file at `path` add.
    pub fn follow_cluster_file(&mut self, path: PathBuf) {
        self.topology.send_modify(|topology| Arc::make_mut(topology).cluster_path = Some(path));
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Executes `command`, which is in effect on all connections when this returns.
    pub fn execute_command(&mut self, command: Command) -> Reply {
        self.try_execute_command(command)
            .unwrap_or_else(|error| Reply::Error { message: format!("{error:#}") })
    }

    /// Answers each line of `input` with one line on `output`, until `input` ends.
    pub fn serve_commands(
        &mut self,
        mut input: impl BufRead,
        mut output: impl Write,
    ) -> Result<()> {
        let mut line = Vec::new();
        while (&mut input).take(COMMAND_BYTES_MAX + 1).read_until(b'\n', &mut line)? > 0 {
            let reply = if line.len() as u64 > COMMAND_BYTES_MAX {
                if !line.ends_with(b"\n") {
                    input.skip_until(b'\n')?;
                }
                Reply::Error { message: format!("the command exceeds {COMMAND_BYTES_MAX} bytes") }
            } else {
                match serde_json::from_slice(&line) {
                    Ok(command) => self.execute_command(command),
                    Err(error) => Reply::Error { message: format!("malformed command: {error}") },
                }
            };
            writeln!(output, "{}", serde_json::to_string(&reply)?)?;
            output.flush()?;
            line.clear();
        }
        Ok(())
    }

    fn try_execute_command(&mut self, command: Command) -> Result<Reply> {
        let mut topology = Topology::clone(&self.topology.borrow());
        match command {
            Command::Slow { node, delay_ms } => topology.set_send_delay(&node, delay_ms)?,
            Command::Throttle { node, bytes_per_s } => {
                topology.set_input_rate(&node, bytes_per_s)?
            }
            Command::LimitBandwidth { node, bytes_per_s } => {
                topology.set_input_rate(&node, bytes_per_s)?;
                topology.set_output_rate(&node, bytes_per_s)?;
            }
            Command::Isolate { target, enabled } => topology.set_isolation(&target, enabled)?,
            Command::GetCounters => {
                let byte_counts = self.relays.iter().map(RelayHandle::fetch_cross_region_bytes);
                return Ok(Reply::Counters { cross_region_bytes: byte_counts.sum::<Result<_>>()? });
            }
        }
        let topology = Arc::new(topology);
        self.topology.send_replace(topology.clone());
        for relay in &self.relays {
            relay.set_topology(topology.clone())?;
        }
        Ok(Reply::Done)
    }
}

/// Threads that are joined on drop.
#[derive(Default)]
struct ThreadGroup(Vec<JoinHandle<()>>);

impl ThreadGroup {
    fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce() + Send + 'static,
    ) -> std::io::Result<()> {
        self.0.push(thread::Builder::new().name(name.to_owned()).spawn(run)?);
        Ok(())
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        for thread in self.0.drain(..) {
            // The panic hook has already reported a failure.
            let _ = thread.join();
        }
    }
}
