//! The format, the store and the replay, on archives in temporary directories.

mod format;
mod store;
mod support;
mod verify;
