//! An operator who raises rule versions, and the binaries of the replicas.

use lanecast_protocol::{ControlChange, ControlRecord, LaneId, NodeId, Request, RuleVersion};

use super::{Cluster, to_index};

/// The load makes one proposal per this many calls.
const PROPOSAL_INTERVAL_CALLS: usize = 8;

impl Cluster {
    /// Returns the committed control records.
    pub fn get_control_records(&self) -> &[ControlRecord] {
        self.oracle.get_control_records()
    }

    /// Delivers a proposal of the operator to `node`, if that has a process.
    pub fn propose_rule_version(&mut self, node: NodeId, revision: u64, name: &str, version: u32) {
        let (state_machine, version) = (name.to_owned(), RuleVersion(version));
        let change = ControlChange::RaiseRuleVersion { state_machine, version };
        let record = ControlRecord { revision, change };
        self.oracle.observe_proposal(&record);
        self.send_operator_request(node, Request::Control { proposal: Some(record) });
    }

    /// Makes the later processes of the replica `node` support the rule versions up to `highest`.
    pub fn install_binary(&mut self, node: NodeId, highest: u32) {
        self.nodes[to_index(node)].disk.highest_rule_version = Some(RuleVersion(highest));
    }

    /// Makes the load, now and after each later start, include proposals.
    pub fn enable_control_load(&mut self) {
        self.load.has_control_records = true;
    }

    /// At times sends each member of lane 0 another proposal, so that deposed leaders compete with the
    /// present one. Some have a used or a future revision, a lower version or another state machine.
    pub(super) fn send_due_proposals(&mut self) {
        if !self.load.has_control_records
            || !self.calls.len().is_multiple_of(PROPOSAL_INTERVAL_CALLS)
        {
            return;
        }
        let members = self.config.lanes[LaneId::CONTROL.to_index()].members.clone();
        for (node, number) in members.into_iter().zip(self.calls.len() / PROPOSAL_INTERVAL_CALLS..)
        {
            let last_revision = self.get_control_records().len() as u64;
            let revision = last_revision + [1, 1, 0, 1, 2][number % 5];
            let name = if number % 7 == 0 { "other" } else { "ledger" };
            let version = if number % 11 == 0 { 2 } else { number as u32 };
            self.propose_rule_version(node, revision, name, version);
        }
    }
}
