//! The node's write-ahead log.
#![allow(unused)]

mod error;

pub use error::WalError;
use lanecast_protocol::{Entry, LaneId, LogIndex, WalRecord};

use crate::DataDirectory;

pub(crate) fn initialize_log(directory: &DataDirectory) -> Result<(), WalError> {
    Ok(())
}

pub struct Wal;

impl Wal {
    pub fn open(
        directory: &DataDirectory,
        on_record: &mut dyn FnMut(WalRecord),
    ) -> Result<(Wal, WalReader), WalError> {
        todo!()
    }
    pub fn append(&mut self, record: WalRecord) {
        todo!()
    }
    pub fn sync(&mut self) -> Result<(), WalError> {
        todo!()
    }
}

#[derive(Clone)]
pub struct WalReader;

impl WalReader {
    pub fn read_entries(
        &self,
        lane: LaneId,
        first: LogIndex,
        last: LogIndex,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, WalError> {
        todo!()
    }
}
