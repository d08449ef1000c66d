//! The test bed: local clusters of real processes, emulated links, load, faults and reports.

pub mod bench;
pub mod cluster;
pub mod demo;
pub mod histogram;
pub mod interrupt;
pub mod link_emulator;
pub mod load;
pub mod plot;
pub mod progress;
pub mod report;
pub mod workload;
