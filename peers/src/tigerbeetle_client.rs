//! TigerBeetle's C client, loaded at run time, so that this crate builds without it.
//!
//! The layouts and constants are those of the 0.17 releases. The library owns a [`Request`] from
//! its submission until it calls [`complete_request`], which it does exactly once.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::path::Path;
use std::sync::Arc;
use std::{ptr, slice};

use anyhow::{Context, Result, anyhow, ensure};
use libloading::Library;
use tokio::sync::oneshot;

/// A result holds a timestamp of 8 bytes, then a status of 4.
const RESULT_BYTES: usize = 16;
const STATUS_CREATED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug)]
pub enum Operation {
    CreateAccounts = 146,
    CreateTransfers = 147,
}

impl Operation {
    /// Returns the status of a record that an earlier request created.
    fn get_exists_status(self) -> u32 {
        match self {
            Operation::CreateAccounts => 21,
            Operation::CreateTransfers => 46,
        }
    }
}

type ClientHandle = [u64; 4];
type Callback = unsafe extern "C" fn(usize, *mut Packet, u64, *const u8, u32);

#[repr(C)]
struct Packet {
    user_data: *mut c_void,
    data: *const u8,
    data_bytes: u32,
    user_tag: u16,
    operation: u8,
    status: u8,
    private: [u8; 64],
}

/// `packet` comes first, so that its address is that of the request.
#[repr(C)]
struct Request {
    packet: Packet,
    operation: Operation,
    /// The memory of `packet.data`.
    records: Vec<u8>,
    reply: oneshot::Sender<Result<()>>,
}

pub struct ClientLibrary {
    init:
        unsafe extern "C" fn(*mut ClientHandle, *const u8, *const u8, u32, usize, Callback) -> i32,
    submit: unsafe extern "C" fn(*mut ClientHandle, *mut Packet) -> i32,
    deinit: unsafe extern "C" fn(*mut ClientHandle) -> i32,
    _library: Library,
}

impl ClientLibrary {
    pub fn load(path: &Path) -> Result<ClientLibrary> {
        // SAFETY: the user names TigerBeetle's client library, whose functions have these types.
        // The pointers are stored with the library, so they do not outlive it.
        unsafe {
            let library =
                Library::new(path).with_context(|| format!("cannot load {}", path.display()))?;
            Ok(ClientLibrary {
                init: *library.get("tb_client_init")?,
                submit: *library.get("tb_client_submit")?,
                deinit: *library.get("tb_client_deinit")?,
                _library: library,
            })
        }
    }
}

pub struct Session {
    library: Arc<ClientLibrary>,
    /// An allocation, because the handle must not move.
    handle: *mut ClientHandle,
}

// SAFETY: the library's functions may be called from any thread.
unsafe impl Send for Session {}

impl Session {
    /// `addresses` is a comma-separated list, in the order of the replicas.
    pub fn open(library: Arc<ClientLibrary>, cluster_id: u128, addresses: &str) -> Result<Session> {
        let (handle, id_bytes) = (Box::into_raw(Box::default()), cluster_id.to_le_bytes());
        let (text, length) = (addresses.as_ptr(), addresses.len() as u32);
        // SAFETY: all pointers are valid, and the library retains only `handle`.
        let status =
            unsafe { (library.init)(handle, id_bytes.as_ptr(), text, length, 0, complete_request) };
        let session = Session { library, handle };
        ensure!(status == 0, "tb_client_init returned {status} for addresses={addresses}");
        Ok(session)
    }

    /// Succeeds if each of `records` was created or existed already.
    pub async fn submit_request(&mut self, operation: Operation, records: Vec<u8>) -> Result<()> {
        let (reply, result) = oneshot::channel();
        {
            let packet = Packet {
                user_data: ptr::null_mut(),
                data: records.as_ptr(),
                data_bytes: records.len() as u32,
                user_tag: 0,
                operation: operation as u8,
                status: 0,
                private: [0; 64],
            };
            let request = Box::into_raw(Box::new(Request { packet, operation, records, reply }));
            // SAFETY: `handle` is initialized, and `request` is valid until its completion.
            let status = unsafe { (self.library.submit)(self.handle, request.cast()) };
            ensure!(status == 0, "tb_client_submit returned {status}");
        }
        result.await?
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // SAFETY: `deinit` accepts a handle whose initialization failed. It completes all requests
        // and ends the library's use of `handle`, which came from `Box::into_raw`.
        unsafe {
            (self.library.deinit)(self.handle);
            drop(Box::from_raw(self.handle));
        }
    }
}

unsafe extern "C" fn complete_request(
    _context: usize,
    packet: *mut Packet,
    _timestamp: u64,
    results: *const u8,
    result_bytes: u32,
) {
    // SAFETY: `packet` is the pointer of `submit_request`, which the library no longer uses.
    let request = unsafe { Box::from_raw(packet.cast::<Request>()) };
    let Request { packet: Packet { status, .. }, operation, reply, .. } = *request;
    let outcome = if status != 0 || results.is_null() {
        Err(anyhow!("{operation:?} failed with packet status={status}"))
    } else {
        // SAFETY: `results` has `result_bytes` bytes until this function returns.
        let results = unsafe { slice::from_raw_parts(results, result_bytes as usize) };
        let mut statuses = (results.as_chunks::<RESULT_BYTES>().0.iter())
            .map(|result| u32::from_le_bytes(result.as_chunks().0[2]));
        let failure = statuses
            .find(|status| ![STATUS_CREATED, operation.get_exists_status()].contains(status));
        failure.map_or(Ok(()), |status| Err(anyhow!("{operation:?} gave a record status={status}")))
    };
    // The requester is gone once the run's deadline has passed.
    reply.send(outcome).ok();
}
