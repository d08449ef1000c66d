//! Prints the simulator's and the product's log, with virtual time and the running endpoint.

use std::cell::Cell;
use std::fmt;

use lanecast_protocol::{Endpoint, Timestamp};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

thread_local! {
    static CONTEXT: Cell<(Timestamp, Option<Endpoint>)> = const { Cell::new((Timestamp(0), None)) };
}

/// Sets the prefix of this thread's next log lines and violations.
pub(crate) fn set_context(now: Timestamp, endpoint: Option<Endpoint>) {
    CONTEXT.set((now, endpoint));
}

pub(crate) fn get_time() -> Timestamp {
    CONTEXT.get().0
}

pub(crate) fn format_context() -> String {
    let (now, endpoint) = CONTEXT.get();
    let name =
        endpoint.map_or(String::new(), |endpoint| format!(" {}@{}", endpoint.role, endpoint.node));
    format!("{:.3}ms{name}", now.0 as f64 / 1000.0)
}

struct VirtualTime;

impl FormatTime for VirtualTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        writer.write_str(&format_context())
    }
}

/// Prints the events that `filter` selects, such as `info` or `debug`, to standard output. Only
/// the first call in a process has an effect.
pub fn enable_trace(filter: &str) {
    let subscriber = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    let subscriber = subscriber.with_timer(VirtualTime).with_target(false).with_ansi(false);
    let _ = subscriber.with_test_writer().try_init();
}
