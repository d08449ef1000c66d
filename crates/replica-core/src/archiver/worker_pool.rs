//! Assigns the archive's jobs to its workers, and repeats those that take too long on a second one.
//!
//! Jobs are idempotent, so timeouts only choose who works. This replica is the *local* worker. It gets the jobs
//! that no other can take or that two others have failed, and all jobs while no other finishes any.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanecast_protocol::{NodeId, Timestamp};

/// A worker has one job in progress, and one that hides the round trip.
pub(super) const REMOTE_JOB_COUNT_MAX: usize = 2;
/// The time between two requests to a worker that has jobs or is a successor, and to any other.
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// For this long, a worker that was overtaken or silent gets only the jobs for which the others have no room.
/// It doubles with each further failure without a success, up to 16-fold.
const PENALTY_DURATION: Duration = Duration::from_secs(10);
const PENALTY_DOUBLING_COUNT_MAX: u32 = 4;
/// A job goes to the local worker after this many assignments to others.
const REMOTE_ATTEMPT_COUNT: u32 = 2;
/// While the local worker gets all jobs, another one gets a job at this interval.
const TRIAL_INTERVAL: Duration = Duration::from_secs(10);
const BACKOFF_COUNT_MAX: u32 = 8;
/// The most jobs that have two workers. Only the earliest ones delay the result, and more would slow all workers.
const REPEATED_JOB_COUNT_MAX: usize = 4;
const DURATION_SAMPLE_COUNT: usize = 15;

pub(super) struct PoolLimits {
    pub local_job_count_max: usize,
    /// A worker that leaves a request unanswered for this long gets no jobs, and its jobs are repeated.
    pub silence_timeout: Duration,
    /// A job is repeated after this time, or after 1.5 times the median duration if that is longer.
    pub job_timeout_min: Duration,
}

#[derive(Default)]
struct Worker {
    is_successor: bool,
    has_answered: bool,
    unanswered_since: Option<Timestamp>,
    requested_at: Option<Timestamp>,
    has_changed_jobs: bool,
    job_count: usize,
    assigned_at: Timestamp,
    penalty_end: Timestamp,
    failure_count: u32,
}

#[derive(Default)]
struct Job {
    /// At most two workers, each with the time of its assignment, ascending.
    holders: Vec<(NodeId, Timestamp)>,
    backoff_count: u32,
    remote_attempt_count: u32,
}

pub(super) struct WorkerPool {
    local_node: NodeId,
    limits: PoolLimits,
    /// Includes `local_node`.
    workers: BTreeMap<NodeId, Worker>,
    jobs: BTreeMap<u64, Job>,
    /// Those of the last finished jobs.
    durations: VecDeque<Duration>,
    job_timeout: Duration,
    /// Present from a job that only the local worker could finish until another worker finishes one.
    next_trial: Option<Timestamp>,
}

impl WorkerPool {
    pub fn new(local_node: NodeId, limits: PoolLimits) -> WorkerPool {
        let workers = BTreeMap::from([(local_node, Worker::default())]);
        let ((jobs, durations), job_timeout) = (Default::default(), limits.job_timeout_min);
        WorkerPool { local_node, limits, workers, jobs, durations, job_timeout, next_trial: None }
    }

    /// Takes the workers of a revision, each with whether it needs frequent requests as a heartbeat.
    pub fn update_workers(&mut self, workers: BTreeMap<NodeId, bool>) {
        let is_kept = |node: NodeId| node == self.local_node || workers.contains_key(&node);
        self.jobs.values_mut().for_each(|job| job.holders.retain(|&(node, _)| is_kept(node)));
        self.workers.retain(|&node, _| is_kept(node));
        for (node, is_successor) in workers {
            self.workers.entry(node).or_default().is_successor = is_successor;
        }
    }

    pub fn iter_remote_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.workers.keys().copied().filter(|&node| node != self.local_node)
    }

    /// Returns false if `node` is no worker.
    pub fn record_answer(&mut self, node: NodeId) -> bool {
        let Some(worker) = self.workers.get_mut(&node) else { return false };
        (worker.has_answered, worker.unanswered_since) = (true, None);
        true
    }

    pub fn is_held_locally(&self, job_id: u64) -> bool {
        let holders = self.jobs.get(&job_id).into_iter().flat_map(|job| &job.holders);
        holders.into_iter().any(|&(node, _)| node == self.local_node)
    }

    /// Gives the job a worker if it is overdue or has none that answers. Returns whether it has one. Call it for the most
    /// urgent job first.
    pub fn assign_job(&mut self, now: Timestamp, job_id: u64) -> bool {
        self.jobs.entry(job_id).or_default();
        let job = &self.jobs[&job_id];
        let deadline = (self.iter_responsive_holders(now, job).last())
            .map(|(_, time)| time + self.job_timeout * (1 << job.backoff_count));
        if let Some(deadline) = deadline
            && (now < deadline
                || self.count_repeated_jobs_below(now, job_id) >= REPEATED_JOB_COUNT_MAX)
        {
            return true;
        }
        let Some(node) = self.select_worker(now, job_id) else { return deadline.is_some() };
        let replaced_index =
            job.holders.iter().position(|(node, _)| self.is_silent(now, &self.workers[node]));
        let job = self.jobs.get_mut(&job_id).expect("the job was inserted");
        job.backoff_count =
            BACKOFF_COUNT_MAX.min(job.backoff_count + u32::from(deadline.is_some()));
        job.holders.push((node, now));
        if node != self.local_node {
            job.remote_attempt_count += 1;
            self.next_trial.iter_mut().for_each(|time| *time = now + TRIAL_INTERVAL);
        }
        if job.holders.len() > 1 {
            tracing::debug!(job_id, holders = ?job.holders, "job repeated");
        }
        if job.holders.len() > 2 {
            let (replaced, _) = job.holders.remove(replaced_index.unwrap_or(0));
            self.release_worker(replaced, Some(now));
        }
        let worker = self.workers.get_mut(&node).expect("the node is a worker");
        (worker.assigned_at, worker.has_changed_jobs) = (now, true);
        worker.job_count += 1;
        true
    }

    fn iter_responsive_holders(
        &self,
        now: Timestamp,
        job: &Job,
    ) -> impl Iterator<Item = (NodeId, Timestamp)> {
        job.holders
            .iter()
            .copied()
            .filter(move |(node, _)| !self.is_silent(now, &self.workers[node]))
    }

    fn count_repeated_jobs_below(&self, now: Timestamp, job_id: u64) -> usize {
        let jobs = self.jobs.range(..job_id);
        jobs.filter(|(_, job)| self.iter_responsive_holders(now, job).count() > 1).count()
    }

    fn record_duration(&mut self, duration: Duration) {
        self.durations.truncate(DURATION_SAMPLE_COUNT - 1);
        self.durations.push_front(duration);
        let mut sorted = Vec::from_iter(self.durations.iter().copied());
        sorted.sort_unstable();
        self.job_timeout = self.limits.job_timeout_min.max(sorted[sorted.len() / 2] * 3 / 2);
    }

    fn select_worker(&self, now: Timestamp, job_id: u64) -> Option<NodeId> {
        let is_holder = |node| self.jobs[&job_id].holders.iter().any(|holder| holder.0 == node);
        let mut remote = (self.workers.iter())
            .filter(|&(&node, worker)| {
                node != self.local_node && !is_holder(node) && !self.is_silent(now, worker)
            })
            .peekable();
        let is_local_preferred = remote.peek().is_none()
            || self.jobs[&job_id].remote_attempt_count >= REMOTE_ATTEMPT_COUNT
            || self.next_trial.is_some_and(|time| now < time);
        let has_room = self.workers[&self.local_node].job_count < self.limits.local_job_count_max;
        if is_local_preferred && has_room && !is_holder(self.local_node) {
            return Some(self.local_node);
        }
        remote
            .filter(|(_, worker)| worker.has_answered && worker.job_count < REMOTE_JOB_COUNT_MAX)
            .min_by_key(|(_, worker)| {
                (now < worker.penalty_end, worker.job_count, worker.assigned_at)
            })
            .map(|(&node, _)| node)
    }

    fn is_silent(&self, now: Timestamp, worker: &Worker) -> bool {
        worker.unanswered_since.is_some_and(|since| now >= since + self.limits.silence_timeout)
    }

    fn release_worker(&mut self, node: NodeId, penalty_start: Option<Timestamp>) {
        let worker = self.workers.get_mut(&node).expect("a holder is a worker");
        (worker.job_count, worker.has_changed_jobs) = (worker.job_count - 1, true);
        if let Some(time) = penalty_start {
            worker.penalty_end = time + PENALTY_DURATION * (1 << worker.failure_count);
            worker.failure_count = PENALTY_DOUBLING_COUNT_MAX.min(worker.failure_count + 1);
        }
    }

    /// Removes the job, which `finisher` has completed.
    pub fn finish_job(&mut self, now: Timestamp, job_id: u64, finisher: NodeId) {
        let mut is_overtaken = true;
        let job = self.jobs.remove(&job_id).unwrap_or_default();
        if finisher != self.local_node {
            self.next_trial = None;
        } else if job.remote_attempt_count >= REMOTE_ATTEMPT_COUNT {
            self.next_trial.get_or_insert(now + TRIAL_INTERVAL);
        }
        self.workers.entry(finisher).and_modify(|worker| worker.failure_count = 0);
        for (node, assigned_at) in job.holders {
            if node == finisher {
                self.record_duration(now.duration_since(assigned_at));
                is_overtaken = false;
                tracing::debug!(job_id, %node, duration = ?now.duration_since(assigned_at), "job finished");
            }
            self.release_worker(node, is_overtaken.then_some(now));
        }
    }

    pub fn cancel_jobs_below(&mut self, job_id: u64) {
        let kept = self.jobs.split_off(&job_id);
        for job in std::mem::replace(&mut self.jobs, kept).into_values() {
            job.holders.into_iter().for_each(|(node, _)| self.release_worker(node, None));
        }
    }

    /// Returns each worker to which a request is due, with its jobs in ascending order. Idle ones get requests only
    /// with `is_active`.
    pub fn take_requests(&mut self, now: Timestamp, is_active: bool) -> Vec<(NodeId, Vec<u64>)> {
        let mut requests = Vec::new();
        for (&node, worker) in &mut self.workers {
            let is_frequent = worker.job_count > 0 || worker.is_successor;
            let interval = if is_frequent { REQUEST_INTERVAL } else { IDLE_REQUEST_INTERVAL };
            let is_due = (is_active || worker.job_count > 0)
                && worker.requested_at.is_none_or(|time| now >= time + interval);
            if !(std::mem::take(&mut worker.has_changed_jobs) || is_due) {
                continue;
            }
            worker.requested_at = Some(now);
            if node != self.local_node {
                worker.unanswered_since.get_or_insert(now);
            }
            let jobs = self.jobs.iter();
            let held = jobs.filter(|(_, job)| job.holders.iter().any(|holder| holder.0 == node));
            requests.push((node, held.map(|(&job_id, _)| job_id).collect()));
        }
        requests
    }
}
