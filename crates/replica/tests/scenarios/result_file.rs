//! A result file that outlives its replica, and can crash it in the middle of a write.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use lanecast_replica::ResultStorage;

#[derive(Default)]
pub struct FileState {
    bytes: Vec<u8>,
    pub write_count: usize,
    /// The index of the write that crashes, and how many halves of its bytes are stored.
    pub crash: Option<(usize, usize)>,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct ResultFile(Arc<Mutex<FileState>>);

impl ResultFile {
    /// The error of the write that crashes.
    pub const CRASH: io::ErrorKind = io::ErrorKind::Interrupted;

    pub fn lock_state(&self) -> MutexGuard<'_, FileState> {
        self.0.lock().unwrap()
    }
}

impl ResultStorage for ResultFile {
    fn append_bytes(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.lock_state();
        let crash = state.crash.take_if(|crash| crash.0 == state.write_count);
        state.write_count += 1;
        let byte_count = bytes.len() * crash.map_or(2, |crash| crash.1) / 2;
        state.bytes.append_bytes(offset, &bytes[..byte_count])?;
        crash.map_or(Ok(()), |_| Err(ResultFile::CRASH.into()))
    }

    fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.lock_state().bytes.read_bytes(offset, buffer)
    }
}
