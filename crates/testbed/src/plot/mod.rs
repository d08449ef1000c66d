//! Plots of reports, as SVG.
//!
//! Invariants: titles, labels and node names stay text, a latency that is infinite or beyond an
//! axis is drawn at that axis's end, and the latencies of a late generator are marked as such.

mod input;
mod load;
mod style;
#[cfg(test)]
mod tests;
mod timeline;

pub use input::PlotReport;
pub use load::render_latency_against_load;
pub use timeline::{render_event_comparison, render_timeline};
