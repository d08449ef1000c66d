//! The request and the reply with which a replica copies a peer's segment files, in the postcard format.

use std::io;

use lanecast_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, is_damage};
use crate::coverage::{FileState, SegmentName, StoredSegment};

const CHUNK_BYTES: u64 = 2 << 20;

/// Asks for a chunk of the first confirmed segment that ends after `position`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    pub position: Position,
    pub offset: u64,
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
    let Ok(ChunkRequest { position, offset }) = postcard::from_bytes(request) else {
        return Vec::new();
    };
    let mut is_pending = position >= catalog.get_open_position();
    let confirmed_end = catalog.get_confirmed_end();
    for segment in catalog
        .list_segments()
        .iter()
        .filter(|segment| segment.state != FileState::Damaged && position < segment.end_position)
    {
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
    let StoredSegment { name, end_position, file_bytes, .. } = *segment;
    if offset == 0 {
        catalog.open_segment(name)?.verify_blocks()?;
    }
    let header = ChunkHeader { name, end_position, file_bytes };
    let mut reply = postcard::to_vec(&Some(header)).expect("a header is serializable");
    let header_bytes = reply.len();
    reply.resize(header_bytes + file_bytes.saturating_sub(offset).min(CHUNK_BYTES) as usize, 0);
    catalog.open_file(name)?.read_at(&mut reply[header_bytes..], offset.min(file_bytes))?;
    Ok(reply)
}
