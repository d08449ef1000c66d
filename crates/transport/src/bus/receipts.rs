//! Detects a link that stays open but delivers nothing.
//!
//! TCP confirms only the first hop, which may end at a proxy. So the receiving role answers what it
//! reads with a receipt, which counts the messages. An idle link has no traffic and no timer.

use std::time::Duration;

use lanecast_protocol::Response;
use tokio::sync::watch;

use super::shared_connection::SharedConnection;
use crate::read_clock;

/// Every read is followed by a receipt within this time, and each such interval has one at most.
const RECEIPT_INTERVAL: Duration = Duration::from_millis(500);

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

    /// Never returns.
    pub async fn send_receipts(&self) {
        loop {
            self.receipts.wait_for_data().await;
            self.receipts.record_receipt();
            let received_count = self.lock_state().received_message_count;
            self.lock_state().queue_message(Response::Receipt(received_count));
            self.flush_inline();
            // The timers of all connections expire together, which costs the role one wake-up.
            let interval_us = RECEIPT_INTERVAL.as_micros() as u64;
            tokio::time::sleep(Duration::from_micros(interval_us - read_clock().0 % interval_us))
                .await;
        }
    }
}
