//! Runs a command's main future until it ends or a termination signal arrives.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// How [`run_until_interrupted`] ended.
#[derive(Debug)]
pub enum Completion<T> {
    Finished(T),
    /// The future was dropped because of this signal.
    Interrupted {
        signal_number: u8,
    },
}

fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    // SIGHUP is the lowest bit.
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask & 1 != 0)
}

/// Runs `future` on this thread. On SIGINT, SIGTERM or SIGHUP it drops the future, so that its
/// destructors stop processes and remove files. A SIGHUP that is ignored, as under `nohup`, stays so.
pub fn run_until_interrupted<T>(future: impl Future<Output = Result<T>>) -> Result<Completion<T>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let completion = runtime.block_on(async {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut hangups =
            (!is_hangup_ignored()).then(|| signal(SignalKind::hangup())).transpose()?;
        let kind = tokio::select! {
            output = future => return output.map(Completion::Finished),
            _ = interrupts.recv() => SignalKind::interrupt(),
            _ = terminations.recv() => SignalKind::terminate(),
            Some(()) = async { hangups.as_mut()?.recv().await } => SignalKind::hangup(),
        };
        Ok(Completion::Interrupted { signal_number: kind.as_raw_value() as u8 })
    });
    // An interrupted check may still be running on a blocking thread.
    runtime.shutdown_background();
    completion
}
