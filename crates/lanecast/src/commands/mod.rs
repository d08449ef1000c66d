//! One module per subcommand.

pub mod balance;
pub mod bench;
pub mod demo;
pub mod init;
pub mod link_emulator;
pub mod local;
pub mod node;
pub mod status;
pub mod submit;
pub mod tail;
