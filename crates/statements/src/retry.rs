//! Repeats the changes to the directory that must precede all later tasks of the indexer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::page_queue::PageQueue;

const RETRY_INTERVAL_MIN: Duration = Duration::from_millis(10);
pub(crate) const RETRY_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// The workers have been stopped before an operation succeeded.
pub(crate) struct Stopped;

pub(crate) struct RetryLoop {
    pub is_stopped: Arc<AtomicBool>,
    pub page_queue: Arc<PageQueue>,
}

impl RetryLoop {
    /// Calls `operation` until it succeeds. Statement queries are refused from its first failure until then.
    pub fn run_operation(
        &self,
        mut operation: impl FnMut() -> io::Result<()>,
    ) -> Result<(), Stopped> {
        let mut interval = Duration::ZERO;
        while let Err(error) = operation() {
            let message = format!("cannot open the directory of the statements: {error}");
            tracing::error!("{message}");
            self.page_queue.set_failure(Some(message));
            if self.is_stopped.load(Ordering::Relaxed) {
                return Err(Stopped);
            }
            interval = (2 * interval).clamp(RETRY_INTERVAL_MIN, RETRY_INTERVAL_MAX);
            std::thread::park_timeout(interval);
        }
        if !interval.is_zero() {
            self.page_queue.set_failure(None);
        }
        Ok(())
    }
}
