//! Runs one lane under load through a failure of its leader, for the timelines of
//! `docs/failover.md` and `docs/recovery-internals.md`. `LANECAST_TRACE=info` prints the nodes' log, and
//! `debug` adds every message.

use std::time::Duration;

use clap::{Parser, ValueEnum};
use lanecast_protocol::LaneId;
use lanecast_simulator::{Cluster, Load, Topology};

const OUTAGE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Fault {
    /// The leader loses power, and restarts with its disk.
    PowerLoss,
    /// The same, with an empty disk.
    DiskLoss,
}

#[derive(Parser)]
struct Arguments {
    fault: Fault,
}

fn main() {
    let Arguments { fault } = Arguments::parse();
    let topology =
        Topology { lane_count: 1, gateway_count: 3, aggregator_count: 3, ..Topology::default() };
    let mut cluster = Cluster::start(topology, 1);
    cluster.start_load(Load { rate: 2000.0, ..Load::default() });
    cluster.run_for(Duration::from_secs(5) - cluster.get_time());

    let leader = cluster.get_leader(LaneId(0));
    cluster.cut_power(leader);
    if fault == Fault::DiskLoss {
        cluster.wipe_disk(leader);
    }
    cluster.run_for(OUTAGE_DURATION);
    cluster.start_node(leader);
    cluster.wait_until(Duration::from_secs(30), "the node leads again", |cluster| {
        cluster.find_leader(LaneId(0)) == Some(leader)
    });
    cluster.run_for(Duration::from_millis(200));
}
