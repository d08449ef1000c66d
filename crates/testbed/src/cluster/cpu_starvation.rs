//! Confines a process to one CPU, which it shares with busy loops.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, hint, thread};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Dropping it ends the busy loops and restores the affinity of the process.
pub struct CpuStarvation {
    pid: u32,
    original_cpus: CpuSet,
    is_running: Arc<AtomicBool>,
}

impl CpuStarvation {
    /// Selects the CPU by `pid`, so that several starved processes tend to get different ones.
    pub fn start(pid: u32, busy_loop_count: u32) -> Result<CpuStarvation> {
        let original_cpus = sched_getaffinity(Pid::from_raw(pid as i32))?;
        let cpu = ((0..CpuSet::MAX_CPU).filter(|&cpu| original_cpus.is_set(cpu)))
            .nth((pid % original_cpus.count()) as usize)
            .expect("the index is below the CPU count");
        let mut shared_cpu = CpuSet::new();
        shared_cpu.set(cpu);
        let starvation = CpuStarvation { pid, original_cpus, is_running: Arc::new(true.into()) };
        set_process_affinity(pid, &shared_cpu)?;
        for _ in 0..busy_loop_count {
            let is_running = starvation.is_running.clone();
            thread::Builder::new().name("busy-loop".to_owned()).spawn(move || {
                sched_setaffinity(None, &shared_cpu).expect("a child process may use this CPU");
                while is_running.load(Ordering::Relaxed) {
                    hint::spin_loop();
                }
            })?;
        }
        Ok(starvation)
    }
}

impl Drop for CpuStarvation {
    fn drop(&mut self) {
        self.is_running.store(false, Ordering::Relaxed);
        // It fails only if the process has exited, which the cluster reports.
        set_process_affinity(self.pid, &self.original_cpus).ok();
    }
}

impl super::LocalCluster {
    /// Restricts the running nodes to the last `cpu_count` CPUs that this process may use.
    pub fn restrict_node_cpus(&self, cpu_count: usize) -> Result<()> {
        let (allowed_cpus, mut cpus) = (sched_getaffinity(None)?, CpuSet::new());
        let indexes = (0..CpuSet::MAX_CPU).rev().filter(|&cpu| allowed_cpus.is_set(cpu));
        indexes.take(cpu_count).for_each(|cpu| cpus.set(cpu));
        let mut nodes = self.get_config().nodes.iter();
        nodes.try_for_each(|node| set_process_affinity(self.get_node_pid(&node.name)?, &cpus))
    }
}

/// Sets the affinity of every thread of `pid`. Later threads inherit it.
fn set_process_affinity(pid: u32, cpus: &CpuSet) -> Result<()> {
    let path = format!("/proc/{pid}/task");
    for entry in fs::read_dir(&path).with_context(|| format!("cannot read {path}"))? {
        let thread_id = entry?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(thread_id), cpus) {
            Ok(()) | Err(Errno::SRCH) => {}
            Err(error) => Err(error).with_context(|| format!("cannot pin thread {thread_id}"))?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn process_has_one_cpu_until_the_starvation_is_dropped() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let pid = child.id();
        let count_cpus = || sched_getaffinity(Pid::from_raw(pid as i32)).unwrap().count();
        let original_count = count_cpus();
        let starvation = CpuStarvation::start(pid, 1).unwrap();
        assert_eq!(count_cpus(), 1);
        drop(starvation);
        assert_eq!(count_cpus(), original_count);
        child.wait().unwrap();
    }
}
