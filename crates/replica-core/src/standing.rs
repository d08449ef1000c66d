//! What the comparisons have shown about a replica's state, and the file that keeps it across a restart.
//!
//! ```text
//! field = epoch, confirmed_position, origin.node + 1 or 0, origin.position, is_unvouched,
//!         index_detach_position + 1 or 0, stored_index_end, dispute.position, opponent...
//! ```

use std::io;
use std::path::Path;
use std::sync::Arc;

use lanecast_protocol::{ClusterConfig, ClusterId, NodeId, Position, StateOrigin};
use lanecast_storage::disk::Disk;

use crate::field_file::FieldFile;

const FILE_NAME: &str = "standing";
const MAGIC: [u8; 8] = *b"LCSTANDG";
const FORMAT_VERSION: u32 = 1;
/// The fixed fields, and one for each possible node ID.
const FIELD_COUNT_MAX: usize = 8 + (1 << u16::BITS);

/// A tie between the replicas that agree with this one and those that differ.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Dispute {
    /// The lowest position of the comparisons that have ended in the tie.
    pub position: Position,
    /// The peers that have differed, and have neither agreed since nor withdrawn their state. Not empty.
    pub opponents: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// The last epoch whose order the state is known to be of.
    pub(crate) epoch: u64,
    /// A peer has had this replica's hashes at or after this position.
    pub(crate) confirmed_position: Position,
    /// Present while the state is a copy that only its donor, or other copies, have confirmed.
    pub(crate) origin: Option<StateOrigin>,
    /// Whether no serving peer has agreed with that copy yet.
    pub(crate) is_unvouched: bool,
    /// Present from a peer's snapshot, or a run without the history index, until an index has been opened. What
    /// was indexed before from this position on may be of another state than the snapshots.
    pub(crate) index_detach_position: Option<Position>,
    /// The position of the last snapshot at which the history index had nothing left to store or rebuild.
    pub(crate) stored_index_end: Position,
    pub(crate) dispute: Option<Dispute>,
}

impl Standing {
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
        standing.stored_index_end = standing.stored_index_end.min(position);
        if standing.origin.take_if(|origin| origin.position > position).is_some() {
            standing.is_unvouched = false;
        }
        if let Some(position) = config.find_first_reassigned_position(standing.epoch) {
            standing.confirmed_position = standing.confirmed_position.min(position);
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
    unwritten: Option<Standing>,
}

impl StandingFile {
    pub fn new(disk: Arc<dyn Disk>, directory: &Path, cluster_id: ClusterId) -> StandingFile {
        let path = directory.join(FILE_NAME);
        let file = FieldFile::new(disk, path, MAGIC, FORMAT_VERSION, cluster_id);
        StandingFile { file, unwritten: None }
    }

    /// Returns `None` if the file is damaged, or missing, as it is in the data of version 0.2.0.
    pub fn load_standing(&self) -> Option<Standing> {
        let fields = self.file.read_fields(FIELD_COUNT_MAX);
        let fields = fields.inspect_err(|error| self.file.log_read_error(error)).ok()?;
        let (&[epoch, confirmed, origin_node, origin_position, is_unvouched], fields) =
            fields.split_first_chunk()?;
        let (&[index_detach_position, stored_index_end, disputed], opponents) =
            fields.split_first_chunk()?;
        let opponents = Vec::from_iter(opponents.iter().map(|&id| NodeId(id as u16)));
        Some(Standing {
            epoch,
            confirmed_position: Position(confirmed),
            origin: origin_node.checked_sub(1).map(|id| StateOrigin {
                node: NodeId(id as u16),
                position: Position(origin_position),
            }),
            is_unvouched: is_unvouched != 0,
            index_detach_position: index_detach_position.checked_sub(1).map(Position),
            stored_index_end: Position(stored_index_end),
            dispute: (!opponents.is_empty())
                .then_some(Dispute { position: Position(disputed), opponents }),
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
            is_unvouched,
            index_detach_position,
            stored_index_end,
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
            u64::from(*is_unvouched),
            index_detach_position.map_or(0, |position| position.0 + 1),
            stored_index_end.0,
            dispute.as_ref().map_or(0, |dispute| dispute.position.0),
        ];
        let opponents = dispute.iter().flat_map(|dispute| &dispute.opponents);
        self.file.write_fields(fields.into_iter().chain(opponents.map(|node| node.0.into())))?;
        self.unwritten = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lanecast_storage::disk::MemoryDisk;

    use super::*;

    #[test]
    fn fields_of_version_1_are_read_and_written() {
        let (disk, directory) = (MemoryDisk::default(), Path::new("/replica"));
        disk.create_directory(directory).unwrap();
        let mut file = StandingFile::new(Arc::new(disk), directory, ClusterId([1; 16]));
        assert_eq!(file.load_standing(), None);
        let standing = Standing {
            epoch: 9,
            confirmed_position: Position(50),
            origin: Some(StateOrigin { node: NodeId(0), position: Position(40) }),
            is_unvouched: true,
            index_detach_position: Some(Position(30)),
            stored_index_end: Position(20),
            dispute: Some(Dispute {
                position: Position(60),
                opponents: vec![NodeId(3), NodeId(7)],
            }),
        };
        file.store_standing(standing.clone());
        assert_eq!(file.file.read_fields(10).unwrap(), [9, 50, 1, 40, 1, 31, 20, 60, 3, 7]);
        assert_eq!(file.load_standing(), Some(standing));
    }
}
