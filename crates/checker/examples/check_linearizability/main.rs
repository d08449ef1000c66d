//! Checks the `attempts.csv` of a history with `porcupine-rs`. Exits with 1 unless it is linearizable.
//!
//! Usage: `check_linearizability HISTORY_DIRECTORY`

mod linearizability;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

fn main() -> Result<ExitCode> {
    let directory =
        std::env::args_os().nth(1).context("expected the argument HISTORY_DIRECTORY")?;
    let calls = linearizability::read_calls(&PathBuf::from(directory).join("attempts.csv"))?;
    match linearizability::check_calls(&calls) {
        Ok(position_count) => {
            println!("linearizable: {} calls, {position_count} positions", calls.len());
            Ok(ExitCode::SUCCESS)
        }
        Err(rejection) => {
            println!("not accepted: {rejection:?}");
            Ok(ExitCode::FAILURE)
        }
    }
}
