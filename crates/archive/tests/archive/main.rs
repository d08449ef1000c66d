//! The format, the store and the replay, on archives in temporary directories.

mod checkpoints;
mod faults;
mod format;
mod restore;
mod store;
mod support;
mod verify;
