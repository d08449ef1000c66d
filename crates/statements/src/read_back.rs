//! The thread that reads new segments back, before the lanes may discard the entries of their positions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::thread;

use lanecast_protocol::Position;

use crate::catalog::Catalog;
use crate::workers::POLL_INTERVAL;

#[derive(Default)]
struct Request {
    /// Changes whenever an earlier outcome no longer holds for `positions`.
    sequence: u64,
    positions: Option<Range<Position>>,
    is_verified: bool,
}

/// No method but `run_until_stopped` waits for I/O.
#[derive(Default)]
pub(crate) struct ReadBack(Mutex<Request>);

impl ReadBack {
    /// Implements [`lanecast_protocol::HistoryIndex::verify_positions`].
    pub fn verify_positions(&self, positions: Range<Position>) -> bool {
        let mut request = self.lock_request();
        let is_included = (request.positions.as_ref()).is_some_and(|earlier| {
            earlier.start <= positions.start && earlier.end == positions.end
        });
        if !is_included {
            (request.sequence, request.is_verified) = (request.sequence + 1, false);
        }
        request.positions = Some(positions);
        request.is_verified
    }

    /// Forgets the request, whose positions may be of another state or epoch.
    pub fn cancel_request(&self) {
        let mut request = self.lock_request();
        *request = Request { sequence: request.sequence + 1, ..Request::default() };
    }

    /// Returns whether the replica keeps a base snapshot, so that it may rebuild what a peer cannot.
    pub fn has_request(&self) -> bool {
        self.lock_request().positions.is_some()
    }

    /// Reads each file once while it is required. Returns once `is_stopped` is set.
    pub fn run_until_stopped(&self, catalog: &Catalog, is_stopped: &AtomicBool) {
        let mut verified_file_ids = BTreeSet::new();
        while !is_stopped.load(Ordering::Relaxed) {
            thread::park_timeout(POLL_INTERVAL);
            let (sequence, positions) = match &*self.lock_request() {
                Request { sequence, positions: Some(positions), .. } if !positions.is_empty() => {
                    (*sequence, positions.clone())
                }
                _ => continue,
            };
            let is_verified = catalog.list_durable_segments(&positions).is_some_and(|segments| {
                let file_ids = BTreeSet::from_iter(segments.iter().map(|segment| segment.file_id));
                verified_file_ids.retain(|file_id| file_ids.contains(file_id));
                segments.iter().all(|segment| {
                    verified_file_ids.contains(&segment.file_id)
                        || (!is_stopped.load(Ordering::Relaxed)
                            && (catalog.verify_segment(segment.name))
                                .inspect_err(|error| catalog.record_read_error(segment, error))
                                .is_ok()
                            && verified_file_ids.insert(segment.file_id))
                })
            });
            let mut request = self.lock_request();
            if request.sequence == sequence {
                request.is_verified = is_verified;
            }
        }
    }

    fn lock_request(&self) -> MutexGuard<'_, Request> {
        self.0.lock().expect("no holder of the lock panics")
    }
}
