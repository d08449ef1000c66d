//! Stores a value that may be lost, at intervals and on a thread of its own.

use std::io;
use std::sync::mpsc::{self, SyncSender};
use std::thread;
use std::time::Duration;

use lanecast_protocol::Timestamp;

/// The thread ends when this value is dropped.
pub(crate) struct PeriodicWriter<T> {
    sender: SyncSender<T>,
    interval: Duration,
    next_write: Timestamp,
}

impl<T: PartialEq + Send + 'static> PeriodicWriter<T> {
    /// `file_name` names the thread, and the file in the warning about a failure.
    pub fn spawn(
        file_name: &'static str,
        interval: Duration,
        write_value: impl Fn(&T) -> io::Result<()> + Send + 'static,
    ) -> io::Result<PeriodicWriter<T>> {
        let (sender, receiver) = mpsc::sync_channel::<T>(1);
        thread::Builder::new().name(file_name.to_owned()).spawn(move || {
            let (mut written, mut is_failing) = (None, false);
            for value in receiver {
                if written.as_ref() == Some(&value) {
                    continue;
                }
                match write_value(&value) {
                    Ok(()) => (written, is_failing) = (Some(value), false),
                    Err(_) if is_failing => {}
                    Err(error) => {
                        is_failing = true;
                        tracing::warn!(file_name, %error, "cannot write a file of the replica");
                    }
                }
            }
        })?;
        Ok(PeriodicWriter { sender, interval, next_write: Timestamp(0) })
    }

    /// Makes the next poll start a write.
    pub fn schedule_write(&mut self) {
        self.next_write = Timestamp(0);
    }

    /// Starts a write if one is due. Never blocks: while the disk is stalled, writes are skipped.
    pub fn poll_write(&mut self, now: Timestamp, build_value: impl FnOnce() -> T) {
        if now >= self.next_write {
            self.next_write = now + self.interval;
            let _ = self.sender.try_send(build_value());
        }
    }
}
