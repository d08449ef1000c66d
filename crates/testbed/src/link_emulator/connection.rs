//! One proxied connection: two sockets, and a delayed stream in each direction.
//!
//! Direction `i` reads from socket `i` and writes to the other socket. An end of stream or a reset
//! is delayed like a byte, and is delivered only after all bytes before it. Sockets are
//! edge-triggered, so their readiness is remembered until a call shows that it has ended.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use socket2::SockRef;

use super::delay_queue::{ChunkPool, DelayQueue};
use super::topology::{Host, LinkConditions, Topology};

/// The reads per direction in one call of `transfer_bytes`. It limits how long one busy
/// connection delays the others.
const READ_COUNT_MAX: usize = 4;
const SOCKET_INTERESTS: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// A connection whose handshake is complete. Index 0 is the source, and index 1 the destination.
pub(super) struct Tunnel {
    pub hosts: [Host; 2],
    /// In non-blocking mode.
    pub streams: [std::net::TcpStream; 2],
    /// Bytes from the source that the handshake has already read.
    pub early_bytes: Vec<u8>,
    pub jitter_seed: u64,
}

/// What the connections of one thread share.
pub(super) struct RelayContext {
    pub registry: Registry,
    pub pool: ChunkPool,
    pub cross_region_bytes: u64,
}

/// When a connection needs the next call of `transfer_bytes`, besides after each socket event.
pub(super) enum NextTransfer {
    Immediately,
    At(Instant),
    OnEvent,
    /// The connection is finished and must be dropped.
    Never,
}

pub(super) struct Connection {
    hosts: [Host; 2],
    sockets: [Socket; 2],
    directions: [Direction; 2],
}

impl Connection {
    /// Registers the sockets of `tunnel` under `tokens`.
    pub fn new(
        tunnel: Tunnel,
        tokens: [Token; 2],
        topology: &Topology,
        context: &mut RelayContext,
    ) -> io::Result<Connection> {
        let Tunnel { hosts, streams: [source, destination], early_bytes, jitter_seed } = tunnel;
        let sockets = [
            Socket::register(source, tokens[0], &context.registry)?,
            Socket::register(destination, tokens[1], &context.registry)?,
        ];
        let mut directions = [0, 1].map(|index| {
            let conditions = topology.get_conditions(hosts[index], hosts[1 - index]);
            Direction::new(conditions, jitter_seed ^ index as u64)
        });
        let Direction { queue, link, .. } = &mut directions[0];
        queue.read_from(&early_bytes[..], &mut context.pool, || link.compute_due_time())?;
        Ok(Connection { hosts, sockets, directions })
    }

    pub fn apply_topology(&mut self, topology: &Topology) {
        for (index, Direction { link, .. }) in self.directions.iter_mut().enumerate() {
            link.conditions = topology.get_conditions(self.hosts[index], self.hosts[1 - index]);
        }
    }

    pub fn handle_event(&mut self, socket_index: usize, event: &Event) {
        let socket = &mut self.sockets[socket_index];
        socket.is_closing |= event.is_read_closed() || event.is_error();
        socket.is_readable |= event.is_readable() || socket.is_closing;
        socket.is_writable |= event.is_writable() || event.is_write_closed();
    }

    /// Reads what has arrived and writes what is due, in both directions.
    pub fn transfer_bytes(&mut self, context: &mut RelayContext) -> NextTransfer {
        if self.directions[0].link.conditions.is_isolated {
            return NextTransfer::OnEvent;
        }
        let [source, destination] = &mut self.sockets;
        let [forward, backward] = &mut self.directions;
        forward.receive_bytes(source, &mut context.pool);
        backward.receive_bytes(destination, &mut context.pool);
        let now = Instant::now();
        forward.deliver_bytes(destination, now, context);
        backward.deliver_bytes(source, now, context);

        let is_finished = match (forward.output, backward.output) {
            (OutputState::Reset, _) | (_, OutputState::Reset) => true,
            (OutputState::Closed, OutputState::Closed) => true,
            _ => source.has_failed && destination.has_failed,
        };
        if is_finished {
            return NextTransfer::Never;
        }
        if forward.can_progress(source, destination) || backward.can_progress(destination, source) {
            return NextTransfer::Immediately;
        }
        let due_times = [forward, backward].map(|direction| direction.get_next_due_time(now));
        due_times.into_iter().flatten().min().map_or(NextTransfer::OnEvent, NextTransfer::At)
    }
}

struct Socket {
    stream: TcpStream,
    token: Token,
    is_readable: bool,
    is_writable: bool,
    /// The input ends after the buffered bytes, and no further event will announce that.
    is_closing: bool,
    /// A call failed, so the peer has reset the connection.
    has_failed: bool,
}

impl Socket {
    fn register(
        stream: std::net::TcpStream,
        token: Token,
        registry: &Registry,
    ) -> io::Result<Socket> {
        let mut stream = TcpStream::from_std(stream);
        registry.register(&mut stream, token, SOCKET_INTERESTS)?;
        Ok(Socket {
            stream,
            token,
            is_readable: false,
            is_writable: false,
            is_closing: false,
            has_failed: false,
        })
    }

    /// Makes closing the socket send a reset. That discards the kernel's unsent bytes, so this
    /// also requests a writable event for the time at which none remain.
    fn prepare_reset(&mut self, registry: &Registry) -> io::Result<()> {
        let socket = SockRef::from(&self.stream);
        socket.set_linger(Some(Duration::ZERO))?;
        #[cfg(target_os = "linux")]
        socket.set_tcp_notsent_lowat(1)?;
        self.is_writable = false;
        registry.reregister(&mut self.stream, self.token, SOCKET_INTERESTS)
    }
}

struct Link {
    conditions: LinkConditions,
    jitter_generator: SmallRng,
}

impl Link {
    /// Returns when something that is sent now arrives.
    fn compute_due_time(&mut self) -> Instant {
        let LinkConditions { delay, jitter, .. } = self.conditions;
        Instant::now() + delay + jitter.mul_f64(self.jitter_generator.random())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum OutputState {
    Open,
    /// The end of the stream was delivered.
    Closed,
    /// A reset is due, and waits for the kernel to send the bytes before it.
    Flushing,
    /// Dropping the socket delivers the reset.
    Reset,
}

struct Direction {
    link: Link,
    queue: DelayQueue,
    /// The rate limit allows no read before this time.
    read_time: Option<Instant>,
    /// The due time of the end of the stream, once the sender has closed it.
    close_time: Option<Instant>,
    /// The due time of the reset, once the sender has failed and its bytes are read.
    reset_time: Option<Instant>,
    output: OutputState,
}

impl Direction {
    fn new(conditions: LinkConditions, jitter_seed: u64) -> Direction {
        Direction {
            link: Link { conditions, jitter_generator: SmallRng::seed_from_u64(jitter_seed) },
            queue: DelayQueue::default(),
            read_time: None,
            close_time: None,
            reset_time: None,
            output: OutputState::Open,
        }
    }

    fn can_receive(&self, sender: &Socket) -> bool {
        match (self.close_time, self.reset_time) {
            (None, None) if self.read_time.is_some() => false,
            (None, None) => (sender.is_readable || sender.has_failed) && !self.queue.is_full(),
            (Some(_), None) => sender.has_failed,
            (_, Some(_)) => false,
        }
    }

    fn can_progress(&self, sender: &Socket, receiver: &Socket) -> bool {
        self.can_receive(sender)
            || self.queue.has_due_bytes() && (receiver.is_writable || receiver.has_failed)
    }

    fn get_next_due_time(&self, now: Instant) -> Option<Instant> {
        let due_times =
            [self.queue.get_next_due_time(), self.read_time, self.close_time, self.reset_time];
        due_times.into_iter().flatten().filter(|&due_time| due_time > now).min()
    }

    fn receive_bytes(&mut self, sender: &mut Socket, pool: &mut ChunkPool) {
        for _ in 0..READ_COUNT_MAX {
            if !self.can_receive(sender) {
                return;
            }
            match self.queue.read_from(&sender.stream, pool, || self.link.compute_due_time()) {
                Ok(transfer) if transfer.byte_count > 0 => {
                    sender.is_readable = !transfer.is_partial || sender.is_closing;
                    self.read_time = (self.link.conditions.limiters.iter().flatten())
                        .filter_map(|limiter| limiter.record_read(transfer.byte_count))
                        .max();
                }
                Ok(_) if !sender.has_failed => self.close_time = Some(self.link.compute_due_time()),
                Err(error) if error.kind() == ErrorKind::WouldBlock && !sender.has_failed => {
                    sender.is_readable = false;
                }
                Ok(_) | Err(_) => {
                    sender.has_failed = true;
                    self.reset_time = Some(self.link.compute_due_time());
                }
            }
        }
    }

    fn deliver_bytes(&mut self, receiver: &mut Socket, now: Instant, context: &mut RelayContext) {
        self.queue.advance_time(now);
        self.read_time.take_if(|time| *time <= now);
        if receiver.has_failed {
            // A sender that blocked in a write would not read the bytes that precede the reset.
            self.queue.write_to(io::sink(), &mut context.pool).expect("a sink accepts all bytes");
            return;
        }
        if self.queue.has_due_bytes() && receiver.is_writable {
            match self.queue.write_to(&receiver.stream, &mut context.pool) {
                Ok(transfer) => {
                    receiver.is_writable = !transfer.is_partial;
                    if self.link.conditions.is_cross_region {
                        context.cross_region_bytes += transfer.byte_count as u64;
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => receiver.is_writable = false,
                Err(_) => receiver.has_failed = true,
            }
        }
        if self.queue.is_empty() && self.deliver_end(receiver, now, &context.registry).is_err() {
            receiver.has_failed = true;
        }
    }

    fn deliver_end(
        &mut self,
        receiver: &mut Socket,
        now: Instant,
        registry: &Registry,
    ) -> io::Result<()> {
        let is_due = |due_time: Option<Instant>| due_time.is_some_and(|time| time <= now);
        if self.output == OutputState::Open && is_due(self.close_time) {
            receiver.stream.shutdown(Shutdown::Write)?;
            self.output = OutputState::Closed;
        }
        match self.output {
            OutputState::Open | OutputState::Closed if is_due(self.reset_time) => {
                receiver.prepare_reset(registry)?;
                self.output = OutputState::Flushing;
            }
            OutputState::Flushing if receiver.is_writable => self.output = OutputState::Reset,
            _ => {}
        }
        Ok(())
    }
}
