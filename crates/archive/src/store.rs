//! The operations on an archive.
//!
//! Invariants:
//! - A segment is written only after its blocks are durable, only if its number is unused, and only
//!   while they and its predecessor are in the store. Only a prune and a rollback delete or replace objects.
//! - A segment that [`Archive::read_head`] returns is durable.

use std::collections::BTreeSet;
use std::ops::Range;
#[cfg(feature = "io")]
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use lanecast_protocol::{ClusterId, Position};
#[cfg(feature = "io")]
use lanecast_storage::disk::DiskFile;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};

use crate::block::BLOCK_BYTES_MAX;
use crate::checkpoint_query::SummaryCache;
use crate::codec::{check_cluster, check_field};
#[cfg(feature = "io")]
use crate::location::{Location, create_directories, open_location};
use crate::names::{
    SEGMENT_TREE, format_segment_name, format_segment_names, list_segment_names, parse_segment_name,
};
use crate::segment::SEGMENT_BYTES_MAX;
#[cfg(feature = "io")]
use crate::transfer::UploadTimeout;
use crate::{
    ArchiveError, ArchivedBatch, BlockReference, FormatError, Segment, decode_block, encode_block,
};

/// The most consecutive invalid segments that a search reads one by one.
const SKIPPED_SEGMENT_COUNT_MAX: u64 = 16;
/// An empty object, with which a writer tests that the store refuses to overwrite.
#[cfg(feature = "io")]
const PROBE_NAME: &str = "conditional-write-probe";
/// The number of blocks whose presence is checked at once.
const BLOCK_CHECK_COUNT: usize = 64;

/// A handle to an archive. Clones share their connections.
#[derive(Clone, Debug)]
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    upload_store: Arc<dyn ObjectStore>,
    #[cfg(feature = "io")]
    upload_timeout: Arc<UploadTimeout>,
    #[cfg(feature = "io")]
    pub(crate) directory: Option<PathBuf>,
    #[cfg_attr(not(feature = "io"), expect(dead_code))]
    is_cache_bypassed: bool,
    is_retry_disabled: bool,
    pub(crate) summary_cache: Arc<SummaryCache>,
}

impl Archive {
    /// Opens a directory or `s3://BUCKET/PREFIX` for reading. `variables` are those of the
    /// environment, which configure S3.
    #[cfg(feature = "io")]
    pub fn open(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Archive, ArchiveError> {
        let Location { store, upload_store, directory } =
            open_location(url, variables.into_iter())?;
        Ok(Archive { upload_store, directory, ..Archive::from_store(store) })
    }

    /// Does what [`Archive::open`] does, creates a missing directory, and checks that the store has
    /// the conditional writes that keep two writers from forking the chain.
    #[cfg(feature = "io")]
    pub async fn open_for_writing(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Archive, ArchiveError> {
        create_directories(url)?;
        let archive = Archive::open(url, variables)?;
        for _ in 0..2 {
            if !archive.create_object(PROBE_NAME, Bytes::new()).await? {
                return Ok(archive);
            }
        }
        let message = "the store ignores If-None-Match: *, so two writers could fork the archive";
        Err(ArchiveError::Setup(message.to_owned()))
    }

    /// Returns an empty archive for simulations. Its operations complete at their first poll.
    pub fn new_in_memory() -> Archive {
        Archive::from_store(Arc::new(InMemory::new()))
    }

    /// Returns the archive in `store`, whose writes must be durable when they return.
    pub fn from_store(store: Arc<dyn ObjectStore>) -> Archive {
        Archive {
            upload_store: store.clone(),
            store,
            #[cfg(feature = "io")]
            upload_timeout: Arc::default(),
            #[cfg(feature = "io")]
            directory: None,
            is_cache_bypassed: false,
            is_retry_disabled: false,
            summary_cache: Arc::default(),
        }
    }

    /// Returns a handle whose reads of a directory reach the device, for a check that vouches for the stored copy.
    pub(crate) fn bypass_page_cache(&self) -> Archive {
        Archive { is_cache_bypassed: true, ..self.clone() }
    }

    /// Returns a handle for a caller that has other sources, and repeats its requests itself.
    pub(crate) fn disable_retries(&self) -> Archive {
        Archive { is_retry_disabled: true, ..self.clone() }
    }

    /// Returns whether a request that the network or the server fails is repeated for some minutes.
    pub(crate) fn is_retried(&self) -> bool {
        !self.is_directory() && !self.is_retry_disabled
    }

    pub(crate) fn is_directory(&self) -> bool {
        #[cfg(feature = "io")]
        return self.directory.is_some();
        #[cfg(not(feature = "io"))]
        false
    }

    /// Stores `batches` durably. They join the archive when a segment lists the block.
    pub async fn write_block(
        &self,
        cluster_id: ClusterId,
        batches: Vec<ArchivedBatch>,
    ) -> Result<BlockReference, ArchiveError> {
        let (reference, bytes) = encode_block(cluster_id, &batches);
        drop(batches);
        let names = reference.list_names();
        let Err(error) = self.upload_object(&names[0], bytes.clone()).await else {
            return Ok(reference);
        };
        // A directory that is full of names refuses this one, and may accept another.
        for name in names[1..].iter().filter(|_| self.is_directory()) {
            if self.upload_object(name, bytes.clone()).await.is_ok() {
                return Ok(reference);
            }
        }
        Err(error)
    }

    /// Stores `segment` unless its sequence number is taken. Returns the head, which has at least that
    /// number. The call can be repeated after a failure.
    pub async fn append_segment(
        &self,
        segment: Arc<Segment>,
    ) -> Result<Option<Arc<Segment>>, ArchiveError> {
        let (cluster_id, sequence) = (segment.cluster_id, segment.sequence);
        let previous = match sequence.checked_sub(1) {
            Some(sequence) => match self.read_segment(Some(cluster_id), sequence).await {
                Err(ArchiveError::InvalidSegment { .. })
                    if self.is_segment_pruned(sequence).await? =>
                {
                    return self.read_head(cluster_id, None).await;
                }
                result => Some(result?),
            },
            None => None,
        };
        (segment.check_link(previous.as_ref()))
            .map_err(|cause| ArchiveError::new_invalid_segment(sequence, cause))?;
        self.check_block_presence(&segment).await?;
        let names = list_segment_names(sequence);
        if self.find_name(&names[1..]).await?.is_none()
            && self.create_object(&names[0], segment.encode()).await?
        {
            self.sync_directories(&list_nested_names(names)).await?;
            // A prune may have freed the number since the predecessor was read.
            if self.is_segment_pruned(sequence).await? {
                return self.read_head(cluster_id, None).await;
            }
            return Ok(Some(segment));
        }
        let head = self.read_head(cluster_id, previous.as_ref()).await?;
        if head.as_ref().is_none_or(|head| head.sequence < sequence) {
            return Err(describe_conflict(&names[0]));
        }
        Ok(head)
    }

    /// A write to a directory that is briefly unmounted succeeds, but not in the archive.
    async fn check_block_presence(&self, segment: &Segment) -> Result<(), ArchiveError> {
        let find_block = async |reference: BlockReference| {
            self.find_name(&reference.list_names()).await?.ok_or_else(|| {
                let cause = format!("in {}, {}", reference.format_name(), FormatError::Missing);
                ArchiveError::new_invalid_segment(segment.sequence, cause)
            })
        };
        let checks = Vec::from_iter(segment.contents.blocks.iter().copied().map(find_block));
        let names: Vec<String> =
            stream::iter(checks).buffered(BLOCK_CHECK_COUNT).try_collect().await?;
        self.sync_directories(&list_nested_names(names)).await
    }

    /// Returns the last segment. Fails if the earlier head `known` is neither in the archive nor pruned.
    pub async fn read_head(
        &self,
        cluster_id: ClusterId,
        known: Option<&Segment>,
    ) -> Result<Option<Arc<Segment>>, ArchiveError> {
        match (self.read_head_after(cluster_id, known).await, known) {
            (Err(ArchiveError::InvalidSegment { .. }), Some(known))
                if self.is_segment_pruned(known.sequence).await? =>
            {
                self.read_head_after(cluster_id, None).await
            }
            (result, _) => result,
        }
    }

    async fn is_segment_pruned(&self, sequence: u64) -> Result<bool, ArchiveError> {
        Ok(self.read_archive_start().await?.is_some_and(|start| sequence < start.sequence))
    }

    async fn read_head_after(
        &self,
        cluster_id: ClusterId,
        known: Option<&Segment>,
    ) -> Result<Option<Arc<Segment>>, ArchiveError> {
        let segment_count = match known {
            Some(known) => self.probe_segment_count(known.sequence + 1).await?,
            None => self.count_segments().await?,
        };
        let Some(sequence) = segment_count.checked_sub(1) else { return Ok(None) };
        let head = self.read_segment(Some(cluster_id), sequence).await?;
        if let Some(known) = known.filter(|known| **known != head)
            && head.previous_hash != known.hash
            && self.read_segment(Some(cluster_id), known.sequence).await? != *known
        {
            let cause = "the object has changed since it was last read";
            return Err(ArchiveError::new_invalid_segment(known.sequence, cause));
        }
        if known != Some(&head) {
            self.sync_directories(&[format_segment_name(sequence)]).await?;
        }
        Ok(Some(Arc::new(head)))
    }

    /// Returns the segment that holds `position`. The search starts at `hint`, any segment through
    /// `head`, so a sequential reader needs about one request per segment.
    pub async fn find_segment(
        &self,
        position: Position,
        head: &Segment,
        hint: Arc<Segment>,
    ) -> Result<Arc<Segment>, ArchiveError> {
        match self.search_segment(0, position, head, hint.clone()).await {
            Err(error) if error.is_damage() => match self.read_archive_start().await? {
                Some(start) if position < start.position => {
                    Err(start.describe_pruned_position(position))
                }
                Some(start) => self.search_segment(start.sequence + 1, position, head, hint).await,
                None => Err(error),
            },
            result => result,
        }
    }

    /// Reads no segment before `first_sequence`.
    async fn search_segment(
        &self,
        first_sequence: u64,
        position: Position,
        head: &Segment,
        hint: Arc<Segment>,
    ) -> Result<Arc<Segment>, ArchiveError> {
        let (mut low, mut high, mut candidate) = (first_sequence, head.sequence + 1, hint);
        let (mut end, mut failure) = (head.get_end_position(), None);
        while candidate.find_block(position).is_none() {
            if position < candidate.first_position {
                (high, end) = (high.min(candidate.sequence), candidate.first_position);
            } else {
                low = low.max(candidate.sequence + 1);
            }
            if low >= high {
                return Err(match failure.filter(|_| position < end) {
                    Some(cause) => ArchiveError::InvalidRange { end, cause },
                    None => {
                        ArchiveError::PositionNotArchived { position, end: head.get_end_position() }
                    }
                });
            }
            let is_next =
                position == candidate.get_end_position() && !candidate.contents.blocks.is_empty();
            let sequence = if is_next { low } else { low.midpoint(high) };
            // An invalid segment must not hide the others, so the search uses the next valid one.
            let valid_segment =
                self.find_valid_segment(head.cluster_id, sequence..high, &mut failure).await?;
            if valid_segment.as_ref().is_none_or(|segment| position < segment.first_position) {
                high = sequence;
            }
            let Some(segment) = valid_segment else { continue };
            if segment.sequence == candidate.sequence + 1 {
                (segment.check_link(Some(&candidate)))
                    .map_err(|cause| ArchiveError::new_invalid_segment(sequence, cause))?;
            }
            candidate = Arc::new(segment);
        }
        Ok(candidate)
    }

    /// Returns the first valid segment of `sequences`, and sets `failure` if it skips one. It finds the end of a long
    /// run of invalid ones with a logarithmic number of requests.
    async fn find_valid_segment(
        &self,
        cluster_id: ClusterId,
        sequences: Range<u64>,
        failure: &mut Option<Box<ArchiveError>>,
    ) -> Result<Option<Segment>, ArchiveError> {
        let (Range { start: mut low, end: mut high }, mut found) = (sequences.clone(), None);
        while low < high {
            let step = (low - sequences.start).saturating_sub(SKIPPED_SEGMENT_COUNT_MAX);
            let sequence = (low + step).min(low.midpoint(high));
            match self.read_segment(Some(cluster_id), sequence).await {
                Err(error @ ArchiveError::InvalidSegment { .. }) => {
                    (low, *failure) = (sequence + 1, Some(Box::new(error)));
                }
                result => (high, found) = (sequence, Some(result?)),
            }
        }
        Ok(found)
    }

    /// Reads and checks one of the blocks of `segment`.
    pub async fn read_block(
        &self,
        segment: &Segment,
        reference: &BlockReference,
    ) -> Result<Vec<ArchivedBatch>, ArchiveError> {
        let name = reference.format_name();
        let object = self.read_first_object(&reference.list_names(), BLOCK_BYTES_MAX).await?;
        if object == Err(FormatError::Missing)
            && let Some(start) = self.read_archive_start().await?
            && reference.first_position < start.position
        {
            return Err(start.describe_pruned_position(reference.first_position));
        }
        object.and_then(|bytes| decode_block(segment.cluster_id, reference, bytes)).map_err(
            |cause| {
                cause.classify_object(name.clone(), |cause| {
                    ArchiveError::new_invalid_segment(
                        segment.sequence,
                        format!("in {name}, {cause}"),
                    )
                })
            },
        )
    }

    /// Reads and checks a segment, which must be of the cluster `cluster_id` if that is given.
    pub async fn read_segment(
        &self,
        cluster_id: Option<ClusterId>,
        sequence: u64,
    ) -> Result<Segment, ArchiveError> {
        let check_identity = |segment: Segment| {
            check_cluster(segment.cluster_id, cluster_id.unwrap_or(segment.cluster_id))?;
            check_field("sequence", segment.sequence, sequence).map(|()| segment)
        };
        (self.read_first_object(&list_segment_names(sequence), SEGMENT_BYTES_MAX).await?)
            .and_then(Segment::decode)
            .and_then(check_identity)
            .map_err(|cause| {
                cause.classify_object(format_segment_name(sequence), |cause| {
                    ArchiveError::new_invalid_segment(sequence, cause)
                })
            })
    }

    /// Returns the sequence number after the highest one in use, even if a lower one is missing.
    pub async fn count_segments(&self) -> Result<u64, ArchiveError> {
        let mut count = self.probe_segment_count(0).await?;
        if count == 0
            && let Some(start) = self.read_archive_start().await?
        {
            count = self.probe_segment_count(start.sequence).await?;
        }
        for (prefix, offset) in
            ["segments", SEGMENT_TREE].into_iter().zip(format_segment_names(count))
        {
            let mut objects = self.store.list_with_offset(Some(&prefix.into()), &offset.into());
            while let Some(object) = objects.try_next().await? {
                let sequence = parse_segment_name(object.location.as_ref());
                count = count.max(sequence.map_or(0, |sequence| sequence.saturating_add(1)));
            }
        }
        Ok(count)
    }

    /// Returns an unused sequence number, from `low` on, whose predecessor was in use. It takes a
    /// logarithmic number of requests.
    async fn probe_segment_count(&self, mut low: u64) -> Result<u64, ArchiveError> {
        let (start, mut high) = (low, low);
        while self.has_segment(high).await? {
            if high >= u64::MAX / 4 {
                let cause = format!("the store reports a segment with sequence={high}");
                return Err(ArchiveError::new_store_failure(cause));
            }
            low = high + 1;
            high = low + (high - start);
        }
        while low < high {
            let middle = low.midpoint(high);
            if self.has_segment(middle).await? {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }

    pub(crate) async fn has_segment(&self, sequence: u64) -> Result<bool, ArchiveError> {
        Ok(self.find_name(&list_segment_names(sequence)).await?.is_some())
    }

    pub(crate) async fn has_object(&self, name: &str) -> Result<bool, ArchiveError> {
        match self.store.head(&Path::from(name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Returns the first of `names` that exists.
    async fn find_name(&self, names: &[String]) -> Result<Option<String>, ArchiveError> {
        for name in names {
            if self.has_object(name).await? {
                return Ok(Some(name.clone()));
            }
        }
        Ok(None)
    }

    /// Reads the first of `names` that exists.
    async fn read_first_object(
        &self,
        names: &[String],
        bytes_max: u64,
    ) -> Result<Result<Bytes, FormatError>, ArchiveError> {
        for name in names {
            match self.read_object(name, bytes_max).await? {
                Err(FormatError::Missing) => {}
                result => return Ok(result),
            }
        }
        Ok(Err(FormatError::Missing))
    }

    /// The outer error is a failure of the store, and the inner one a defect of the archive.
    pub(crate) async fn read_object(
        &self,
        name: &str,
        bytes_max: u64,
    ) -> Result<Result<Bytes, FormatError>, ArchiveError> {
        let object = match self.store.get(&Path::from(name)).await {
            Err(object_store::Error::NotFound { .. }) => return Ok(Err(FormatError::Missing)),
            result => result?,
        };
        if object.meta.size > bytes_max {
            return Ok(Err(FormatError::TooLarge { byte_count: object.meta.size, bytes_max }));
        }
        #[cfg(feature = "io")]
        if let object_store::GetResultPayload::File(file, _) = &object.payload
            && self.is_cache_bypassed
        {
            let (file, byte_count) = (file.try_clone(), object.meta.size);
            run_blocking(move || file?.evict_range(0, byte_count)).await?;
        }
        Ok(Ok(object.bytes().await?))
    }

    pub(crate) async fn upload_object(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        let path = Path::from(name);
        let upload = self.upload_store.put(&path, bytes.into());
        #[cfg(feature = "io")]
        let upload = self.upload_timeout.run_upload(name, upload);
        upload.await?;
        Ok(())
    }

    /// Returns the paths of all objects below `tree`.
    pub(crate) async fn list_names(&self, tree: &str) -> Result<BTreeSet<String>, ArchiveError> {
        let objects = self.store.list(Some(&tree.into()));
        Ok(objects.map_ok(|object| object.location.into()).try_collect().await?)
    }

    /// A missing object is no error.
    pub(crate) async fn delete_object(&self, name: &str) -> Result<(), ArchiveError> {
        let delete = || async {
            match self.store.delete(&Path::from(name)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                result => Ok(result?),
            }
        };
        self.retry_request(delete).await
    }

    /// Removes the subdirectories that the deletion of `names` has emptied, if they precede that of `later_name`.
    /// No writer uses those any more.
    #[cfg_attr(not(feature = "io"), expect(unused_variables))]
    pub(crate) fn remove_empty_directories(
        &self,
        names: &BTreeSet<String>,
        later_name: Option<&String>,
    ) {
        #[cfg(feature = "io")]
        if let Some((root, later_name)) = self.directory.as_ref().zip(later_name) {
            let parents = names.iter().filter_map(|name| Some(name.rsplit_once('/')?.0));
            let parents = parents.filter(|parent| parent.contains('/') && *parent < &**later_name);
            for parent in BTreeSet::from_iter(parents) {
                // It fails if the directory has files.
                _ = std::fs::remove_dir(root.join(parent));
            }
        }
    }

    /// Returns false, and writes nothing, if `name` exists.
    pub(crate) async fn create_object(
        &self,
        name: &str,
        bytes: Bytes,
    ) -> Result<bool, ArchiveError> {
        match self.store.put_opts(&Path::from(name), bytes.into(), PutMode::Create.into()).await {
            // S3 also gives this answer to concurrent writes of which it stores none.
            Err(object_store::Error::AlreadyExists { .. }) => match self.has_object(name).await? {
                true => Ok(false),
                false => Err(describe_conflict(name)),
            },
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Syncs the directories that lead to the files `names`. A file or directory is visible once its
    /// writer has linked it, but durable only after a sync of its parent, which that writer may never reach.
    #[cfg_attr(not(feature = "io"), expect(unused_variables))]
    pub(crate) async fn sync_directories(&self, names: &[String]) -> Result<(), ArchiveError> {
        #[cfg(feature = "io")]
        if let Some(root) = self.directory.clone().filter(|_| !names.is_empty()) {
            let parents =
                names.iter().flat_map(|name| name.match_indices('/').map(|(end, _)| &name[..end]));
            let paths = BTreeSet::from_iter(parents.map(|parent| root.join(parent)));
            // The nested path of a segment that an earlier release wrote does not exist.
            let sync_path = |path: &PathBuf| match std::fs::File::open(path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
                result => result?.sync_all(),
            };
            run_blocking(move || paths.iter().try_for_each(sync_path)).await?;
        }
        Ok(())
    }
}

#[cfg(feature = "io")]
pub(crate) async fn run_blocking<T: Send + 'static>(
    task: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> Result<T, ArchiveError> {
    let result = tokio::task::spawn_blocking(task).await;
    result.unwrap_or_else(|error| Err(error.into())).map_err(ArchiveError::new_store_failure)
}

/// A writer syncs the parent of its own file, but not directories that another one has created.
fn list_nested_names(mut names: Vec<String>) -> Vec<String> {
    names.retain(|name| name.matches('/').count() > 1);
    names
}

fn describe_conflict(name: &str) -> ArchiveError {
    ArchiveError::new_store_failure(format!(
        "the store refuses to create {name}, but does not have it"
    ))
}
