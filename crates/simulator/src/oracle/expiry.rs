//! The expiry horizons and ID policies: only the operator sets them, and they divide a lane's IDs permanently.

use hashbrown::{HashMap, HashSet};
use lanecast_protocol::{
    AdmissionResult, Batch, BusinessDate, ClientId, Endpoint, Entry, GatewayMessage, IdExpiry,
    IdPolicy, IdTime, LaneId, LaneMessage, NodeId, NodeMessage, Refusal, Role,
};

use super::Oracle;
use super::commit_times::read_true_unix_ms;
use crate::RareState;

const DAY_MS: u64 = 86_400_000;

/// A transaction's lane, and whether that had committed its client's policy `business-date` when it was sent.
type SentLane = (LaneId, bool);

#[derive(Clone)]
pub(super) struct Horizons {
    /// Indexed by lane.
    committed: Vec<IdTime>,
    requested: Vec<IdTime>,
    /// The policies in a lane's committed log.
    committed_policies: HashSet<(LaneId, ClientId, IdPolicy)>,
    requested_policies: HashSet<(ClientId, IdPolicy)>,
    /// The unanswered requests since the first of `requested`, by gateway and request ID.
    forwards: HashMap<(NodeId, u64), (Vec<SentLane>, Batch)>,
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
    pub fn observe_expiry_request(&mut self, horizon: IdTime, policies: &[(ClientId, IdPolicy)]) {
        self.horizons.requested.push(horizon);
        self.horizons.requested_policies.extend(policies);
    }

    pub fn get_expiry_horizon(&self, lane: LaneId) -> IdTime {
        self.horizons.committed[lane.to_index()]
    }

    pub fn is_expired(&self, lane: LaneId, client_id: ClientId, id: &[u8]) -> bool {
        let ((date, id), horizon) = (BusinessDate::split_id(id), self.get_expiry_horizon(lane));
        (self.has_policy(lane, client_id, IdPolicy::UuidV7)
            && IdTime::from_id(id).is_some_and(|time| time < horizon))
            || (self.has_policy(lane, client_id, IdPolicy::BusinessDate)
                && date.is_some_and(|date| u64::from(date.0) < horizon.0 / DAY_MS))
    }

    pub fn has_policy(&self, lane: LaneId, client_id: ClientId, policy: IdPolicy) -> bool {
        self.horizons.committed_policies.contains(&(lane, client_id, policy))
    }

    /// Returns why the committed log of `lane` cannot continue with `id`, as far as its date decides that.
    pub fn find_date_refusal(
        &self,
        lane: LaneId,
        client_id: ClientId,
        id: &[u8],
    ) -> Option<Refusal> {
        let day_max = read_true_unix_ms() / DAY_MS + BusinessDate::FUTURE_DAY_COUNT_MAX;
        match (
            BusinessDate::split_id(id).0,
            self.has_policy(lane, client_id, IdPolicy::BusinessDate),
        ) {
            (None, false) => None,
            (None, true) => Some(Refusal::DateRequired),
            (Some(_), false) => Some(Refusal::DateNotAllowed),
            (Some(date), true) => (u64::from(date.0) > day_max).then_some(Refusal::DateTooFar),
        }
    }

    /// Checks the next committed entry of a lane. `is_inherited` if a later term has begun.
    pub(super) fn check_expiry(&mut self, entry: &Entry, is_inherited: bool) {
        let Entry { lane, index, .. } = *entry;
        let batch = entry.batch.to_batch();
        let expired = batch
            .iter()
            .find(|transaction| self.is_expired(lane, transaction.client_id, transaction.id));
        require!(expired.is_none(), "expiry", "lane={lane} index={index} has expired {expired:?}");
        for transaction in batch.iter() {
            let refusal = self.find_date_refusal(lane, transaction.client_id, transaction.id);
            require!(
                refusal.is_none(),
                "dates",
                "lane={lane} index={index} has {transaction:?}: {refusal:?}"
            );
        }
        let Some(progress) = &entry.progress else { return };
        let IdExpiry { universal_horizon, horizon, ref policies } = progress.id_expiry;
        require!(universal_horizon == IdTime(0), "expiry", "lane={lane} has {universal_horizon:?}");
        for &(client_id, policy) in policies.as_slice() {
            require!(
                self.horizons.requested_policies.contains(&(client_id, policy))
                    && self.horizons.committed_policies.insert((lane, client_id, policy)),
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
                if source.role == Role::Gateway && !self.horizons.requested.is_empty() =>
            {
                let lanes = lanes.iter().zip(batch.iter()).map(|(&lane, transaction)| {
                    (lane, self.has_policy(lane, transaction.client_id, IdPolicy::BusinessDate))
                });
                let request = (lanes.collect(), batch.clone());
                self.horizons.forwards.insert((source.node, *request_id), request);
            }
            NodeMessage::Gateway(GatewayMessage::AdmissionResults {
                request_id,
                admission_results,
                ..
            }) => {
                let key = (destination.node, *request_id);
                let Some((lanes, batch)) = self.horizons.forwards.remove(&key) else { return };
                for (((lane, had_policy), transaction), admission_result) in
                    lanes.into_iter().zip(batch.iter()).zip(admission_results)
                {
                    require!(
                        *admission_result != AdmissionResult::Refused(Refusal::TooOld)
                            || self.is_expired(lane, transaction.client_id, transaction.id),
                        "expiry",
                        "lane={lane} refuses {transaction:?} as `too_old` above its committed horizon"
                    );
                    require!(
                        *admission_result != AdmissionResult::Refused(Refusal::DateNotAllowed)
                            || !had_policy,
                        "dates",
                        "lane={lane} refuses the date of {transaction:?}, which was sent after the commit of its policy"
                    );
                    if let AdmissionResult::Refused(
                        refusal @ (Refusal::DateRequired | Refusal::DateTooFar),
                    ) = *admission_result
                    {
                        let expected =
                            self.find_date_refusal(lane, transaction.client_id, transaction.id);
                        let is_committed = self.submissions.is_committed(transaction);
                        require!(
                            expected == Some(refusal) && !is_committed,
                            "dates",
                            "lane={lane} answers {refusal:?} for {transaction:?} with is_committed={is_committed}; expected {expected:?}"
                        );
                    }
                }
            }
            _ => {}
        }
    }
}
