//! The requests and the replies with which a replica copies a peer's segment files, in the postcard format.

use std::io;
use std::ops::Range;

use lanecast_protocol::Position;
use lanecast_storage::disk::is_media_error;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, is_damage};
use crate::coverage::{FileState, NameVariant, SegmentName, StoredSegment};

pub(crate) const CHUNK_BYTES: u64 = 2 << 20;
/// An unreadable page of a damaged segment is sent as zeros.
const PAGE_BYTES: usize = 4096;

#[derive(Serialize, Deserialize)]
pub(crate) enum TransferRequest {
    Chunk(ChunkRequest),
    /// Asks for at most [`CHUNK_BYTES`] of one file, which the sender verifies with its own footer. The reply is
    /// those bytes, or empty if they cannot be read.
    Bytes(SegmentName, NameVariant, Range<u64>),
}

/// Asks for a chunk of the first confirmed segment that ends after `position`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    pub position: Position,
    pub offset: u64,
    /// Selects the damaged segments that have a footer, instead of the intact ones.
    pub is_damaged: bool,
}

/// A reply is `Some` of this header and the chunk. It is `None` if the peer is yet to store or rebuild the requested
/// position, or to check, confirm or read the next segment, and empty if it has no such segment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkHeader {
    pub name: SegmentName,
    pub end_position: Position,
    pub file_bytes: u64,
}

/// With `has_base`, this replica may rebuild a gap that the sender cannot.
pub(crate) fn build_reply(catalog: &Catalog, request: &[u8], has_base: bool) -> Vec<u8> {
    match postcard::from_bytes(request) {
        Ok(TransferRequest::Chunk(request)) => build_chunk_reply(catalog, request, has_base),
        Ok(TransferRequest::Bytes(name, variant, range)) => {
            read_bytes(catalog, SegmentName { variant, ..name }, range).unwrap_or_default()
        }
        Err(_) => Vec::new(),
    }
}

/// Reads at most [`CHUNK_BYTES`] from the start of `range`.
pub(crate) fn read_bytes(
    catalog: &Catalog,
    name: SegmentName,
    range: Range<u64>,
) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; range.end.saturating_sub(range.start).min(CHUNK_BYTES) as usize];
    catalog.open_file(name)?.read_at(&mut bytes, range.start).map(|()| bytes)
}

fn build_chunk_reply(catalog: &Catalog, request: ChunkRequest, has_base: bool) -> Vec<u8> {
    let ChunkRequest { position, offset, is_damaged } = request;
    let replay_start = has_base.then(|| catalog.find_replayable_gap(position)).flatten();
    let mut is_pending = position >= catalog.get_open_position() || replay_start.is_some();
    let confirmed_end = catalog.get_confirmed_end();
    for segment in catalog.list_segments().iter().filter(|segment| {
        (segment.state == FileState::Damaged) == is_damaged && position < segment.end_position
    }) {
        if is_damaged && catalog.open_segment(segment.name).is_err_and(|error| is_damage(&error)) {
            continue;
        }
        // A later segment or an empty reply would state that this replica lacks these positions.
        if segment.state == FileState::Unchecked
            || segment.end_position > confirmed_end
            || replay_start.is_some_and(|start| start < segment.name.first_position)
        {
            is_pending = true;
            break;
        }
        match read_chunk(catalog, segment, offset) {
            Ok(reply) => return reply,
            Err(error) => {
                catalog.record_read_error(segment, &error);
                if !is_damage(&error) {
                    is_pending = true;
                    break;
                }
            }
        }
    }
    match is_pending {
        true => postcard::to_vec(&None::<ChunkHeader>).expect("a header is serializable"),
        false => Vec::new(),
    }
}

fn read_chunk(catalog: &Catalog, segment: &StoredSegment, offset: u64) -> io::Result<Vec<u8>> {
    let StoredSegment { name, end_position, file_bytes, state, .. } = *segment;
    if offset == 0 && state != FileState::Damaged {
        catalog.open_segment(name)?.verify_blocks()?;
    }
    let header = ChunkHeader { name, end_position, file_bytes };
    let mut reply = postcard::to_vec(&Some(header)).expect("a header is serializable");
    let header_bytes = reply.len();
    reply.resize(header_bytes + file_bytes.saturating_sub(offset).min(CHUNK_BYTES) as usize, 0);
    let (file, offset) = (catalog.open_file(name)?, offset.min(file_bytes));
    if state != FileState::Damaged {
        return file.read_at(&mut reply[header_bytes..], offset).map(|()| reply);
    }
    for (page, offset) in
        reply[header_bytes..].chunks_mut(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES))
    {
        match file.read_at(page, offset) {
            Err(error) if is_media_error(&error) => page.fill(0),
            outcome => outcome?,
        }
    }
    Ok(reply)
}
