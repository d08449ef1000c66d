//! `lanecast export`: writes a range of the global order to a file, completely or not at all.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lanecast_postings::TRANSACTION_COLUMNS;
use lanecast_protocol::{Epoch, Position};
use lanecast_testbed::interrupt::{Completion, run_until_interrupted};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::net::AddressFamily;

use super::client_flags::ClientFlags;
use super::output_stream::{OutputStream, write_stderr_line};
use super::row_output::{RowFormat, RowWriter, start_progress_bar};
use super::tail::{StartFlags, write_transactions};

/// Ends a stream after a failure. The unclosed quote makes it invalid as CSV and as JSON.
const FAILURE_LINE: &[u8] = b"\"INCOMPLETE: the export failed\n";
/// After a signal, how long a stream may accept no byte of its last rows and `FAILURE_LINE`.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(3);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The most bytes of one write to a stream. A pipe frees its space in pages of this size.
const WRITE_BYTES_MAX: usize = 4096;
/// The same for a terminal or Unix socket, which shows a reader's progress only in whole writes.
const SMALL_WRITE_BYTES_MAX: usize = 256;

/// The signal that has interrupted an export to a stream.
static SIGNAL_NUMBER: OnceLock<u8> = OnceLock::new();

/// Splits writes, so that `has_progress` distinguishes a slow reader from a blocked one.
struct ProgressWriter {
    stream: OutputStream,
    is_terminal: bool,
    write_bytes_max: usize,
    /// Whether a write has ended since the last check.
    has_progress: AtomicBool,
}

impl ProgressWriter {
    fn new(stream: OutputStream) -> ProgressWriter {
        let is_terminal = stream.as_fd().is_terminal();
        let is_unix_socket =
            rustix::net::sockopt::socket_domain(&stream) == Ok(AddressFamily::UNIX);
        let write_bytes_max =
            if is_terminal || is_unix_socket { SMALL_WRITE_BYTES_MAX } else { WRITE_BYTES_MAX };
        ProgressWriter {
            stream,
            is_terminal,
            write_bytes_max,
            has_progress: AtomicBool::new(false),
        }
    }

    /// Returns whether the stream has accepted or delivered bytes since the call that set `queued_bytes`.
    fn check_progress(&self, queued_bytes: &mut Option<u64>) -> bool {
        let previous_bytes =
            std::mem::replace(queued_bytes, count_queued_bytes(self.stream.as_fd()));
        self.has_progress.swap(false, Relaxed) || *queued_bytes != previous_bytes
    }

    /// Returns once the stream has made no progress for `timeout`.
    fn wait_until_blocked(&self, timeout: Duration) {
        let (mut progress_time, mut queued_bytes) = (Instant::now(), None);
        while progress_time.elapsed() < timeout {
            std::thread::sleep(PROGRESS_CHECK_INTERVAL);
            if self.check_progress(&mut queued_bytes) {
                progress_time = Instant::now();
            }
        }
    }
}

impl Write for &ProgressWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A pseudo-terminal reports no queue, and wakes its writer only after 4 KiB have been read. The timeout
        // of a poll finds free space sooner.
        let timeout = PROGRESS_CHECK_INTERVAL.try_into().expect("the interval fits a timespec");
        while self.is_terminal
            && retry_on_intr(|| {
                poll(&mut [PollFd::new(&self.stream, PollFlags::OUT)], Some(&timeout))
            })? == 0
        {}
        let result = (&self.stream).write(&bytes[..bytes.len().min(self.write_bytes_max)]);
        result.inspect(|_| self.has_progress.store(true, Relaxed))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the length of the output queue of a socket, terminal or pipe. It shrinks long before the kernel wakes
/// a blocked writer.
#[expect(unsafe_code, reason = "rustix has no wrapper for TIOCOUTQ")]
fn count_queued_bytes(descriptor: BorrowedFd) -> Option<u64> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: the descriptor is open, and `TIOCOUTQ` writes one `c_int`.
    match unsafe { libc::ioctl(descriptor.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) } {
        0 => byte_count.try_into().ok(),
        _ => rustix::io::ioctl_fionread(descriptor).ok(),
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    start: StartFlags,
    /// The last position [default: the last one of the current order].
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    /// Create or replace this file once the export is complete [default: standard output].
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// [default: jsonl if FILE ends in .jsonl, .ndjson or .json, otherwise csv]
    #[arg(long, value_enum)]
    format: Option<RowFormat>,
    /// Start CSV with a byte-order mark, which Excel needs to read it as UTF-8.
    #[arg(long)]
    bom: bool,
    #[command(flatten)]
    client: ClientFlags,
}

impl Arguments {
    fn get_format(&self) -> RowFormat {
        let extension = self.output.as_deref().and_then(Path::extension).unwrap_or_default();
        let is_json = ["jsonl", "ndjson", "json"]
            .iter()
            .any(|json_extension| extension.eq_ignore_ascii_case(json_extension));
        self.format.unwrap_or(if is_json { RowFormat::Jsonl } else { RowFormat::Csv })
    }
}

/// Where the next export starts.
struct RangeEnd {
    position: Position,
    epoch: Epoch,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (from, to) = (arguments.start.from, arguments.to.unwrap_or(u64::MAX));
    ensure!(from <= to, "--to {to} is below --from {from}");
    ensure!(!arguments.bom || arguments.get_format() == RowFormat::Csv, "--bom requires CSV");
    let end = match arguments.output.as_deref().filter(|&path| path != "-") {
        None => export_to_stream(&arguments, OutputStream::open_standard_output()?),
        Some(path) => {
            export_to_path(&arguments, path).with_context(|| format!("cannot export to {path:?}"))
        }
    };
    end.map(|RangeEnd { position, epoch }| {
        let epoch_flag =
            if epoch == Epoch(0) { String::new() } else { format!(" --epoch {epoch}") };
        let shard = arguments.start.shard;
        let shard_flag = shard.map(|shard| format!(" --shard {shard}")).unwrap_or_default();
        let message = format!(
            "exported from position {from}; continue with --from {position}{epoch_flag}{shard_flag}"
        );
        write_stderr_line(&message);
        ExitCode::SUCCESS
    })
}

fn export_to_path(arguments: &Arguments, path: &Path) -> anyhow::Result<RangeEnd> {
    if let Some(stream) = OutputStream::open_path(path)? {
        return export_to_stream(arguments, stream);
    }
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().context("the path has no parent directory")?;
    let mut builder = tempfile::Builder::new();
    let mut file = builder.prefix(".lanecast-export-").suffix(".partial").tempfile_in(directory)?;
    let end = export_until_interrupted(arguments, &mut file, false)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()?;
    Ok(end)
}

fn export_to_stream(arguments: &Arguments, stream: OutputStream) -> anyhow::Result<RangeEnd> {
    let writer = Arc::new(ProgressWriter::new(stream));
    let (mut output, monitored_writer) = (&*writer, writer.clone());
    // A write to a full pipe blocks this thread, and with it the handling of signals.
    std::thread::spawn(move || {
        if let Ok(Completion::<()>::Interrupted { signal_number }) =
            run_until_interrupted(std::future::pending())
        {
            SIGNAL_NUMBER.get_or_init(|| signal_number);
            monitored_writer.wait_until_blocked(INTERRUPT_TIMEOUT);
            // Standard error may be the same pipe, so there is no message.
            std::process::exit(2);
        }
    });
    export_until_interrupted(arguments, &mut output, writer.is_terminal).inspect_err(|_| {
        // If this write fails too, only the exit code reports the failure.
        let _ = output.write_all(FAILURE_LINE);
    })
}

fn export_until_interrupted(
    arguments: &Arguments,
    output: &mut dyn Write,
    is_terminal: bool,
) -> anyhow::Result<RangeEnd> {
    match run_until_interrupted(write_range(arguments, output, is_terminal))? {
        Completion::Finished(end) => Ok(end),
        Completion::Interrupted { signal_number } => Err(build_signal_error(signal_number)),
    }
}

fn build_signal_error(signal_number: u8) -> anyhow::Error {
    anyhow::anyhow!("interrupted by signal {signal_number}")
}

async fn write_range(
    arguments: &Arguments,
    output: &mut dyn Write,
    is_terminal: bool,
) -> anyhow::Result<RangeEnd> {
    let reader = arguments.client.open_reader()?;
    let mut tail = arguments.start.open_tail(&reader);
    let start = tail.get_next_position();
    let head = reader.fetch_head_position().await.context("cannot read the end of the order")?;
    let end = arguments.to.map_or(head, |to| Position(to.saturating_add(1)));
    if start.max(end) > head {
        // If a restore has shortened the order, this names it as the cause.
        tail.receive().await?;
        anyhow::bail!("the range is incomplete: the order ends before position {head}");
    }
    if arguments.bom {
        output.write_all("\u{feff}".as_bytes())?;
    }
    let mut writer = RowWriter::new(output, arguments.get_format(), TRANSACTION_COLUMNS)?;
    let progress =
        if is_terminal { ProgressBar::hidden() } else { start_progress_bar(end.0 - start.0) };
    let check_signal =
        || SIGNAL_NUMBER.get().map_or(Ok(()), |&number| Err(build_signal_error(number)));
    write_transactions(&mut tail, end, u64::MAX, &mut writer, &progress, check_signal).await?;
    Ok(RangeEnd { position: end, epoch: tail.get_epoch() })
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

    use super::*;

    /// Fills `stream`, and requires progress after each read of 1,200 bytes.
    fn check_small_reads_are_progress(reader: OwnedFd, stream: OwnedFd) {
        let (mut reader, writer) =
            (File::from(reader), Arc::new(ProgressWriter::new(OutputStream::new(stream).unwrap())));
        let output = writer.clone();
        // The write fails once `reader` is dropped.
        std::thread::spawn(move || (&*output).write_all(&vec![b'a'; 64 << 20]));
        for read_index in 0..3 {
            writer.wait_until_blocked(4 * PROGRESS_CHECK_INTERVAL);
            let mut queued_bytes = count_queued_bytes(writer.stream.as_fd());
            reader.read_exact(&mut [0; 1200]).unwrap();
            let deadline = Instant::now() + Duration::from_secs(20);
            while !writer.check_progress(&mut queued_bytes) {
                assert!(Instant::now() < deadline, "read_index={read_index} was not detected");
                std::thread::sleep(PROGRESS_CHECK_INTERVAL);
            }
        }
    }

    #[test]
    fn small_reads_of_a_terminal_are_progress() {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let reader = openpt(flags).unwrap();
        unlockpt(&reader).unwrap();
        let stream = ioctl_tiocgptpeer(&reader, flags).unwrap();
        check_small_reads_are_progress(reader, stream);
    }

    #[test]
    fn small_reads_of_a_unix_socket_are_progress() {
        let (reader, stream) = UnixStream::pair().unwrap();
        check_small_reads_are_progress(reader.into(), stream.into());
    }
}
