//! Tests of the ledger through its public interface.

mod equivalence;
mod formats;
#[path = "../reference/mod.rs"]
mod reference;
mod rules;
mod second_version;
mod snapshots;
mod support;
mod third_version;
