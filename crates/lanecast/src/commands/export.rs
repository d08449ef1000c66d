//! `lanecast export`: writes a range of the global order to a file, completely or not at all.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lanecast_postings::TRANSACTION_COLUMNS;
use lanecast_protocol::{Epoch, Position};
use lanecast_testbed::interrupt::{Completion, run_until_interrupted};

use super::client_flags::ClientFlags;
use super::row_output::{RowFormat, RowWriter, start_progress_bar};
use super::tail::{StartFlags, write_transactions};

/// Ends a stream after a failure. The unclosed quote makes it invalid as CSV and as JSON.
const FAILURE_LINE: &[u8] = b"\"INCOMPLETE: the export failed\n";
/// After a signal, how long a stream may accept no byte of its last rows and `FAILURE_LINE`.
const INTERRUPT_TIMEOUT: Duration = Duration::from_secs(3);
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The most bytes of one write to a stream. A pipe frees its space in pages of this size.
const WRITE_BYTES_MAX: usize = 4096;

/// Whether a `ProgressWriter` has written since the last check.
static HAS_PROGRESS: AtomicBool = AtomicBool::new(false);

/// Splits writes, so that `HAS_PROGRESS` distinguishes a slow reader from a blocked one.
struct ProgressWriter<W>(W);

impl<W: Write> Write for ProgressWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.0.write(&bytes[..bytes.len().min(WRITE_BYTES_MAX)]);
        result.inspect(|_| HAS_PROGRESS.store(true, Relaxed))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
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
    let end = match arguments
        .output
        .as_deref()
        .filter(|&path| path != "-" && !is_standard_output(path))
    {
        None => export_to_stream(&arguments, io::stdout().lock()),
        Some(path) => {
            export_to_path(&arguments, path).with_context(|| format!("cannot export to {path:?}"))
        }
    };
    end.map(|RangeEnd { position, epoch }| {
        let epoch_flag =
            if epoch == Epoch(0) { String::new() } else { format!(" --epoch {epoch}") };
        eprintln!("exported from position {from}; continue with --from {position}{epoch_flag}");
        ExitCode::SUCCESS
    })
}

/// Opening that file again would give it a second offset, so writes could overwrite each other.
fn is_standard_output(path: &Path) -> bool {
    let identify_file = |status: rustix::fs::Stat| (status.st_dev, status.st_ino);
    let output = rustix::fs::fstat(io::stdout()).map(identify_file);
    output.is_ok() && rustix::fs::stat(path).map(identify_file) == output
}

fn export_to_path(arguments: &Arguments, path: &Path) -> anyhow::Result<RangeEnd> {
    // A rename would replace a device, a pipe or the file behind a descriptor, instead of writing to it.
    let is_descriptor =
        ["/dev/stderr", "/dev/fd", "/proc"].iter().any(|prefix| path.starts_with(prefix));
    if is_descriptor || fs::metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        return export_to_stream(arguments, File::options().append(true).open(path)?);
    }
    let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
    let directory = path.parent().context("the path has no parent directory")?;
    let mut builder = tempfile::Builder::new();
    let mut file = builder.prefix(".lanecast-export-").suffix(".partial").tempfile_in(directory)?;
    let end = export_until_interrupted(arguments, &mut file)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(directory)?.sync_all()?;
    Ok(end)
}

fn export_to_stream(arguments: &Arguments, output: impl Write + AsFd) -> anyhow::Result<RangeEnd> {
    let descriptor = output.as_fd().try_clone_to_owned()?;
    let mut output = ProgressWriter(output);
    // A write to a full pipe blocks this thread, and with it the handling of signals.
    std::thread::spawn(move || {
        if let Ok(Completion::<()>::Interrupted { .. }) =
            run_until_interrupted(std::future::pending())
        {
            let mut progress_time = Instant::now();
            let mut byte_count = count_queued_bytes(descriptor.as_fd());
            while progress_time.elapsed() < INTERRUPT_TIMEOUT {
                std::thread::sleep(PROGRESS_CHECK_INTERVAL);
                let previous_byte_count =
                    std::mem::replace(&mut byte_count, count_queued_bytes(descriptor.as_fd()));
                if HAS_PROGRESS.swap(false, Relaxed) || byte_count != previous_byte_count {
                    progress_time = Instant::now();
                }
            }
            // Standard error may be the same pipe, so there is no message.
            std::process::exit(2);
        }
    });
    export_until_interrupted(arguments, &mut output).inspect_err(|_| {
        // If this write fails too, only the exit code reports the failure.
        let _ = output.write_all(FAILURE_LINE);
    })
}

fn export_until_interrupted(
    arguments: &Arguments,
    output: &mut dyn Write,
) -> anyhow::Result<RangeEnd> {
    match run_until_interrupted(write_range(arguments, output))? {
        Completion::Finished(end) => Ok(end),
        Completion::Interrupted { signal_number } => {
            anyhow::bail!("interrupted by signal {signal_number}")
        }
    }
}

async fn write_range(arguments: &Arguments, output: &mut dyn Write) -> anyhow::Result<RangeEnd> {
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
    let progress = if arguments.output.is_none() && io::stdout().is_terminal() {
        ProgressBar::hidden()
    } else {
        start_progress_bar(end.0 - start.0)
    };
    write_transactions(&mut tail, end, u64::MAX, &mut writer, &progress).await?;
    Ok(RangeEnd { position: end, epoch: tail.get_epoch() })
}
