//! The lane role: consensus, skips, failover and admission. This crate does no I/O.
//!
//! [`LaneHost`] runs all lanes of one node. Its caller passes in the time, network inputs and
//! completed disk work, and executes the [`Effects`] that it returns.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod admission;
mod append_pacer;
mod backlog_window;
mod catch_up;
mod clock_sync;
mod commit_window;
mod compression;
pub mod consensus;
mod crash_history;
mod credit_account;
mod disk_check;
mod effects;
mod estimators;
mod expiry;
mod forced_recovery;
mod forward_filter;
mod gateway_schedule;
mod group_commit;
mod health;
mod host;
mod host_context;
mod id_backfill;
mod id_command;
mod id_query;
mod id_quorum;
mod id_tracker;
mod incident_history;
mod input_controller;
mod lane;
mod limits;
mod link_monitor;
mod liveness;
mod lookahead;
mod maintenance;
mod order_lag;
mod path_jitter;
mod peer_monitor;
mod pending_ids;
mod recovery;
mod region_delays;
mod replication_monitor;
mod retention;
mod searched_ids;
mod stutter_monitor;
mod tick_schedule;
mod transfer_command;
mod wall_clock;

pub use disk_check::{DiskProof, InitialMemberFlag, PeerAnswers, PeerCheck, compute_skipped_term};
pub use effects::{Completion, DiskRead, Effects, WalWrite};
pub use expiry::find_logged_expiry;
pub use forced_recovery::{
    ClusterLogState, Conflict, LaneSource, LogInventory, RecoveryPlan, RestorePlan, RestoreRefusal,
    plan_restore,
};
pub use host::LaneHost;
pub use id_command::{AdmissionLookup, IdCommand, IdStore, execute_id_commands};
pub use maintenance::Maintenance;
pub use recovery::{DirectoryState, LaneRecovery};
pub use transfer_command::{IdTransferStore, TransferCommand};
