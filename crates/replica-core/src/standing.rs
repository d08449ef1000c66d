//! What the comparisons have shown about a replica's state, and the file that keeps it across a restart.
//!
//! ```text
//! field = epoch, confirmed_position, origin.node + 1 or 0, origin.position, foreign_peer_count,
//!         index_detach_position + 1 or 0, verified_position, dispute.position, foreign_peer..., disagreeing_peer...
//! ```
//!
//! Version 1 has no foreign peers, and unused fields in place of their count and of `verified_position`.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, ClusterId, NodeId, Position, StateOrigin};
use lanecast_storage::disk::Disk;

use crate::field_file::FieldFile;

const FILE_NAME: &str = "standing";
const MAGIC: [u8; 8] = *b"LCSTANDG";
const FORMAT_VERSION: u32 = 2;
/// The fixed fields, and two for each possible node ID.
const FIELD_COUNT_MAX: usize = 8 + (2 << u16::BITS);

/// A tie between the replicas that agree with this one and those that differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Dispute {
    /// The lowest position of the comparisons that have ended in the tie.
    pub position: Position,
    /// The peers that have differed, and have neither agreed since nor withdrawn their state. Not empty.
    pub disagreeing_peers: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// The last epoch whose order the state is known to be of.
    pub(crate) epoch: u64,
    /// An independent peer has had this replica's chain hash and digest at or after this position.
    pub(crate) confirmed_position: Position,
    /// Present while the state is a copy that only its donor, or other copies, have confirmed.
    pub(crate) origin: Option<StateOrigin>,
    /// The peers that have last stated that they run another state machine.
    pub(crate) foreign_peers: BTreeSet<NodeId>,
    /// Present from a peer's snapshot, or a run without the history index, until an index has been opened. What
    /// was indexed before from this position on may be of another state than the snapshots.
    pub(crate) index_detach_position: Option<Position>,
    /// Two replicas have read back the results and the statements below this position.
    pub(crate) verified_position: Position,
    pub(crate) dispute: Option<Dispute>,
}

impl Standing {
    /// Returns the replica that has computed the state of `node`, which has this standing.
    pub(crate) fn get_origin(&self, node: NodeId) -> NodeId {
        self.origin.map_or(node, |origin| origin.node)
    }

    /// Returns whether the replica's snapshot at `position` is of a confirmed state. While the order is idle, a
    /// copy has the position of the confirmed state that it has replaced.
    pub(crate) fn is_snapshot_confirmed(&self, position: Position) -> bool {
        position < self.confirmed_position
            || (position == self.confirmed_position
                && self.origin.is_none_or(|origin| position < origin.position))
    }

    /// Returns what holds for a replica that starts at `position`, and computes the later ones again. Without
    /// a `stored` standing, its snapshot counts as confirmed.
    pub(crate) fn resume_at(
        stored: Option<Standing>,
        position: Position,
        config: &ClusterConfig,
    ) -> Standing {
        let mut standing =
            stored.unwrap_or(Standing { confirmed_position: position, ..Standing::default() });
        standing.confirmed_position = standing.confirmed_position.min(position);
        standing.origin.take_if(|origin| origin.position > position);
        if let Some(position) = config.find_first_reassigned_position(standing.epoch) {
            standing.confirmed_position = standing.confirmed_position.min(position);
            standing.verified_position = standing.verified_position.min(position);
            standing
                .dispute
                .iter_mut()
                .for_each(|dispute| dispute.position = dispute.position.min(position));
        }
        standing
    }
}

pub(crate) struct StandingFile {
    file: FieldFile,
    version_1_file: FieldFile,
    unwritten: Option<Standing>,
}

impl StandingFile {
    pub fn new(disk: Arc<dyn Disk>, directory: &Path, cluster_id: ClusterId) -> StandingFile {
        let path = directory.join(FILE_NAME);
        let [file, version_1_file] = [FORMAT_VERSION, 1]
            .map(|version| FieldFile::new(disk.clone(), path.clone(), MAGIC, version, cluster_id));
        StandingFile { file, version_1_file, unwritten: None }
    }

    pub fn check_version(&self) -> io::Result<()> {
        self.file.check_version()
    }

    /// Returns `None` if the file is damaged, or missing, as it is in the data of version 0.2.0.
    pub fn load_standing(&self) -> Option<Standing> {
        let version_1_fields = self.version_1_file.read_fields(FIELD_COUNT_MAX);
        let is_version_1 = version_1_fields.is_ok();
        let fields = version_1_fields.or_else(|_| self.file.read_fields(FIELD_COUNT_MAX));
        let fields = fields.inspect_err(|error| self.file.log_read_error(error)).ok()?;
        let (&[epoch, confirmed, origin_node, origin_position, foreign_count], fields) =
            fields.split_first_chunk()?;
        let (&[index_detach_position, verified_position, disputed], peers) =
            fields.split_first_chunk()?;
        let mut peers = peers.iter().map(|&id| NodeId(id as u16));
        let foreign_count = if is_version_1 { 0 } else { foreign_count as usize };
        let foreign_peers = peers.by_ref().take(foreign_count).collect();
        let disagreeing_peers = Vec::from_iter(peers);
        Some(Standing {
            epoch,
            confirmed_position: Position(confirmed),
            origin: origin_node.checked_sub(1).map(|id| StateOrigin {
                node: NodeId(id as u16),
                position: Position(origin_position),
            }),
            foreign_peers,
            index_detach_position: index_detach_position.checked_sub(1).map(Position),
            verified_position: Position(if is_version_1 { 0 } else { verified_position }),
            dispute: (!disagreeing_peers.is_empty())
                .then_some(Dispute { position: Position(disputed), disagreeing_peers }),
        })
    }

    /// After a failure, `flush_standing` tries again.
    pub fn store_standing(&mut self, standing: Standing) {
        self.unwritten = Some(standing);
        if let Err(error) = self.flush_standing() {
            tracing::error!(path = %self.file.path.display(), %error, "cannot store the outcome of comparisons");
        }
    }

    pub fn flush_standing(&mut self) -> io::Result<()> {
        let Some(Standing {
            epoch,
            confirmed_position,
            origin,
            foreign_peers,
            index_detach_position,
            verified_position,
            dispute,
        }) = &self.unwritten
        else {
            return Ok(());
        };
        let fields = [
            *epoch,
            confirmed_position.0,
            origin.map_or(0, |origin| u64::from(origin.node.0) + 1),
            origin.map_or(0, |origin| origin.position.0),
            foreign_peers.len() as u64,
            index_detach_position.map_or(0, |position| position.0 + 1),
            verified_position.0,
            dispute.as_ref().map_or(0, |dispute| dispute.position.0),
        ];
        let disagreeing_peers = dispute.iter().flat_map(|dispute| &dispute.disagreeing_peers);
        self.file.write_fields(
            fields
                .into_iter()
                .chain(foreign_peers.iter().chain(disagreeing_peers).map(|node| node.0.into())),
        )?;
        self.unwritten = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lanecast_storage::disk::MemoryDisk;

    use super::*;

    #[test]
    fn fields_of_version_2_are_written_and_those_of_version_1_are_read() {
        let (disk, directory) = (MemoryDisk::default(), Path::new("/replica"));
        disk.create_directory(directory).unwrap();
        let mut file = StandingFile::new(Arc::new(disk), directory, ClusterId([1; 16]));
        assert_eq!(file.load_standing(), None);
        let standing = Standing {
            epoch: 9,
            confirmed_position: Position(50),
            origin: Some(StateOrigin { node: NodeId(0), position: Position(40) }),
            foreign_peers: BTreeSet::from([NodeId(4), NodeId(5)]),
            index_detach_position: Some(Position(30)),
            verified_position: Position(20),
            dispute: Some(Dispute {
                position: Position(60),
                disagreeing_peers: vec![NodeId(3), NodeId(7)],
            }),
        };
        file.store_standing(standing.clone());
        assert_eq!(file.file.read_fields(12).unwrap(), [9, 50, 1, 40, 2, 31, 20, 60, 4, 5, 3, 7]);
        assert_eq!(file.load_standing(), Some(standing.clone()));
        file.version_1_file.write_fields([9, 50, 1, 40, 1, 31, 20, 60, 3, 7].into_iter()).unwrap();
        assert_eq!(
            file.load_standing(),
            Some(Standing {
                foreign_peers: BTreeSet::new(),
                verified_position: Position(0),
                ..standing
            })
        );
    }
}
