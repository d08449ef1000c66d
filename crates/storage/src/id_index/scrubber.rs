//! Verifies the pages of all runs, a few at a time. Lookups of new IDs read no record page, so damage
//! could otherwise accumulate on every member of a lane, until none could donate its trimmed IDs.

use std::time::{Duration, Instant};

use lanecast_protocol::Timestamp;

use super::catalog::Catalog;
use super::error::Result;
use super::run::Run;

/// With [`STEP_INTERVAL`], 4 MiB/s.
const STEP_PAGE_COUNT: u64 = 128;
const STEP_INTERVAL: Duration = Duration::from_millis(125);
const START_DELAY: Duration = Duration::from_secs(2);
const PASS_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct Scrubber {
    pub due_time: Timestamp,
    /// The file number and the index of the first page that this pass has not verified.
    next_page: (u64, u64),
}

impl Scrubber {
    pub fn new(now: Timestamp) -> Scrubber {
        Scrubber { due_time: now + START_DELAY, next_page: (0, 0) }
    }

    /// Verifies at most [`STEP_PAGE_COUNT`] pages. A pass takes the oldest files first.
    pub fn verify_next_pages(&mut self, catalog: &Catalog, now: Timestamp) -> Result<()> {
        let get_end = |run: &&Run| (run.descriptor.file_number, run.descriptor.end_page_index);
        let runs = catalog.iterate_runs().map(|(_, run)| run);
        let Some(run) = runs.filter(|run| get_end(run) > self.next_page).min_by_key(get_end) else {
            *self = Scrubber { due_time: now + PASS_INTERVAL, next_page: (0, 0) };
            return Ok(());
        };
        let (file_number, first_index) =
            self.next_page.max((run.descriptor.file_number, run.descriptor.first_page_index));
        let end_index = run.descriptor.end_page_index.min(first_index + STEP_PAGE_COUNT);
        let start_time = Instant::now();
        run.verify_pages(first_index..end_index)?;
        // On a slow disk, the flushes and merges keep most of the thread's time.
        let due_time = now + STEP_INTERVAL.max(start_time.elapsed() * 10);
        *self = Scrubber { due_time, next_page: (file_number, end_index) };
        Ok(())
    }
}
