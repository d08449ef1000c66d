//! The first frame in each direction of a connection, and the rules for accepting it.

use bytes::Bytes;
use lanecast_protocol::limits::WIRE_VERSION;
use lanecast_protocol::{
    Channel, ClientIdentity, ClusterConfig, ClusterId, Endpoint, Message, NodeConfig, Role,
    decode_message,
};
use serde::{Deserialize, Serialize};

use crate::setup::{Identity, Subject};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The first field in every version.
    pub wire_version: u16,
    pub cluster_id: ClusterId,
    /// A client may omit it, because only nodes route transactions to lanes.
    pub layout_hash: Option<u64>,
    pub target_role: Role,
    /// The sending role and the channel of a node; `None` from a client.
    pub source: Option<(Role, Channel)>,
}

/// Its encoding is the same in every version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum HelloReply {
    Accepted,
    Rejected(String),
    Busy(String),
}

impl Message for Hello {}
impl Message for HelloReply {}

/// The authenticated dialer of an accepted connection.
#[derive(Clone, Debug)]
pub(crate) enum Peer {
    Node { source: Endpoint, channel: Channel },
    Client(ClientIdentity),
}

/// Checks the hello that `identity` sent to `node`. Returns the peer and the role that it dialed,
/// or the cause of the rejection.
pub(crate) fn verify_hello(
    frame: &Bytes,
    identity: &Identity,
    config: &ClusterConfig,
    layout_hash: u64,
    node: &NodeConfig,
) -> Result<(Peer, Role), String> {
    if let Ok((version, _)) = postcard::take_from_bytes::<u16>(frame)
        && version != WIRE_VERSION
    {
        return Err(format!("wire_version={version} is not supported; expected {WIRE_VERSION}"));
    }
    let hello: Hello = decode_message(frame).map_err(|error| error.to_string())?;
    let name = &node.name;
    for cluster_id in [hello.cluster_id, identity.cluster_id] {
        let expected = config.cluster_id;
        if cluster_id != expected {
            return Err(format!("cluster_id={cluster_id} differs from {expected} on {name}"));
        }
    }
    match (hello.layout_hash, hello.source) {
        (Some(hash), _) if hash != layout_hash => {
            return Err(format!(
                "layout_hash={hash:016x} differs from {layout_hash:016x} on {name}: \
                 the cluster files have different lanes or round_ms"
            ));
        }
        (None, Some(_)) => return Err("the hello of a node has no layout_hash".to_owned()),
        _ => {}
    }
    if !node.roles.contains(&hello.target_role) {
        return Err(format!("{name} does not have target_role={}", hello.target_role));
    }
    Ok((authorize_source(hello.source, identity, config)?, hello.target_role))
}

fn authorize_source(
    source: Option<(Role, Channel)>,
    identity: &Identity,
    config: &ClusterConfig,
) -> Result<Peer, String> {
    match (&identity.subject, source) {
        (Subject::Client(client), None) => Ok(Peer::Client(client.clone())),
        (Subject::Client(_), Some((role, _))) => {
            Err(format!("the client certificate {identity} cannot have source_role={role}"))
        }
        (Subject::Node { .. }, None) => {
            Err(format!("the node certificate {identity} cannot open a client session"))
        }
        (Subject::Node { id, name }, Some((role, channel))) => {
            let Some(node) = config.find_node(*id).filter(|node| node.name == *name) else {
                return Err(format!("{identity} is not in the cluster file"));
            };
            if !node.roles.contains(&role) {
                return Err(format!("{name} does not have source_role={role}"));
            }
            Ok(Peer::Node { source: Endpoint { node: node.id, role }, channel })
        }
    }
}
