//! The input file of `submit` and `lookup`. A thread parses it while the command calls the cluster.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::SystemTime;

use anyhow::Context;
use indicatif::ProgressBar;
use lanecast_postings::{Encoding, IdRow, InputError, ReadOptions, Row, RowReader, escape_message};
use lanecast_protocol::ClientId;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tokio::sync::mpsc;

use super::output_stream::write_stderr_line;
use super::row_output::{print_message, start_progress_bar};

/// After this time without input, the writer of a stream of IDs may be waiting for their answers.
const PAUSE_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
const PAUSE_NOTE: &str = "note: the lines so far may be titles, so none is cancelled before a header, \
    32 lines or the end of the input; for immediate answers, start with the line transaction_id";

#[derive(clap::Args)]
#[command(next_help_heading = "Input")]
pub struct InputFlags {
    /// The encoding of a file without a byte-order mark, such as windows-1252 [default: utf-8].
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// Accept CSV IDs and account numbers that look altered by a spreadsheet, such as 1.2E+17.
    #[arg(long)]
    trust_ids: bool,
    /// Accept a last CSV row without a line break, although its last cell may be truncated.
    #[arg(long)]
    trust_last_row: bool,
}

fn parse_encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes()).ok_or("not a WHATWG encoding label")
}

impl InputFlags {
    pub fn build_options(&self, client_id: ClientId) -> ReadOptions {
        ReadOptions {
            encoding: self.encoding,
            trusts_ids: self.trust_ids,
            trusts_last_row: self.trust_last_row,
            client_id: Some(client_id),
            ..ReadOptions::default()
        }
    }
}

pub struct InputRow<T> {
    pub row: Row<T>,
    /// The number of input bytes that had been read when the row was parsed.
    pub read_bytes: u64,
    pub is_csv: bool,
}

/// The rows of an input. An error is the last item.
pub type RowReceiver<T> = mpsc::Receiver<Result<InputRow<T>, InputError>>;
type ByteStream = Box<dyn Read + Send>;
type OpenResult<T> = Result<RowReader<ByteStream, T>, InputError>;

/// Reads a regular file, and fails if it has changed since it was opened. Each clone has its own
/// offset.
#[derive(Clone)]
pub struct StableFile {
    file: Arc<File>,
    offset: u64,
    length: u64,
    modified_at: SystemTime,
}

impl StableFile {
    /// Reading starts at the current offset of `file`.
    pub fn new(mut file: File) -> io::Result<StableFile> {
        let (offset, metadata) = (file.stream_position()?, file.metadata()?);
        let (length, modified_at) = (metadata.len(), metadata.modified()?);
        Ok(StableFile { file: Arc::new(file), offset, length, modified_at })
    }

    /// Splits the unread bytes after line feeds, into at most `part_count_max` parts of at least
    /// `part_bytes_min`.
    pub fn split_lines(
        &self,
        part_count_max: u64,
        part_bytes_min: u64,
    ) -> io::Result<Vec<io::Take<StableFile>>> {
        let part_bytes = self.length.div_ceil(part_count_max).max(part_bytes_min);
        let (mut parts, mut offset) = (Vec::new(), self.offset);
        while offset < self.length {
            let rest = StableFile { offset: offset + part_bytes, ..self.clone() };
            let byte_count = part_bytes + BufReader::new(rest).skip_until(b'\n')? as u64;
            parts.push(StableFile { offset, ..self.clone() }.take(byte_count));
            offset += byte_count;
        }
        Ok(parts)
    }
}

impl Read for StableFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read_at(buffer, self.offset)?;
        let metadata = self.file.metadata()?;
        if (metadata.len(), metadata.modified()?) != (self.length, self.modified_at) {
            return Err(io::Error::other("the file was modified while it was being read"));
        }
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

pub struct Input {
    pub stream: ByteStream,
    /// Its unit is input bytes. It is hidden unless the input is a regular file.
    pub progress: ProgressBar,
    /// The same bytes as `stream`, if they are in a regular file.
    pub regular_file: Option<StableFile>,
    /// The source of `stream` otherwise.
    pipe: Option<Arc<File>>,
    prints_notices: bool,
}

impl Input {
    /// Opens `path`, or standard input if it is `None` or `-`.
    pub fn open(path: Option<&Path>) -> anyhow::Result<Input> {
        let file = match path.filter(|&path| path != "-") {
            Some(path) => File::open(path).with_context(|| format!("cannot open {path:?}"))?,
            None => File::from(io::stdin().as_fd().try_clone_to_owned()?),
        };
        let metadata = file.metadata()?;
        anyhow::ensure!(!metadata.is_dir(), "{:?} is a directory", path.unwrap_or("-".as_ref()));
        if !metadata.is_file() {
            let pipe = Arc::new(file);
            let (stream, progress) = (Box::new(pipe.clone()), ProgressBar::hidden());
            return Ok(Input {
                stream,
                progress,
                regular_file: None,
                pipe: Some(pipe),
                prints_notices: true,
            });
        }
        let file = StableFile::new(file)?;
        let (stream, progress) = (Box::new(file.clone()), start_progress_bar(metadata.len()));
        Ok(Input { stream, progress, regular_file: Some(file), pipe: None, prints_notices: true })
    }

    /// Returns the same regular file for a pass that precedes this input's, and prints no notices.
    pub fn open_first_pass(&self) -> Option<Input> {
        let file = self.regular_file.clone()?;
        let (stream, progress) = (Box::new(self.progress.wrap_read(file)), self.progress.clone());
        Some(Input { stream, progress, regular_file: None, pipe: None, prints_notices: false })
    }

    pub fn spawn_id_parser(
        mut self,
        options: ReadOptions,
        queued_row_count_max: usize,
    ) -> RowReceiver<IdRow> {
        let pipe = self.pipe.take();
        let open_reader = |stream, options| match pipe {
            Some(pipe) => open_id_pipe(stream, pipe, options),
            None => RowReader::open_ids(stream, options),
        };
        self.spawn_parser(open_reader, options, queued_row_count_max)
    }

    pub fn spawn_parser<T: Send + 'static>(
        self,
        open_reader: impl FnOnce(ByteStream, ReadOptions) -> OpenResult<T> + Send + 'static,
        options: ReadOptions,
        queued_row_count_max: usize,
    ) -> RowReceiver<T> {
        let (sender, receiver) = mpsc::channel(queued_row_count_max);
        std::thread::spawn(move || {
            let send_rows = || {
                let byte_counter = ProgressBar::hidden();
                let mut reader =
                    open_reader(Box::new(byte_counter.wrap_read(self.stream)), options)?;
                let print_new_notices = |reader: &mut _| {
                    if self.prints_notices {
                        print_notices(reader, &self.progress);
                    }
                };
                print_new_notices(&mut reader);
                loop {
                    let row = reader.read_row();
                    print_new_notices(&mut reader);
                    let Some(row) = row? else { break };
                    let (read_bytes, is_csv) = (byte_counter.position(), reader.is_csv());
                    let row = InputRow { row, read_bytes, is_csv };
                    if sender.blocking_send(Ok(row)).is_err() {
                        break;
                    }
                }
                Ok(())
            };
            if let Err(error) = send_rows() {
                // The receiver is gone only if the command has already failed.
                let _ = sender.blocking_send(Err(error));
            }
        });
        receiver
    }
}

fn open_id_pipe(
    mut stream: ByteStream,
    pipe: Arc<File>,
    options: ReadOptions,
) -> OpenResult<IdRow> {
    let mut prefix = Vec::new();
    stream.by_ref().take(2).read_to_end(&mut prefix)?;
    // The decoder waits for the 3 bytes of a byte-order mark, and the first line may have only 2.
    if prefix.ends_with(b"\n")
        && prefix[0] != b'\r'
        && options.encoding.is_none_or(Encoding::is_ascii_compatible)
    {
        prefix.insert(prefix.len() - 1, b'\r');
    }
    let (is_for_cancellation, note) = (options.is_for_cancellation, Once::new());
    let is_paused = move || {
        let poll_pipe = || poll(&mut [PollFd::new(&pipe, PollFlags::IN)], Some(&PAUSE_TIMEOUT));
        let is_paused = retry_on_intr(poll_pipe) == Ok(0);
        if is_paused && is_for_cancellation {
            note.call_once(|| write_stderr_line(PAUSE_NOTE));
        }
        is_paused && !is_for_cancellation
    };
    RowReader::open_id_stream(Box::new(io::Cursor::new(prefix).chain(stream)), options, is_paused)
}

pub fn print_notices<T>(reader: &mut RowReader<impl Read, T>, progress: &ProgressBar) {
    for notice in reader.take_notices() {
        print_message(progress, &format!("note: {}", escape_message(&notice)));
    }
}
