//! One newtype per identifier and counter, so that one cannot be passed as another.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_integer_types {
    ($($(#[$attribute:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_integer_types! {
    /// A node's `id` in the cluster file.
    NodeId(u16);
    /// Identifies one lifetime of a node's data directory. A node that has lost data draws a new,
    /// random incarnation, and so loses its votes. Initial members have incarnation 0.
    Incarnation(u64);
    /// A lane's index in the cluster file.
    LaneId(u16);
    /// An authenticated client. Transaction IDs are scoped by it.
    ClientId(u32);
    /// A leadership period of one lane: an election number in the high 48 bits and the only node
    /// that may lead it in the low 16. Term 0 precedes the first election.
    Term(u64);
    /// The index of an entry in a lane's log. The first entry has index 1.
    LogIndex(u64);
    /// One slot per lane in the global order. The first round is 1.
    Round(u64);
    /// The dense index of a transaction in the global order, from 0.
    Position(u64);
    /// The time between two restores of the cluster, in which no position is assigned twice.
    Epoch(u64);
    /// A hash over a lane's log from its start through one entry. The empty log has hash 0.
    ChainHash(u64);
    /// A state machine's result for one transaction.
    ResultCode(u16);
}

impl LaneId {
    /// Returns the index into per-lane arrays.
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl ClientId {
    /// The client that holds the operator role. Banks have IDs from 1.
    pub const OPERATOR: ClientId = ClientId(0);
}

impl Term {
    /// Returns the only node that may lead this term.
    pub fn get_owner(self) -> NodeId {
        NodeId(self.0 as u16)
    }

    /// Returns the term of `owner` in the election that follows this term's election.
    pub fn advance_to_owner(self, owner: NodeId) -> Term {
        Term((((self.0 >> 16) + 1) << 16) | u64::from(owner.0))
    }
}

impl LogIndex {
    /// Returns the following index.
    pub fn next(self) -> LogIndex {
        LogIndex(self.0 + 1)
    }
}

impl ResultCode {
    /// The transaction took effect. Every other code is a refusal.
    pub const SUCCESS: ResultCode = ResultCode(0);
    /// The position holds a [`crate::ControlRecord`]. To a reader that does not know them, it is a
    /// refused transaction, and so changes nothing.
    pub const CONTROL_RECORD: ResultCode = ResultCode(u16::MAX);
}

/// The identity of a cluster, carried by its certificates, connections and files. It derives from the
/// cluster's random `id-hash-key`; see [`ClusterId::from_key_check`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A job that a node performs. Each role of a node has its own thread and connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Lane,
    Gateway,
    Aggregator,
    Replica,
    Relay,
    Http,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Role::Lane => "lane",
            Role::Gateway => "gateway",
            Role::Aggregator => "aggregator",
            Role::Replica => "replica",
            Role::Relay => "relay",
            Role::Http => "http",
        })
    }
}

/// One role of one node: the source or destination of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Endpoint {
    pub node: NodeId,
    pub role: Role,
}

/// A node in one incarnation: the identity under which it votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

impl MemberId {
    /// Returns the identity that `node` has when the cluster is created.
    pub fn new_initial_member(node: NodeId) -> MemberId {
        MemberId { node, incarnation: Incarnation(0) }
    }
}

/// What a client's certificate states about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientIdentity {
    pub client_id: ClientId,
    /// Selects the client's lanes. It never changes, because deduplication is sharded by lane.
    pub home_region: String,
}
