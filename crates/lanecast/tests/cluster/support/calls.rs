//! Postings, and the record of what a client got for each.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use lanecast_client::{ClientOptions, Event, EventReceiver, Submitter, open_pipeline};
use lanecast_ledger::{AccountId, Operation};
use lanecast_protocol::{ClientId, ResultCode, SubmitStatus, Transaction};
use tokio::task::{JoinHandle, JoinSet};

use super::{BANKS, RESUME_BOUND, TestCluster, build_client_options};

pub const OPERATOR: u32 = 0;
/// Client `c` owns the accounts from `c * ACCOUNTS_PER_CLIENT`.
pub const ACCOUNTS_PER_CLIENT: u64 = 10;

/// A transaction that owns its bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Posting {
    pub client: u32,
    pub id: Bytes,
    pub payload: Bytes,
}

impl Posting {
    pub fn new(client: u32, id: &str, operation: &Operation) -> Posting {
        let mut payload = Vec::new();
        operation.encode(b"", &mut payload);
        Posting::from_bytes(client, id.as_bytes(), &payload)
    }

    pub fn from_bytes(client: u32, id: &[u8], payload: &[u8]) -> Posting {
        Posting { client, id: Bytes::copy_from_slice(id), payload: Bytes::copy_from_slice(payload) }
    }

    /// Returns a transfer that depends only on `bank` and `id`. Amounts are close to the overdraft
    /// limit, so results depend on the order.
    pub fn build_transfer(bank: u32, id: &str) -> Posting {
        let draw = |field: u8, count: u64| {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((bank, id, field)) % count
        };
        let bank_account_count = u64::from(*BANKS.end()) * ACCOUNTS_PER_CLIENT;
        let operation = Operation::Transfer {
            debit: AccountId(u64::from(bank) * ACCOUNTS_PER_CLIENT + draw(0, ACCOUNTS_PER_CLIENT)),
            credit: AccountId(ACCOUNTS_PER_CLIENT + draw(1, bank_account_count)),
            amount: 1 + draw(2, 900),
        };
        Posting::new(bank, id, &operation)
    }

    /// Returns this posting with `memo` appended to its payload.
    pub fn append_memo(&self, memo: &[u8]) -> Posting {
        Posting { payload: [&self.payload, memo].concat().into(), ..self.clone() }
    }

    /// The memo is incompressible, so that it takes `memo_bytes` on disks and links.
    pub fn append_random_memo(&self, memo_bytes: usize) -> Posting {
        let (mut hasher, mut memo) = (blake3::Hasher::new(), vec![0; memo_bytes]);
        hasher.update(&self.client.to_le_bytes()).update(&self.id).finalize_xof().fill(&mut memo);
        self.append_memo(&memo)
    }

    pub fn as_transaction(&self) -> Transaction<'_> {
        Transaction { client_id: ClientId(self.client), id: &self.id, payload: &self.payload }
    }
}

impl fmt::Debug for Posting {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Posting { client, id, payload } = self;
        write!(formatter, "Posting(client={client}, id={id:?}, payload_bytes={})", payload.len())
    }
}

/// Returns `count` transfers of `bank`, with the IDs `{prefix}-0` and up.
pub fn build_transfers(bank: u32, prefix: &str, count: usize) -> Vec<Posting> {
    (0..count).map(|index| Posting::build_transfer(bank, &format!("{prefix}-{index}"))).collect()
}

/// One submission of a posting, and its outcome.
#[derive(Clone, Debug)]
pub struct Call {
    pub posting: Posting,
    pub submitted_at: Instant,
    pub answered_at: Instant,
    pub status: SubmitStatus,
    pub result: Option<ResultCode>,
}

impl Call {
    /// Returns a call that starts now, and has no answer yet.
    pub fn start(posting: Posting) -> Call {
        let (now, status) = (Instant::now(), SubmitStatus::Unknown);
        Call { posting, submitted_at: now, answered_at: now, status, result: None }
    }
}

/// Panics unless each of `calls` got its status within [`RESUME_BOUND`].
#[track_caller]
pub fn assert_prompt_answers<'a>(calls: impl IntoIterator<Item = &'a Call>) {
    let get_latency = |call: &&Call| call.answered_at - call.submitted_at;
    let slowest = calls.into_iter().max_by_key(get_latency).expect("there are no calls");
    assert!(get_latency(&slowest) <= RESUME_BOUND, "{:?} for {slowest:?}", get_latency(&slowest));
}

/// Returns the number of `calls` with each status.
pub fn count_statuses<'a>(
    calls: impl IntoIterator<Item = &'a Call>,
) -> BTreeMap<&'static str, usize> {
    let mut counts = BTreeMap::new();
    calls.into_iter().for_each(|call| *counts.entry(call.status.get_name()).or_default() += 1);
    counts
}

/// Panics unless each of `calls` has a position and a result.
#[track_caller]
pub fn assert_all_acknowledged(calls: &[Call]) {
    assert!(!calls.is_empty(), "there are no calls");
    let mut failed_calls = calls.iter().filter(|call| call.result.is_none());
    if let Some(call) = failed_calls.next() {
        panic!("{} of {} calls have no result: {call:?}", failed_calls.count() + 1, calls.len());
    }
}

/// The pipeline of one client, which records every call.
pub struct RecordingClient {
    submitter: Submitter,
    calls: Vec<Call>,
    collector: JoinHandle<Vec<(Instant, Event)>>,
}

impl RecordingClient {
    /// Each acknowledgement increments `acknowledged_count`.
    pub fn open(
        cluster: &TestCluster,
        client: u32,
        options: ClientOptions,
        acknowledged_count: Arc<AtomicUsize>,
    ) -> RecordingClient {
        let (config, credentials) = (cluster.get_config(), cluster.load_credentials(client));
        let (submitter, receiver) = open_pipeline(config.clone(), &credentials, options).unwrap();
        let collector = tokio::spawn(collect_events(receiver, acknowledged_count));
        RecordingClient { submitter, calls: Vec::new(), collector }
    }

    pub async fn submit_posting(&mut self, posting: Posting) {
        let (tag, call) = (self.calls.len() as u64, Call::start(posting));
        self.submitter.submit(tag, &call.posting.id, &call.posting.payload).await.unwrap();
        self.calls.push(call);
    }

    /// Waits until all calls have ended, and returns them in the order of submission.
    pub async fn finish_calls(self) -> Vec<Call> {
        let RecordingClient { submitter, mut calls, collector } = self;
        drop(submitter);
        for (time, event) in collector.await.unwrap() {
            match event {
                Event::Status { tag, status } => {
                    let call = &mut calls[tag as usize];
                    (call.status, call.answered_at) = (status, time);
                }
                Event::Result { tag, result } => calls[tag as usize].result = result,
            }
        }
        calls
    }
}

async fn collect_events(
    mut receiver: EventReceiver,
    acknowledged_count: Arc<AtomicUsize>,
) -> Vec<(Instant, Event)> {
    let (mut events, mut timed_events) = (Vec::new(), Vec::new());
    while receiver.receive(&mut events).await.unwrap() > 0 {
        let now = Instant::now();
        let is_acknowledgement = |event: &&Event| match event {
            Event::Status { status, .. } => status.is_acknowledged(),
            Event::Result { .. } => false,
        };
        acknowledged_count
            .fetch_add(events.iter().filter(is_acknowledgement).count(), Ordering::Relaxed);
        timed_events.extend(events.drain(..).map(|event| (now, event)));
    }
    timed_events
}

impl TestCluster {
    /// Submits all `postings` concurrently through new pipelines, and returns their calls in the
    /// same order.
    pub async fn submit_postings(&self, postings: impl IntoIterator<Item = Posting>) -> Vec<Call> {
        self.submit_with_options(postings, &build_client_options()).await
    }

    /// Does what [`TestCluster::submit_postings`] does, and requires that the order grows by exactly these calls.
    /// The status cannot show that: a call that is resent at a change of leader may get `duplicate`.
    pub async fn submit_new_postings(
        &self,
        postings: impl IntoIterator<Item = Posting>,
    ) -> Vec<Call> {
        let reader = self.open_reader(OPERATOR);
        let start = reader.fetch_head_position().await.unwrap();
        let calls = self.submit_postings(postings).await;
        let end = reader.fetch_head_position().await.unwrap();
        assert!(
            calls.iter().all(|call| call.status.is_acknowledged()),
            "{:?}",
            count_statuses(&calls)
        );
        let mut positions =
            Vec::from_iter(calls.iter().map(|call| call.status.get_position().unwrap().0));
        positions.sort();
        assert_eq!(positions, Vec::from_iter(start.0..end.0));
        calls
    }

    pub async fn submit_with_options(
        &self,
        postings: impl IntoIterator<Item = Posting>,
        options: &ClientOptions,
    ) -> Vec<Call> {
        let mut groups = BTreeMap::<u32, (Vec<usize>, Vec<Posting>)>::new();
        for (index, posting) in postings.into_iter().enumerate() {
            groups.entry(posting.client).or_default().extend([(index, posting)]);
        }
        let mut tasks = JoinSet::new();
        for (client, (indexes, postings)) in groups {
            let mut client = RecordingClient::open(self, client, options.clone(), Arc::default());
            tasks.spawn(async move {
                for posting in postings {
                    client.submit_posting(posting).await;
                }
                indexes.into_iter().zip(client.finish_calls().await)
            });
        }
        let calls: BTreeMap<usize, Call> = tasks.join_all().await.into_iter().flatten().collect();
        calls.into_values().collect()
    }

    /// Submits the postings of `calls` again, unchanged and then with another payload, and expects
    /// `duplicate` and `conflict` with the original positions and results.
    pub async fn assert_deduplication(&self, calls: &[Call], options: &ClientOptions) {
        assert_all_acknowledged(calls);
        let postings = calls.iter().map(|call| call.posting.clone());
        let changed_postings = calls.iter().map(|call| call.posting.append_memo(b"changed"));
        let retries = self.submit_with_options(postings.chain(changed_postings), options).await;
        let (duplicates, conflicts) = retries.split_at(calls.len());
        for ((call, duplicate), conflict) in calls.iter().zip(duplicates).zip(conflicts) {
            let position = call.status.get_position().unwrap();
            let expected = (SubmitStatus::Duplicate(position), call.result);
            assert_eq!((duplicate.status, duplicate.result), expected, "retry of {call:?}");
            assert_eq!(conflict.status, SubmitStatus::Conflict(position), "change of {call:?}");
        }
    }
}
