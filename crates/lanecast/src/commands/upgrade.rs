//! `lanecast upgrade`: shows the cluster version and the rule versions, and activates new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::join_all;
use lanecast_client::{ClientError, exchange_control_state, fetch_rule_status};
use lanecast_protocol::{
    ClusterConfig, ClusterId, ClusterVersion, ClusterVersionStatus, ControlChange, ControlRecord,
    ControlState, Endpoint, ErrorKind, LaneId, Role, RuleStatus, RuleVersion,
};
use lanecast_transport::{Connector, NodeReport};

use super::client_flags::{IdentityFlags, build_runtime, parse_timeout};
use super::expire_ids::RETRY_DELAY;
use super::output::escape_message;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the active cluster version and rule versions, and what each node supports.
    #[command(after_help = "Exits with 1 if a replica or all members of lane 0 do not answer, or \
        if a node lacks an active version.")]
    Status(IdentityFlags),
    /// Activate the highest cluster version and rule versions that all nodes support.
    #[command(after_help = "This cannot be undone. Exits with 1 unless they are in effect \
        by the timeout; running the command again is safe.")]
    Finalize {
        /// Give up after this many seconds.
        #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_timeout)]
        timeout: Duration,
        #[command(flatten)]
        identity: IdentityFlags,
    },
}

pub fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let (Command::Status(identity) | Command::Finalize { identity, .. }) = &command;
    let (config, credentials) = identity.load_files()?;
    let cluster = Cluster { connector: Connector::new(config.clone(), &credentials)?, config };
    let runtime = build_runtime()?;
    let (survey, problems) = match command {
        Command::Status(_) => {
            let survey =
                runtime.block_on(cluster.fetch_survey()).context("cannot get the status")?;
            let problems = survey.list_obstacles();
            (survey, problems)
        }
        Command::Finalize { timeout, .. } => {
            let survey = runtime.block_on(cluster.finalize_versions(timeout));
            let survey = survey.context("cannot finalize the upgrade")?;
            let problems = survey.list_unfinished_steps();
            (survey, problems)
        }
    };
    print!("{}", survey.format_versions());
    problems.iter().for_each(|problem| eprintln!("error: {}", escape_message(problem)));
    Ok(if problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

struct Cluster {
    config: Arc<ClusterConfig>,
    connector: Connector,
}

impl Cluster {
    /// Repeats a survey and a proposal until nothing remains to be done. Returns the last survey.
    async fn finalize_versions(&self, timeout: Duration) -> Result<Survey, ClientError> {
        let start_time = Instant::now();
        loop {
            let survey = self.fetch_survey().await?;
            if survey.list_unfinished_steps().is_empty() || start_time.elapsed() >= timeout {
                return Ok(survey);
            }
            if let Some(record) = survey.build_proposal() {
                self.exchange_state(Some(record)).await?;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn fetch_survey(&self) -> Result<Survey, ClientError> {
        // The state is read first, so that a record's compare-and-swap covers the replicas' answers.
        let state = self.exchange_state(None).await?;
        let nodes = self.config.nodes.iter().filter(|node| node.roles.contains(&Role::Replica));
        let replicas = join_all(nodes.map(async |node| {
            let endpoint = Endpoint { node: node.id, role: Role::Replica };
            (node.name.clone(), fetch_rule_status(&self.connector, endpoint).await)
        }));
        let probes = self.config.nodes.iter().map(|node| self.connector.probe_node(node));
        let (replicas, reports) = tokio::join!(replicas, join_all(probes));
        let mut survey = Survey { state, revision: self.config.revision, ..Survey::default() };
        survey.cluster_id = self.config.cluster_id;
        for (node, report) in self.config.nodes.iter().zip(reports) {
            let name = node.name.clone();
            match report {
                Ok(NodeReport { cluster_version: versions, cluster_file, .. }) => {
                    let has_data =
                        node.roles.iter().any(|role| matches!(role, Role::Lane | Role::Replica));
                    let revision = cluster_file.revision;
                    survey.nodes.insert(name, NodeAnswer { versions, revision, has_data });
                }
                Err(error) => _ = survey.silent_nodes.insert(name, error.to_string()),
            }
        }
        for (name, answer) in replicas {
            match answer {
                Ok(status) => _ = survey.replicas.insert(name, status),
                Err(error) => _ = survey.silent_replicas.insert(name, error.to_string()),
            }
        }
        Ok(survey)
    }

    /// Sends `proposal` to all members of lane 0. Returns the latest state that one of them has committed.
    async fn exchange_state(
        &self,
        proposal: Option<ControlRecord>,
    ) -> Result<Option<ControlState>, ClientError> {
        let members = &self.config.lanes[LaneId::CONTROL.to_index()].members;
        let answers = join_all(members.iter().map(|&node| {
            let endpoint = Endpoint { node, role: Role::Lane };
            exchange_control_state(&self.connector, endpoint, proposal.clone())
        }));
        let states = answers.await.into_iter().filter(|answer| {
            !matches!(
                answer,
                Err(ClientError::Unreachable(_)
                    | ClientError::Request { kind: ErrorKind::Unavailable, .. })
            )
        });
        let states: Vec<_> = states.collect::<Result<_, _>>()?;
        Ok(states.into_iter().max_by_key(ControlState::get_revision))
    }
}

struct NodeAnswer {
    versions: ClusterVersionStatus,
    /// That of the node's cluster file.
    revision: u64,
    /// Whether it is a lane node or a replica. Those always dial a peer, and so learn the active version.
    has_data: bool,
}

/// The answers of lane 0, and of the nodes and replicas by their names.
#[derive(Default)]
struct Survey {
    cluster_id: ClusterId,
    /// That of the cluster file from which the replicas were listed.
    revision: u64,
    /// `None` if no member has answered.
    state: Option<ControlState>,
    replicas: BTreeMap<String, RuleStatus>,
    /// Each with its error.
    silent_replicas: BTreeMap<String, String>,
    nodes: BTreeMap<String, NodeAnswer>,
    silent_nodes: BTreeMap<String, String>,
}

impl Survey {
    /// Lane 0 decides, as for a rule version.
    fn get_cluster_version(&self) -> ClusterVersion {
        let learned = self.nodes.values().map(|node| node.versions.active);
        let committed = self.state.as_ref().map(ControlState::get_cluster_version);
        committed
            .or(learned.max())
            .unwrap_or_default()
            .max(self.cluster_id.get_initial_cluster_version())
    }

    /// Returns the highest cluster version that any node supports, if that is above the active one.
    fn find_next_cluster_version(&self) -> Option<ClusterVersion> {
        let highest = self.nodes.values().map(|node| node.versions.highest).max();
        highest.filter(|&version| version > self.get_cluster_version())
    }

    /// Lists the nodes that may lack the next cluster version. While there is one, nothing is activated,
    /// because even a rule version would prevent the rollback of a half-finished upgrade.
    fn list_pending_nodes(&self) -> Vec<String> {
        let Some(next) = self.find_next_cluster_version() else { return Vec::new() };
        let silent = self.silent_nodes.iter();
        let mut causes =
            Vec::from_iter(silent.map(|(name, error)| format!("{name} does not answer: {error}")));
        for (name, node) in &self.nodes {
            causes.extend(next.check_support(name, node.versions.highest).err());
            causes.extend(self.describe_later_file(name, node.revision));
        }
        causes
    }

    fn describe_later_file(&self, name: &str, revision: u64) -> Option<String> {
        (revision > self.revision).then(|| {
            format!("the cluster file has revision={}, but {name} has {revision}", self.revision)
        })
    }

    fn iter_replicas<'a>(
        &'a self,
        name: &'a str,
    ) -> impl Iterator<Item = (&'a str, &'a RuleStatus)> {
        let replicas = self.replicas.iter().map(|(replica, status)| (replica.as_str(), status));
        replicas.filter(move |(_, status)| status.state_machine == name)
    }

    fn list_state_machines(&self) -> BTreeSet<&str> {
        let raised = self.state.iter().flat_map(ControlState::iter_rule_versions);
        let running = self.replicas.values().map(|status| status.state_machine.as_str());
        running.chain(raised.map(|(name, _)| name)).collect()
    }

    /// Lane 0 decides, because a replica's state may be from before a restore that has lost a record.
    fn get_active_version(&self, name: &str) -> RuleVersion {
        let applied = self.iter_replicas(name).map(|(_, status)| status.applied_version);
        let committed = self.state.as_ref().map(|state| state.get_rule_version(name));
        let initial = self.cluster_id.get_initial_rule_version(name);
        committed.or(applied.max()).unwrap_or_default().max(initial)
    }

    /// Returns the version above the active one that all replicas of `name` support, if any. A silent
    /// replica may run any state machine.
    fn find_next_version(&self, name: &str) -> Option<RuleVersion> {
        let common = self.iter_replicas(name).map(|(_, status)| status.highest_version).min()?;
        (common > self.get_active_version(name) && self.may_activate()).then_some(common)
    }

    fn may_activate(&self) -> bool {
        self.list_unknowns().is_empty() && self.list_pending_nodes().is_empty()
    }

    fn build_proposal(&self) -> Option<ControlRecord> {
        let revision = self.state.as_ref()?.get_revision() + 1;
        if let Some(version) = self.find_next_cluster_version().filter(|_| self.may_activate()) {
            let change = ControlChange::RaiseClusterVersion(version);
            return Some(ControlRecord { revision, change });
        }
        self.list_state_machines().into_iter().find_map(|name| {
            let (state_machine, version) = (name.to_owned(), self.find_next_version(name)?);
            let change = ControlChange::RaiseRuleVersion { state_machine, version };
            Some(ControlRecord { revision, change })
        })
    }

    /// Lists why the survey may lack a replica.
    fn list_unknowns(&self) -> Vec<String> {
        let silent = self.silent_replicas.iter();
        let mut unknowns =
            Vec::from_iter(silent.map(|(name, error)| format!("{name} does not answer: {error}")));
        let mut replicas = self.replicas.iter();
        unknowns.extend(
            replicas.find_map(|(name, status)| self.describe_later_file(name, status.revision)),
        );
        unknowns
    }

    /// Lists what the operator must repair.
    fn list_obstacles(&self) -> Vec<String> {
        let mut obstacles = self.list_unknowns();
        obstacles.extend(self.state.is_none().then(|| "no member of lane 0 answers".to_owned()));
        let version = self.get_cluster_version();
        let nodes = self.nodes.iter();
        obstacles.extend(
            nodes.filter_map(|(name, node)| {
                version.check_support(name, node.versions.highest).err()
            }),
        );
        for (name, status) in &self.replicas {
            let active = self.get_active_version(&status.state_machine);
            if status.highest_version < active {
                obstacles.push(format!("{name} lacks rule version {active}; replace its binary"));
            }
        }
        obstacles
    }

    /// Lists why `finalize` has not finished.
    fn list_unfinished_steps(&self) -> Vec<String> {
        let mut steps = self.list_obstacles();
        let pending_nodes = self.list_pending_nodes().into_iter();
        steps.extend(Vec::from_iter(pending_nodes.filter(|cause| !steps.contains(cause))));
        if let Some(version) = self.find_next_cluster_version().filter(|_| self.may_activate()) {
            steps.push(format!(
                "lane 0 has not confirmed cluster version {version}; it may yet commit it"
            ));
        }
        let version = self.get_cluster_version();
        for (name, NodeAnswer { versions, has_data, .. }) in &self.nodes {
            if *has_data && versions.active < version && version <= versions.highest {
                steps.push(format!("{name} has not learned cluster version {version}"));
            }
        }
        for name in self.list_state_machines() {
            let active = self.get_active_version(name);
            steps.extend(self.find_next_version(name).map(|version| {
                format!("lane 0 has not confirmed rule version {version} of {name}; it may yet commit it")
            }));
            for (replica, status) in self.iter_replicas(name) {
                if status.applied_version < active && active <= status.highest_version {
                    steps.push(format!("{replica} has not reached rule version {active}"));
                }
            }
        }
        steps
    }

    fn format_versions(&self) -> String {
        let mut text = String::new();
        for name in self.list_state_machines() {
            let (title, active) = (escape_message(name), self.get_active_version(name));
            text += &format!("{title}: rule version {active} is active");
            if let Some(version) = self.find_next_version(name) {
                text += &format!("; `lanecast upgrade finalize` activates {version}");
            }
            text += "\n";
            for (replica, status) in self.iter_replicas(name) {
                let RuleStatus { applied_version, highest_version, is_halted, .. } = status;
                text += &format!(
                    "  {replica} applies {applied_version}, supports up to {highest_version}{}\n",
                    if *is_halted { ", HALTED" } else { "" }
                );
            }
        }
        text += &format!("cluster version {} is active", self.get_cluster_version());
        if let Some(version) = self.find_next_cluster_version().filter(|_| self.may_activate()) {
            text += &format!("; `lanecast upgrade finalize` activates {version}");
        }
        text += "\n";
        for (name, NodeAnswer { versions, .. }) in &self.nodes {
            text +=
                &format!("  {name} writes {}, reads up to {}\n", versions.active, versions.highest);
        }
        for name in self.silent_nodes.keys() {
            text += &format!("  {name} does not answer\n");
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each replica is its state machine, its applied version and its highest one. No record has committed.
    fn build_survey(replicas: &[(&str, u32, u32)]) -> Survey {
        let replicas = replicas.iter().enumerate().map(|(index, &(name, applied, highest))| {
            let status = RuleStatus {
                state_machine: name.to_owned(),
                applied_version: RuleVersion(applied),
                highest_version: RuleVersion(highest),
                is_halted: false,
                revision: 0,
            };
            (format!("replica-{index}"), status)
        });
        let state = Some(ControlState::default());
        Survey { state, replicas: replicas.collect(), ..Survey::default() }
    }

    fn build_record(name: &str, version: u32) -> Option<ControlRecord> {
        let (state_machine, version) = (name.to_owned(), RuleVersion(version));
        let change = ControlChange::RaiseRuleVersion { state_machine, version };
        Some(ControlRecord { revision: 1, change })
    }

    #[test]
    fn each_state_machine_gets_the_highest_version_of_all_its_replicas() {
        let mut survey = build_survey(&[("a", 1, 1), ("a", 1, 9), ("b", 1, 4), ("b", 1, 3)]);
        assert_eq!(survey.build_proposal(), build_record("b", 3));
        survey.state.as_mut().unwrap().apply_record(build_record("b", 3).unwrap());
        assert_eq!(survey.build_proposal(), None);
        let expected =
            [2, 3].map(|index| format!("replica-{index} has not reached rule version 3"));
        assert_eq!(survey.list_unfinished_steps(), expected);
    }

    #[test]
    fn outdated_cluster_file_prevents_an_activation() {
        let mut survey = build_survey(&[("a", 1, 2)]);
        survey.replicas.values_mut().for_each(|status| status.revision = 1);
        assert_eq!(survey.build_proposal(), None);
        assert_eq!(
            survey.list_obstacles(),
            ["the cluster file has revision=0, but replica-0 has 1"]
        );
    }

    #[test]
    fn nothing_is_activated_until_every_node_supports_the_next_cluster_version() {
        let mut survey = build_survey(&[("a", 1, 2)]);
        let build_answer = |highest| {
            let (active, highest) = (ClusterVersion(3), ClusterVersion(highest));
            NodeAnswer {
                versions: ClusterVersionStatus { active, highest },
                revision: 0,
                has_data: true,
            }
        };
        let assert_blocked = |survey: &Survey, cause: &str| {
            assert_eq!((survey.build_proposal(), survey.list_obstacles()), (None, Vec::new()));
            let steps = survey.list_unfinished_steps();
            assert!(matches!(&steps[..], [step] if step.contains(cause)), "{steps:?}");
        };
        survey.nodes.insert("new".into(), build_answer(4));
        survey.silent_nodes.insert("other".into(), "timeout".into());
        assert_blocked(&survey, "other does not answer");
        survey.silent_nodes.clear();
        survey.nodes.insert("other".into(), build_answer(3));
        assert_blocked(&survey, "other does not support cluster_version=4");
        survey.nodes.insert("other".into(), NodeAnswer { revision: 1, ..build_answer(4) });
        assert_blocked(&survey, "but other has 1");

        survey.nodes.insert("other".into(), NodeAnswer { has_data: false, ..build_answer(4) });
        let record = survey.build_proposal().unwrap();
        assert_eq!(record.change, ControlChange::RaiseClusterVersion(ClusterVersion(4)));
        survey.state.as_mut().unwrap().apply_record(record);
        assert_eq!(survey.build_proposal().unwrap().change, build_record("a", 2).unwrap().change);
        let steps = survey.list_unfinished_steps();
        assert_eq!((steps.len(), &steps[0][..]), (2, "new has not learned cluster version 4"));
    }

    #[test]
    fn activation_that_a_restore_has_lost_is_proposed_again() {
        let survey = build_survey(&[("a", 2, 2)]);
        assert_eq!(survey.build_proposal(), build_record("a", 2));
        assert_eq!(survey.list_unfinished_steps().len(), 1);
    }
}
