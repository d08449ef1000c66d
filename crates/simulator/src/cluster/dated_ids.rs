//! A bank that starts to use business dates under load, and retries its IDs with and without them.

use lanecast_protocol::{BusinessDate, ClientId, IdPolicy, IdTime, NodeId, Refusal, Role};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{CallId, ClientHandle, ClientSetup, Cluster};

const DAY_MS: u64 = 86_400_000;
/// The bank repeats one of this many of its latest calls in the other form.
const RECENT_CALL_COUNT: usize = 3;
/// The share of the bank's calls that the operator precedes with a request for its policy, to one lane node.
const POLICY_REQUEST_RATIO: f64 = 0.05;

impl Cluster {
    /// It has no account, so that no probe of a lane depends on its policy. No scenario adds this many banks.
    pub const DATED_BANK: ClientId = ClientId(1001);

    /// Adds two clients of [`Cluster::DATED_BANK`], which the load then gives its policies.
    pub fn add_dated_bank(&mut self) {
        for _ in 0..2 {
            self.add_client(ClientSetup { client_id: Cluster::DATED_BANK, ..Default::default() });
        }
    }

    /// Returns the date of [`Cluster::get_id_time`].
    pub fn get_id_date(&self) -> BusinessDate {
        BusinessDate((self.get_id_time().0 / DAY_MS) as u16)
    }

    /// Delivers one request of `lanecast set-id-policy business-date` to `node`, if that has a process.
    pub fn request_date_policy(&mut self, node: NodeId, client_id: ClientId) {
        self.request_policies(node, IdTime(0), &[(client_id, IdPolicy::BusinessDate)]);
    }

    /// Returns the final refusal that a healthy cluster gives a repetition of `call`, if any.
    pub fn find_expected_refusal(&self, call: CallId) -> Option<Refusal> {
        if self.is_expired(call) {
            return Some(Refusal::TooOld);
        }
        let (state, position) = (self.get_call(call), self.find_position(call));
        let (lane, client_id) =
            (self.select_lane(state.client, &state.id), self.get_client_id(state.client));
        self.oracle.find_date_refusal(lane, client_id, &state.id).filter(|_| position.is_none())
    }

    /// Submits `payload` under the new `id`, or repeats a recent call with a date added, removed or changed.
    pub(super) fn submit_dated_load(&mut self, client: ClientHandle, id: &[u8], payload: &[u8]) {
        if self.random.random_bool(POLICY_REQUEST_RATIO) {
            let nodes = self.list_nodes_with_role(Role::Lane);
            let node = *nodes.choose(&mut self.random).expect("a node has the role lane");
            let policy = IdPolicy::ALL[usize::from(self.random.random_bool(0.8))];
            self.request_policies(node, IdTime(0), &[(Cluster::DATED_BANK, policy)]);
        }
        let age_max = if self.random.random_bool(0.8) { RECENT_CALL_COUNT } else { usize::MAX };
        let own_calls = (self.iter_calls().rev())
            .filter(|(_, call)| self.get_client_id(call.client) == Cluster::DATED_BANK);
        let own_calls = Vec::from_iter(own_calls.take(age_max).map(|(call, _)| call));
        let repeated_call = own_calls.choose(&mut self.random).filter(|_| self.random.random());
        let (id, payload) = repeated_call.map_or((id, payload), |&call| {
            let call = self.get_call(call);
            (BusinessDate::split_id(&call.id).1, &call.payload)
        });
        let (id, payload) = (id.to_vec(), payload.to_vec());

        let lane = self.select_lane(client, &id);
        let has_policy = self.oracle.has_policy(lane, Cluster::DATED_BANK, IdPolicy::BusinessDate);
        let date = match self.random.random_range(0..50) {
            0 => BusinessDate(u16::MAX),
            number => BusinessDate(self.get_id_date().0 - number % 2),
        };
        let is_dated = self.random.random_bool(if has_policy { 0.8 } else { 0.2 });
        self.submit_transaction(client, &if is_dated { date.scope_id(&id) } else { id }, &payload);
    }
}
