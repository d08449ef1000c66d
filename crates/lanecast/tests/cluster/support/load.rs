//! Open-loop transfers in the background.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use lanecast_client::ClientOptions;
use tokio::task::JoinSet;

use super::{BANKS, Call, Posting, RecordingClient, TestCluster, build_client_options, wait_until};

const SUBMIT_INTERVAL: Duration = Duration::from_millis(10);
/// A bank's payloads repeat after this many postings, which bounds the memory of its calls.
const PAYLOAD_COUNT_MAX: usize = 1000;

#[derive(Clone)]
pub struct LoadOptions {
    pub banks: Vec<u32>,
    /// Postings per second, of all banks together.
    pub rate: usize,
    pub memo_bytes: usize,
    pub client: ClientOptions,
}

impl Default for LoadOptions {
    fn default() -> LoadOptions {
        let client = build_client_options();
        LoadOptions { banks: BANKS.collect(), rate: 3000, memo_bytes: 200, client }
    }
}

pub struct Load {
    banks: JoinSet<Vec<Call>>,
    is_stopped: Arc<AtomicBool>,
    acknowledged_count: Arc<AtomicUsize>,
}

impl Load {
    /// Starts transfers with the IDs `{prefix}-0` and up, which all banks use.
    pub fn start(cluster: &TestCluster, prefix: &'static str, options: LoadOptions) -> Load {
        let (is_stopped, acknowledged_count) = (Arc::default(), Arc::default());
        let mut load = Load { banks: JoinSet::new(), is_stopped, acknowledged_count };
        let bank_rate = options.rate as f64 / options.banks.len() as f64;
        for bank in options.banks {
            let (is_stopped, counter) = (load.is_stopped.clone(), load.acknowledged_count.clone());
            let mut client = RecordingClient::open(cluster, bank, options.client.clone(), counter);
            let memo_bytes = options.memo_bytes;
            load.banks.spawn(async move {
                let (start, mut index, mut payloads) = (Instant::now(), 0, Vec::new());
                while !is_stopped.load(Ordering::Relaxed) {
                    if index as f64 > start.elapsed().as_secs_f64() * bank_rate {
                        tokio::time::sleep(SUBMIT_INTERVAL).await;
                        continue;
                    }
                    let id = format!("{prefix}-{index}");
                    if payloads.len() < PAYLOAD_COUNT_MAX {
                        let posting = Posting::build_transfer(bank, &id);
                        payloads.push(posting.append_random_memo(memo_bytes).payload);
                    }
                    let payload = payloads[index % PAYLOAD_COUNT_MAX].clone();
                    client.submit_posting(Posting { client: bank, id: id.into(), payload }).await;
                    tokio::task::consume_budget().await;
                    index += 1;
                }
                client.finish_calls().await
            });
        }
        load
    }

    pub fn get_acknowledged_count(&self) -> usize {
        self.acknowledged_count.load(Ordering::Relaxed)
    }

    /// Waits until `count` more postings are acknowledged.
    pub async fn wait_for_acknowledgements(&self, count: usize) {
        let expected = self.get_acknowledged_count() + count;
        let description = format!("acknowledged_count={expected}");
        wait_until(&description, async || self.get_acknowledged_count() >= expected).await;
    }

    /// Stops submitting, and waits until all calls have ended.
    pub async fn finish_calls(self) -> Vec<Call> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.banks.join_all().await.into_iter().flatten().collect()
    }
}
