//! The paths of objects within the archive.
//!
//! A directory holds a limited number of names, such as about 6 million on ext4. An object whose
//! sequence number or first position is below `FLAT_NUMBER_END` is directly in `segments/` or
//! `blocks/`, and any other in a subdirectory. Earlier releases wrote only flat names, so a reader
//! tries each name of an object, in the order in which a writer does.

use lanecast_protocol::Position;

use crate::{BlockReference, Part};

/// It is also the count of numbers that share a subdirectory.
const FLAT_NUMBER_END: u64 = 1_000_000;
/// A `blocks/` that an earlier release has filled refuses some new names, also those of subdirectories.
const BLOCK_TREE_COUNT: u8 = 8;
/// Its paths sort before all flat names.
pub(crate) const SEGMENT_TREE: &str = "segments/0";
pub(crate) const DISCARDED_TREE: &str = "discarded";
pub(crate) const MANIFEST_TREE: &str = "checkpoints/manifests";
pub(crate) const PART_TREE: &str = "checkpoints/parts";
pub(crate) const START_TREE: &str = "checkpoints/start";
pub(crate) const STATEMENT_REVISION_TREE: &str = "checkpoints/statement-revisions";

fn format_nested_name(tree: &str, number: u64, file_name: &str) -> String {
    let digits = format!("{number:020}");
    format!("{tree}/{}/{}/{}/{file_name}", &digits[..6], &digits[6..10], &digits[10..14])
}

/// Returns the flat and the nested path of a segment.
pub(crate) fn format_segment_names(sequence: u64) -> [String; 2] {
    let file_name = format!("{sequence:020}");
    [format!("segments/{file_name}"), format_nested_name(SEGMENT_TREE, sequence, &file_name)]
}

/// Returns the paths that a segment can have. A writer uses the first.
pub(crate) fn list_segment_names(sequence: u64) -> Vec<String> {
    let [flat, nested] = format_segment_names(sequence);
    if sequence < FLAT_NUMBER_END { vec![flat] } else { vec![nested, flat] }
}

pub(crate) fn format_segment_name(sequence: u64) -> String {
    list_segment_names(sequence).remove(0)
}

/// Returns the sequence number of the segment that can have the path `name`.
pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    let sequence = name.rsplit('/').next()?.parse().ok()?;
    list_segment_names(sequence).iter().any(|candidate| candidate == name).then_some(sequence)
}

/// Returns the path at which a rollback keeps the segment `bytes`.
pub(crate) fn format_discarded_name(sequence: u64, bytes: &[u8]) -> String {
    format!(
        "{DISCARDED_TREE}/{sequence:020}-{}",
        hex::encode(&blake3::hash(bytes).as_bytes()[..16])
    )
}

pub(crate) fn parse_discarded_sequence(name: &str) -> Option<u64> {
    parse_leading_number(name)
}

/// Returns the first position of the block at `name`.
pub(crate) fn parse_block_position(name: &str) -> Option<Position> {
    parse_leading_number(name).map(Position)
}

fn parse_leading_number(name: &str) -> Option<u64> {
    name.rsplit('/').next()?.split_once('-')?.0.parse().ok()
}

pub(crate) fn format_manifest_name(number: u64) -> String {
    format!("{MANIFEST_TREE}/{number:020}")
}

/// Returns the number of the checkpoint for which the part at `name` was written.
pub(crate) fn parse_part_number(name: &str) -> Option<u64> {
    name.rsplit('/').nth(1)?.parse().ok()
}

impl Part {
    /// Returns the part's path within the archive.
    pub fn format_name(&self) -> String {
        format!("{PART_TREE}/{:020}/{}", self.number, hex::encode(&self.hash[..16]))
    }
}

impl BlockReference {
    /// Returns the block's usual path within the archive.
    pub fn format_name(&self) -> String {
        self.list_names().remove(0)
    }

    /// Returns the paths that the block can have. A writer uses the first that the store accepts.
    pub(crate) fn list_names(&self) -> Vec<String> {
        let position = self.first_position.0;
        let file_name = format!("{position:020}-{}", hex::encode(&self.hash[..16]));
        let format_name =
            |tree| format_nested_name(&format!("blocks/{tree}"), position, &file_name);
        let mut names = Vec::from_iter((0..BLOCK_TREE_COUNT).map(format_name));
        names.insert(usize::from(position >= FLAT_NUMBER_END), format!("blocks/{file_name}"));
        names
    }
}
