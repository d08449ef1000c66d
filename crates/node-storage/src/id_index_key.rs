//! Ensures that the ID index was built under the node's `id-hash-key`. Under another key it would
//! find no ID, and each retry would be ordered again.

use lanecast_lane::{DirectoryState, IdStore, LaneRecovery, consensus::Member, find_logged_expiry};
use lanecast_protocol::{ClusterConfig, IdHasher, IdLookup, LaneCheckpoint, LogIndex, NodeId};
use lanecast_storage::{DataDirectory, NodeIdentity, Wal, WalReader};

use crate::lane_recovery::REBUILD_READ_BYTES;
use crate::{DiskIdStore, LaneStorage, StorageError, StorageOptions};

/// Fails unless `id_store` was built under `options.hasher`. Call it before any insert.
///
/// An index whose manifest has no check value gets one after it is compared with the retained log.
/// Its lanes then admit nothing until it has compared the IDs of trimmed entries with those of their members.
pub(crate) fn verify_index_key(
    config: &ClusterConfig,
    node: NodeId,
    options: &StorageOptions<'_>,
    directory: &DataDirectory,
    id_store: &mut DiskIdStore,
) -> Result<(), StorageError> {
    let key_check = options.hasher.compute_key_check();
    let mismatch = StorageError::IndexKeyMismatch(options.path.to_owned());
    if let Some(stored_check) = id_store.0.get_key_check() {
        return if stored_check == key_check { Ok(()) } else { Err(mismatch) };
    }
    if config.iter_lanes().all(|(lane, _)| id_store.get_indexed_through(lane) == LogIndex(0)) {
        id_store.0.set_key_check(key_check);
        if id_store.0.has_outdated_manifest() {
            id_store.0.flush_manifest()?;
        }
        if needs_initial_comparisons(config, id_store)? {
            id_store.0.mark_comparisons()?;
        }
        return Ok(());
    }
    tracing::info!("comparing the ID index with the retained log, to verify its key");
    // This recovery only lists the retained entries.
    let state = DirectoryState { fingerprint: 0, is_replacement: false };
    let mut recovery =
        LaneRecovery::new(config, node, state, |lane| id_store.get_indexed_through(lane));
    let (_wal, reader) = Wal::open_with_options(directory, options.wal, &mut |record| {
        recovery.restore_record(record, &mut Vec::new())
    })?;
    for member in recovery.iter_members() {
        if !has_retained_batches(id_store, &options.hasher, member, &reader)? {
            return Err(mismatch);
        }
    }
    recovery.iter_members().for_each(|member| record_comparison(id_store, member, &reader));
    id_store.0.set_key_check(key_check);
    Ok(id_store.0.flush_manifest()?)
}

/// Records the comparison for all lanes once, if the cluster may have run without a check of its key. 0.3.0 and 0.4.0
/// have stored the index's check value without comparing the lanes that the node had left, and may have returned to.
///
/// That of a retired lane runs once the node is a member again. Until then, a member that copies its IDs compares them.
pub(crate) fn record_initial_comparisons(
    config: &ClusterConfig,
    recovery: &LaneRecovery,
    LaneStorage { id_store, wal_reader, .. }: &mut LaneStorage,
) -> Result<(), StorageError> {
    if !needs_initial_comparisons(config, id_store)? {
        return Ok(());
    }
    recovery.iter_members().for_each(|member| record_comparison(id_store, member, wal_reader));
    Ok(id_store.0.mark_comparisons()?)
}

fn needs_initial_comparisons(
    config: &ClusterConfig,
    id_store: &DiskIdStore,
) -> Result<bool, StorageError> {
    Ok(config.cluster_id.get_key_check().is_none() && !id_store.0.has_marked_comparisons()?)
}

/// Records the comparison of the IDs of the entries that `member` has trimmed, if it has peers.
fn record_comparison(id_store: &mut DiskIdStore, member: &Member, reader: &WalReader) {
    if let Some(LaneCheckpoint { lane, totals, .. }) = reader.get_base(member.get_lane()).as_deref()
        && member.get_members().len() > 1
        && totals.last_batch_index > LogIndex(0)
    {
        id_store.0.record_comparison(*lane, totals.last_batch_index, totals.order_point.position);
    }
}

/// Returns whether `id_store` finds the IDs of each batch of `member` that it claims to hold and that
/// `reader` retains. One process hashes a whole batch, so its first and last ID suffice, unless
/// their records may be of an earlier batch: a leader with a wrong key orders IDs twice.
fn has_retained_batches(
    id_store: &mut DiskIdStore,
    hasher: &IdHasher,
    member: &Member,
    reader: &WalReader,
) -> Result<bool, StorageError> {
    let (lane, log) = (member.get_lane(), member.get_contiguous_log());
    let mut index = reader.get_base(lane).map_or(LogIndex(0), |base| base.point.id.index).next();
    let last_index = id_store.get_indexed_through(lane).min(log.get_last().id.index);
    // The index purges as soon as a horizon commits, which the log records only in a later entry.
    let (gaps, expiry) = (id_store.0.list_gaps(lane), find_logged_expiry(log));
    let mut last_position = None;
    while index <= last_index {
        for entry in reader.read_entries(lane, index, last_index, REBUILD_READ_BYTES)? {
            index = entry.index.next();
            if gaps.iter().any(|gap| gap.after_index < entry.index && entry.index <= gap.last_index)
            {
                last_position = None;
                continue;
            }
            let batch = entry.batch.to_batch();
            let items = batch.iter().filter(|&item| !expiry.is_expired(item));
            let hashes = items.map(|item| hasher.hash_transaction(item));
            let lookups = Vec::from_iter(hashes.map(|hash| IdLookup::new(lane, hash)));
            let Some((&first, &last)) = lookups.first().zip(lookups.last()) else { continue };
            let mut records = Vec::new();
            id_store.look_up(&[first, last], &mut records)?;
            let is_own_batch = matches!(records[..], [Some(first), Some(last)]
                if last_position.is_some_and(|position| position < first.get_position())
                    && first.get_position().0 + lookups.len() as u64 == last.get_position().0 + 1);
            if !is_own_batch {
                id_store.look_up(&lookups, &mut records)?;
            }
            if records.contains(&None) {
                return Ok(false);
            }
            let positions = records.iter().flatten().map(|record| record.get_position());
            last_position = last_position.max(positions.max());
        }
    }
    Ok(true)
}

/// Renames the ID index to `damaged-*`, so that the next recovery rebuilds it under `options.hasher`.
pub fn set_aside_id_index(
    config: &ClusterConfig,
    node: NodeId,
    options: &StorageOptions<'_>,
) -> Result<(), StorageError> {
    tracing::warn!("rebuilding the ID index, which was written under another id-hash-key");
    let identity = NodeIdentity::new(config, node);
    let directory = DataDirectory::open_on_disk(options.disk.clone(), options.path, identity)?;
    Ok(directory.set_aside_id_index(options.new_directory_id)?)
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::sync::Arc;

    use lanecast_protocol::*;
    use lanecast_storage::disk::MemoryDisk;

    use super::*;

    /// The second batch begins with an ID of the first, as a leader with a wrong key orders it.
    fn verify_second_batch(key: [u8; 16]) -> Result<(), StorageError> {
        verify_batches(&[(Some([0; 16]), [b"a", b"b"]), (Some(key), [b"b", b"c"])], IdTime(0))
    }

    /// The key under which the index has a batch, or `None` if it has purged it, and the batch's IDs.
    type IndexedBatch<'a> = (Option<[u8; 16]>, [&'a [u8]; 2]);

    /// The log ends with an entry that states `expiry_horizon`, and does not record that entry's commit.
    fn verify_batches(
        batches: &[IndexedBatch<'_>],
        expiry_horizon: IdTime,
    ) -> Result<(), StorageError> {
        let (node, lane, path) = (NodeId(0), LaneId(0), Path::new("/data"));
        let config = ClusterConfig {
            regions: vec![String::new()],
            nodes: vec![NodeConfig { id: node, ..Default::default() }],
            lanes: vec![LaneConfig {
                home_region: String::new(),
                members: vec![node],
                moves: vec![],
            }],
            ..Default::default()
        };
        let mut options = StorageOptions::for_system_disk(path, Some([0; 16]))?;
        options.disk = Arc::new(MemoryDisk::default());
        let identity = NodeIdentity::new(&config, node);
        DataDirectory::initialize_on_disk(options.disk.clone(), path, identity, 1)?;
        let directory = DataDirectory::open_on_disk(options.disk.clone(), path, identity)?;
        let mut store =
            DiskIdStore::open(&options.disk, path, config.cluster_id, options.id_index)?;
        let (mut wal, _) = Wal::open_with_options(&directory, options.wal, &mut drop)?;
        let state = DirectoryState { fingerprint: 0, is_replacement: false };
        let recovery = LaneRecovery::new(&config, node, state, |_| LogIndex(0));
        let mut previous = recovery.iter_members().next().unwrap().get_log().get_last().id;
        for (index, &(key, ids)) in (1..).zip(batches) {
            let items =
                ids.map(|id| Transaction { client_id: ClientId::OPERATOR, id, payload: b"" });
            let hashes =
                key.map(|key| items.map(|item| IdHasher::new(&key).hash_transaction(item)));
            let records = (2 * index..).map(Position).zip(hashes.into_iter().flatten());
            let records = records.map(|(position, (key, payload_hash))| {
                (key, IdRecord::new(position, payload_hash, false))
            });
            store.insert_batch(lane, LogIndex(index), &Vec::from_iter(records))?;
            let entry =
                Entry::new(lane, Term(1), previous, Round(index), None, Batch::from_iter(items));
            previous = LogPoint::from(&entry).id;
            wal.append(WalRecord::Entry(entry));
        }
        let (commit_index, order_point, low_watermark, positions) = Default::default();
        let id_expiry =
            lanecast_protocol::IdExpiry { universal_horizon: expiry_horizon, ..Default::default() };
        let progress = Progress { commit_index, order_point, low_watermark, positions, id_expiry };
        let entry = Entry::new(lane, Term(1), previous, Round(9), Some(progress), Batch::default());
        wal.append(WalRecord::Entry(entry));
        wal.sync()?;
        drop(wal);
        verify_index_key(&config, node, &options, &directory, &mut store)
    }

    #[test]
    fn ids_that_were_purged_just_before_the_stop_are_no_key_mismatch() {
        let horizon = IdTime(1_704_067_200_000);
        let ids = [1, 2].map(|number| IdTime(horizon.0 - 1).build_uuid(number));
        let batches = [(None, [&ids[0][..], &ids[1][..]])];
        verify_batches(&batches, horizon).unwrap();
        let result = verify_batches(&batches, IdTime(0));
        assert!(matches!(result, Err(StorageError::IndexKeyMismatch(_))), "{result:?}");
    }

    #[test]
    fn batch_under_a_wrong_key_is_found_although_its_first_id_is_repeated() {
        verify_second_batch([0; 16]).unwrap();
        let result = verify_second_batch([1; 16]);
        assert!(matches!(result, Err(StorageError::IndexKeyMismatch(_))), "{result:?}");
    }
}
