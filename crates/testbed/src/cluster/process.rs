//! Child processes that never outlive their parent.
//!
//! Dropping a [`ManagedProcess`] kills it. If the parent dies without running destructors, the
//! kernel kills the child, even a stopped one, because of its parent-death signal. The child sets
//! that signal itself, in [`bind_to_parent_process`]: setting it before `exec` would require a
//! `fork` of a parent with gigabytes of attempt records.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getppid, kill_process, set_parent_process_death_signal,
    waitid,
};

pub const PARENT_PID_VARIABLE: &str = "LANECAST_PARENT_PID";
const LOG_TAIL_BYTES: u64 = 4096;
const LOG_TAIL_LINE_COUNT: usize = 12;

/// Makes this process exit with the local cluster that started it, if one did. The `lanecast`
/// binary calls it first in `main`.
pub fn bind_to_parent_process() {
    let Ok(expected_pid) = env::var(PARENT_PID_VARIABLE) else { return };
    set_parent_process_death_signal(Some(Signal::KILL)).expect("SIGKILL is a valid signal");
    if Pid::as_raw(getppid()).to_string() != expected_pid {
        eprintln!("error: {PARENT_PID_VARIABLE}={expected_pid} is no longer the parent process");
        std::process::exit(2);
    }
}

/// Prepares `command` for [`bind_to_parent_process`]. The child gets its own process group, so that
/// the terminal's SIGINT reaches only the parent, which then stops it.
pub(super) fn announce_parent(command: &mut Command) {
    command.process_group(0).env(PARENT_PID_VARIABLE, std::process::id().to_string());
}

/// Spawns `command` from a thread that never ends: the parent-death signal fires when the spawning
/// thread ends, not its process.
fn spawn_from_permanent_thread(command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    static REQUESTS: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel::<SpawnRequest>();
        thread::spawn(move || {
            for (mut command, reply) in receiver {
                reply.send(command.spawn()).expect("the requester waits for the reply");
            }
        });
        sender
    });
    let (reply, result) = mpsc::channel();
    REQUESTS.send((command, reply)).expect("the spawning thread never ends");
    result.recv().expect("the spawning thread answers every request")
}

/// What a process has consumed since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ResourceUsage {
    /// User plus system time of all threads.
    pub cpu_time: Duration,
    pub peak_rss_kib: u64,
}

impl ResourceUsage {
    /// Reads the usage of `pid` from `/proc`. What is not there counts as zero.
    pub fn read(pid: u32) -> ResourceUsage {
        // utime and stime are the 12th and 13th fields after the parenthesized command name.
        let stat = read_process_file(pid, "stat");
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        let tick_count: u64 = fields.skip(11).take(2).flat_map(str::parse::<u64>).sum();
        let cpu_us = tick_count * 1_000_000 / rustix::param::clock_ticks_per_second();
        ResourceUsage {
            cpu_time: Duration::from_micros(cpu_us),
            peak_rss_kib: read_status_kib(pid, "VmHWM:"),
        }
    }

    /// Returns the present resident memory of `pid`.
    pub fn read_rss_kib(pid: u32) -> u64 {
        read_status_kib(pid, "VmRSS:")
    }

    fn add_usage(self, other: ResourceUsage) -> ResourceUsage {
        ResourceUsage {
            cpu_time: self.cpu_time + other.cpu_time,
            peak_rss_kib: self.peak_rss_kib.max(other.peak_rss_kib),
        }
    }
}

fn read_process_file(pid: u32, name: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/{name}")).unwrap_or_default()
}

fn read_status_kib(pid: u32, key: &str) -> u64 {
    let parse_line = |line: &str| line.strip_prefix(key)?.split_whitespace().next()?.parse().ok();
    read_process_file(pid, "status").lines().find_map(parse_line).unwrap_or(0)
}

/// A process that ended although its cluster did not kill it.
#[derive(Clone, Debug, thiserror::Error)]
#[error("process {name} exited unexpectedly ({status}); its log ends with:\n{log_tail}")]
pub struct UnexpectedExit {
    pub name: String,
    pub status: ExitStatus,
    pub log_tail: String,
}

/// A command that can be started and killed repeatedly, with its stderr appended to one log file.
pub struct ManagedProcess {
    name: String,
    command_line: Vec<String>,
    environment: Vec<(String, String)>,
    log_path: PathBuf,
    child: Option<Child>,
    /// The usage of the earlier runs.
    retired_usage: ResourceUsage,
}

impl ManagedProcess {
    pub fn new(name: &str, command_line: Vec<String>, log_directory: &Path) -> ManagedProcess {
        ManagedProcess {
            name: name.to_owned(),
            command_line,
            environment: Vec::new(),
            log_path: log_directory.join(format!("{name}.log")),
            child: None,
            retired_usage: ResourceUsage::default(),
        }
    }

    pub fn get_command_line(&self) -> &[String] {
        &self.command_line
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    pub fn set_variable(&mut self, key: &str, value: &str) {
        self.environment.push((key.to_owned(), value.to_owned()));
    }

    /// Replaces the executable of the later starts.
    pub fn set_program(&mut self, program: String) {
        self.command_line[0] = program;
    }

    /// Starts the command, after killing its previous run.
    pub fn start(&mut self, stdin: Stdio, stdout: Stdio) -> Result<()> {
        self.kill();
        let log = (OpenOptions::new().create(true).append(true).open(&self.log_path))
            .with_context(|| format!("cannot open {}", self.log_path.display()))?;
        let mut command = Command::new(&self.command_line[0]);
        command.args(&self.command_line[1..]).stdin(stdin).stdout(stdout).stderr(log);
        command.envs(self.environment.iter().cloned());
        announce_parent(&mut command);
        let child = spawn_from_permanent_thread(command)
            .with_context(|| format!("cannot start {} as {}", self.name, self.command_line[0]))?;
        self.child = Some(child);
        Ok(())
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let name = &self.name;
        let child = self.child.as_ref().with_context(|| format!("{name} is not running"))?;
        kill_process(Pid::from_child(child), signal)
            .with_context(|| format!("cannot signal {name}"))
    }

    /// Waits until a SIGSTOP has stopped every thread, or the process has exited.
    pub fn wait_until_stopped(&self) -> Result<()> {
        let Some(child) = &self.child else { return Ok(()) };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(child)), options))?;
        Ok(())
    }

    /// Call it before the process exits, because it then no longer reports its memory.
    pub fn record_peak_memory(&mut self) {
        self.retired_usage.peak_rss_kib = self.read_usage().peak_rss_kib;
    }

    /// Sends SIGKILL without waiting, so that several processes can exit at the same time.
    pub fn begin_kill(&mut self) {
        self.record_peak_memory();
        if let Some(child) = &mut self.child {
            // It fails only for a process that has already exited.
            child.kill().ok();
        }
    }

    /// Kills the process and waits until it has released its files and ports.
    pub fn kill(&mut self) {
        self.begin_kill();
        self.retired_usage = self.read_usage();
        if let Some(mut child) = self.child.take() {
            child.wait().ok();
        }
    }

    /// Returns the usage of all runs together.
    pub fn read_usage(&self) -> ResourceUsage {
        self.retired_usage.add_usage(self.get_pid().map(ResourceUsage::read).unwrap_or_default())
    }

    /// Reports, once, that the process has ended by itself.
    pub fn poll_exit(&mut self) -> Option<UnexpectedExit> {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT | WaitIdOptions::NOHANG;
        waitid(WaitId::Pid(Pid::from_child(self.child.as_ref()?)), options).ok()??;
        // The CPU time can be read only until the process is reaped.
        self.retired_usage = self.read_usage();
        let status = self.child.as_mut()?.wait().ok()?;
        self.child = None;
        Some(UnexpectedExit { name: self.name.clone(), status, log_tail: self.read_log_tail() })
    }

    /// Returns the last lines of the log, indented.
    pub fn read_log_tail(&self) -> String {
        let mut bytes = Vec::new();
        let outcome = File::open(&self.log_path).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.read_to_end(&mut bytes)
        });
        if let Err(error) = outcome {
            return format!("    cannot read {}: {error}", self.log_path.display());
        }
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<String> = text.lines().map(|line| format!("    {line}")).collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }
}

impl Drop for ManagedProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start_script(script: &str, log_directory: &Path) -> ManagedProcess {
        let command_line = ["sh", "-c", script].map(String::from).into();
        let mut process = ManagedProcess::new("script", command_line, log_directory);
        process.start(Stdio::null(), Stdio::null()).unwrap();
        process
    }

    #[test]
    fn exit_is_reported_once_with_the_end_of_the_log() {
        let directory = tempfile::tempdir().unwrap();
        let mut process = start_script("seq 5000 >&2; exit 3", directory.path());
        let exit = std::iter::repeat_with(|| process.poll_exit()).flatten().next().unwrap();
        assert_eq!(exit.status.code(), Some(3));
        assert_eq!(exit.log_tail.lines().count(), LOG_TAIL_LINE_COUNT);
        assert!(exit.log_tail.ends_with("5000"), "{exit}");
        assert!(process.poll_exit().is_none());
    }

    #[test]
    fn usage_outlives_a_killed_process() {
        let directory = tempfile::tempdir().unwrap();
        let mut process = start_script("while :; do :; done", directory.path());
        while process.read_usage().cpu_time.is_zero() {
            thread::sleep(Duration::from_millis(10));
        }
        process.kill();
        let usage = process.read_usage();
        assert!(!usage.cpu_time.is_zero() && usage.peak_rss_kib > 0, "{usage:?}");
        assert!(process.poll_exit().is_none());
    }
}
