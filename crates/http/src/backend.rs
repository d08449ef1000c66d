//! One client's connections to gateways and replicas, for one revision of the cluster file.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use lanecast_client::{ClientError, ClientOptions, QueryAnswer, Reader};
use lanecast_protocol::{ClusterConfig, Position};
use lanecast_transport::ClientCredentials;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::error::ApiError;
use crate::submitter::BatchSubmitter;

/// The deadline of a submission or read. It is below the usual timeouts of HTTP clients.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// Each reader is a session on a gateway or replica.
const POOL_READER_COUNT: usize = 8;
/// It is well below [`CALL_TIMEOUT`], so a call on another node that needs the session still succeeds.
const READER_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

type ReaderFactory = Arc<dyn Fn() -> Result<Reader, ClientError> + Send + Sync>;

pub(crate) struct Backend {
    pub submitter: BatchSubmitter,
    pub lookup_readers: ReaderPool,
    head_readers: ReaderPool,
    query_readers: ReaderPool,
    /// The highest position of any answer to a query.
    observed_position: Arc<AtomicU64>,
}

impl Backend {
    /// Prefers the nodes of `region`. Nothing connects before its first use.
    pub fn new(
        config: Arc<ClusterConfig>,
        credentials: ClientCredentials,
        region: &str,
        observed_position: Arc<AtomicU64>,
    ) -> Backend {
        let options = ClientOptions {
            deadline: CALL_TIMEOUT,
            // The client's quota is the limit.
            memory_bytes_max: usize::MAX,
            gateway_region: Some(region.to_owned()),
            ..ClientOptions::default()
        };
        let submitter = BatchSubmitter::spawn(
            config.clone(),
            credentials.clone().with_submission_limit(),
            options.clone(),
        );
        let factory: ReaderFactory =
            Arc::new(move || Reader::new(config.clone(), &credentials, options.clone()));
        let [lookup_readers, head_readers, query_readers] = std::array::from_fn(|_| ReaderPool {
            factory: factory.clone(),
            permits: Semaphore::new(POOL_READER_COUNT),
            idle_readers: Mutex::default(),
        });
        Backend { submitter, lookup_readers, head_readers, query_readers, observed_position }
    }

    /// Closes the less recently used half of each pool's idle readers.
    pub fn release_idle_readers(&self) {
        for pool in self.list_pools() {
            let mut readers = pool.lock_idle_readers();
            let release_count = readers.len().div_ceil(2);
            readers.drain(..release_count);
        }
    }

    /// Closes the readers that have been idle for [`READER_IDLE_TIMEOUT`]. Each pool keeps the one that was
    /// used last, because it ranks failed nodes last, and a new reader would wait for them again.
    pub fn close_expired_readers(&self, now: Instant) {
        for pool in self.list_pools() {
            let mut readers = pool.lock_idle_readers();
            let latest_reader = readers.pop();
            readers.retain(|idle| now < idle.released_at + READER_IDLE_TIMEOUT);
            readers.extend(latest_reader);
        }
    }

    fn list_pools(&self) -> [&ReaderPool; 3] {
        [&self.lookup_readers, &self.head_readers, &self.query_readers]
    }

    pub fn open_reader(&self) -> Result<Reader, ClientError> {
        (self.query_readers.factory)()
    }

    pub async fn fetch_head_position(&self) -> Result<Position, ClientError> {
        self.head_readers.lease_reader().await?.query_head_position().await
    }

    /// Returns a reader for queries, and a position above every transaction acknowledged so far.
    pub async fn lease_current_reader(&self) -> Result<(ReaderLease<'_>, Position), ClientError> {
        let head = self.fetch_head_position().await?;
        Ok((self.query_readers.lease_reader().await?, head))
    }

    /// Like [`Reader::query`], never answers from an older state than before.
    pub async fn query_replica(
        &self,
        min_position: Position,
        request: &[u8],
    ) -> Result<QueryAnswer, ClientError> {
        let min_position =
            min_position.max(Position(self.observed_position.load(Ordering::Relaxed)));
        let answer = self.query_readers.lease_reader().await?.query(min_position, request).await?;
        self.observed_position.fetch_max(answer.position.0, Ordering::Relaxed);
        Ok(answer)
    }
}

pub(crate) struct ReaderPool {
    factory: ReaderFactory,
    permits: Semaphore,
    idle_readers: Mutex<Vec<IdleReader>>,
}

struct IdleReader {
    reader: Reader,
    released_at: Instant,
}

impl ReaderPool {
    /// Waits for a reader, and prefers the one that was used last.
    pub async fn lease_reader(&self) -> Result<ReaderLease<'_>, ClientError> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let idle_reader = self.lock_idle_readers().pop().map(|idle| idle.reader);
        let reader = idle_reader.map_or_else(&*self.factory, Ok)?;
        Ok(ReaderLease { pool: self, reader: Some(reader), _permit: permit })
    }

    fn lock_idle_readers(&self) -> MutexGuard<'_, Vec<IdleReader>> {
        self.idle_readers.lock().expect("the pool does not panic")
    }
}

/// Returns its reader to the pool when it is dropped.
pub(crate) struct ReaderLease<'a> {
    pool: &'a ReaderPool,
    reader: Option<Reader>,
    _permit: SemaphorePermit<'a>,
}

impl Deref for ReaderLease<'_> {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        self.reader.as_ref().expect("only drop takes the reader")
    }
}

impl DerefMut for ReaderLease<'_> {
    fn deref_mut(&mut self) -> &mut Reader {
        self.reader.as_mut().expect("only drop takes the reader")
    }
}

impl Drop for ReaderLease<'_> {
    fn drop(&mut self) {
        let idle_reader =
            self.reader.take().map(|reader| IdleReader { reader, released_at: Instant::now() });
        self.pool.lock_idle_readers().extend(idle_reader);
    }
}

/// Cancels the `read` that `description` names after `timeout`.
pub(crate) async fn limit_duration<T>(
    timeout: Duration,
    description: &str,
    read: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, ApiError> {
    let result = tokio::time::timeout(timeout, read).await.map_err(|_| {
        let message = format!("{description} exceeded timeout_ms={}", timeout.as_millis());
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, message)
    })?;
    Ok(result?)
}
