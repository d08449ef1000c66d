//! The request and the reply with which a replica copies a peer's segment files, in the postcard format.

use std::io;

use lanecast_protocol::Position;
use lanecast_storage::disk::is_media_error;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, is_damage};
use crate::coverage::{FileState, SegmentName, StoredSegment};

const CHUNK_BYTES: u64 = 2 << 20;
/// An unreadable page of a damaged segment is sent as zeros.
const PAGE_BYTES: usize = 4096;

/// Asks for a chunk of the first confirmed segment that ends after `position`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    pub position: Position,
    pub offset: u64,
    /// Selects the damaged segments that have a footer, instead of the intact ones.
    pub is_damaged: bool,
}

/// A reply is `Some` of this header and the chunk. It is `None` if the peer is yet to store the requested
/// position, or to check, confirm or read the next segment, and empty if it has no such segment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChunkHeader {
    pub name: SegmentName,
    pub end_position: Position,
    pub file_bytes: u64,
}

pub(crate) fn build_reply(catalog: &Catalog, request: &[u8]) -> Vec<u8> {
    let Ok(ChunkRequest { position, offset, is_damaged }) = postcard::from_bytes(request) else {
        return Vec::new();
    };
    let mut is_pending = position >= catalog.get_open_position();
    let confirmed_end = catalog.get_confirmed_end();
    for segment in catalog.list_segments().iter().filter(|segment| {
        (segment.state == FileState::Damaged) == is_damaged && position < segment.end_position
    }) {
        if is_damaged && catalog.open_segment(segment.name).is_err_and(|error| is_damage(&error)) {
            continue;
        }
        // A later segment or an empty reply would state that this replica lacks these positions.
        if segment.state == FileState::Unchecked || segment.end_position > confirmed_end {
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
        catalog.verify_segment(name)?;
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
