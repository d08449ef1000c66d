//! The settings of a client.

use std::time::Duration;

/// The settings of a pipeline, a [`crate::Client`] or a [`crate::Reader`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientOptions {
    /// The time from the start of a call until it ends without a definite answer.
    pub deadline: Duration,
    /// The limit on the memory of unfinished calls and unread events. A call is always accepted
    /// into an empty pipeline.
    pub memory_bytes_max: usize,
    /// The minimum spacing between flushes. An isolated submission leaves at once. With zero,
    /// submissions leave whenever the driver task runs.
    pub linger: Duration,
    /// Whether `busy` and `unavailable` are retried with backoff until the deadline.
    pub retry_refusals: bool,
    /// The region whose gateways and replicas are preferred. The default is the home region.
    pub gateway_region: Option<String>,
}

impl Default for ClientOptions {
    fn default() -> ClientOptions {
        ClientOptions {
            deadline: Duration::from_secs(30),
            memory_bytes_max: 32 << 20,
            linger: Duration::from_millis(1),
            retry_refusals: true,
            gateway_region: None,
        }
    }
}
