//! A `stateright` model of one lane. It runs the production `Member` and `CommitLearner`, and
//! supplies their network, disks and timeouts. See `docs/verification.md`.

mod catalog;
mod chooser;
mod configuration;
mod hashed;
mod history;
mod learner;
mod majorities;
mod model;
mod node;
mod rollback;
mod state;

pub use catalog::list_configurations;
pub use configuration::{Configuration, Search};
pub use model::{Report, check_configuration};
