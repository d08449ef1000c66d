//! What a test can observe of a cluster from outside: statuses, files and commands.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};

use lanecast_protocol::{MemberStatus, NodeId, Position, Role};
use lanecast_testbed::cluster::ResourceUsage;
use tempfile::TempDir;
use tokio::process::Command;

use super::{BINARY, TestCluster, WAIT_TIMEOUT, wait_until};

impl TestCluster {
    pub fn get_node_id(&self, name: &str) -> NodeId {
        self.get_config().find_node_by_name(name).unwrap().id
    }

    /// Waits until SIGSTOP has stopped every thread of the node `name`, which takes time on a loaded machine.
    pub async fn wait_until_paused(&self, name: &str) {
        let path = format!("/proc/{}/task", self.get_node_pid(name).unwrap());
        wait_until(&format!("every thread of {name} is stopped"), async || {
            std::fs::read_dir(&path).unwrap().flatten().all(|thread| {
                let status = std::fs::read_to_string(thread.path().join("status"));
                status.is_ok_and(|status| status.contains("State:\tT"))
            })
        })
        .await;
    }

    pub fn get_node_name(&self, id: NodeId) -> String {
        self.get_config().find_node(id).unwrap().name.clone()
    }

    /// Returns the status of the members on the node `name`, or none if it does not answer.
    pub async fn fetch_members(&self, name: &str) -> Vec<MemberStatus> {
        let nodes = self.get_config().nodes.iter();
        let other_nodes: Vec<_> =
            nodes.filter(|node| node.name != name).map(|node| node.id).collect();
        let status =
            self.get_status_reader().fetch_cluster_status(&[Role::Lane], &other_nodes).await;
        status.iter_members().map(|(_, member)| member.clone()).collect()
    }

    /// Waits until the node `name` votes and holds the IDs in all of its lanes, and leads those that prefer it.
    pub async fn wait_until_rejoined(&mut self, name: &str) {
        let (config, node) = (self.get_config().clone(), self.get_node_id(name));
        let has_rejoined = |member: &MemberStatus| {
            let is_preferred = config.lanes[member.lane.to_index()].members[0] == node;
            member.is_voter
                && member.id_copy_percent.is_none()
                && member.leader.is_some()
                && (member.is_admitting || !is_preferred)
        };
        wait_until(&format!("{name} votes and leads again"), async || {
            self.assert_no_unexpected_exit();
            let members = self.fetch_members(name).await;
            !members.is_empty() && members.iter().all(has_rejoined)
        })
        .await;
    }

    /// Waits until the node has logged that it lacks a proof of its disk, which takes 5 s, and requires
    /// that it still votes in no lane.
    pub async fn wait_until_disk_is_unproven(&self, name: &str) {
        let count_errors = || self.read_log(name).matches("this node has no proof").count();
        let old_count = count_errors();
        wait_until(&format!("{name} waits for a proof"), async || count_errors() > old_count).await;
        let members = self.fetch_members(name).await;
        let is_waiting = |member: &MemberStatus| member.is_disk_unproven() && !member.is_voter;
        assert!(!members.is_empty() && members.iter().all(is_waiting), "{members:?}");
    }

    /// Requires that the node waits for a proof of its disk, and then runs `node confirm-disk`.
    pub async fn confirm_waiting_disk(&self, name: &str) {
        self.wait_until_disk_is_unproven(name).await;
        run_command(&mut self.build_command(&format!("node confirm-disk {name}")), 0).await;
    }

    /// Waits until each lane node has synced an entry that states `end`. Such an entry follows the
    /// acknowledgement, and the epoch of a cold restore keeps only the stated positions.
    pub async fn wait_until_position_is_logged(&self, end: Position) {
        for node in self.get_config().nodes.iter().filter(|node| node.roles.contains(&Role::Lane)) {
            let mut entry_rounds = BTreeMap::new();
            wait_until("a synced entry states the end of the order", async || {
                self.fetch_members(&node.name).await.iter().any(|member| {
                    member.membership.order_point.position >= end
                        && *entry_rounds.entry(member.lane).or_insert(member.closed_round)
                            <= member.measurements.synced_round
                })
            })
            .await;
        }
    }

    pub fn assert_no_unexpected_exit(&mut self) {
        if let Some(exit) = self.poll_unexpected_exit() {
            panic!("{exit}");
        }
    }

    /// Panics if the peak resident memory of a node exceeds `usage_before` by `growth_kib_max`.
    #[track_caller]
    pub fn assert_memory_growth(&self, usage_before: &[ResourceUsage], growth_kib_max: u64) {
        let usages = usage_before.iter().zip(self.read_node_usage());
        for (node, (before, after)) in self.get_config().nodes.iter().zip(usages) {
            let (name, before_kib, after_kib) =
                (&node.name, before.peak_rss_kib, after.peak_rss_kib);
            eprintln!("{name}: peak_rss_kib went from {before_kib} to {after_kib}");
            assert!(
                after_kib < before_kib + growth_kib_max,
                "{name} exceeds growth_kib_max={growth_kib_max}"
            );
        }
    }

    /// Returns the sorted files in `subdirectory` of a node's data whose names end with `suffix`.
    pub fn list_data_files(&self, name: &str, subdirectory: &str, suffix: &str) -> Vec<PathBuf> {
        let directory = self.get_directory().get_node_data_path(name).join(subdirectory);
        let mut paths: Vec<_> =
            fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.is_file() && path.to_str().unwrap().ends_with(suffix));
        paths.sort();
        paths
    }

    /// Returns a `lanecast` command for this cluster, with the whitespace-separated `arguments`.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split_whitespace()).stdin(Stdio::null()).kill_on_drop(true);
        command.env("LANECAST_CLUSTER", self.get_directory().get_config_path());
        command
    }
}

/// Runs `command`, checks its exit code, and returns its standard output and standard error.
pub async fn run_command(command: &mut Command, expected_exit_code: i32) -> (String, String) {
    let output = tokio::time::timeout(WAIT_TIMEOUT, command.output()).await;
    let Output { status, stdout, stderr } =
        output.unwrap_or_else(|_| panic!("{command:?} did not exit")).unwrap();
    let (stdout, stderr) = (String::from_utf8(stdout).unwrap(), String::from_utf8(stderr).unwrap());
    assert_eq!(status.code(), Some(expected_exit_code), "{command:?}\n{stdout}\n{stderr}");
    (stdout, stderr)
}

/// Creates the files of a cluster that never runs, with the node names of a default one.
pub async fn initialize_other_cluster() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["init", "--bank-count=1", "--dir"]).arg(directory.path());
    run_command(&mut command, 0).await;
    directory
}

/// Returns the offsets at which the file `path` contains `pattern`.
pub fn find_pattern_offsets(path: &Path, pattern: &[u8]) -> Vec<usize> {
    memchr::memmem::find_iter(&fs::read(path).unwrap(), pattern).collect()
}
