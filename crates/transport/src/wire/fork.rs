//! Keeps a forked child from holding its parent's connections open.
//!
//! A parent that is killed shuts down no connection. The kernel would answer keepalives for the
//! child's copies, and each would count against the client's session limit until the child ends.

#![expect(unsafe_code, reason = "fork handlers work on descriptors that other objects own")]

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use rustix::event::{EventfdFlags, eventfd};
use socket2::Socket;

/// A device and an inode.
type FileId = (libc::dev_t, libc::ino_t);
type SocketTable = BTreeMap<RawFd, FileId>;

/// The latest outgoing socket of each descriptor, so the limit on open files bounds its size. An entry
/// outlives its socket; the `FileId` shows whether the descriptor has been closed or reused.
static SOCKET_TABLE: Mutex<SocketTable> = Mutex::new(BTreeMap::new());
/// The return value of `pthread_atfork`.
static INSTALLATION_STATUS: OnceLock<libc::c_int> = OnceLock::new();

thread_local! {
    /// Held during `fork`, so that the child gets a complete and unlocked table. Without a
    /// destructor, it is also accessible while the thread exits.
    static FORK_GUARD: Cell<Option<ManuallyDrop<MutexGuard<'static, SocketTable>>>> =
        const { Cell::new(None) };
}

/// Makes every forked child release its copies of the connections that are dialed after this call.
pub fn install_fork_handlers() -> io::Result<()> {
    // SAFETY: the handlers do not unwind, and the child's neither allocates nor waits for a lock.
    let status = *INSTALLATION_STATUS.get_or_init(|| unsafe {
        libc::pthread_atfork(
            Some(acquire_fork_guard),
            Some(release_fork_guard),
            Some(replace_inherited_sockets),
        )
    });
    if status == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(status)) }
}

/// Calls `create_socket` and records its result, with no fork in between.
pub(super) fn track_socket(
    create_socket: impl FnOnce() -> io::Result<Socket>,
) -> io::Result<Socket> {
    if INSTALLATION_STATUS.get().is_none() {
        return create_socket();
    }
    let mut table = lock_socket_table();
    let socket = create_socket()?;
    table.insert(socket.as_raw_fd(), read_file_id(socket.as_raw_fd())?);
    Ok(socket)
}

fn lock_socket_table() -> MutexGuard<'static, SocketTable> {
    SOCKET_TABLE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Unlike a `BorrowedFd`, `descriptor` may be closed.
fn read_file_id(descriptor: RawFd) -> io::Result<FileId> {
    let mut metadata = MaybeUninit::uninit();
    // SAFETY: `fstat` accepts any descriptor, and initializes `metadata` if it returns 0.
    let metadata = unsafe {
        (libc::fstat(descriptor, metadata.as_mut_ptr()) == 0).then(|| metadata.assume_init())
    };
    metadata.map(|metadata| (metadata.st_dev, metadata.st_ino)).ok_or_else(io::Error::last_os_error)
}

extern "C" fn acquire_fork_guard() {
    FORK_GUARD.set(Some(ManuallyDrop::new(lock_socket_table())));
}

extern "C" fn release_fork_guard() {
    drop(take_fork_guard());
}

fn take_fork_guard() -> Option<MutexGuard<'static, SocketTable>> {
    FORK_GUARD.take().map(ManuallyDrop::into_inner)
}

/// Each descriptor stays allocated, so that its inherited owner cannot close an unrelated file.
extern "C" fn replace_inherited_sockets() {
    let Some(table) = take_fork_guard() else { return };
    let Ok(placeholder) = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK) else {
        return;
    };
    for (&descriptor, &socket_id) in table.iter() {
        if read_file_id(descriptor).is_ok_and(|file_id| file_id == socket_id) {
            // SAFETY: `descriptor` is a socket of this crate, and the child has no other thread.
            unsafe { libc::dup3(placeholder.as_raw_fd(), descriptor, libc::O_CLOEXEC) };
        }
    }
}
