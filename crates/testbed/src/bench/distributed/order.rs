//! Checks a part's calls against the streamed order, or sums them, and compares the replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use lanecast_checker::{
    ClientCalls, RealTimeSummary, StreamChecker, compute_id_fingerprint, sum_answers,
};
use lanecast_client::{Tail, TailBatch};
use lanecast_protocol::{ClientId, Position};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::calls::{BankCalls, OperatorCalls};
use super::merge::{OrderRecord, OrderSummary};
use super::{CheckMethod, PartRun};
use crate::bench::convergence::ConvergenceCheck;
use crate::cluster::ClusterStatus;
use crate::load::BankLog;

/// The time without a transaction after which the tail moves to another region's replicas.
const TAIL_STALL_TIMEOUT: Duration = Duration::from_secs(10);

pub struct OrderCheck {
    pub violations: Vec<String>,
    pub order_record: OrderRecord,
    pub applied_counts: BTreeMap<u32, u64>,
    pub real_time: RealTimeSummary,
}

impl PartRun<'_> {
    pub(super) async fn check_order(
        &self,
        mut operator: OperatorCalls,
        banks: &[BankLog],
    ) -> Result<OrderCheck> {
        self.progress.begin_stage("Checking every transaction".to_owned());
        if self.options.check_method == CheckMethod::Sums {
            operator = operator.select_share(self.options.part);
        }
        let load_start = self.phases.start;
        let banks: Vec<_> = banks.iter().map(|log| BankCalls { log, load_start }).collect();
        let clients: Vec<&dyn ClientCalls> =
            banks.iter().map(|calls| calls as _).chain([&operator as _]).collect();
        match self.options.check_method {
            CheckMethod::Order => self.stream_order(&clients, &operator.marker_fingerprints).await,
            CheckMethod::Sums => Ok(self.sum_calls(&clients).await),
        }
    }

    /// Returns once the replicas' traces hold every transaction that this part submitted.
    async fn sum_calls(&self, clients: &[&dyn ClientCalls]) -> OrderCheck {
        let (_, mut violations) = self.wait_for_replicas(Position(0)).await;
        self.progress.begin_stage("Summing the answers".to_owned());
        let findings = sum_answers(clients);
        violations.extend(findings.violations.iter().map(ToString::to_string));
        OrderCheck {
            violations,
            order_record: OrderRecord::Sums(findings.sums),
            applied_counts: findings.answered_counts,
            real_time: findings.real_time,
        }
    }

    async fn wait_for_replicas(&self, end: Position) -> (ClusterStatus, Vec<String>) {
        self.progress.begin_stage("Waiting for the replicas to reach the head".to_owned());
        let (deadline, stop_request) =
            (Instant::now() + self.compute_final_timeout(), self.stop_request);
        let check = ConvergenceCheck {
            config: &self.options.config,
            reader: &self.status_reader,
            down_nodes: &[],
            stall_timeout: self.options.timeout,
            is_cancelled: &|| stop_request.is_set() || Instant::now() >= deadline,
        };
        check.wait_for_convergence(end).await
    }

    /// Checks the order through the last part's end marker, waits for all replicas, and checks
    /// whatever else they have applied.
    async fn stream_order(
        &self,
        clients: &[&dyn ClientCalls],
        marker_fingerprints: &[u64],
    ) -> Result<OrderCheck> {
        let mut reader = OrderReader {
            run: self,
            checker: StreamChecker::new(clients),
            tail: self.open_reader(0)?.tail(Position(0)),
            stall_count: 0,
            missing_markers: marker_fingerprints.iter().copied().collect(),
        };
        let mut violations = Vec::from_iter(reader.read_through(Position(0)).await?);

        let end = reader.tail.get_next_position();
        let (status, replica_violations) = self.wait_for_replicas(end).await;
        violations.extend(replica_violations);
        let replicas = status.iter_replicas().map(|(_, replica)| replica);
        let furthest = replicas.max_by_key(|replica| replica.applied.position);
        reader.missing_markers.clear();
        let applied_end = furthest.map_or(end, |replica| replica.applied.position);
        violations.extend(reader.read_through(applied_end).await?);

        let findings = reader.checker.finish_check();
        violations.extend(findings.violations.iter().map(ToString::to_string));
        let length = findings.end_position;
        if length != applied_end.0 {
            violations.push(format!(
                "coverage: the check ended at position={length}, but the replicas were compared \
                 at position={applied_end}"
            ));
        }
        let order = OrderSummary {
            length,
            order_digest: findings.order_digest,
            chain_hash: furthest.map(|replica| hex::encode(replica.chain_hash)),
            state_digest: furthest.map(|replica| hex::encode(replica.state_digest)),
        };
        let (applied_counts, real_time) = (findings.applied_counts, findings.real_time);
        Ok(OrderCheck {
            violations,
            order_record: OrderRecord::Order(order),
            applied_counts,
            real_time,
        })
    }
}

struct OrderReader<'a> {
    run: &'a PartRun<'a>,
    checker: StreamChecker<'a>,
    tail: Tail,
    stall_count: usize,
    /// ID fingerprints.
    missing_markers: BTreeSet<u64>,
}

impl OrderReader<'_> {
    /// Checks transactions until the tail has reached `end` and passed all markers. Returns a
    /// violation if it stalls for the run's timeout, not counting the time that parts may drain.
    async fn read_through(&mut self, end: Position) -> Result<Option<String>> {
        let (run, timeout) = (self.run, self.run.options.timeout);
        let drain_us = run.get_drain_deadline().saturating_sub(run.clock.read_time());
        let drain_deadline = Instant::now() + Duration::from_micros(drain_us.into());
        let mut advanced_at = Instant::now();
        let mut stall_deadline = advanced_at + TAIL_STALL_TIMEOUT.min(timeout);
        let mut cause = "the tail does not advance".to_owned();
        while self.tail.get_next_position() < end || !self.missing_markers.is_empty() {
            let position = self.tail.get_next_position();
            let read = timeout_at(stall_deadline, self.tail.receive());
            let Some(outcome) = run.stop_request.run_step(read).await else {
                return Ok(Some(format!(
                    "coverage: the order was read only to position={position}"
                )));
            };
            match outcome {
                Ok(Ok(_)) if self.tail.get_next_position() == position => continue,
                Ok(Ok(batch)) => {
                    self.check_batch(&batch);
                    advanced_at = Instant::now();
                }
                Ok(Err(error)) => {
                    cause = error.to_string();
                    sleep_until(stall_deadline).await;
                    self.switch_region()?;
                }
                Err(_) => self.switch_region()?,
            }
            if Instant::now() >= advanced_at.max(drain_deadline) + timeout {
                return Ok(Some(format!(
                    "coverage: cannot read the order beyond position={position}, with {} end \
                     markers of parts missing: {cause}",
                    self.missing_markers.len()
                )));
            }
            stall_deadline = Instant::now() + TAIL_STALL_TIMEOUT.min(timeout);
        }
        Ok(None)
    }

    fn switch_region(&mut self) -> Result<()> {
        self.stall_count += 1;
        self.tail = self.run.open_reader(self.stall_count)?.tail(self.tail.get_next_position());
        Ok(())
    }

    fn check_batch(&mut self, batch: &TailBatch) {
        for (position, transaction, result) in batch.iter() {
            let (client_id, id) = (transaction.client_id, transaction.id);
            self.checker.check_transaction(
                position.0,
                client_id.0,
                id,
                transaction.payload,
                result.0,
            );
            if client_id == ClientId::OPERATOR {
                self.missing_markers.remove(&compute_id_fingerprint(client_id.0, id));
            }
        }
        let count = HumanCount(self.tail.get_next_position().0);
        self.run.progress.update_stage(format!("Checking every transaction: {count} read"));
    }
}
