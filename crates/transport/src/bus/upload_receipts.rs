//! Tells a client that a frame of it is still arriving.
//!
//! A role sees only complete frames, so on a slow link it would be silent for as long as one takes,
//! and the client would give it up. The receipts leave from the role's thread, and stop with it.

use std::time::Duration;

use lanecast_protocol::Timestamp;

/// A frame gets its first receipt after this long, and further ones at most this often. A fast link
/// therefore has none.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct UploadReceipts {
    pub is_enabled: bool,
    /// When the incomplete frame was first read, or had its last receipt.
    interval_start: Option<Timestamp>,
}

impl UploadReceipts {
    pub fn record_complete_frame(&mut self) {
        self.interval_start = None;
    }

    /// Records a read that completed no frame, and returns whether a receipt is due.
    pub fn record_partial_read(&mut self, now: Timestamp) -> bool {
        let is_due = now >= *self.interval_start.get_or_insert(now) + RECEIPT_INTERVAL;
        if is_due {
            self.interval_start = Some(now);
        }
        is_due
    }
}
