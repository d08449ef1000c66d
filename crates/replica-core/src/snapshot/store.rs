//! The files of a replica's snapshots and its result log, and the work on them that may block.
//!
//! A snapshot exists once its manifest does. The manifest is written last, after the state file and
//! the result log are synced, so a crash leaves each snapshot whole or absent. A state file without
//! a manifest is the start of a snapshot, which a download may continue.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lanecast_protocol::{
    ClusterConfig, ClusterId, NodeId, Round, SnapshotManifest, SnapshotMessage, StateSample,
};
use lanecast_storage::disk::{
    Disk, DiskFile, OpenMode, read_file, refuse_later_format, write_file_atomically,
};

use super::SnapshotOptions;
use super::format::{
    MANIFEST_FILE_BYTES_MAX, StateReader, StoredSnapshot, count_chunks, decode_manifest_file,
    encode_manifest_file, locate_chunk, read_chunk,
};
use super::read_back::ReadBackOutcome;
use crate::result_log::{BLOCK_BYTES, is_valid_block, read_valid_block};
use crate::sample_file::SampleFile;
use crate::standing::{Standing, StandingFile};

const MANIFEST: &str = "manifest";
const STATE: &str = "state";
/// The extensions of the files that a snapshot may have, in the order of their removal.
const EXTENSIONS: [&str; 3] = [MANIFEST, "tmp", STATE];

/// Work for [`SnapshotStore::execute_task`]. Tasks must run in the order of their creation.
#[derive(Debug)]
pub enum DiskTask {
    /// Starts an empty state file.
    CreateState(Round),
    /// Opens a state file for a download, and finds how much of it is there already.
    ResumeState(Box<SnapshotManifest>),
    WriteChunk {
        round: Round,
        offset: u64,
        bytes: Bytes,
    },
    /// Stores the samples of the snapshot's ancestors, and then its manifest.
    Commit(Box<StoredSnapshot>, Vec<StateSample>),
    ReadChunk {
        peer: NodeId,
        round: Round,
        index: u64,
        range: Range<u64>,
    },
    /// Deletes the snapshots of all other rounds.
    Retain(Vec<Round>),
    /// Renames the snapshots after this round, so that they are neither used nor deleted.
    RejectAfter(Round),
    /// No later snapshot is committed before this is durable.
    StoreStanding(Standing),
    ReadResults {
        peer: NodeId,
        blocks: Range<u64>,
    },
    /// Stores the valid blocks in `bytes` from `blocks.start`, and finds the others of `blocks` that the
    /// file holds.
    FillResults {
        blocks: Range<u64>,
        bytes: Bytes,
    },
    /// Verifies these blocks of the result log on the device.
    ScrubResults(Range<u64>),
    /// Syncs the result log, and verifies `blocks` of it and `chunks` of a snapshot on the device.
    ReadBack {
        manifest: Box<SnapshotManifest>,
        chunks: Range<u64>,
        blocks: Range<u64>,
    },
}

/// The outcome of a [`DiskTask`].
pub enum DiskCompletion {
    /// The file starts with `chunk_count` valid chunks.
    Resumed {
        round: Round,
        file: Arc<dyn DiskFile>,
        chunk_count: u64,
        checksum_sum: u64,
    },
    ChunkWritten(Round),
    Committed(Box<StoredSnapshot>),
    /// The snapshot cannot be written, and its later tasks fail too.
    WriteFailed(Round, io::Error),
    /// What `ReadChunk` or `ReadResults` has read for `peer`, and the block of the result log at which
    /// damage has ended the read.
    Read {
        peer: NodeId,
        message: SnapshotMessage,
        damaged_block: Option<u64>,
    },
    ReadFailed(Round, io::Error),
    /// The result log holds these blocks.
    ResultsFilled(Vec<Range<u64>>),
    ReadBack(ReadBackOutcome),
    /// The result log cannot be relied on, so the replica must stop.
    ResultLogFailed(io::Error),
}

fn build_path(directory: &Path, round: Round, extension: &str) -> PathBuf {
    directory.join(format!("{:020}.{extension}", round.0))
}

/// Returns the rounds of the files with `extension`, ascending.
fn list_files(disk: &dyn Disk, directory: &Path, extension: &str) -> io::Result<Vec<Round>> {
    let parse_name =
        |name: &String| name.strip_suffix(extension)?.strip_suffix('.')?.parse().ok().map(Round);
    let mut rounds = Vec::from_iter(disk.list_directory(directory)?.iter().filter_map(parse_name));
    rounds.sort();
    Ok(rounds)
}

/// Opens the state files for a replay, on another thread than that of the store.
pub(crate) struct StateFiles {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
}

impl StateFiles {
    pub fn open_file(&self, round: Round) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(&build_path(&self.directory, round, STATE), OpenMode::Read)
    }

    pub fn open_reader(&self, manifest: &SnapshotManifest) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(StateReader::new(self.open_file(manifest.get_round())?, manifest)))
    }

    /// Durably deletes the snapshots after `last`, newest first. Their state files remain for [`DiskTask::Retain`].
    /// Requires that no task writes a snapshot.
    pub fn remove_manifests_after(&self, last: Round) -> io::Result<()> {
        let rounds = list_files(&*self.disk, &self.directory, MANIFEST)?;
        for round in rounds.into_iter().rev().take_while(|&round| round > last) {
            match self.disk.remove_file(&build_path(&self.directory, round, MANIFEST)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        self.disk.sync_directory(&self.directory)
    }
}

/// The directory of one replica.
pub struct SnapshotStore {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    cluster_id: ClusterId,
    lane_count: usize,
    pub(crate) options: SnapshotOptions,
    pub(crate) result_file: Arc<dyn DiskFile>,
    pub(crate) standing_file: StandingFile,
    pub(crate) sample_file: SampleFile,
    /// The state files that are being written, and have had no error.
    open_files: BTreeMap<Round, Arc<dyn DiskFile>>,
}

impl SnapshotStore {
    /// Opens `results` and `snapshots/` in `replica_directory`, and creates what is missing. Fails if a later release has
    /// written one of its files.
    pub fn open(
        disk: Arc<dyn Disk>,
        replica_directory: &Path,
        config: &ClusterConfig,
        options: SnapshotOptions,
    ) -> io::Result<SnapshotStore> {
        let directory = replica_directory.join("snapshots");
        disk.create_directory(&directory)?;
        let result_file =
            open_or_create_file(&*disk, &replica_directory.join("results"), OpenMode::Update)?;
        disk.sync_directory(replica_directory)?;
        // A process may have been killed between the rename of a manifest and its sync.
        disk.sync_directory(&directory)?;
        let store = SnapshotStore {
            standing_file: StandingFile::new(disk.clone(), replica_directory, config.cluster_id),
            sample_file: SampleFile::new(disk.clone(), replica_directory, config.cluster_id),
            disk,
            directory,
            cluster_id: config.cluster_id,
            lane_count: config.lanes.len(),
            options,
            result_file: result_file.into(),
            open_files: BTreeMap::new(),
        };
        store.standing_file.check_version()?;
        store.sample_file.check_version()?;
        for round in store.list_files(MANIFEST)? {
            refuse_later_format(&store.build_path(round, MANIFEST), store.read_manifest(round))?;
        }
        Ok(store)
    }

    /// Executes `task`, and returns the completion for [`crate::Replica::handle_completion`].
    pub fn execute_task(&mut self, task: DiskTask) -> Option<DiskCompletion> {
        match task {
            DiskTask::CreateState(round) => self
                .run_write(round, |store| store.open_state(round, OpenMode::Create).map(|_| None)),
            DiskTask::ResumeState(manifest) => self
                .run_write(manifest.get_round(), |store| store.resume_state(&manifest).map(Some)),
            DiskTask::WriteChunk { round, offset, bytes } => self.run_write(round, |store| {
                let file = store.get_open_file(round)?;
                file.write_at(&bytes, offset)?;
                // The final sync then has little to write, and delays no other file's sync.
                file.start_writeback(offset, bytes.len() as u64)?;
                Ok(Some(DiskCompletion::ChunkWritten(round)))
            }),
            DiskTask::Commit(snapshot, samples) => match self.result_file.sync() {
                Ok(()) => self.run_write(snapshot.manifest.get_round(), |store| {
                    store.sample_file.store_samples(&samples)?;
                    store.commit_snapshot(&snapshot)?;
                    Ok(Some(DiskCompletion::Committed(snapshot)))
                }),
                Err(error) => Some(DiskCompletion::ResultLogFailed(error)),
            },
            DiskTask::ReadChunk { peer, round, index, range } => {
                let file = self.open_committed_state(round);
                Some(match file.and_then(|file| read_chunk(&*file, round, index, range)) {
                    Ok((bytes, _)) => {
                        let message = SnapshotMessage::Chunk { round, index, bytes };
                        DiskCompletion::Read { peer, message, damaged_block: None }
                    }
                    Err(error) => DiskCompletion::ReadFailed(round, error),
                })
            }
            DiskTask::Retain(rounds) => report_cleanup(self.retain_snapshots(&rounds)),
            DiskTask::RejectAfter(last) => {
                report_cleanup(self.reject_snapshots(|round| round > last))
            }
            DiskTask::StoreStanding(standing) => {
                self.standing_file.store_standing(standing);
                None
            }
            DiskTask::ReadResults { peer, blocks } => Some(
                self.read_results(peer, blocks).unwrap_or_else(DiskCompletion::ResultLogFailed),
            ),
            DiskTask::FillResults { blocks, bytes } => Some(
                self.fill_results(blocks, &bytes).unwrap_or_else(DiskCompletion::ResultLogFailed),
            ),
            DiskTask::ScrubResults(blocks) => Some(match self.list_damaged_blocks(blocks) {
                Ok(blocks) => DiskCompletion::ReadBack(ReadBackOutcome::Scrub(blocks)),
                Err(error) => DiskCompletion::ResultLogFailed(error),
            }),
            DiskTask::ReadBack { manifest, chunks, blocks } => Some(
                self.read_back(&manifest, chunks, blocks)
                    .unwrap_or_else(DiskCompletion::ResultLogFailed),
            ),
        }
    }

    pub(crate) fn share_state_files(&self) -> StateFiles {
        StateFiles { disk: self.disk.clone(), directory: self.directory.clone() }
    }

    /// Returns the rounds that have a manifest, and those that have a state file, both ascending.
    pub(crate) fn list_rounds(&self) -> io::Result<(Vec<Round>, Vec<Round>)> {
        Ok((self.list_files(MANIFEST)?, self.list_files(STATE)?))
    }

    pub(crate) fn read_manifest(&self, round: Round) -> io::Result<StoredSnapshot> {
        let path = self.build_path(round, MANIFEST);
        let bytes = read_file(&*self.disk, &path, MANIFEST_FILE_BYTES_MAX)?;
        let snapshot = decode_manifest_file(self.cluster_id, self.lane_count, &bytes)?;
        match snapshot.manifest.get_round() {
            actual if actual == round => Ok(snapshot),
            actual => Err(io::Error::other(format!("the manifest has round={actual}"))),
        }
    }

    pub(crate) fn open_committed_state(&self, round: Round) -> io::Result<Box<dyn DiskFile>> {
        self.disk.open_file(&self.build_path(round, STATE), OpenMode::Read)
    }

    /// Appends `.rejected` to the names of the snapshots whose round `is_rejected`.
    pub(crate) fn reject_snapshots(&self, is_rejected: impl Fn(Round) -> bool) -> io::Result<()> {
        for extension in [MANIFEST, STATE] {
            for round in self.list_files(extension)?.into_iter().filter(|&round| is_rejected(round))
            {
                let path = self.build_path(round, extension);
                self.disk.rename_file(&path, &path.with_added_extension("rejected"))?;
            }
        }
        self.disk.sync_directory(&self.directory)
    }

    fn build_path(&self, round: Round, extension: &str) -> PathBuf {
        build_path(&self.directory, round, extension)
    }

    fn list_files(&self, extension: &str) -> io::Result<Vec<Round>> {
        list_files(&*self.disk, &self.directory, extension)
    }

    fn run_write(
        &mut self,
        round: Round,
        write: impl FnOnce(&mut SnapshotStore) -> io::Result<Option<DiskCompletion>>,
    ) -> Option<DiskCompletion> {
        write(self).unwrap_or_else(|error| {
            self.open_files.remove(&round);
            Some(DiskCompletion::WriteFailed(round, error))
        })
    }

    fn open_state(&mut self, round: Round, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        let file =
            Arc::from(open_or_create_file(&*self.disk, &self.build_path(round, STATE), mode)?);
        self.open_files.insert(round, Arc::clone(&file));
        Ok(file)
    }

    fn get_open_file(&self, round: Round) -> io::Result<&Arc<dyn DiskFile>> {
        self.open_files.get(&round).ok_or_else(|| io::Error::other("an earlier write has failed"))
    }

    fn resume_state(&mut self, manifest: &SnapshotManifest) -> io::Result<DiskCompletion> {
        let round = manifest.get_round();
        let file = self.open_state(round, OpenMode::Update)?;
        let (mut chunk_count, mut checksum_sum, mut length) = (0, 0u64, 0);
        while chunk_count < count_chunks(manifest) {
            let range = locate_chunk(manifest, chunk_count);
            let Ok((chunk, checksum)) = read_chunk(&*file, round, chunk_count, range) else {
                break;
            };
            // After a failed sync, cached pages may be clean without being on the device.
            file.write_at(&chunk, length)?;
            file.start_writeback(length, chunk.len() as u64)?;
            (chunk_count, length) = (chunk_count + 1, length + chunk.len() as u64);
            checksum_sum = checksum_sum.wrapping_add(checksum);
        }
        file.set_length(length)?;
        Ok(DiskCompletion::Resumed { round, file, chunk_count, checksum_sum })
    }

    fn commit_snapshot(&mut self, snapshot: &StoredSnapshot) -> io::Result<()> {
        let round = snapshot.manifest.get_round();
        self.standing_file.flush_standing()?;
        self.get_open_file(round)?.sync()?;
        self.open_files.remove(&round);
        self.disk.sync_directory(&self.directory)?;
        let bytes = encode_manifest_file(self.cluster_id, snapshot);
        write_file_atomically(&*self.disk, &self.build_path(round, MANIFEST), &bytes)
    }

    pub(super) fn retain_snapshots(&mut self, rounds: &[Round]) -> io::Result<()> {
        self.open_files.retain(|round, _| rounds.contains(round));
        for extension in EXTENSIONS {
            for round in
                self.list_files(extension)?.into_iter().filter(|round| !rounds.contains(round))
            {
                match self.disk.remove_file(&self.build_path(round, extension)) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    fn read_results(&self, peer: NodeId, blocks: Range<u64>) -> io::Result<DiskCompletion> {
        let (first_block, mut bytes) = (blocks.start, Vec::new());
        let mut damaged_block = None;
        for index in blocks {
            let Some(block) = read_valid_block(&*self.result_file, index)? else {
                damaged_block = Some(index);
                break;
            };
            bytes.extend_from_slice(&block);
        }
        let message =
            SnapshotMessage::ResultBlocks { first_block, bytes: bytes.into(), is_final: false };
        Ok(DiskCompletion::Read { peer, message, damaged_block })
    }

    fn read_back(
        &self,
        manifest: &SnapshotManifest,
        mut chunks: Range<u64>,
        blocks: Range<u64>,
    ) -> io::Result<DiskCompletion> {
        if !blocks.is_empty() {
            // A block that was repaired after the snapshot is not durable yet.
            self.result_file.sync()?;
        }
        let damaged_blocks = self.list_damaged_blocks(blocks)?;
        let round = manifest.get_round();
        let state = self.open_committed_state(round).and_then(|file| {
            if !chunks.is_empty() {
                let start = locate_chunk(manifest, chunks.start).start;
                file.evict_range(start, locate_chunk(manifest, chunks.end - 1).end - start)?;
            }
            chunks.try_for_each(|index| {
                read_chunk(&*file, round, index, locate_chunk(manifest, index)).map(drop)
            })
        });
        Ok(DiskCompletion::ReadBack(ReadBackOutcome::Candidate { state, damaged_blocks }))
    }

    fn evict_result_blocks(&self, blocks: &Range<u64>) -> io::Result<()> {
        let [offset, end] = [blocks.start, blocks.end].map(|index| index * BLOCK_BYTES as u64);
        self.result_file.evict_range(offset, end.saturating_sub(offset))
    }

    fn list_damaged_blocks(&self, blocks: Range<u64>) -> io::Result<Vec<u64>> {
        self.evict_result_blocks(&blocks)?;
        let mut damaged_blocks = Vec::new();
        for index in blocks {
            damaged_blocks
                .extend(read_valid_block(&*self.result_file, index)?.is_none().then_some(index));
        }
        Ok(damaged_blocks)
    }

    fn fill_results(&self, blocks: Range<u64>, bytes: &[u8]) -> io::Result<DiskCompletion> {
        let received = bytes.as_chunks().0.iter().zip(blocks.clone());
        let valid_count =
            received.take_while(|&(block, index)| is_valid_block(block, index)).count();
        if valid_count > 0 {
            let (offset, length) = (blocks.start * BLOCK_BYTES as u64, valid_count * BLOCK_BYTES);
            self.result_file.write_at(&bytes[..length], offset)?;
            self.result_file.start_writeback(offset, length as u64)?;
        }
        let mut filled = Vec::<Range<u64>>::new();
        for index in blocks.clone() {
            if index < blocks.start + valid_count as u64
                || read_valid_block(&*self.result_file, index)?.is_some()
            {
                let start =
                    filled.pop_if(|last| last.end == index).map_or(index, |last| last.start);
                filled.push(start..index + 1);
            }
        }
        Ok(DiskCompletion::ResultsFilled(filled))
    }
}

fn open_or_create_file(
    disk: &dyn Disk,
    path: &Path,
    mode: OpenMode,
) -> io::Result<Box<dyn DiskFile>> {
    match disk.open_file(path, mode) {
        Err(error) if error.kind() == ErrorKind::NotFound => disk.open_file(path, OpenMode::Create),
        result => result,
    }
}

fn report_cleanup(result: io::Result<()>) -> Option<DiskCompletion> {
    if let Err(error) = result {
        tracing::warn!(%error, "cannot remove or rename old snapshots");
    }
    None
}
