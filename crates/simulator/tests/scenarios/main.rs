//! Scripted failure scenarios in virtual time.
//!
//! The simulator checks the safety promises at every step. Each test adds the outcome that its
//! scenario requires, and asserts that the intended situation arose.

mod admission;
mod aggregators;
mod apply_only;
mod archive;
mod clock_witnesses;
mod clocks;
mod commit_times;
mod compression;
mod control;
mod copies;
mod corruption;
mod credit;
mod dated_ids;
mod disk_proofs;
mod disks;
mod drain;
mod egress;
mod elections;
mod expiry;
mod failover;
mod fairness;
mod fan_out;
mod full_disks;
mod gateway_changes;
mod gateway_failover;
mod holes;
mod installation;
mod laggards;
mod large_cluster;
mod latency;
mod leader_stability;
mod links;
mod lookups;
mod malformed_messages;
mod membership;
mod moves;
mod outages;
mod overload;
mod packets;
mod persistent_cuts;
mod readers;
mod replicas;
mod retention;
mod retries;
mod slow_leader;
mod slow_node;
mod snapshots;
mod sources;
mod starved_members;
mod support;
mod unreachable_leader;
mod varying_delay;

/// Whether witnesses answer in the module `commit_times` beside this constant.
const HAS_WITNESSES: bool = false;

#[path = "."]
#[expect(clippy::duplicate_mod, reason = "the scenarios run with and without witnesses")]
mod with_witnesses {
    const HAS_WITNESSES: bool = true;
    mod commit_times;
}
