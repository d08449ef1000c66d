//! Shows the stage of a long command on stderr.

use std::cell::Cell;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish};

const SPINNER_INTERVAL: Duration = Duration::from_millis(200);
const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// A spinner on a terminal, and otherwise one line per stage and one every few seconds.
pub struct Progress {
    spinner: ProgressBar,
    printed_at: Cell<Instant>,
}

impl Progress {
    pub fn start(stage: String) -> Progress {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        spinner.enable_steady_tick(SPINNER_INTERVAL);
        let progress = Progress { spinner, printed_at: Cell::new(Instant::now()) };
        progress.begin_stage(stage);
        progress
    }

    pub fn begin_stage(&self, stage: String) {
        if self.spinner.is_hidden() {
            // A closed stderr must not end the run.
            writeln!(io::stderr(), "{stage}").ok();
            self.printed_at.set(Instant::now());
        }
        self.spinner.set_message(stage);
    }

    /// Replaces the message of the current stage. It may be called often.
    pub fn update_stage(&self, message: String) {
        if !self.spinner.is_hidden() || self.printed_at.get().elapsed() >= LINE_INTERVAL {
            self.begin_stage(message);
        }
    }
}
