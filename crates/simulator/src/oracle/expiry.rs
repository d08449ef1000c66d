//! The expiry horizons and ID policies: only the operator sets them, and they divide a lane's IDs permanently.

use hashbrown::{HashMap, HashSet};
use lanecast_protocol::{
    AdmissionResult, Batch, ClientId, Endpoint, Entry, GatewayMessage, IdExpiry, IdTime, LaneId,
    LaneMessage, NodeId, NodeMessage, Refusal,
};

use super::Oracle;
use crate::RareState;

#[derive(Clone)]
pub(super) struct Horizons {
    /// Indexed by lane.
    committed: Vec<IdTime>,
    requested: Vec<IdTime>,
    /// The clients that have a policy in a lane's committed log.
    committed_policies: HashSet<(LaneId, ClientId)>,
    requested_policies: HashSet<ClientId>,
    /// The unanswered requests since the first of `requested`, by gateway and request ID.
    forwards: HashMap<(NodeId, u64), (Vec<LaneId>, Batch)>,
}

impl Horizons {
    pub fn new(lane_count: usize) -> Horizons {
        Horizons {
            committed: vec![IdTime(0); lane_count],
            requested: Vec::new(),
            committed_policies: HashSet::new(),
            requested_policies: HashSet::new(),
            forwards: HashMap::new(),
        }
    }
}

impl Oracle {
    pub fn observe_expiry_request(&mut self, horizon: IdTime, client_ids: &[ClientId]) {
        self.horizons.requested.push(horizon);
        self.horizons.requested_policies.extend(client_ids);
    }

    pub fn get_expiry_horizon(&self, lane: LaneId) -> IdTime {
        self.horizons.committed[lane.to_index()]
    }

    pub fn is_expired(&self, lane: LaneId, client_id: ClientId, id: &[u8]) -> bool {
        self.horizons.committed_policies.contains(&(lane, client_id))
            && IdTime::from_id(id).is_some_and(|time| time < self.get_expiry_horizon(lane))
    }

    /// Checks the next committed entry of a lane. `is_inherited` if a later term has begun.
    pub(super) fn check_expiry(&mut self, entry: &Entry, is_inherited: bool) {
        let Entry { lane, index, .. } = *entry;
        let batch = entry.batch.to_batch();
        let expired = batch
            .iter()
            .find(|transaction| self.is_expired(lane, transaction.client_id, transaction.id));
        require!(expired.is_none(), "expiry", "lane={lane} index={index} has expired {expired:?}");
        let Some(progress) = &entry.progress else { return };
        let IdExpiry { universal_horizon, horizon, ref policies } = progress.id_expiry;
        require!(universal_horizon == IdTime(0), "expiry", "lane={lane} has {universal_horizon:?}");
        for &(client_id, _) in policies.as_slice() {
            require!(
                self.horizons.requested_policies.contains(&client_id)
                    && self.horizons.committed_policies.insert((lane, client_id)),
                "expiry",
                "lane={lane} index={index} has a policy of {client_id:?} that is not requested or not new"
            );
        }
        if horizon == IdTime(0) {
            return;
        }
        let Horizons { committed, requested, .. } = &mut self.horizons;
        let previous = std::mem::replace(&mut committed[lane.to_index()], horizon);
        require!(
            horizon > previous && requested.contains(&horizon),
            "expiry",
            "lane={lane} index={index} has {horizon:?}, which is not requested or not above {previous:?}"
        );
        self.coverage.record_if(RareState::HorizonSurvivedFailover, is_inherited);
    }

    /// Checks the admission results of a lane node against the request that they answer.
    pub(super) fn check_expiry_admission_results(
        &mut self,
        source: Endpoint,
        destination: Endpoint,
        message: &NodeMessage,
    ) {
        match message {
            NodeMessage::Lane(LaneMessage::Forward { request_id, lanes, batch, .. })
                if !self.horizons.requested.is_empty() =>
            {
                let request = (lanes.clone(), batch.clone());
                self.horizons.forwards.insert((source.node, *request_id), request);
            }
            NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                request_id,
                admission_results,
                ..
            }) => {
                let key = (destination.node, *request_id);
                let Some((lanes, batch)) = self.horizons.forwards.remove(&key) else { return };
                for ((lane, transaction), admission_result) in
                    lanes.into_iter().zip(batch.iter()).zip(admission_results)
                {
                    require!(
                        *admission_result != AdmissionResult::Refused(Refusal::TooOld)
                            || self.is_expired(lane, transaction.client_id, transaction.id),
                        "expiry",
                        "lane={lane} refuses {transaction:?} as `too_old` above its committed horizon"
                    );
                }
            }
            _ => {}
        }
    }
}
