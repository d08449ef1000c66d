//! The link emulator's process and its control connection.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::process::ManagedProcess;
use crate::link_emulator::{Command, READY_LINE, Reply};

/// The name of the emulator's log file and of its entry in reports.
pub const LINK_EMULATOR_NAME: &str = "link-emulator";
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) struct EmulatorProcess {
    pub process: ManagedProcess,
    /// The emulator's stdin and stdout. Unlike a pipe, a socket has a read timeout.
    control: BufReader<UnixStream>,
}

impl EmulatorProcess {
    /// Starts `process` and waits until it accepts connections.
    pub fn start(mut process: ManagedProcess) -> Result<EmulatorProcess> {
        let (control, child_end) = UnixStream::pair()?;
        control.set_read_timeout(Some(REPLY_TIMEOUT))?;
        let child_end = OwnedFd::from(child_end);
        process.start(child_end.try_clone()?.into(), child_end.into())?;
        let mut emulator = EmulatorProcess { process, control: BufReader::new(control) };
        let line = emulator.read_line()?;
        ensure!(line.trim_end() == READY_LINE, "the link emulator printed {line:?} at its start");
        Ok(emulator)
    }

    pub fn send_command(&mut self, command: &Command) -> Result<Reply> {
        writeln!(self.control.get_mut(), "{}", serde_json::to_string(command)?)
            .with_context(|| self.describe_failure())?;
        match serde_json::from_str(&self.read_line()?)? {
            Reply::Error { message } => bail!("the link emulator refused {command:?}: {message}"),
            reply => Ok(reply),
        }
    }

    fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        let outcome = self.control.read_line(&mut line);
        ensure!(outcome.with_context(|| self.describe_failure())? > 0, self.describe_failure());
        Ok(line)
    }

    fn describe_failure(&self) -> String {
        let log_tail = self.process.read_log_tail();
        format!("the link emulator does not answer; its log ends with:\n{log_tail}")
    }
}
