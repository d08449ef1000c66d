//! The control protocol: one JSON line per command, answered by one JSON line.

use serde::{Deserialize, Serialize};

/// The line that the emulator prints once it accepts connections.
pub const READY_LINE: &str = "ready";

/// A request to the emulator. It is in effect on all connections when its reply is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum Command {
    /// Adds `delay_ms` to all that `node` sends. It replaces the previous value, so 0 undoes it.
    Slow {
        node: String,
        delay_ms: u64,
    },
    /// Limits all that `node` receives to `bytes_per_s`. It replaces the previous limit, and 0
    /// removes it.
    Throttle {
        node: String,
        bytes_per_s: u64,
    },
    /// Does what `Throttle` does, and gives all that `node` sends a limit of the same rate.
    LimitBandwidth {
        node: String,
        bytes_per_s: u64,
    },
    /// Silently stops the traffic of `target`, or resumes it if `enabled` is false.
    Isolate {
        target: IsolationTarget,
        enabled: bool,
    },
    GetCounters,
}

/// The traffic that [`Command::Isolate`] stops.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IsolationTarget {
    /// All traffic from and to the node with this name.
    Node(String),
    /// All traffic between this region and the others, that of clients included.
    Region(String),
    /// The traffic between the nodes of these two regions. Clients still reach both.
    RegionPair([String; 2]),
}

/// The answer to a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "reply", rename_all = "snake_case")]
pub enum Reply {
    Done,
    /// `cross_region_bytes` were delivered between regions since the start, in both directions.
    Counters {
        cross_region_bytes: u64,
    },
    /// The command was rejected and changed nothing.
    Error {
        message: String,
    },
}
