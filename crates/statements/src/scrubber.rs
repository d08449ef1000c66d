//! The thread that verifies all segments, so that the backfill repairs damage while another copy exists.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use lanecast_protocol::QueryError;

use crate::catalog::{Catalog, is_damage};
use crate::coverage::FileState;
use crate::verification::{VerificationQuery, VerificationStatus};
use crate::workers::POLL_INTERVAL;

/// The time from the end of a pass to the start of the next background pass.
const PASS_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// The rate of a background pass. A requested one has no limit.
const BACKGROUND_BYTES_PER_S: f64 = (16 << 20) as f64;

#[derive(Default)]
struct PassState {
    /// The ID of the last query. A new one interrupts the pass in progress.
    request_id: Option<u64>,
    verified_bytes: u64,
    /// Present once the requested pass has ended. An error names a segment that is unreadable, but not damaged.
    outcome: Option<Result<(), String>>,
}

pub(crate) struct Scrubber {
    catalog: Arc<Catalog>,
    is_stopped: Arc<AtomicBool>,
    state: Mutex<PassState>,
}

impl Scrubber {
    pub fn new(catalog: Arc<Catalog>, is_stopped: Arc<AtomicBool>) -> Scrubber {
        Scrubber { catalog, is_stopped, state: Mutex::default() }
    }

    /// May wait for the catalog's I/O.
    pub fn answer_query(&self, query: VerificationQuery) -> Result<VerificationStatus, QueryError> {
        let (mut state, request_id) = (self.lock_state(), Some(query.request_id));
        if state.request_id != request_id {
            *state = PassState { request_id, ..PassState::default() };
        }
        let Some(outcome) = state.outcome.clone() else {
            return Ok(VerificationStatus::Running { verified_bytes: state.verified_bytes });
        };
        drop(state);
        outcome.map_err(QueryError::Unavailable)?;
        Ok(VerificationStatus::from_gaps(self.catalog.list_uncovered_ranges()))
    }

    /// Returns once `is_stopped` is set. Unless it is requested, the first pass reads only the files from before
    /// the start.
    pub fn run_until_stopped(&self) {
        let (mut next_pass_time, mut handled_request_id) = (None, None);
        while !self.is_stopped.load(Ordering::Relaxed) {
            let request_id = self.lock_state().request_id;
            let is_requested = request_id != handled_request_id;
            if (is_requested || next_pass_time <= Some(Instant::now()))
                && let Some(loaded_file_count) = self.catalog.get_loaded_file_count()
            {
                let is_first = !is_requested && next_pass_time.is_none();
                let file_id_end = if is_first { loaded_file_count } else { u64::MAX };
                self.verify_segments(file_id_end, request_id, is_requested);
                handled_request_id = request_id;
                next_pass_time = Some(Instant::now() + PASS_INTERVAL);
            }
            thread::park_timeout(POLL_INTERVAL);
        }
    }

    /// Verifies the segments below `file_id_end`, until the stop or a query that follows `request_id`.
    fn verify_segments(&self, file_id_end: u64, request_id: Option<u64>, is_requested: bool) {
        let is_interrupted = || {
            self.is_stopped.load(Ordering::Relaxed) || self.lock_state().request_id != request_id
        };
        let (mut outcome, mut due_time) = (Ok(()), Instant::now());
        for segment in self.catalog.list_segments().iter() {
            while Instant::now() < due_time && !is_interrupted() {
                thread::park_timeout(POLL_INTERVAL.min(due_time - Instant::now()));
            }
            if is_interrupted() {
                return;
            }
            if segment.file_id >= file_id_end || segment.state != FileState::Intact {
                continue;
            }
            if !is_requested {
                let delay_s = segment.file_bytes as f64 / BACKGROUND_BYTES_PER_S;
                due_time = Instant::now() + Duration::from_secs_f64(delay_s);
            }
            if let Err(error) = self.catalog.verify_segment(segment.name) {
                self.catalog.record_read_error(segment, &error);
                if !is_damage(&error) {
                    outcome = Err(format!("cannot read {}: {error}", segment.name.format_name()));
                }
            }
            self.lock_state().verified_bytes += segment.file_bytes;
        }
        let mut state = self.lock_state();
        if state.request_id == request_id {
            state.outcome = Some(outcome);
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, PassState> {
        self.state.lock().expect("no holder of the lock panics")
    }
}
