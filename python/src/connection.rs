//! One client identity's runtime, pipeline and readers.

use std::error::Error;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use lanecast_client::{
    Client, ClientError, ClientOptions, Outcome, Reader, SimilarIdSearch, Tail, find_date_refusals,
    list_local_banks,
};
use lanecast_ledger::{
    AccountId, AccountListQuery, QUERY_ACCOUNT_COUNT_MAX, StatementQuery, decode_balance_response,
    encode_balance_query,
};
use lanecast_postings::{Posting, Record};
use lanecast_protocol::{
    ClientId, ClusterConfig, CommitTime, Epoch, ErrorKind, IdStatus, Position, validate_name,
};
use lanecast_transport::{
    ClientCredentials, ClusterDirectory, install_fork_handlers, load_cluster_config,
};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::call::{Call, lock_mutex};
use crate::convert::{
    ClosedError, ConfigurationError, InvalidRequestError, RecordConverter, convert_error,
    extract_date, extract_id, extract_integer, extract_items, extract_posting,
};

/// The most queries and lookups that run at the same time. Each has its own connection.
const READER_COUNT_MAX: usize = 4;

/// An unused session counts against the limit that all clients of a bank share on a node.
const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Lets the error of a reader's own deadline, which names the last failure, arrive first.
const DEADLINE_MARGIN: Duration = Duration::from_millis(20);

/// Returns its reader when it is dropped, so that a cancelled read keeps the ranking of the nodes.
struct ReaderLease<'a> {
    session: &'a Session,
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
        let idle_reader = self.reader.take().map(|reader| (reader, Instant::now()));
        lock_mutex(&self.session.idle_readers).extend(idle_reader);
    }
}

struct Session {
    config: Arc<ClusterConfig>,
    credentials: ClientCredentials,
    options: ClientOptions,
    /// Connected by the first submission, so that reads need no pipeline, and again after it has
    /// stopped, so that replaced credentials are read.
    client: tokio::sync::Mutex<Option<Client>>,
    /// The time of the latest submission or outcome.
    client_used_at: Mutex<Instant>,
    /// Each with the time of its last use.
    idle_readers: Mutex<Vec<(Reader, Instant)>>,
    reader_permits: Semaphore,
    /// The cluster's directory, if the caller has named no client and so is the operator by default.
    default_client_directory: Option<ClusterDirectory>,
}

impl Session {
    fn open_reader(&self) -> Result<Reader, ClientError> {
        Reader::new(self.config.clone(), &self.credentials, self.options.clone())
    }

    /// Closes each session after `SESSION_IDLE_TIMEOUT` without use, until the runtime shuts down.
    async fn release_idle_connections(self: Arc<Self>) {
        loop {
            tokio::time::sleep(IDLE_CHECK_INTERVAL).await;
            for (reader, used_at) in lock_mutex(&self.idle_readers).iter_mut() {
                if used_at.elapsed() >= SESSION_IDLE_TIMEOUT {
                    reader.release_connections();
                }
            }
            if lock_mutex(&self.client_used_at).elapsed() >= SESSION_IDLE_TIMEOUT
                && let Ok(Some(client)) = self.client.try_lock().as_deref()
            {
                client.release_connections();
            }
        }
    }

    /// Waits for a reader for at most the deadline.
    async fn lease_reader(&self) -> Result<ReaderLease<'_>, ClientError> {
        let permit = self.limit_duration(async { Ok(self.reader_permits.acquire().await) }).await?;
        let permit = permit.expect("the semaphore is never closed");
        let reader = lock_mutex(&self.idle_readers).pop().map(|(reader, _)| reader);
        let reader = Some(reader.map_or_else(|| self.open_reader(), Ok)?);
        Ok(ReaderLease { session: self, reader, _permit: permit })
    }

    /// Runs `read` within one deadline, which includes the wait for a reader.
    async fn run_read<T>(
        &self,
        read: impl AsyncFnOnce(&mut Reader) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        self.limit_duration(async { read(&mut *self.lease_reader().await?).await }).await
    }

    async fn limit_duration<T>(
        &self,
        future: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let timeout = self.options.get_deadline();
        tokio::time::timeout(timeout + DEADLINE_MARGIN, future).await.unwrap_or_else(|_| {
            Err(ClientError::Unreachable(format!("the read exceeded timeout={timeout:?}")))
        })
    }

    async fn connect_client(&self) -> Result<Client, ClientError> {
        let (start, deadline) = (Instant::now(), self.options.deadline);
        let mut slot = self.client.lock().await;
        if let Some(client) = slot.as_ref().filter(|client| !client.is_stopped()) {
            return Ok(client.clone());
        }
        // Callers take turns, so one that has waited for a failed attempt has no time left.
        if start.elapsed() >= deadline / 2 {
            return Err(ClientError::Unreachable("no gateway has answered".to_owned()));
        }
        let client = Client::connect(self.config.clone(), &self.credentials, self.options.clone());
        Ok(slot.insert(client.await?).clone())
    }

    async fn look_up_ids(
        &self,
        owner: Option<ClientId>,
        ids: &[Vec<u8>],
    ) -> Result<Vec<IdStatus>, ClientError> {
        let mut lease = self.lease_reader().await?;
        let Some(directory) = self.default_client_directory.as_ref().filter(|_| owner.is_none())
        else {
            return lease.look_up_ids(owner, ids).await;
        };
        let other_clients = &list_local_banks(directory);
        let search = SimilarIdSearch { other_clients, ..SimilarIdSearch::default() };
        let checked = lease.look_up_similar_ids(ids, &search).await?;
        let Some((index, similar_id)) = checked.similar_ids.first_key_value() else {
            return Ok(checked.statuses);
        };
        let message = format!("ids[{index}]: {similar_id}; pass the client's name, or owner");
        Err(ClientError::Request { kind: ErrorKind::Invalid, message })
    }

    async fn cancel_ids(&self, ids: &[Vec<u8>]) -> Result<Vec<IdStatus>, ClientError> {
        if self.default_client_directory.is_some() {
            let message = "each client has its own IDs, so cancel_ids needs a client that was \
                created with its name or credentials";
            return Err(ClientError::Request { kind: ErrorKind::Invalid, message: message.into() });
        }
        let client = self.connect_client().await?;
        client.cancel_ids(&mut *self.lease_reader().await?, ids).await
    }

    async fn submit_postings(&self, postings: Vec<Posting>) -> Result<Vec<Outcome>, ClientError> {
        // One posting gets the cluster's own answer.
        if postings.len() > 1 {
            let ids = Vec::from_iter(postings.iter().map(|posting| &posting.id));
            let refusals = find_date_refusals(&ids, self.lease_reader()).await?;
            if let Some((index, refusal)) = refusals.first_key_value() {
                let message = format!("postings[{index}]: {refusal}; nothing was sent");
                return Err(ClientError::Request { kind: ErrorKind::Invalid, message });
            }
        }
        let client = self.connect_client().await?;
        *lock_mutex(&self.client_used_at) = Instant::now();
        let transactions =
            Vec::from_iter(postings.iter().map(|posting| (&posting.id[..], &posting.payload[..])));
        let record_use = |now| *lock_mutex(&self.client_used_at) = now;
        client.submit_batch(&transactions, self.options.deadline, record_use).await
    }
}

#[pyclass(frozen, module = "lanecast._native")]
pub struct Connection {
    /// `None` after `close`.
    state: Mutex<Option<(Runtime, Arc<Session>)>>,
    process_id: u32,
    #[pyo3(get)]
    client_id: u32,
}

fn build_setup_error(error: impl Error + 'static) -> PyErr {
    let chain = std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
    ConfigurationError::new_err(chain.map(ToString::to_string).collect::<Vec<_>>().join(": "))
}

impl Connection {
    fn get_session(&self) -> PyResult<(Handle, Arc<Session>)> {
        if std::process::id() != self.process_id {
            return Err(ClosedError::new_err("a client cannot be used after fork; create another"));
        }
        let state = lock_mutex(&self.state);
        let session =
            state.as_ref().map(|(runtime, session)| (runtime.handle().clone(), session.clone()));
        drop(state);
        session.ok_or_else(|| convert_error(ClientError::Closed))
    }
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        cluster: PathBuf,
        name: Option<&str>,
        credentials: Option<PathBuf>,
        region: Option<String>,
        timeout: f64,
    ) -> PyResult<Connection> {
        let deadline =
            Duration::try_from_secs_f64(timeout).ok().filter(|duration| !duration.is_zero());
        let deadline = deadline.ok_or_else(|| {
            ConfigurationError::new_err(format!("timeout={timeout} is not positive and finite"))
        })?;
        let cluster_directory = ClusterDirectory::from_config_path(&cluster);
        let is_default_client = name.is_none() && credentials.is_none();
        let name = name.unwrap_or("operator");
        validate_name("client", name).map_err(build_setup_error)?;
        let config = load_cluster_config(&cluster).map_err(build_setup_error)?;
        let directory = credentials.unwrap_or_else(|| cluster_directory.get_client_path(name));
        let credentials = ClientCredentials::load(directory).map_err(build_setup_error)?;
        let client_id = credentials.get_identity().client_id.0;
        let session = Session {
            config,
            credentials,
            options: ClientOptions { deadline, gateway_region: region, ..ClientOptions::default() },
            client: tokio::sync::Mutex::default(),
            client_used_at: Mutex::new(Instant::now()),
            idle_readers: Mutex::default(),
            reader_permits: Semaphore::new(READER_COUNT_MAX),
            default_client_directory: is_default_client.then_some(cluster_directory),
        };
        // Validates the options.
        session.open_reader().map_err(convert_error)?;
        install_fork_handlers()?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name("lanecast").enable_all().build()?;
        let session = Arc::new(session);
        runtime.spawn(session.clone().release_idle_connections());
        let state = Mutex::new(Some((runtime, session)));
        Ok(Connection { state, process_id: std::process::id(), client_id })
    }

    fn submit_postings(&self, postings: &Bound<'_, PyAny>) -> PyResult<Call> {
        let postings = extract_items(postings, "postings", extract_posting)?;
        let (runtime, session) = self.get_session()?;
        let future = async move { session.submit_postings(postings).await };
        Ok(Call::spawn(&runtime, future, |py, outcomes| {
            convert_answers(py, outcomes, |outcome| {
                Record::from_outcome(&[], outcome.status, outcome.result)
            })
        }))
    }

    fn look_up_ids(
        &self,
        ids: &Bound<'_, PyAny>,
        owner: Option<u32>,
        date: Option<&Bound<'_, PyAny>>,
        cancels_ids: bool,
    ) -> PyResult<Call> {
        let date = date.map(extract_date).transpose()?;
        let ids = extract_items(ids, "ids", |id| extract_id(id, "an ID", date))?;
        let (runtime, session) = self.get_session()?;
        let future = async move {
            match cancels_ids {
                true => session.cancel_ids(&ids).await,
                false => session.look_up_ids(owner.map(ClientId), &ids).await,
            }
        };
        Ok(Call::spawn(&runtime, future, |py, statuses| {
            convert_answers(py, statuses, |status| Record::from_lookup(&[], status))
        }))
    }

    fn fetch_balances(
        &self,
        accounts: &Bound<'_, PyAny>,
        min_position: Option<u64>,
    ) -> PyResult<Call> {
        let accounts = extract_items(accounts, "accounts", |item| {
            extract_integer(item, "account").map(AccountId)
        })?;
        if accounts.len() > QUERY_ACCOUNT_COUNT_MAX {
            let message = format!("a query has at most {QUERY_ACCOUNT_COUNT_MAX} accounts");
            return Err(InvalidRequestError::new_err(message));
        }
        let (runtime, session) = self.get_session()?;
        let future = async move {
            let read = async move |reader: &mut Reader| {
                let min_position = match min_position {
                    Some(position) => Position(position),
                    None => reader.query_head_position().await?,
                };
                reader.query(min_position, &encode_balance_query(&accounts)).await
            };
            session.run_read(read).await
        };
        Ok(Call::spawn(&runtime, future, |py, answer| {
            let balances = decode_balance_response(&answer.response).map_err(build_setup_error)?;
            let mut converter = RecordConverter::new(py);
            let rows = balances
                .into_iter()
                .map(|balance| converter.build_tuple(Record::from_balance(balance)));
            (answer.position.0, rows.collect::<PyResult<Vec<_>>>()?).into_py_any(py)
        }))
    }

    /// Returns the position, the accounts, and the first account of the next page.
    fn fetch_account_page(
        &self,
        owner: Option<u32>,
        start: u64,
        min_position: u64,
    ) -> PyResult<Call> {
        let (owner, from) = (owner.map(ClientId), AccountId(start));
        let query = AccountListQuery { owner, from, ..AccountListQuery::default() };
        let (runtime, session) = self.get_session()?;
        let future = async move {
            session
                .run_read(async move |reader| {
                    reader.fetch_account_page_after_head(Position(min_position), &query).await
                })
                .await
        };
        Ok(Call::spawn(&runtime, future, |py, page| {
            let mut converter = RecordConverter::new(py);
            let rows = page
                .accounts
                .into_iter()
                .map(|row| converter.build_tuple(Record::from_balance(row)));
            let next_start = page.next_query.map(|next| next.from.0);
            (page.position.0, rows.collect::<PyResult<Vec<_>>>()?, next_start).into_py_any(py)
        }))
    }

    /// `bounds` are the first and the last position, and the two times as text. `epoch` is that of the
    /// previous page.
    fn fetch_statement_page(
        &self,
        account: &Bound<'_, PyAny>,
        bounds: (Option<u64>, Option<u64>, Option<String>, Option<String>),
        min_position: u64,
        epoch: Option<u64>,
    ) -> PyResult<Call> {
        let (from, to, since, until) = bounds;
        let parse_time = |text: Option<String>| {
            let time = text.map(|text| text.parse::<CommitTime>()).transpose();
            time.map_err(|error| InvalidRequestError::new_err(error.to_string()))
        };
        let query = StatementQuery {
            from: from.map(Position),
            to: to.map(Position),
            since: parse_time(since)?,
            until: parse_time(until)?,
            epoch: epoch.map(Epoch),
            ..StatementQuery::new(AccountId(extract_integer(account, "account")?))
        };
        let (runtime, session) = self.get_session()?;
        let future = async move {
            session
                .run_read(async move |reader| {
                    reader.fetch_statement_page(Position(min_position), &query).await
                })
                .await
        };
        Ok(Call::spawn(&runtime, future, |py, page| {
            let mut converter = RecordConverter::new(py);
            let rows = page
                .entries
                .iter()
                .map(|entry| converter.build_tuple(Record::from_statement_entry(entry)));
            let rows = rows.collect::<PyResult<Vec<_>>>()?;
            let (opening, closing) = (page.opening_balance, page.get_closing_balance());
            let progress = (page.statement_end.0, page.epoch.0, page.is_interim);
            (page.start.0, page.end.0, opening, closing, rows, progress).into_py_any(py)
        }))
    }

    fn fetch_head_position(&self) -> PyResult<Call> {
        let (runtime, session) = self.get_session()?;
        let future = async move {
            session.run_read(async move |reader| reader.query_head_position().await).await
        };
        Ok(Call::spawn(&runtime, future, |py, position| position.0.into_py_any(py)))
    }

    fn fetch_epoch(&self) -> PyResult<Call> {
        let (runtime, session) = self.get_session()?;
        let future = async move { session.open_reader()?.fetch_epoch().await };
        Ok(Call::spawn(&runtime, future, |py, epoch| epoch.0.into_py_any(py)))
    }

    /// Returns the next transactions from `start`, the position after them and its epoch. The caller
    /// holds both, so a batch that a cancelled call discards is read again.
    fn receive_transactions(&self, stream: &Stream, start: u64, epoch: u64) -> PyResult<Call> {
        let (start, epoch) = (Position(start), Epoch(epoch));
        let ((runtime, session), shared_tail) = (self.get_session()?, stream.tail.clone());
        let future = async move {
            let mut slot = shared_tail.lock().await;
            let tail = match slot.take().filter(|tail| tail.get_next_position() == start) {
                Some(tail) => slot.insert(tail),
                None => slot.insert(session.open_reader()?.tail_in_epoch(start, epoch)),
            };
            Ok((tail.receive().await?, tail.get_next_position(), tail.get_epoch()))
        };
        Ok(Call::spawn(&runtime, future, |py, (batch, end, epoch)| {
            let mut converter = RecordConverter::new(py);
            let rows = batch.iter().map(|(position, transaction, result)| {
                let time = batch.find_time(position);
                converter.build_dict(Record::from_transaction(position, transaction, result, time))
            });
            (rows.collect::<PyResult<Vec<_>>>()?, end.0, epoch.0).into_py_any(py)
        }))
    }

    /// Ends every unfinished call with `ClosedError`.
    fn close(&self) {
        let Some((runtime, session)) = lock_mutex(&self.state).take() else { return };
        if std::process::id() == self.process_id {
            runtime.shutdown_background();
        } else {
            // After a fork, the sockets and the epoll instance still belong to the parent.
            std::mem::forget((runtime, session));
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.close();
    }
}

/// Returns one tuple per answer, without `transaction_id`, which the caller has.
fn convert_answers<T>(
    py: Python<'_>,
    answers: Vec<T>,
    build_record: fn(T) -> Record<'static>,
) -> PyResult<Py<PyAny>> {
    let mut converter = RecordConverter::new(py);
    let rows = answers.into_iter().map(build_record).map(|mut record| {
        record.0.remove(0);
        converter.build_tuple(record)
    });
    rows.collect::<PyResult<Vec<_>>>()?.into_py_any(py)
}

/// Holds the connection of one subscription between its calls.
#[pyclass(frozen, module = "lanecast._native")]
pub struct Stream {
    tail: Arc<tokio::sync::Mutex<Option<Tail>>>,
    process_id: u32,
}

#[pymethods]
impl Stream {
    #[new]
    fn new() -> Stream {
        Stream { tail: Arc::default(), process_id: std::process::id() }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // As in `Connection::close`, a forked child must not touch the parent's runtime.
        if std::process::id() != self.process_id {
            std::mem::forget(self.tail.clone());
        }
    }
}
