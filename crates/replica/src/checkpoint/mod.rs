//! Computes the archive's checkpoints, and loads one into a replica's directory. See `docs/backup.md`.

mod compute;
mod id_parts;
mod load;
mod part_writer;
mod request;

pub use compute::CheckpointComputation;
pub(crate) use request::CheckpointLoader;
pub use request::request_checkpoint;
