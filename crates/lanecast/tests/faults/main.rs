//! Faults of disks, clocks and power on real processes under load.
//!
//! A scenario ends with [`scenario::Scenario::verify_history`]. The tests in `workloads` run
//! `lanecast bench`, which makes the same checks. The ignored tests need root and the Debian
//! packages `e2fsprogs`, `mount`, `util-linux`, `strace` and `libfaketime`.

mod clocks;
mod failed_sync;
mod full_disk;
#[path = "../../../checker/examples/check_linearizability/linearizability.rs"]
mod linearizability;
mod lost_disk;
mod power_loss;
#[path = "../../../ledger/tests/reference/mod.rs"]
#[allow(dead_code)]
mod reference;
mod scenario;
mod stalled_disk;
#[path = "../cluster/support/mod.rs"]
#[allow(dead_code, unused_imports)]
mod support;
mod workloads;
