//! One public module per subcommand, and what several of them share.

pub mod accounts;
mod archive_progress;
pub mod balance;
pub mod bench;
mod client_flags;
pub mod demo;
pub mod expire_ids;
pub mod export;
pub mod init;
pub mod link_emulator;
pub mod local;
pub mod lookup;
pub mod node;
pub mod operator;
mod output;
mod output_stream;
pub mod plot;
mod posting_input;
mod row_output;
pub mod snapshot;
pub mod statement;
pub mod status;
pub mod submit;
pub mod tail;
pub mod upgrade;
pub mod verify;
