//! Where a command writes its rows: standard output, or a path that may stand for an inherited descriptor.
//!
//! An inherited descriptor is always duplicated. Opening its file again would give it a second offset, so
//! that writes overwrite each other, and fails for a socket. Replacing its file would detach the descriptor.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags, Stat, fcntl_getfl, fstat, open, stat};
use rustix::io::{FdFlags, fcntl_getfd, retry_on_intr};

const DESCRIPTOR_DIRECTORY: &str = "/dev/fd";
/// The kernel's limit on the symbolic links in a path.
const LINK_COUNT_MAX: usize = 40;
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Runs before Rust's runtime, which would replace a closed output with a writable `/dev/null`.
#[used]
#[expect(unsafe_code, reason = "a closed standard descriptor is visible only before `main`")]
#[cfg_attr(target_os = "linux", unsafe(link_section = ".init_array"))]
#[cfg_attr(target_os = "macos", unsafe(link_section = "__DATA,__mod_init_func"))]
static INITIALIZER: extern "C" fn() = fill_closed_descriptors;

/// Opens `/dev/null` read-only as each closed standard descriptor, so that no row counts as written to it.
extern "C" fn fill_closed_descriptors() {
    // `open` returns the lowest free number.
    while let Ok(descriptor) = open(c"/dev/null", OFlags::RDONLY, Mode::empty())
        && descriptor.as_raw_fd() <= libc::STDERR_FILENO
    {
        std::mem::forget(descriptor);
    }
}

/// An unbuffered output that is written in place. Unlike `io::Stdout`, it waits if its descriptor is
/// non-blocking, and fails if that is read-only.
pub struct OutputStream(File);

impl OutputStream {
    pub fn open_standard_output() -> io::Result<OutputStream> {
        if !is_writable(io::stdout().as_fd()) {
            return Err(io::Error::other("standard output is not open for writing"));
        }
        OutputStream::new(io::stdout().as_fd().try_clone_to_owned()?)
    }

    /// Opens `path` if it is a descriptor, a file that this process has inherited for writing, a device
    /// or a pipe. Returns `None` for any other file, which the caller may create or replace.
    pub fn open_path(path: &Path) -> io::Result<Option<OutputStream>> {
        let descriptor_path = find_descriptor_path(path);
        let own_directory = fs::canonicalize(DESCRIPTOR_DIRECTORY).ok();
        if let Some(path) = &descriptor_path
            && path.parent() == own_directory.as_deref()
        {
            let error = io::Error::other("the descriptor is not open for writing");
            return OutputStream::new(duplicate_descriptor(path).ok_or(error)?).map(Some);
        }
        if let Some(descriptor) = find_inherited_file(path) {
            return OutputStream::new(descriptor).map(Some);
        }
        if descriptor_path.is_none() && fs::metadata(path).ok().is_none_or(|data| data.is_file()) {
            return Ok(None);
        }
        OutputStream::new(File::options().append(true).open(path)?.into()).map(Some)
    }

    /// If standard error has the same file open, it shares the offset of `descriptor` from now on.
    pub fn new(descriptor: OwnedFd) -> io::Result<OutputStream> {
        let file = File::from(descriptor);
        let status = fstat(&file)?;
        if file.metadata()?.is_file()
            && is_writable(file.as_fd())
            && fstat(io::stderr()).is_ok_and(|other| is_same_file(&status, &other))
        {
            rustix::stdio::dup2_stderr(&file)?;
        }
        Ok(OutputStream(file))
    }
}

impl OutputStream {
    /// Returns the error of a write once no process reads this pipe or socket. It never ends for a file.
    pub async fn wait_until_closed(&self) -> io::Error {
        loop {
            tokio::time::sleep(CLOSE_CHECK_INTERVAL).await;
            let mut descriptors = [PollFd::new(&self.0, PollFlags::empty())];
            if poll(&mut descriptors, Some(&Timespec::default())).is_ok()
                && descriptors[0].revents().intersects(PollFlags::ERR | PollFlags::HUP)
            {
                return io::ErrorKind::BrokenPipe.into();
            }
        }
    }
}

/// Writes `line` to standard error. The exit code still reports a failure if that is impossible.
pub fn write_stderr_line(line: &str) {
    if let Ok(descriptor) = io::stderr().as_fd().try_clone_to_owned() {
        _ = OutputStream(descriptor.into()).write_all(format!("{line}\n").as_bytes());
    }
}

impl AsFd for OutputStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl Write for &OutputStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match (&self.0).write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.0, PollFlags::OUT)], None))?;
                }
                result => return result,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Write for OutputStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self).write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Follows symbolic links until `path` is an entry of a process's descriptor directory, and returns that.
fn find_descriptor_path(path: &Path) -> Option<PathBuf> {
    let mut path = std::path::absolute(path).ok()?;
    for _ in 0..LINK_COUNT_MAX {
        let directory = fs::canonicalize(path.parent()?).ok()?;
        if directory.ends_with("fd")
            && ["/proc", "/dev"].iter().any(|root| directory.starts_with(root))
        {
            return Some(directory.join(path.file_name()?));
        }
        path = directory.join(fs::read_link(path).ok()?);
    }
    None
}

/// Returns a duplicate of the first inherited descriptor that can write to the file at `path`.
fn find_inherited_file(path: &Path) -> Option<OwnedFd> {
    let status = stat(path).ok()?;
    let entries = fs::read_dir(DESCRIPTOR_DIRECTORY).ok()?.flatten();
    (entries.filter_map(|entry| duplicate_descriptor(&entry.path())))
        .find(|descriptor| fstat(descriptor).is_ok_and(|other| is_same_file(&status, &other)))
}

/// Duplicates the descriptor whose number is the file name of `path`, if it is inherited and writable.
#[expect(unsafe_code, reason = "an inherited descriptor is known only by its number")]
fn duplicate_descriptor(path: &Path) -> Option<OwnedFd> {
    let number = path.file_name()?.to_str()?.parse::<RawFd>().ok().filter(|&number| number >= 0)?;
    // SAFETY: nothing closes an inherited descriptor. Any other number is only passed to `F_GETFD`, which
    // fails or reports `CLOEXEC`: this process opens all of its own descriptors with that flag.
    let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
    let is_inherited = !fcntl_getfd(descriptor).ok()?.contains(FdFlags::CLOEXEC);
    (is_inherited && is_writable(descriptor)).then(|| descriptor.try_clone_to_owned().ok())?
}

fn is_writable(descriptor: BorrowedFd) -> bool {
    fcntl_getfl(descriptor).is_ok_and(|flags| flags.intersects(OFlags::WRONLY | OFlags::RDWR))
}

fn is_same_file(first: &Stat, second: &Stat) -> bool {
    (first.st_dev, first.st_ino) == (second.st_dev, second.st_ino)
}
