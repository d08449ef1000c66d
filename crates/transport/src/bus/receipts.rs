//! Detects a link that stays open but delivers nothing.
//!
//! TCP confirms only the first hop, which may end at a proxy. So the receiving role answers what it
//! reads with a receipt, which counts the messages. An idle link has no traffic and no timer.

use std::time::Duration;

use lanecast_protocol::{Response, SessionId};
use tokio::sync::watch;

use super::shared_connection::SharedConnection;
use crate::dialer::NODE_WRITE_TIMEOUT;
use crate::read_clock;

/// Every read is followed by a receipt within this time, and each such interval has one at most.
/// It is half of the sender's timeout.
const RECEIPT_INTERVAL: Duration = NODE_WRITE_TIMEOUT.checked_div(2).unwrap();
/// The connections of one phase share a wake-up. With one phase, a role would write to all peers at once.
const PHASE_COUNT: u64 = 16;

/// At the sender, whether a message has no receipt. At the receiver, whether it has read since the
/// last one.
#[derive(Default)]
pub(super) struct ReceiptState(watch::Sender<bool>);

impl ReceiptState {
    pub fn record_data(&self) {
        if !*self.0.borrow() {
            self.0.send_replace(true);
        }
    }

    fn record_receipt(&self) {
        self.0.send_replace(false);
    }

    /// Returns a receiver that changes with the next receipt.
    async fn wait_for_data(&self) -> watch::Receiver<bool> {
        let mut receiver = self.0.subscribe();
        receiver.wait_for(|&has_data| has_data).await.expect("self holds the sender");
        receiver
    }

    /// Runs `recover` once data has had no receipt for `timeout`. A late receipt cancels it.
    pub async fn recover_from_stall<F: Future>(
        &self,
        timeout: Duration,
        recover: impl Fn() -> F,
    ) -> F::Output {
        loop {
            let mut receiver = self.wait_for_data().await;
            let recovery = async {
                tokio::time::sleep(timeout).await;
                Box::pin(recover()).await
            };
            tokio::select! {
                biased;
                _ = receiver.changed() => {}
                output = recovery => return output,
            }
        }
    }
}

impl SharedConnection {
    /// Restarts the sender's timeout, which keeps running while messages are outstanding.
    pub fn handle_receipt(&self, received_count: u64) {
        self.receipts.record_receipt();
        if received_count < self.lock_state().sent_message_count {
            self.receipts.record_data();
        }
    }

    /// Never returns. The connection's `id` selects its phase.
    pub async fn send_receipts(&self, id: SessionId) {
        loop {
            self.receipts.wait_for_data().await;
            self.receipts.record_receipt();
            let received_count = self.lock_state().received_message_count;
            self.lock_state().queue_message(Response::Receipt(received_count));
            self.flush_inline();
            let now = read_clock();
            let time = now.find_next_phase(RECEIPT_INTERVAL, id.0 % PHASE_COUNT, PHASE_COUNT);
            tokio::time::sleep(time.duration_since(now)).await;
        }
    }
}
