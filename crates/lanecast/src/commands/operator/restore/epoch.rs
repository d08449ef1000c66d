//! Excludes the old cluster's majority, and commits a manifest as a new epoch.
//!
//! The order stops with any one lane, so the old cluster acknowledges nothing once the nodes that may vote in one
//! lane are no majority. Those include its former members, since a move in the cluster file may be unfinished.
//! A node is excluded if no process answers at its address, and
//! - it is *fenced*: its directory was inspected on the machine of that address, and cannot start; or
//! - it is *revoked*: the cluster file revokes all of its certificates, which declares its machine destroyed.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use lanecast_archive::{Archive, Segment};
use lanecast_lane::LaneSource;
use lanecast_node_storage::{Inventory, RestoreManifest};
use lanecast_protocol::{ClusterConfig, LaneConfig, NodeConfig, NodeId, Position, Restore, Role};
use lanecast_setup::{ClusterEditor, Registry};
use lanecast_transport::Subject;
use tokio::net::{TcpStream, UdpSocket, lookup_host};

use super::directories::NodePaths;
use super::unlisted_epochs::find_unlisted_position;
use super::{MANIFEST_NAME, RestoreFiles, print_line, write_restore_file};

/// It covers one retransmission of a connection request.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds the lock of the cluster file until the epoch is committed.
pub struct NewEpoch<'a> {
    pub config: &'a ClusterConfig,
    pub inventories: &'a [Inventory],
    /// Those that this command has inspected.
    pub nodes: &'a [NodePaths<'a>],
    pub files: &'a RestoreFiles,
    pub editor: ClusterEditor,
}

impl NewEpoch<'_> {
    /// Fails if the nodes that are not excluded can be a majority of every lane.
    pub async fn check_old_majority(&self) -> Result<()> {
        let config = self.config;
        let nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
        let answers = join_all(nodes.clone().map(|node| has_listener(&node.address))).await;
        let (running_nodes, stopped_nodes): (Vec<_>, Vec<_>) =
            nodes.zip(answers).partition(|&(_, is_running)| is_running);
        let mut names = BTreeMap::from_iter(
            running_nodes.iter().map(|(node, _)| (node.id, node.name.as_str())),
        );
        ensure!(
            !can_order(config, &names),
            "the cluster still runs: a majority of each lane answers; stop every node, and repeat this"
        );
        // Only the operator's directory has the registry.
        let registry = self.files.flags.load_registry().ok();
        let stopped_nodes = stopped_nodes.into_iter().map(|(node, _)| node);
        names.extend(
            (stopped_nodes.filter(|node| !self.is_fenced_or_revoked(node, registry.as_ref())))
                .map(|node| (node.id, node.name.as_str())),
        );
        for certificate in
            registry.iter().flat_map(|registry| registry.list_active_certificates(&config.access))
        {
            if let Subject::Node { id, name } = &certificate.identity.subject
                && config.find_node(*id).is_none()
            {
                names.insert(*id, name);
            }
        }
        ensure!(
            !can_order(config, &names),
            "no lane has a majority that is fenced or revoked, so the old cluster may still \
             acknowledge transactions. Stop each of {:?}, run `lanecast restore inspect` on its own \
             machine, and then `lanecast restore plan` with all inventories. If a machine is \
             destroyed, run `lanecast certificate revoke --node NAME`, and plan in the operator's \
             directory. The cluster file must list each of these nodes",
            Vec::from_iter(names.values())
        );
        Ok(())
    }

    fn is_fenced_or_revoked(&self, node: &NodeConfig, registry: Option<&Registry>) -> bool {
        let subject = Subject::for_node(node);
        let is_revoked = registry.is_some_and(|registry| {
            registry.find_latest_certificate(&subject).is_some()
                && registry.find_active_certificate(&subject, &self.config.access).is_none()
        });
        is_revoked
            || self.inventories.iter().any(|inventory| {
                inventory.node == node.id
                    && inventory.fenced_address.as_ref() == Some(&node.address)
            })
    }

    /// Returns the cluster file's entry for the restore of a cold backup. The epochs that only the directories on
    /// this machine know lower `first_position`.
    pub fn build_restore(&self, first_position: Position) -> Result<Restore> {
        let directory = self.files.flags.get_directory();
        let paths = self.config.nodes.iter().map(|node| directory.get_node_data_path(&node.name));
        let first_position = (paths
            .chain(self.nodes.iter().map(|paths| paths.data_directory.clone())))
        .filter_map(|path| find_unlisted_position(self.config, &path))
        .fold(first_position, Ord::min);
        // The cluster file may itself be from a backup, and lack the last epochs.
        let epoch = SystemTime::UNIX_EPOCH.elapsed()?.as_secs().max(self.config.get_epoch() + 1);
        let generation_id = Some(draw_generation_id());
        Ok(Restore { epoch, first_position, generation_id, archive_segment: None })
    }

    /// The manifest is durable first, and counts only with the cluster file that lists `restore`.
    pub fn commit_manifest(
        mut self,
        restore: Restore,
        sources: Vec<LaneSource>,
    ) -> Result<RestoreManifest> {
        let manifest = RestoreManifest::new(restore, self.inventories, sources);
        let path = self.files.directory.join(MANIFEST_NAME);
        write_restore_file(&path, &manifest)?;
        self.editor.commit_restore(restore)?;
        print_line(&format!(
            "Epoch {} keeps the order below position {}. Wrote {} and revision {} of the cluster \
             file. Copy both to every node, and the cluster file to every bank.",
            restore.epoch,
            restore.first_position,
            path.display(),
            self.editor.config.revision
        ));
        Ok(manifest)
    }
}

/// Returns whether `nodes` can be a majority of the voters of every lane. A node that no lane of `config` names
/// counts in all of them, since `config` may lack the move to it.
fn can_order(config: &ClusterConfig, nodes: &BTreeMap<NodeId, &str>) -> bool {
    let is_named = |lane: &LaneConfig, node: NodeId| {
        lane.members.contains(&node) || lane.moves.iter().any(|item| item.from == node)
    };
    config.lanes.iter().all(|lane| {
        let voters = nodes.keys().filter(|&&node| {
            is_named(lane, node) || !config.lanes.iter().any(|lane| is_named(lane, node))
        });
        voters.count() >= lane.members.len().div_ceil(2)
    })
}

async fn has_listener(address: &str) -> bool {
    matches!(tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_)))
}

/// Returns whether `address` is one of this machine, and no process listens on it.
pub async fn is_local_and_unused(address: &str) -> bool {
    let addresses = lookup_host(address).await.into_iter().flatten();
    let echo = |ip| tokio::time::timeout(CONNECT_TIMEOUT, receive_own_datagram(ip));
    let results = join_all(addresses.map(|address| echo(address.ip()))).await;
    results.iter().any(|result| matches!(result, Ok(Ok(_)))) && !has_listener(address).await
}

/// Under `ip_nonlocal_bind`, a socket binds to any address, but receives only at those of this machine.
async fn receive_own_datagram(ip: IpAddr) -> io::Result<usize> {
    let socket = UdpSocket::bind((ip, 0)).await?;
    socket.connect(socket.local_addr()?).await?;
    socket.send(&[0]).await?;
    socket.recv(&mut [0]).await
}

/// A TOML integer has 63 bits, and the archive stores no generation as 0.
pub fn draw_generation_id() -> u64 {
    rand::random_range(1..1 << 63)
}

/// Fails unless `head` is `expected`.
pub fn check_no_writer(head: Option<Arc<Segment>>, expected: &Segment) -> Result<()> {
    ensure!(
        head.as_deref() == Some(expected),
        "the archive has grown beyond position={}, so a replica still writes it; stop every node, and \
         repeat this",
        expected.get_end_position()
    );
    Ok(())
}

/// Appends the first segment of an epoch, after which no earlier process appends one.
pub async fn append_first_segment(archive: &Archive, segment: &Segment) -> Result<()> {
    check_no_writer(
        archive.retry_request(|| archive.append_segment(Arc::new(segment.clone()))).await?,
        segment,
    )
}
