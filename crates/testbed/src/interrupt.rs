//! Runs a command's main future until it ends or a termination signal arrives.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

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

/// Lets a future end by itself after the first signal.
#[derive(Default)]
pub struct StopRequest {
    is_enabled: AtomicBool,
    sender: watch::Sender<bool>,
}

impl StopRequest {
    /// Makes the next signal set this request, instead of dropping the future.
    pub fn intercept_next_signal(&self) {
        self.is_enabled.store(true, Ordering::Relaxed);
    }

    pub fn is_set(&self) -> bool {
        *self.sender.borrow()
    }

    /// Returns the output of `step`, or `None` once the request is set.
    pub fn run_step<T>(&self, step: impl Future<Output = T>) -> impl Future<Output = Option<T>> {
        // Without the box, the callers' futures exceed the compiler's recursion limit.
        let (step, mut receiver) = (Box::pin(step), self.sender.subscribe());
        async move {
            tokio::select! {
                biased;
                _ = receiver.wait_for(|&is_set| is_set) => None,
                output = step => Some(output),
            }
        }
    }
}

/// Runs `future` on this thread. On SIGINT, SIGTERM or SIGHUP it drops the future, so that its
/// destructors stop processes and remove files. A SIGHUP that is ignored, as under `nohup`, stays so.
pub fn run_until_interrupted<T>(future: impl Future<Output = Result<T>>) -> Result<Completion<T>> {
    run_with_stop_request(&StopRequest::default(), future)
}

/// Does what [`run_until_interrupted`] does, unless `stop_request` intercepts the signal.
pub fn run_with_stop_request<T>(
    stop_request: &StopRequest,
    future: impl Future<Output = Result<T>>,
) -> Result<Completion<T>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let completion = runtime.block_on(async {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut hangups =
            (!is_hangup_ignored()).then(|| signal(SignalKind::hangup())).transpose()?;
        let mut future = pin!(future);
        loop {
            let kind = tokio::select! {
                output = &mut future => return output.map(Completion::Finished),
                _ = interrupts.recv() => SignalKind::interrupt(),
                _ = terminations.recv() => SignalKind::terminate(),
                Some(()) = async { hangups.as_mut()?.recv().await } => SignalKind::hangup(),
            };
            if !stop_request.is_enabled.swap(false, Ordering::Relaxed) {
                return Ok(Completion::Interrupted { signal_number: kind.as_raw_value() as u8 });
            }
            stop_request.sender.send_replace(true);
        }
    });
    // An interrupted check may still be running on a blocking thread.
    runtime.shutdown_background();
    completion
}
