//! UUIDv7 IDs, and an operator who expires them.
//!
//! The time in an ID runs at one hour per [`HOUR_DURATION`] of virtual time, so that a run of a few
//! seconds drops the records of many hours.

use std::time::Duration;

use lanecast_protocol::{
    ClientId, ClientIdentity, Endpoint, IdPolicy, IdTime, Input, LaneId, NodeId, Request, Role,
    SessionId,
};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{CallId, Cluster};

const HOUR_DURATION: Duration = Duration::from_millis(20);
const HOUR_MS: u64 = 3_600_000;
/// The time in the IDs at the start of a run: 2026-01-01.
const START_TIME: IdTime = IdTime(1_767_225_600_000);
/// The load gives each of these an ID policy at some time. The IDs of bank 2 stay opaque.
const EXPIRING_CLIENTS: [ClientId; 6] =
    [ClientId(1), ClientId(3), ClientId(4), ClientId(5), ClientId(6), ClientId(7)];
/// Above the index of any connection.
pub(super) const OPERATOR_SESSION: SessionId = SessionId(u64::MAX);

/// What a [`Load`](super::Load) does about expiry.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryLoad {
    /// The share of new IDs that are UUIDv7.
    pub uuid_ratio: f64,
    /// The most that a bank's clock is ahead or behind, in virtual time.
    pub skew_max: Duration,
    /// The mean time between two requests of the operator, each to one random lane node.
    pub request_interval: Duration,
    /// The age of a requested horizon is between this and twice this, so some are below earlier ones.
    pub id_lifetime: Duration,
}

fn convert_time(virtual_time: Duration) -> u64 {
    virtual_time.as_micros() as u64 * HOUR_MS / HOUR_DURATION.as_micros() as u64
}

impl Cluster {
    /// Returns the time in an ID that is generated now.
    pub fn get_id_time(&self) -> IdTime {
        IdTime(START_TIME.0 + convert_time(self.get_time()))
    }

    /// Makes the load, now and after each later start, include `expiry`.
    pub fn set_expiry_load(&mut self, expiry: ExpiryLoad) {
        self.load.expiry = Some(expiry);
    }

    /// Submits a transfer to `lane` under a new UUIDv7 that carries `time`.
    pub fn submit_uuid_to_lane(&mut self, lane: LaneId, time: IdTime) -> CallId {
        let client = self.get_bank(lane);
        let id = loop {
            let id = time.build_uuid(self.random.random());
            if self.select_lane(client, &id) == lane {
                break id;
            }
        };
        let payload = self.generate_transfer(client, 0);
        self.submit_transaction(client, &id, &payload)
    }

    /// Delivers one request of `lanecast expire-ids` to `node`, if that has a process.
    pub fn request_expiry(&mut self, node: NodeId, horizon: IdTime) {
        self.oracle.observe_expiry_request(horizon, &[]);
        self.send_operator_request(node, Request::ExpireIds { horizon });
    }

    /// Does the same, and also gives each of `client_ids` the policy [`IdPolicy::UuidV7`].
    pub fn update_id_expiry(&mut self, node: NodeId, horizon: IdTime, client_ids: &[ClientId]) {
        let policies = Vec::from_iter(client_ids.iter().map(|&id| (id, IdPolicy::UuidV7)));
        self.request_policies(node, horizon, &policies);
    }

    pub(super) fn request_policies(
        &mut self,
        node: NodeId,
        horizon: IdTime,
        policies: &[(ClientId, IdPolicy)],
    ) {
        self.oracle.observe_expiry_request(horizon, policies);
        let policies = policies.iter().copied().collect();
        self.send_operator_request(node, Request::UpdateIdExpiry { horizon, policies });
    }

    /// Delivers `request` to the lane role of `node`, if that has a process.
    pub(super) fn send_operator_request(&mut self, node: NodeId, request: Request) {
        let (session, home_region) = (OPERATOR_SESSION, self.config.regions[0].clone());
        let identity = ClientIdentity { client_id: ClientId::OPERATOR, home_region };
        for input in [
            Input::SessionOpened { session, identity },
            Input::Request { session, request },
            Input::SessionClosed { session },
        ] {
            self.deliver_input(Endpoint { node, role: Role::Lane }, input);
        }
    }

    /// Returns the horizon of the committed log of `lane`.
    pub fn get_expiry_horizon(&self, lane: LaneId) -> IdTime {
        self.oracle.get_expiry_horizon(lane)
    }

    /// Returns whether the lane of `call` has committed a policy of its client, and a horizon above the time of its ID.
    pub fn is_expired(&self, call: CallId) -> bool {
        let call = self.get_call(call);
        let lane = self.select_lane(call.client, &call.id);
        self.oracle.is_expired(lane, self.get_client_id(call.client), &call.id)
    }

    /// Returns a new ID for the load, whose calls are `call_interval` apart on average. At times the
    /// operator requests a horizon first.
    pub(super) fn generate_load_id(&mut self, call_interval: Duration) -> Vec<u8> {
        let Some(expiry) = self.load.expiry else { return self.generate_id() };
        let now_ms = self.get_id_time().0;
        if self.random.random_bool(call_interval.div_duration_f64(expiry.request_interval).min(1.0))
        {
            let nodes = self.list_nodes_with_role(Role::Lane);
            let node = *nodes.choose(&mut self.random).expect("a node has the role lane");
            let lifetime_ms = convert_time(expiry.id_lifetime);
            let age_ms = self.random.random_range(lifetime_ms..=2 * lifetime_ms);
            let client_count = age_ms as usize % (EXPIRING_CLIENTS.len() + 1);
            self.update_id_expiry(node, IdTime(now_ms - age_ms), &EXPIRING_CLIENTS[..client_count]);
        }
        if !self.random.random_bool(expiry.uuid_ratio) {
            return self.generate_id();
        }
        let skew_ms = convert_time(expiry.skew_max);
        let time = IdTime(self.random.random_range(now_ms - skew_ms..=now_ms + skew_ms));
        time.build_uuid(self.random.random()).to_vec()
    }
}
