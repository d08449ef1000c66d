//! Finds the lanes whose ID indexes need the IDs of an archived batch.

use std::io;

use lanecast_archive::ArchivedBatch;
use lanecast_protocol::{ClientIdentity, ClusterConfig, LaneId, Transaction};

/// Returns the batch's lane. Fails if `config` lacks it.
///
/// Version 1 of the archive states no lane, and the lane of an ID depends on a home region that only
/// its client's certificate states. This then returns the lane for each possible home region. An ID's
/// record changes no answer of a lane that never gets the ID.
pub fn list_batch_lanes(
    config: &ClusterConfig,
    archived: &ArchivedBatch,
) -> io::Result<Vec<LaneId>> {
    Some(list_possible_lanes(config, archived)).filter(|lanes| !lanes.is_empty()).ok_or_else(|| {
        let position = archived.first_position;
        io::Error::other(format!(
            "no lane of the cluster file can have ordered the batch at position={position}"
        ))
    })
}

fn list_possible_lanes(config: &ClusterConfig, archived: &ArchivedBatch) -> Vec<LaneId> {
    if let Some(lane) = archived.lane {
        return Vec::from_iter(Some(lane).filter(|lane| lane.to_index() < config.lanes.len()));
    }
    let mut candidates =
        archived.batch.iter().map(|transaction| list_id_lanes(config, transaction));
    let mut lanes = candidates.next().unwrap_or_default();
    // A second ID usually rules out the lane for a region without lanes.
    if let Some(other_lanes) = candidates.next() {
        lanes.retain(|lane| other_lanes.contains(lane));
    }
    lanes
}

/// A client whose home region has no lane, such as one that was removed, uses all lanes.
fn list_id_lanes(config: &ClusterConfig, transaction: Transaction<'_>) -> Vec<LaneId> {
    let regions = config.regions.iter().cloned().chain([String::new()]);
    let mut lanes = Vec::from_iter(regions.map(|home_region| {
        let client = ClientIdentity { client_id: transaction.client_id, home_region };
        config.build_lane_router(&client).select_lane(transaction.id)
    }));
    lanes.sort_unstable();
    lanes.dedup();
    lanes
}
