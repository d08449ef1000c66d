//! Computes a checkpoint from its predecessor and the segments since. Equal inputs give equal bytes.

use std::fs;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;

use futures_util::TryStreamExt;
use lanecast_archive::{
    Archive, Checkpoint, CheckpointPlan, PART_BYTES_MAX, PartKind, Replay, ScanItem,
};
use lanecast_node_storage::list_batch_lanes;
use lanecast_protocol::{ClusterConfig, ControlRecord, IdHasher, Position, StateMachine};
use lanecast_replica_core::ResultRecorder;

use super::id_parts::IdParts;
use super::part_writer::PartWriter;

pub struct CheckpointComputation<'a> {
    pub archive: &'a Archive,
    pub config: &'a ClusterConfig,
    pub hasher: IdHasher,
    pub plan: CheckpointPlan,
    /// If false, the parts are only hashed, for a comparison with the process that uploads them.
    pub is_uploading: bool,
}

impl CheckpointComputation<'_> {
    /// Returns the manifest, which is not stored. It checks every result and sample of the new segments against the
    /// initial `state_machine`. `store_statements` returns the files that this has derived from the given positions.
    pub async fn compute_checkpoint<S: StateMachine>(
        self,
        state_machine: &mut S,
        store_statements: impl FnOnce(&mut S, Range<Position>) -> io::Result<Vec<PathBuf>>,
    ) -> io::Result<Checkpoint> {
        let CheckpointComputation { archive, config, hasher, plan, is_uploading } = self;
        let (cluster_id, key_check) = (config.cluster_id, hasher.compute_key_check());
        let read_segment = async |sequence| {
            let read = || archive.read_segment(Some(cluster_id), sequence);
            archive.retry_request(read).await.map(Arc::new).map_err(io::Error::other)
        };
        let last_segment = read_segment(plan.sequence).await?;
        last_segment.check_lane_count(config).map_err(io::Error::other)?;
        let mut replay = Replay::new(state_machine, None);
        let (mut previous, mut previous_segment) = (Checkpoint::default(), None);
        if let Some(number) = plan.previous_number {
            previous =
                archive.read_checkpoint(cluster_id, number).await.map_err(io::Error::other)?;
            let segment = previous_segment.insert(read_segment(previous.sequence).await?).clone();
            if segment.hash != previous.segment_hash {
                return Err(describe_replaced_segment(segment.sequence));
            } else if previous.key_check != key_check {
                return Err(io::Error::other(format!(
                    "checkpoint={number} has another id-hash-key"
                )));
            }
            replay.load_checkpoint(archive, &previous, segment).await.map_err(io::Error::other)?;
        }

        let mut writer = PartWriter::new(plan.number, is_uploading.then(|| archive.clone()));
        let mut ids = IdParts::new(hasher, &last_segment.contents.id_expiry);
        let (mut control, mut result_bytes) = (previous.control.clone(), Vec::new());
        let mut recorder = ResultRecorder::new(
            previous.position,
            previous.result_block_count,
            &previous.last_result_records,
        )?;
        let mut items =
            pin!(archive.scan_segments(cluster_id, previous_segment, plan.sequence + 1));
        while let Some(item) = items.try_next().await.map_err(io::Error::other)? {
            let batches = match item {
                ScanItem::Segment(segment) => {
                    replay.start_segment(segment).map_err(io::Error::other)?;
                    continue;
                }
                ScanItem::Block(block) => block.batches,
            };
            for archived in &batches {
                let results = replay.apply_batch(archived).map_err(io::Error::other)?;
                recorder.record_batch(
                    archived.first_position,
                    archived.time,
                    results,
                    &mut result_bytes,
                )?;
                let record =
                    ControlRecord::from_batch(&archived.batch).map_err(io::Error::other)?;
                record.into_iter().for_each(|record| control.apply_record(record));
                for lane in list_batch_lanes(config, archived)? {
                    for (kind, bytes) in ids.add_batch(lane, archived) {
                        writer.write_bytes(kind, bytes).await?;
                    }
                }
            }
            if result_bytes.len() >= PART_BYTES_MAX {
                writer.write_bytes(PartKind::Results, std::mem::take(&mut result_bytes)).await?;
            }
        }
        let checkpoint = replay.describe_state();
        if checkpoint.segment_hash != last_segment.hash {
            return Err(describe_replaced_segment(plan.sequence));
        } else if checkpoint.state_machine != last_segment.contents.state_machine {
            return Err(io::Error::other(format!(
                "the archive has the results of state_machine={:?}, and this program has {:?}",
                last_segment.contents.state_machine, checkpoint.state_machine
            )));
        }

        writer.write_bytes(PartKind::Results, result_bytes).await?;
        for (kind, bytes) in ids.finish_parts() {
            writer.write_bytes(kind, bytes).await?;
        }
        let mut state = Vec::new();
        state_machine.write_snapshot(&mut state)?;
        writer.write_bytes(PartKind::State, state).await?;
        for path in store_statements(state_machine, previous.position..checkpoint.position)? {
            let file_name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
            writer.write_bytes(PartKind::Statements { file_name }, fs::read(&path)?).await?;
        }
        let (result_block_count, last_result_records) = recorder.describe_end();
        Ok(Checkpoint {
            number: plan.number,
            previous: plan
                .previous_number
                .map(|number| (number, previous.compute_hash(cluster_id))),
            control,
            key_check,
            result_block_count,
            last_result_records,
            parts: writer.finish_parts().await?,
            ..checkpoint
        })
    }
}

fn describe_replaced_segment(sequence: u64) -> io::Error {
    io::Error::other(format!("segment={sequence} has been replaced, as a restore does"))
}
