//! The timeouts and retries of transfers. Without a Tokio runtime, as in a simulation, there are none.

use crate::{Archive, ArchiveError};

#[cfg(feature = "io")]
pub(crate) use timed::*;

#[cfg(feature = "io")]
mod timed {
    use std::sync::atomic::{AtomicU32, Ordering};
    use std::time::Duration;

    use tokio::runtime::Handle;
    use tokio::time::{Instant, sleep, timeout};

    use crate::ArchiveError;

    const UPLOAD_TIMEOUT_MIN: Duration = Duration::from_secs(60);
    const UPLOAD_DOUBLING_COUNT_MAX: u32 = 10;
    /// A read is repeated for this long after its first failure.
    const RETRY_DURATION: Duration = Duration::from_secs(120);
    const RETRY_INTERVAL: Duration = Duration::from_secs(2);

    /// The progress of an upload is not observable, so its timeout doubles until uploads complete.
    #[derive(Debug)]
    pub(crate) struct UploadTimeout {
        timeout_min: Duration,
        doubling_count: AtomicU32,
    }

    impl Default for UploadTimeout {
        fn default() -> UploadTimeout {
            UploadTimeout { timeout_min: UPLOAD_TIMEOUT_MIN, doubling_count: AtomicU32::new(0) }
        }
    }

    impl UploadTimeout {
        pub async fn run_upload<T>(
            &self,
            name: &str,
            upload: impl Future<Output = object_store::Result<T>>,
        ) -> Result<T, ArchiveError> {
            if Handle::try_current().is_err() {
                return Ok(upload.await?);
            }
            let count = self.doubling_count.load(Ordering::Relaxed);
            let (start, limit) = (Instant::now(), self.timeout_min * (1 << count));
            let Ok(result) = timeout(limit, upload).await else {
                let next_count = UPLOAD_DOUBLING_COUNT_MAX.min(count + 1);
                self.doubling_count.fetch_max(next_count, Ordering::Relaxed);
                let cause = format!("the upload of {name} has exceeded timeout={limit:?}");
                return Err(ArchiveError::new_store_failure(cause));
            };
            if result.is_ok() && start.elapsed() < limit / 8 {
                self.doubling_count.store(count.saturating_sub(1), Ordering::Relaxed);
            }
            Ok(result?)
        }
    }

    /// Repeats `read` while the network or the server fails.
    pub(crate) async fn retry_read<T, F: Future<Output = Result<T, ArchiveError>>>(
        read: impl Fn() -> F,
    ) -> Result<T, ArchiveError> {
        let mut deadline = None;
        loop {
            match read().await {
                Err(ArchiveError::Store(object_store::Error::Generic { .. }))
                    if Instant::now()
                        < *deadline.get_or_insert_with(|| Instant::now() + RETRY_DURATION) =>
                {
                    sleep(RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    #[cfg(test)]
    #[tokio::test]
    async fn upload_timeout_doubles_each_time_that_it_expires() {
        let timeout = UploadTimeout { timeout_min: Duration::from_millis(1), ..Default::default() };
        for expected in ["timeout=1ms", "timeout=2ms", "timeout=4ms"] {
            let error =
                timeout.run_upload::<()>("block", std::future::pending()).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}

impl Archive {
    /// Runs the idempotent `request`, and repeats it for some minutes while the network or the server fails.
    pub async fn retry_request<T, F: Future<Output = Result<T, ArchiveError>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, ArchiveError> {
        #[cfg(feature = "io")]
        if self.is_retried() && tokio::runtime::Handle::try_current().is_ok() {
            return retry_read(request).await;
        }
        request().await
    }
}

/// Runs `read` on another thread of the runtime, so that it advances while its caller does not poll
/// it, and repeats it after failures of the store if `is_retried`.
#[cfg_attr(not(feature = "io"), expect(unused_variables))]
pub(crate) async fn spawn_read<T, F>(
    is_retried: bool,
    read: impl Fn() -> F + Send + 'static,
) -> Result<T, ArchiveError>
where
    T: Send + 'static,
    F: Future<Output = Result<T, ArchiveError>> + Send + 'static,
{
    #[cfg(feature = "io")]
    if tokio::runtime::Handle::try_current().is_ok() {
        // Dropping the set cancels the read.
        let mut tasks = tokio::task::JoinSet::new();
        match is_retried {
            true => tasks.spawn(retry_read(read)),
            false => tasks.spawn(read()),
        };
        let result = tasks.join_next().await.expect("the set has a task");
        return result.unwrap_or_else(|error| Err(ArchiveError::new_store_failure(error)));
    }
    read().await
}
