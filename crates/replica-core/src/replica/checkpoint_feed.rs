//! Answers a request of the history index from the archive's checkpoints.

use std::io::{self, Cursor, ErrorKind};
use std::ops::Range;
use std::sync::mpsc::Sender;

use lanecast_archive::{CheckpointData, CheckpointQuery};
use lanecast_protocol::{CheckpointFiles, OpenSnapshot, Position};

use crate::archiver::{CheckpointOutcome, CheckpointReader};

enum Reply {
    Files(Sender<io::Result<CheckpointFiles>>),
    State(Sender<io::Result<OpenSnapshot>>),
}

pub(super) struct CheckpointFeed {
    pub reader: CheckpointReader,
    reply: Reply,
}

impl CheckpointFeed {
    pub fn request_files(
        positions: Range<Position>,
        reply: Sender<io::Result<CheckpointFiles>>,
    ) -> CheckpointFeed {
        let reader = CheckpointReader::new(CheckpointQuery::Statements(positions));
        CheckpointFeed { reader, reply: Reply::Files(reply) }
    }

    pub fn request_state(
        positions: Range<Position>,
        reply: Sender<io::Result<OpenSnapshot>>,
    ) -> CheckpointFeed {
        let reader = CheckpointReader::new(CheckpointQuery::StateForPositions(positions));
        CheckpointFeed { reader, reply: Reply::State(reply) }
    }

    /// An archive that cannot be read counts as a silent peer.
    pub fn send_reply(self, outcome: CheckpointOutcome) {
        match (self.reply, outcome.map_err(|cause| io::Error::new(ErrorKind::TimedOut, cause))) {
            (Reply::Files(reply), Err(error)) => _ = reply.send(Err(error)),
            (Reply::State(reply), Err(error)) => _ = reply.send(Err(error)),
            (Reply::Files(reply), Ok(Some(CheckpointData::Statements { files, start }))) => {
                _ = reply.send(Ok(CheckpointFiles { files, start }));
            }
            (Reply::State(reply), Ok(Some(CheckpointData::State { checkpoint, bytes, .. }))) => {
                let state = Box::new(Cursor::new(bytes));
                _ = reply.send(Ok((checkpoint.position, checkpoint.rule_version, state)));
            }
            (_, Ok(_)) => {}
        }
    }
}
