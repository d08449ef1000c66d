//! Tests of the data directory and the write-ahead log, through their public interface.

mod crash;
mod damage;
mod data_directory;
mod format;
mod generation_file;
mod maintenance;
mod read;
mod support;
