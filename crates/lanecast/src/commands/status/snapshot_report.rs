//! What `lanecast status` shows of a replica's snapshots and of its catch-up.

use std::fmt;

use lanecast_protocol::{ClusterConfig, Position, SnapshotStatus, TransferStatus};
use serde::Serialize;

#[derive(Serialize)]
pub struct SnapshotReport {
    latest_position: Option<Position>,
    transfer: Option<TransferReport>,
    transfer_count: u64,
    missing_result_block_count: u64,
    is_rebuilding_statements: bool,
    is_withholding_results: bool,
}

#[derive(Serialize)]
#[serde(tag = "phase", rename_all = "snake_case")]
enum TransferReport {
    WaitingForOffer,
    ReplayingArchive,
    Downloading { donor: String, position: Position, received_bytes: u64, state_bytes: u64 },
}

impl SnapshotReport {
    pub fn new(config: &ClusterConfig, status: &SnapshotStatus) -> SnapshotReport {
        let transfer = status.transfer.as_ref().map(|transfer| match *transfer {
            TransferStatus::WaitingForOffer => TransferReport::WaitingForOffer,
            TransferStatus::ReplayingArchive => TransferReport::ReplayingArchive,
            TransferStatus::Downloading { donor, position, received_bytes, state_bytes } => {
                let donor =
                    config.find_node(donor).map_or(donor.to_string(), |node| node.name.clone());
                TransferReport::Downloading { donor, position, received_bytes, state_bytes }
            }
        });
        SnapshotReport {
            latest_position: status.latest.map(|order_point| order_point.position),
            transfer,
            transfer_count: status.transfer_count,
            missing_result_block_count: status.missing_result_block_count,
            is_rebuilding_statements: status.is_rebuilding_statements,
            is_withholding_results: status.is_withholding_results,
        }
    }
}

/// Writes each field that has something to show, after a space.
impl fmt::Display for SnapshotReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(position) = self.latest_position {
            write!(formatter, " snapshot={position}")?;
        }
        if self.missing_result_block_count > 0 {
            write!(formatter, " missing_result_blocks={}", self.missing_result_block_count)?;
        }
        if self.is_rebuilding_statements {
            write!(formatter, " REBUILDING statements")?;
        }
        match &self.transfer {
            None => Ok(()),
            Some(TransferReport::WaitingForOffer) => write!(formatter, " WAITING for a snapshot"),
            Some(TransferReport::ReplayingArchive) => write!(formatter, " REPLAYING the archive"),
            Some(TransferReport::Downloading { donor, position, received_bytes, state_bytes }) => {
                let percent = 100.0 * *received_bytes as f64 / (*state_bytes).max(1) as f64;
                write!(formatter, " DOWNLOADING position={position} from {donor}: {percent:.0}%")
            }
        }
    }
}
