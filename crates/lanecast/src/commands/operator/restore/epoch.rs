//! Excludes the old cluster's majority, and commits a manifest as a new epoch.
//!
//! The order stops with any one lane, so the old cluster acknowledges nothing once a majority of one lane is
//! excluded. A member is excluded if no process answers at its address, and
//! - it is *fenced*: its directory was inspected on the machine of that address, and cannot start; or
//! - it is *revoked*: the cluster file revokes all of its certificates, which declares its machine destroyed.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use lanecast_archive::{Archive, Segment};
use lanecast_lane::LaneSource;
use lanecast_node_storage::{Inventory, RestoreManifest};
use lanecast_protocol::{ClusterConfig, NodeConfig, NodeId, Position, Restore, Role};
use lanecast_setup::ClusterEditor;
use lanecast_transport::Subject;
use tokio::net::{TcpStream, lookup_host};

use super::{MANIFEST_NAME, RestoreFiles, print_line, write_restore_file};

/// It covers one retransmission of a connection request.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Holds the lock of the cluster file until the epoch is committed.
pub struct NewEpoch<'a> {
    pub config: &'a ClusterConfig,
    pub inventories: &'a [Inventory],
    pub files: &'a RestoreFiles,
    pub editor: ClusterEditor,
}

impl NewEpoch<'_> {
    /// Fails unless a majority of one lane is excluded.
    pub async fn check_old_majority(&self) -> Result<()> {
        let nodes = self.config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
        let answers = join_all(nodes.clone().map(|node| has_listener(&node.address))).await;
        let stopped_nodes =
            nodes.zip(answers).filter_map(|(node, answer)| (!answer).then_some(node));
        let has_majority = |nodes: &[&NodeConfig]| {
            let ids = BTreeSet::<NodeId>::from_iter(nodes.iter().map(|node| node.id));
            let mut lanes = self.config.lanes.iter().map(|lane| &lane.members);
            lanes.any(|members| {
                members.iter().filter(|id| ids.contains(id)).count() > members.len() / 2
            })
        };
        let stopped_nodes = Vec::from_iter(stopped_nodes);
        ensure!(
            has_majority(&stopped_nodes),
            "the cluster still runs: a majority of each lane answers; stop every node, and repeat this"
        );
        // Only the operator's directory has the registry.
        let registry = self.files.flags.load_registry().ok();
        let is_excluded = |node: &&NodeConfig| {
            let subject = Subject::for_node(node);
            let is_revoked = registry.as_ref().is_some_and(|registry| {
                registry.find_latest_certificate(&subject).is_some()
                    && registry.find_active_certificate(&subject, &self.config.access).is_none()
            });
            is_revoked
                || self.inventories.iter().any(|inventory| {
                    inventory.node == node.id
                        && inventory.fenced_address.as_ref() == Some(&node.address)
                })
        };
        let (excluded_nodes, other_nodes): (Vec<_>, Vec<_>) =
            stopped_nodes.into_iter().partition(is_excluded);
        if !has_majority(&excluded_nodes) {
            bail!(
                "no lane has a majority that is fenced or revoked, so the old cluster may still \
                 acknowledge transactions. Of {:?}, run `lanecast restore inspect` on each one's own \
                 machine, and then `lanecast restore plan` with all inventories. If a machine is \
                 destroyed, run `lanecast certificate revoke --node NAME`, and plan in the operator's \
                 directory",
                Vec::from_iter(other_nodes.iter().map(|node| &node.name))
            );
        }
        Ok(())
    }

    /// Returns the cluster file's entry for the restore of a cold backup.
    pub fn build_restore(&self, first_position: Position) -> Result<Restore> {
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

async fn has_listener(address: &str) -> bool {
    matches!(tokio::time::timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_)))
}

/// Returns whether `address` is one of this machine, and no process listens on it.
pub async fn is_local_and_unused(address: &str) -> bool {
    let mut addresses = lookup_host(address).await.into_iter().flatten();
    addresses.any(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
        && !has_listener(address).await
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
