//! The thread of low CPU priority on which a replica replays, if its machine also has a lane node.
//!
//! A replay takes whole cores, and acknowledgements must not wait for it. Results must not wait for idle
//! cores either, and an unprivileged thread cannot raise its priority again. So the replica's own thread
//! keeps the normal priority, and passes single steps to this one.

use std::io;
use std::time::Duration;

use lanecast_protocol::{ClusterConfig, NodeConfig, Role, Timestamp};
use lanecast_replica_core::{LIVE_ENTRY_COUNT, start_decompression_helpers};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Linux gives such a thread a ninth of the weight of a normal one.
const NICE_INCREMENT: i32 = 10;
/// At the normal priority, a backlog shrinks by at least the elapsed time divided by this.
const CATCH_UP_DIVISOR: u32 = 4;

pub(crate) struct ReplayThread {
    pool: ThreadPool,
    /// A replica with at most this backlog is live.
    live_backlog: Duration,
    /// A replay needs the normal priority while its backlog is not below this.
    target_backlog: Duration,
    updated_at: Timestamp,
}

impl ReplayThread {
    /// Returns `None` if the machine of `node` has no lane node.
    pub fn spawn(config: &ClusterConfig, node: &NodeConfig) -> io::Result<Option<ReplayThread>> {
        let mut neighbors = config.nodes.iter().filter(|peer| peer.get_host() == node.get_host());
        if !neighbors.any(|peer| peer.roles.contains(&Role::Lane)) {
            return Ok(None);
        }
        // They also serve live steps, and would inherit the priority of the first thread that needs them.
        start_decompression_helpers();
        let builder = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "replay".to_owned());
        let builder = builder.start_handler(|_| {
            if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
                tracing::warn!(%error, "cannot lower the CPU priority");
            }
        });
        Ok(Some(ReplayThread {
            pool: builder.build().map_err(io::Error::other)?,
            live_backlog: config.get_round_duration() * LIVE_ENTRY_COUNT as u32,
            target_backlog: Duration::ZERO,
            updated_at: Timestamp(0),
        }))
    }

    /// Returns whether the next step of a replica with `backlog` belongs on this thread: it replays, and
    /// faster than it must. A saturated machine therefore cannot keep it behind.
    pub fn should_run_step(&mut self, now: Timestamp, backlog: Duration) -> bool {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        self.target_backlog = (self.target_backlog.saturating_sub(elapsed / CATCH_UP_DIVISOR))
            .clamp(backlog.saturating_sub(self.live_backlog), backlog + self.live_backlog);
        self.live_backlog < backlog && backlog < self.target_backlog
    }

    /// Blocks until this thread has run `task`. The threads that `task` starts inherit the low priority.
    pub fn run_task<T: Send>(&self, task: impl FnOnce() -> T + Send) -> T {
        self.pool.install(task)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spawn_thread(roles: Vec<Role>) -> Option<ReplayThread> {
        let node = NodeConfig { roles, address: "host:1".to_owned(), ..NodeConfig::default() };
        let config = ClusterConfig { nodes: vec![node.clone()], ..ClusterConfig::default() };
        ReplayThread::spawn(&config, &node).unwrap()
    }

    /// Replays a backlog of 6 s in steps of 4 ms, each of which applies `normal_ms` or `low_ms` of the order.
    /// Returns the numbers of steps at the normal and at the low priority.
    fn count_steps(normal_ms: u64, low_ms: u64) -> [u64; 2] {
        let mut thread = spawn_thread(vec![Role::Lane, Role::Replica]).unwrap();
        let (mut backlog_ms, mut counts) = (6000, [0; 2]);
        for now in (0..100_000).map(|step| Timestamp(step * 4000)) {
            let is_low = thread.should_run_step(now, Duration::from_millis(backlog_ms));
            if backlog_ms <= 320 {
                assert!(!is_low, "a live step has the low priority");
                return counts;
            }
            counts[usize::from(is_low)] += 1;
            backlog_ms = backlog_ms + 4 - if is_low { low_ms } else { normal_ms };
        }
        panic!("backlog_ms={backlog_ms} remains");
    }

    #[test]
    fn replay_with_idle_cores_has_the_low_priority() {
        let [normal_count, low_count] = count_steps(40, 40);
        assert!(normal_count <= 10 && low_count > 100, "{normal_count} {low_count}");
    }

    #[test]
    fn replay_on_a_saturated_machine_ends_within_four_times_its_backlog() {
        let [normal_count, low_count] = count_steps(40, 0);
        assert!(4 * (normal_count + low_count) <= 24_000, "{normal_count} {low_count}");
        assert!(7 * normal_count < low_count + 100, "{normal_count} {low_count}");
    }

    #[test]
    fn only_tasks_beside_a_lane_node_have_the_low_priority() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let niceness = get_niceness();
        let thread = spawn_thread(vec![Role::Lane, Role::Replica]).unwrap();
        assert_eq!(thread.run_task(get_niceness), (niceness + NICE_INCREMENT).min(19));
        assert_eq!(get_niceness(), niceness);
        assert!(spawn_thread(vec![Role::Replica]).is_none());
    }
}
