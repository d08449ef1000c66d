//! The first frame in each direction of a connection, and the rules for accepting it.

use bytes::Bytes;
use lanecast_protocol::{
    CertificateSerial, Channel, ClientId, ClusterConfig, ClusterId, ClusterVersionStatus, Epoch,
    GenerationState, Message, NodeConfig, Restore, Role, decode_message,
};
use serde::{Deserialize, Serialize};

use crate::peer_changes::PeerChanges;
use crate::wire_version::VersionOffer;
use crate::{ClusterFileState, ConnectError, Identity};

/// Its encoding is the same in all versions from 3 on, since it precedes the selection of one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The first field in every version.
    pub versions: VersionOffer,
    pub cluster_id: ClusterId,
    /// A client may omit it, because only nodes route transactions to lanes. A link or a discovery has
    /// [`ClusterConfig::compute_link_hash`] in its place.
    pub layout_hash: Option<u64>,
    pub target_role: Role,
    pub source: Source,
    /// Of a link: that of its node. Otherwise that of the last restore in the dialer's cluster file.
    pub generation_id: Option<u64>,
}

/// In which capacity a peer dials.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Source {
    Client,
    /// The sending role and the channel of a node, the check value of a lane node's `id-hash-key`, and
    /// [`PeerChanges::compute_hash`] if it asks for different changes.
    Node(Role, Channel, Option<u64>, Option<u64>),
    /// A node with the role `http`, for the client whose certificate it has verified.
    Delegate {
        client_id: ClientId,
        home_region: String,
        serial: CertificateSerial,
        /// Selects the session's limit.
        is_for_submissions: bool,
    },
    /// The operator, which asks for [`HelloReply::Report`] and opens no session.
    Probe,
    /// A node with this role, which asks for [`HelloReply::Generation`] and opens no link.
    Discovery(Role),
    /// A client that asks for [`HelloReply::AcceptedInEpoch`].
    Pipeline,
    /// A node with the role `replica`, which submits timer transactions as the operator, and nothing else.
    Timer,
    /// The operator, which sends one [`crate::access_update::AccessUpdate`] and opens no session. From wire version 4 on.
    AccessUpdate,
}

impl Source {
    /// Returns whether the dialer addresses the node's process, and none of its roles.
    pub fn is_for_process(&self) -> bool {
        matches!(self, Source::Probe | Source::AccessUpdate)
    }
}

/// The encoding of its refusals is the same in every version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum HelloReply {
    Accepted,
    Rejected(String),
    Busy(String),
    Suspended(String),
    Report {
        cluster_file: ClusterFileState,
        authorities: Vec<String>,
    },
    /// The dialer's certificate, or that of the client for which it acts, is revoked.
    Revoked(String),
    /// With the check value of a lane node's `id-hash-key`.
    Generation(GenerationState, Option<u64>, PeerChanges),
    /// The dialing node is of another generation than this one, which `restore` has started.
    OtherGeneration {
        cause: String,
        restore: Restore,
    },
    /// Accepts a link whose hello has the hash of other changes.
    AcceptedWithChanges(PeerChanges),
    /// With the last epoch in the node's cluster file.
    AcceptedInEpoch(Epoch),
    /// The version of all further frames. It answers [`VersionOffer::Range`], and another reply follows.
    Version(u16),
    /// Between [`HelloReply::Version`] and [`HelloReply::Report`].
    ClusterVersion(ClusterVersionStatus),
}

impl Message for Hello {}
impl Message for HelloReply {}

/// Decodes the hello that `identity` sent to `node`, and checks all but its right to its source.
/// Also returns the connection's wire version.
pub(crate) fn verify_hello(
    frame: &Bytes,
    identity: &Identity,
    config: &ClusterConfig,
    layout_hash: u64,
    node: &NodeConfig,
) -> Result<(Hello, u16), String> {
    // The other fields of an unsupported version may not decode.
    let (offer, _) = postcard::take_from_bytes::<VersionOffer>(frame)
        .map_err(|_| "the hello does not start with a known form of wire_version")?;
    let wire_version = offer.select_version(&identity.subject)?;
    let hello: Hello = decode_message(frame).map_err(|error| error.to_string())?;
    let name = &node.name;
    for cluster_id in [hello.cluster_id, identity.cluster_id] {
        let expected = config.cluster_id;
        if cluster_id != expected {
            return Err(format!("cluster_id={cluster_id} differs from {expected} on {name}"));
        }
    }
    match (hello.layout_hash, &hello.source) {
        (Some(hash), Source::Node(..) | Source::Discovery(_)) => {
            let (expected, state_machine) =
                (config.compute_link_hash(), &config.settings.state_machine);
            if hash != expected {
                return Err(format!(
                    "layout_hash={hash:016x} differs from {expected:016x} on {name}: the cluster files \
                     have different lanes, round_ms or settings.state_machine, which is {state_machine:?} there"
                ));
            }
        }
        (Some(hash), _) if hash != layout_hash => {
            return Err(format!(
                "layout_hash={hash:016x} differs from {layout_hash:016x} on {name}: \
                 the cluster files have different lanes or round_ms"
            ));
        }
        (None, Source::Node(..) | Source::Discovery(_)) => {
            return Err("the hello of a node has no layout_hash".to_owned());
        }
        _ => {}
    }
    if !hello.source.is_for_process() && !node.roles.contains(&hello.target_role) {
        return Err(format!("{name} does not have target_role={}", hello.target_role));
    }
    if let Some(id) = hello.generation_id.filter(|_| !matches!(hello.source, Source::Node(..)))
        && config.restores.iter().all(|restore| restore.generation_id != Some(id))
    {
        return Err(format!("{name} is a process from before the restore with generation_id={id}"));
    }
    Ok((hello, wire_version))
}

/// Returns the refusal of a link from another generation. It lets the dialer learn of a restore.
pub(crate) fn build_generation_error(cause: String, config: &ClusterConfig) -> ConnectError {
    match config.restores.iter().rfind(|restore| restore.generation_id.is_some()) {
        Some(&restore) => ConnectError::OtherGeneration { cause, restore },
        None => ConnectError::Rejected(cause),
    }
}

/// Checks that the dialer of a link has `expected_id`, which is the generation of `node`.
pub(crate) fn verify_generation(
    generation_id: Option<u64>,
    expected_id: u64,
    node: &NodeConfig,
) -> Result<(), String> {
    match generation_id {
        Some(id) if id == expected_id => Ok(()),
        Some(id) => Err(format!(
            "{} belongs to another generation of the cluster: it has generation_id={expected_id}, and \
             the dialer {id}; stop the older one, and empty its data directory",
            node.name
        )),
        None => Err("the hello of a node has no generation_id".to_owned()),
    }
}
