//! The file `missing`, which tells a restarted replica for which gaps all peers have answered.
//! `docs/storage.md` has its layout.

use std::ops::Range;

use lanecast_protocol::Position;
use serde::{Deserialize, Serialize};

use crate::metadata_file::MetadataFile;

/// Further gaps wait for all peers again after a restart.
pub(crate) const MISSING_RANGE_COUNT_MAX: usize = 1024;

#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MissingRanges {
    pub epoch: u64,
    /// The gaps that every source has lacked in `epoch`, in ascending order.
    pub gaps: Vec<Range<Position>>,
}

impl MetadataFile for MissingRanges {
    const FILE_NAME: &str = "missing";
    const MAGIC: [u8; 8] = *b"LCSTMISS";
    const FORMAT_VERSION: u32 = 1;
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::ClusterId;

    use super::*;

    #[test]
    fn version_1_has_the_documented_layout() {
        let gaps = vec![Position(0)..Position(5), Position(7)..Position(300)];
        let bytes = MissingRanges { epoch: 9, gaps }.encode_file(ClusterId([3; 16]));
        let expected =
            [&b"LCSTMISS\x01\x20"[..], &b"03".repeat(16), &[9, 2, 0, 5, 7, 0xac, 2]].concat();
        assert_eq!(bytes[..bytes.len() - 8], expected);
        let fixture = include_bytes!(
            "../../lanecast/tests/restored-files/cluster/nodes/replica-east-1/data/replica/statements/missing"
        );
        assert_eq!(bytes, fixture);
    }
}
