//! Fills a gap with the segments of the archive's checkpoints. They enter through the catalog, as a peer's do.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::mpsc::channel;
use std::time::Duration;

use lanecast_protocol::{BackfillRequest, CheckpointFiles, Position};

use crate::backfill::Backfill;
use crate::coverage::SegmentName;
use crate::format::build_error;

impl Backfill {
    /// Takes the newest segments first, so that the size limit ends the import.
    pub fn import_checkpoints(&self, gap: &Range<Position>) -> io::Result<()> {
        let mut end = gap.end;
        while let Some(rest) = (self.catalog.list_gaps().into_iter())
            .map(|other| other.start.max(gap.start)..other.end.min(end))
            .rfind(|rest| !rest.is_empty())
        {
            let ((reply, receiver), positions) = (channel(), rest.clone());
            self.requests.send(BackfillRequest::ReadCheckpointFiles { positions, reply }).ok();
            let CheckpointFiles { files, start } =
                match self.receive_reply(&receiver, Duration::MAX) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {
                        end = rest.start;
                        continue;
                    }
                    outcome => outcome??,
                };
            for (file_name, parts) in files {
                let name = SegmentName::parse(&file_name)
                    .ok_or_else(|| build_error("a checkpoint has an invalid name for a segment"))?;
                self.catalog.import_segment(name, &parts)?;
            }
            end = start;
        }
        Ok(())
    }
}
