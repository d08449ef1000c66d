//! A test's cluster, its traffic, and the check of what clients saw against the global order.

mod calls;
mod cluster;
mod inspection;
mod load;
mod order;
mod raw_connection;
mod session;

use std::time::{Duration, Instant};

pub use calls::*;
pub use cluster::*;
pub use inspection::*;
pub use load::*;
pub use raw_connection::*;
pub use session::*;

/// The limit on any wait that the product makes no timing promise about.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The promised limit on the interruption that one crashed or paused node causes.
pub const RESUME_BOUND: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Polls `condition` until it holds, and panics with `description` after [`WAIT_TIMEOUT`].
pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !condition().await {
        assert!(start.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
