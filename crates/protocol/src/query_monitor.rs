//! Connects a replica to the thread that answers one of its deferred queries.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

/// The replica's side. Dropping it abandons the query.
#[derive(Default)]
pub struct QueryMonitor {
    has_progress: Arc<AtomicBool>,
}

/// The side of the thread that answers. The default one has no monitor, and is never abandoned.
#[derive(Clone, Default)]
pub struct QueryReporter {
    has_progress: Option<Weak<AtomicBool>>,
}

impl QueryMonitor {
    pub fn create_reporter(&self) -> QueryReporter {
        QueryReporter { has_progress: Some(Arc::downgrade(&self.has_progress)) }
    }

    /// Returns whether progress has been reported since the last call.
    pub fn take_progress(&self) -> bool {
        self.has_progress.swap(false, Ordering::Relaxed)
    }
}

impl QueryReporter {
    /// Restarts the timeouts of the replica and of its client.
    pub fn report_progress(&self) {
        if let Some(has_progress) = self.has_progress.as_ref().and_then(Weak::upgrade) {
            has_progress.store(true, Ordering::Relaxed);
        }
    }

    /// Returns whether nobody waits for the answer any longer.
    pub fn is_abandoned(&self) -> bool {
        self.has_progress.as_ref().is_some_and(|has_progress| has_progress.strong_count() == 0)
    }
}
