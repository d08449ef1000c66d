//! Hashes and uploads the parts of a checkpoint on other threads, and keeps their order.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use lanecast_archive::{Archive, ArchiveError, PART_BYTES_MAX, Part, PartKind};
use tokio::task::JoinHandle;

const PENDING_PART_COUNT_MAX: usize = 32;

pub(super) struct PartWriter {
    number: u64,
    /// `None` if the parts are only hashed.
    archive: Option<Archive>,
    pending_parts: VecDeque<JoinHandle<Result<Part, ArchiveError>>>,
    parts: Vec<Part>,
}

impl PartWriter {
    pub fn new(number: u64, archive: Option<Archive>) -> PartWriter {
        PartWriter { number, archive, pending_parts: VecDeque::new(), parts: Vec::new() }
    }

    /// Adds `bytes` as parts of `kind`, or as none if they are empty.
    pub async fn write_bytes(&mut self, kind: PartKind, bytes: Vec<u8>) -> io::Result<()> {
        let mut rest = Bytes::from(bytes);
        while !rest.is_empty() {
            self.wait_for_parts(PENDING_PART_COUNT_MAX - 1).await?;
            let bytes = rest.split_to(rest.len().min(PART_BYTES_MAX));
            let (number, kind, archive) = (self.number, kind.clone(), self.archive.clone());
            self.pending_parts.push_back(tokio::spawn(async move {
                let part = Part::new(number, kind, &bytes);
                if let Some(archive) = archive {
                    archive.write_part(&part, bytes).await?;
                }
                Ok(part)
            }));
        }
        Ok(())
    }

    pub async fn finish_parts(mut self) -> io::Result<Vec<Part>> {
        self.wait_for_parts(0).await?;
        Ok(self.parts)
    }

    async fn wait_for_parts(&mut self, pending_count_max: usize) -> io::Result<()> {
        while self.pending_parts.len() > pending_count_max
            && let Some(task) = self.pending_parts.pop_front()
        {
            self.parts.push(task.await?.map_err(io::Error::other)?);
        }
        Ok(())
    }
}
