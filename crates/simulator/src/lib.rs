//! A deterministic simulator that runs the production code of whole clusters in virtual time.
//!
//! A [`Cluster`] holds nodes, disks, a network and clients. Every step is checked against the
//! promises, and a violation panics. Set `LANECAST_TRACE` to `info` (faults and the product's log)
//! or `debug` (also every message) to see what a test does.
//!
//! ```
//! use std::time::Duration;
//!
//! use lanecast_protocol::LaneId;
//! use lanecast_simulator::{Cluster, Topology};
//!
//! let mut cluster = Cluster::start(Topology::default(), 1);
//! let leader = cluster.get_leader(LaneId(0));
//! cluster.pause_node(leader);
//! let call = cluster.submit_to_lane(LaneId(0));
//! assert!(cluster.wait_for_status(call, Duration::from_secs(2)).is_acknowledged());
//! cluster.resume_node(leader);
//! cluster.wait_until_converged(Duration::from_secs(5));
//! ```

mod clock;
mod cluster;
mod coverage;
mod disk;
mod fair_queue;
mod measured_run;
mod network;
mod oracle;
mod random_run;
mod scheduler;
mod starved_fleet;
mod topology;
mod trace;
mod versioned_ledger;

pub use cluster::{
    ArchiveLink, NodeLimits, RawSessionId, Stutter, TailId, TailState, Tunnel, UploadFault,
};
pub use cluster::{Call, CallId, ClientHandle, ClientSetup, ExpiryLoad, Load, NodeState};
pub use cluster::{Cluster, ClusterBackup, WALL_CLOCK_ORIGIN};
pub use coverage::{Coverage, RareState};
pub use disk::{DATA_PATH, DiskSnapshot, RestoreMode};
pub use measured_run::MeasuredRun;
pub use network::{Delivery, Envelope, FilterId, Host, LinkState, NetworkFaults};
pub use oracle::OrderedTransaction;
pub use random_run::{FIRST_HOLE_SEED, RunReport, run_seed};
pub use starved_fleet::StarvedFleet;
pub use topology::Topology;
pub use trace::enable_trace;

/// The one source of randomness in a run.
type Random = rand::rngs::Xoshiro256PlusPlus;
pub use versioned_ledger::VersionedLedger;
