//! A running task, for which a Python thread or an asyncio event loop can wait.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};
use std::time::Duration;

use lanecast_client::ClientError;
use pyo3::prelude::*;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::convert::convert_error;

/// The longest that a blocked thread delays a signal handler.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Builds a task's result on the thread that waits for it.
type BuildResult = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds a mutex")
}

#[pyclass(generic, module = "lanecast._native")]
pub struct Call {
    task: JoinHandle<Result<BuildResult, ClientError>>,
    process_id: u32,
}

impl Call {
    pub fn spawn<T: Send + 'static>(
        runtime: &Handle,
        future: impl Future<Output = Result<T, ClientError>> + Send + 'static,
        convert_output: fn(Python<'_>, T) -> PyResult<Py<PyAny>>,
    ) -> Call {
        let task = runtime.spawn(async move {
            let output = future.await?;
            Ok(Box::new(move |py: Python<'_>| convert_output(py, output)) as BuildResult)
        });
        Call { task, process_id: std::process::id() }
    }

    fn poll_task(&mut self, py: Python<'_>, waker: &Waker) -> PyResult<Option<Py<PyAny>>> {
        match Pin::new(&mut self.task).poll(&mut Context::from_waker(waker)) {
            Poll::Pending => Ok(None),
            Poll::Ready(Ok(Ok(build_result))) => build_result(py).map(Some),
            Poll::Ready(Ok(Err(error))) => Err(convert_error(error)),
            Poll::Ready(Err(error)) => match error.try_into_panic() {
                Ok(payload) => std::panic::resume_unwind(payload),
                Err(_) => Err(convert_error(ClientError::Closed)),
            },
        }
    }
}

#[pymethods]
impl Call {
    /// Blocks without the GIL until the task has ended, or a signal handler has raised.
    fn wait_for_result(&mut self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let waker = Waker::from(Arc::new(ThreadWaker(thread::current())));
        loop {
            if let Some(result) = self.poll_task(py, &waker)? {
                return Ok(result);
            }
            py.detach(|| thread::park_timeout(SIGNAL_CHECK_INTERVAL));
            py.check_signals().inspect_err(|_| self.cancel())?;
        }
    }

    /// Returns the result in a tuple. If it returns `None`, `token` is queued when the task ends.
    fn poll_result(
        &mut self,
        py: Python<'_>,
        queue: &WakeQueue,
        token: u64,
    ) -> PyResult<Option<(Py<PyAny>,)>> {
        let waker = Waker::from(Arc::new(QueueWaker { queue: queue.0.clone(), token }));
        Ok(self.poll_task(py, &waker)?.map(|result| (result,)))
    }

    fn cancel(&self) {
        // `abort` takes a lock of the runtime, which a thread of the parent may have held at a fork.
        if !self.task.is_finished() && std::process::id() == self.process_id {
            self.task.abort();
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.cancel();
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// The tokens of ended tasks. Its file descriptor is readable while it has any.
#[pyclass(frozen, module = "lanecast._native")]
pub struct WakeQueue(Arc<QueueState>);

struct QueueState {
    tokens: Mutex<Vec<u64>>,
    reader: UnixStream,
    writer: UnixStream,
}

#[pymethods]
impl WakeQueue {
    #[new]
    fn new() -> PyResult<WakeQueue> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(WakeQueue(Arc::new(QueueState { tokens: Mutex::default(), reader, writer })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    fn take_tokens(&self) -> Vec<u64> {
        // Reading first can leave a byte without tokens, but never a token without a byte.
        while let Ok(1..) = (&self.0.reader).read(&mut [0; 64]) {}
        std::mem::take(&mut lock_mutex(&self.0.tokens))
    }
}

struct QueueWaker {
    queue: Arc<QueueState>,
    token: u64,
}

impl Wake for QueueWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = lock_mutex(&self.queue.tokens);
        tokens.push(self.token);
        if tokens.len() == 1 {
            drop(tokens);
            // The write fails only if the socket is full, and therefore readable.
            let _ = (&self.queue.writer).write_all(&[0]);
        }
    }
}
