//! The default clients, their accounts, and postings for them.
//!
//! Bank `k` owns account `k`. Transfers are large against the overdraft limit, so that many results
//! depend on the order.

use std::time::Duration;

use lanecast_ledger::{AccountId, Operation};
use lanecast_protocol::{ClientId, LaneId, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{CallId, ClientHandle, ClientSetup, Cluster, ExpiryLoad};
use crate::network::draw_us;
use crate::scheduler::Event;

/// The banks with an account. Those that have no default client only receive.
const BANK_COUNT: u32 = 3;
const OVERDRAFT_LIMIT: u64 = 1000;
const AMOUNT_MAX: u64 = 600;
/// Half of the repeated submissions are of one of this many latest calls.
const RECENT_CALL_COUNT: usize = 8;

/// Open-loop submissions through all clients of the banks.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The mean number of calls per second.
    pub rate: f64,
    /// The share of calls that repeat an earlier one, through any client of its bank.
    pub retry_ratio: f64,
    /// The share of calls that reuse an ID with a new payload.
    pub conflict_ratio: f64,
    pub memo_bytes_max: usize,
}

impl Default for Load {
    fn default() -> Load {
        Load { rate: 200.0, retry_ratio: 0.1, conflict_ratio: 0.02, memo_bytes_max: 100 }
    }
}

#[derive(Default)]
pub(super) struct LoadGenerator {
    load: Option<Load>,
    pub expiry: Option<ExpiryLoad>,
    has_lookups: bool,
    pub has_control_records: bool,
    has_text_memos: bool,
    timer: Option<Timestamp>,
    id_count: u64,
}

impl Cluster {
    pub(super) fn add_default_clients(&mut self) {
        for client_id in (0..=self.config.regions.len() as u32).map(ClientId) {
            let mut setup = ClientSetup { client_id, ..ClientSetup::default() };
            let bytes_max = &mut setup.options.memory_bytes_max;
            *bytes_max = self.topology.client_memory_bytes_max.unwrap_or(*bytes_max);
            self.add_client(setup);
        }
        for bank in 1..=BANK_COUNT {
            let (first, owner, mut payload) = (AccountId(bank.into()), ClientId(bank), Vec::new());
            Operation::OpenAccounts { first, count: 1, owner, overdraft_limit: OVERDRAFT_LIMIT }
                .encode(b"", &mut payload);
            let id = self.generate_id();
            self.submit_transaction(self.get_operator(), &id, &payload);
        }
    }

    pub fn get_operator(&self) -> ClientHandle {
        ClientHandle(0)
    }

    /// Returns the default client of the bank whose home is the region of `lane`.
    pub fn get_bank(&self, lane: LaneId) -> ClientHandle {
        let home_region = &self.config.lanes[lane.to_index()].home_region;
        let index = self.config.regions.iter().position(|region| region == home_region);
        ClientHandle(1 + index.expect("the home region is listed"))
    }

    /// Returns an ID that has not been generated before.
    pub fn generate_id(&mut self) -> Vec<u8> {
        self.load.id_count += 1;
        format!("tx-{}", self.load.id_count).into_bytes()
    }

    /// Returns a new ID that `lane` orders for `client`. Requires one of the client's lanes.
    pub fn generate_id_for_lane(&mut self, client: ClientHandle, lane: LaneId) -> Vec<u8> {
        let router = self.config.build_lane_router(&self.clients[client.0].identity);
        let mut ids = (0..100 * self.config.lanes.len()).map(|_| self.generate_id());
        ids.find(|id| router.select_lane(id) == lane).expect("the client submits to the lane")
    }

    /// Returns a transfer of a random amount from the account of `client` to another bank's.
    pub fn generate_transfer(&mut self, client: ClientHandle, memo_bytes: usize) -> Vec<u8> {
        let bank = self.get_client_id(client).0;
        let other_bank = (bank + self.random.random_range(0..BANK_COUNT - 1)) % BANK_COUNT + 1;
        let (debit, credit) = (AccountId(bank.into()), AccountId(other_bank.into()));
        let (amount, mut payload) = (self.random.random_range(1..=AMOUNT_MAX), Vec::new());
        let mut memo = vec![b'm'; memo_bytes];
        if !self.load.has_text_memos {
            Xoshiro256PlusPlus::seed_from_u64(self.load.id_count).fill(&mut memo[..]);
        }
        Operation::Transfer { debit, credit, amount }.encode(&memo, &mut payload);
        payload
    }

    /// Submits a new transfer to `lane`, through [`Cluster::get_bank`].
    pub fn submit_to_lane(&mut self, lane: LaneId) -> CallId {
        self.submit_transfer(self.get_bank(lane), lane)
    }

    /// Submits a new transfer through `client` to `lane`, which is one of its lanes.
    pub fn submit_transfer(&mut self, client: ClientHandle, lane: LaneId) -> CallId {
        let (id, payload) =
            (self.generate_id_for_lane(client, lane), self.generate_transfer(client, 0));
        self.submit_transaction(client, &id, &payload)
    }

    /// Starts `load`, or replaces the current one. It includes the clients that are added later.
    pub fn start_load(&mut self, load: Load) {
        self.load.load = Some(load);
        self.scheduler.arm_timer(&mut self.load.timer, self.scheduler.get_time(), Event::Load);
    }

    /// Makes the load send a lookup with every fourth call.
    pub fn enable_lookup_load(&mut self) {
        self.load.has_lookups = true;
    }

    /// Makes memos compressible. By default they are random, so that they take their size on links
    /// and disks.
    pub fn enable_text_memos(&mut self) {
        self.load.has_text_memos = true;
    }

    pub fn stop_load(&mut self) {
        self.load.load = None;
    }

    pub(super) fn handle_load_timer(&mut self) {
        let now = self.scheduler.get_time();
        let is_due = self.load.timer.take_if(|time| *time == now).is_some();
        let Some(load) = self.load.load.filter(|_| is_due) else { return };
        let interval_us = draw_us(&mut self.random, Duration::from_secs_f64(2.0 / load.rate));
        self.scheduler.arm_timer(&mut self.load.timer, Timestamp(now.0 + interval_us), Event::Load);

        if self.load.has_lookups && self.calls.len().is_multiple_of(4) {
            self.start_random_lookup();
        }
        self.send_due_proposals();
        let memo_bytes = self.random.random_range(0..=load.memo_bytes_max);
        let choice: f64 = self.random.random();
        if choice >= load.retry_ratio + load.conflict_ratio {
            let client = self.draw_client(|client_id| client_id != ClientId::OPERATOR);
            let id = self.generate_load_id(Duration::from_secs_f64(1.0 / load.rate));
            let payload = self.generate_transfer(client, memo_bytes);
            if self.get_client_id(client) == Cluster::DATED_BANK {
                return self.submit_dated_load(client, &id, &payload);
            }
            self.submit_transaction(client, &id, &payload);
            return;
        }
        let age_max = if self.random.random() { RECENT_CALL_COUNT } else { usize::MAX };
        let first_index = self.calls.len().saturating_sub(age_max);
        let call = CallId(self.random.random_range(first_index..self.calls.len()));
        let original_client_id = self.get_client_id(self.get_call(call).client);
        let client = self.draw_client(|client_id| client_id == original_client_id);
        if choice < load.retry_ratio {
            self.resubmit_call(call, client);
        } else {
            let (id, payload) =
                (self.get_call(call).id.clone(), self.generate_transfer(client, memo_bytes));
            self.submit_transaction(client, &id, &payload);
        }
    }

    fn draw_client(&mut self, is_eligible: impl Fn(ClientId) -> bool) -> ClientHandle {
        let mut clients = self.list_clients();
        clients.retain(|&client| is_eligible(self.get_client_id(client)));
        *clients.choose(&mut self.random).expect("a client is eligible")
    }
}
