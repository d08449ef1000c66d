//! End-to-end tests: real processes, sockets, TLS and files, driven through the real client.
//!
//! Each test ends with [`support::TestCluster::verify_order`], which compares every answer that a
//! client got with the global order and with a serial reference ledger.

mod apply_only;
mod archive;
mod archive_restore;
mod backup;
mod bad_input;
mod capacity;
mod capacity_benchmark;
mod checkpoints;
mod clearing;
mod commands;
mod corruption;
mod credentials;
mod dated_id_recovery;
mod dated_ids;
mod deduplication;
mod disk_proofs;
mod distributed_bench;
mod doc_examples;
mod epochs;
mod expiry;
mod failover;
mod fan_out;
mod files;
mod fixtures;
mod generations;
mod http;
mod identity_version;
mod installation;
mod iso20022;
mod leader_crash;
mod ledger;
mod ledger_model;
mod legacy_tails;
mod machines;
mod membership;
mod misconfiguration;
mod monitoring;
mod operator_checks;
mod outdated_files;
mod overload;
mod permissions;
#[path = "../../../ledger/tests/reference/mod.rs"]
#[allow(dead_code)]
mod reference;
mod replica_history;
mod restart;
mod restore_guards;
mod restore_mistakes;
mod revocations;
mod rolling_upgrade;
mod shared_frames;
mod short_stops;
mod snapshots;
mod state_machine;
mod statements;
mod support;
mod tail_shards;
mod uneven_backups;
mod upgrades;
