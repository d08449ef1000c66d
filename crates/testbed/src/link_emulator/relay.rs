//! A thread that moves the bytes of established connections.
//!
//! The thread makes passes over the connections that have an event or a due timer. Passes start
//! at least [`PASS_INTERVAL`] apart unless work is left over, so that under load one wake-up serves
//! many messages, and senders do not pay for waking the thread.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Result, anyhow};
use mio::{Events, Poll, Token, Waker};
use slab::Slab;

use super::ThreadGroup;
use super::connection::{Connection, NextTransfer, RelayContext, Tunnel};
use super::delay_queue::ChunkPool;
use super::topology::Topology;

/// A byte is late by about this much on average; see `journal/link-emulator.md`.
const PASS_INTERVAL: Duration = Duration::from_micros(200);
/// The longest time until an idle thread notices that all its handles are dropped.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);
const EVENT_COUNT_MAX: usize = 4096;
const REQUEST_COUNT_MAX: usize = 1024;
const WAKER_TOKEN: Token = Token(usize::MAX);

enum RelayRequest {
    AddTunnel(Tunnel),
    SetTopology(Arc<Topology>, SyncSender<()>),
    GetCrossRegionBytes(SyncSender<u64>),
}

/// Sends requests to a relay thread, which stops when all its handles are dropped.
#[derive(Clone)]
pub(super) struct RelayHandle {
    requests: SyncSender<RelayRequest>,
    waker: Arc<Waker>,
}

impl RelayHandle {
    pub fn start(topology: Arc<Topology>, threads: &mut ThreadGroup) -> io::Result<RelayHandle> {
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        let registry = poll.registry().try_clone()?;
        let (requests, request_receiver) = mpsc::sync_channel(REQUEST_COUNT_MAX);
        let relay = Relay {
            poll,
            requests: request_receiver,
            topology,
            context: RelayContext { registry, pool: ChunkPool::default(), cross_region_bytes: 0 },
            connections: Slab::new(),
            timers: BinaryHeap::new(),
            ready_keys: Vec::new(),
        };
        threads.spawn_thread("link-relay", move || relay.run_passes())?;
        Ok(RelayHandle { requests, waker })
    }

    pub fn add_tunnel(&self, tunnel: Tunnel) -> Result<()> {
        self.send_request(RelayRequest::AddTunnel(tunnel))
    }

    /// Returns once `topology` is in effect on all connections of the thread.
    pub fn set_topology(&self, topology: Arc<Topology>) -> Result<()> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.send_request(RelayRequest::SetTopology(topology, sender))?;
        Ok(receiver.recv()?)
    }

    pub fn fetch_cross_region_bytes(&self) -> Result<u64> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.send_request(RelayRequest::GetCrossRegionBytes(sender))?;
        Ok(receiver.recv()?)
    }

    fn send_request(&self, request: RelayRequest) -> Result<()> {
        self.requests.send(request).map_err(|_| anyhow!("a relay thread has stopped"))?;
        Ok(self.waker.wake()?)
    }
}

struct ScheduledConnection {
    connection: Connection,
    /// The connection's entry in `Relay::timers`. Entries with other times are stale.
    timer: Option<Instant>,
}

struct Relay {
    poll: Poll,
    requests: Receiver<RelayRequest>,
    topology: Arc<Topology>,
    context: RelayContext,
    /// The sockets of the connection with key `k` have the tokens `2k` and `2k + 1`.
    connections: Slab<ScheduledConnection>,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    /// The connections that the next pass serves.
    ready_keys: Vec<usize>,
}

impl Relay {
    fn run_passes(mut self) {
        let mut events = Events::with_capacity(EVENT_COUNT_MAX);
        let mut pass_keys = Vec::new();
        loop {
            self.collect_events(&mut events);
            let pass_time = Instant::now();
            loop {
                match self.requests.try_recv() {
                    Ok(request) => self.handle_request(request),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return,
                }
            }
            self.collect_timers(pass_time);
            mem::swap(&mut pass_keys, &mut self.ready_keys);
            pass_keys.sort_unstable();
            pass_keys.dedup();
            pass_keys.drain(..).for_each(|key| self.serve_connection(key));
            if self.ready_keys.is_empty() {
                thread::sleep(PASS_INTERVAL.saturating_sub(pass_time.elapsed()));
            }
        }
    }

    fn collect_events(&mut self, events: &mut Events) {
        let timeout = match self.timers.peek() {
            _ if !self.ready_keys.is_empty() => Duration::ZERO,
            Some(Reverse((time, _))) => time.saturating_duration_since(Instant::now()),
            None => IDLE_TIMEOUT,
        };
        // `poll` would round up to milliseconds. The sleeps between passes cover the remainder.
        let timeout = Duration::from_millis(timeout.min(IDLE_TIMEOUT).as_millis() as u64);
        if let Err(error) = self.poll.poll(events, Some(timeout)) {
            assert_eq!(error.kind(), ErrorKind::Interrupted, "poll failed: {error}");
        }
        for event in events.iter().filter(|event| event.token() != WAKER_TOKEN) {
            let (key, socket_index) = (event.token().0 / 2, event.token().0 % 2);
            if let Some(scheduled) = self.connections.get_mut(key) {
                scheduled.connection.handle_event(socket_index, event);
                self.ready_keys.push(key);
            }
        }
    }

    fn collect_timers(&mut self, now: Instant) {
        while let Some(&Reverse((time, key))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            if let Some(scheduled) = self.connections.get_mut(key)
                && scheduled.timer.take_if(|timer| *timer == time).is_some()
            {
                self.ready_keys.push(key);
            }
        }
    }

    /// Replies are dropped if their requester has stopped waiting.
    fn handle_request(&mut self, request: RelayRequest) {
        match request {
            RelayRequest::AddTunnel(tunnel) => {
                let entry = self.connections.vacant_entry();
                let tokens = [Token(2 * entry.key()), Token(2 * entry.key() + 1)];
                match Connection::new(tunnel, tokens, &self.topology, &mut self.context) {
                    Ok(connection) => {
                        self.ready_keys.push(entry.key());
                        entry.insert(ScheduledConnection { connection, timer: None });
                    }
                    Err(error) => tracing::error!(%error, "cannot register a proxied connection"),
                }
            }
            RelayRequest::SetTopology(topology, reply) => {
                for (key, scheduled) in &mut self.connections {
                    scheduled.connection.apply_topology(&topology);
                    self.ready_keys.push(key);
                }
                self.topology = topology;
                let _ = reply.send(());
            }
            RelayRequest::GetCrossRegionBytes(reply) => {
                let _ = reply.send(self.context.cross_region_bytes);
            }
        }
    }

    fn serve_connection(&mut self, key: usize) {
        let scheduled = &mut self.connections[key];
        match scheduled.connection.transfer_bytes(&mut self.context) {
            NextTransfer::Immediately => self.ready_keys.push(key),
            NextTransfer::At(time) if scheduled.timer.is_none_or(|timer| time < timer) => {
                scheduled.timer = Some(time);
                self.timers.push(Reverse((time, key)));
            }
            NextTransfer::At(_) | NextTransfer::OnEvent => {}
            NextTransfer::Never => drop(self.connections.remove(key)),
        }
    }
}
