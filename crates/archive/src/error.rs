//! The errors of the archive.

use std::ops::Range;

use lanecast_protocol::{ClusterId, Position};

/// The reason why an operation on the archive failed.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("cannot use the archive: {0}")]
    Setup(String),
    /// The message of `object_store` includes those of its sources.
    #[error("cannot access the archive: {0}")]
    Store(object_store::Error),
    /// A repetition would fail in the same way.
    #[error("cannot access the archive: {error}; {cause}")]
    Misconfigured { error: object_store::Error, cause: String },
    /// The segment, or a block that it lists, is missing or is not what the chain requires.
    #[error("{} is invalid: {cause}", crate::names::format_segment_name(*sequence))]
    InvalidSegment { sequence: u64, cause: String },
    /// The manifest, or a part that it lists, is missing or damaged.
    #[error("{} is invalid: {cause}", crate::names::format_manifest_name(*number))]
    InvalidCheckpoint { number: u64, cause: String },
    /// The object is intact.
    #[error("{name} has format_version={version} of a later release; use that release")]
    LaterFormat { name: String, version: u32 },
    /// A pruned or invalid segment or block holds the requested position, and none from `end` on.
    #[error("{cause}")]
    InvalidRange { end: Position, cause: Box<ArchiveError> },
    #[error("the archive ends at position={end}, and does not hold position={position}")]
    PositionNotArchived { position: Position, end: Position },
    #[error("the archive is pruned below position={start}, and does not hold position={position}")]
    PositionPruned { position: Position, start: Position },
    #[error("checkpoint={number} has no statements of positions {}..{}", positions.start, positions.end)]
    StatementsNotArchived { number: u64, positions: Range<Position> },
}

impl ArchiveError {
    pub(crate) fn new_invalid_segment(sequence: u64, cause: impl ToString) -> ArchiveError {
        ArchiveError::InvalidSegment { sequence, cause: cause.to_string() }
    }

    pub(crate) fn new_invalid_checkpoint(number: u64, cause: impl ToString) -> ArchiveError {
        ArchiveError::InvalidCheckpoint { number, cause: cause.to_string() }
    }

    /// Returns whether a segment or block is missing or invalid, which a pruned one seems to be too.
    pub(crate) fn is_damage(&self) -> bool {
        matches!(self, ArchiveError::InvalidSegment { .. } | ArchiveError::InvalidRange { .. })
    }

    /// Returns whether the store has answered, and an object is missing or damaged.
    pub fn is_invalid_object(&self) -> bool {
        self.is_damage() || matches!(self, ArchiveError::InvalidCheckpoint { .. })
    }

    /// Returns whether the store cannot be used, which says nothing about the positions that it holds.
    pub fn is_store_failure(&self) -> bool {
        use ArchiveError::{Misconfigured, Setup, Store};
        matches!(self, Setup(_) | Store(_) | Misconfigured { .. })
    }

    /// Returns whether a read has failed because its position is pruned.
    pub fn is_pruned(&self) -> bool {
        match self {
            ArchiveError::InvalidRange { cause, .. } => cause.is_pruned(),
            error => matches!(error, ArchiveError::PositionPruned { .. }),
        }
    }

    pub(crate) fn new_store_failure(
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> ArchiveError {
        object_store::Error::Generic { store: "archive", source: cause.into() }.into()
    }
}

impl From<object_store::Error> for ArchiveError {
    fn from(error: object_store::Error) -> ArchiveError {
        #[cfg(feature = "io")]
        if let Some(cause) = crate::store_failure::find_permanent_cause(&error) {
            return ArchiveError::Misconfigured { error, cause };
        }
        ArchiveError::Store(error)
    }
}

/// The reason why bytes are not the expected segment or block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error("the object is missing")]
    Missing,
    #[error("the object has byte_count={byte_count}; the limit is {bytes_max}")]
    TooLarge { byte_count: u64, bytes_max: u64 },
    #[error("the object's bytes do not match its hash")]
    HashMismatch,
    #[error("the object does not start with the magic {0:?}")]
    WrongMagic(&'static str),
    #[error("the object has format_version={0}; expected 1 to {expected}", expected = crate::codec::FORMAT_VERSION)]
    UnknownVersion(u32),
    #[error("the object belongs to cluster_id={actual}; expected {expected}")]
    ForeignCluster { actual: ClusterId, expected: ClusterId },
    #[error("the object ends before its last field")]
    Truncated,
    #[error("{0}")]
    InvalidField(String),
}

impl FormatError {
    /// Returns the error for the object `name`. `describe_damage` gives it, unless a later release has written that.
    pub(crate) fn classify_object(
        self,
        name: String,
        describe_damage: impl FnOnce(FormatError) -> ArchiveError,
    ) -> ArchiveError {
        match self {
            FormatError::UnknownVersion(version @ 1..) => {
                ArchiveError::LaterFormat { name, version }
            }
            cause => describe_damage(cause),
        }
    }
}

impl From<bytes::TryGetError> for FormatError {
    fn from(_: bytes::TryGetError) -> FormatError {
        FormatError::Truncated
    }
}
