//! The subcommands of `lanecast node`, which change and inspect the nodes of a running cluster.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanecast_protocol::{ClusterConfig, NodeConfig, Role, Round};
use lanecast_setup::{ClusterEditor, Holder, Registry, count_default_full_replicas};
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::cluster_files::{
    AUTHORITY_CERTIFICATE_FILE, RootCertificate, load_certificates,
};
use lanecast_transport::{ClusterFileState, ConnectError, NodeReport, Subject};
use serde::Deserialize;
use serde::de::IntoDeserializer;

use super::outdated_directory::describe_outdated_directory;
use super::probe::{
    Prober, ensure_no_blockers, find_outdated_revision, poll_blockers, wait_until_unblocked,
};
use super::removal::{
    CATCH_UP_TIMEOUT, list_incomplete_lanes, list_new_weaknesses, store_remaining_state,
};
use super::statement_coverage::check_remaining_statements;
use super::{
    OperatorFlags, ValidityFlags, commit_and_report, confirm_disk, drain, find_node,
    load_authority, print_table, revoke_certificates,
};
use crate::commands::client_flags::parse_timeout;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a new node an ID, credentials and an entry in the cluster file.
    Add(AddArguments),
    /// Remove a node from the cluster file and revoke its certificates. Its process exits.
    Remove {
        /// The node's name.
        name: String,
        /// Do not check that every lane has all its members, that a replica with the state and the
        /// statements remains, and that the gateways, aggregators and replicas stay redundant.
        #[arg(long)]
        force: bool,
        /// Skip only the last of those checks, which protects no data.
        #[arg(long)]
        reduce_redundancy: bool,
        #[command(flatten)]
        flags: OperatorFlags,
    },
    /// Move a stopped node to a new machine: a new address and certificate, and the same ID.
    Replace {
        /// Exit with 1 if the other lane nodes lack the revocation after this many seconds.
        #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = parse_timeout)]
        timeout: Duration,
        /// The new machine gets the node's disk itself, not a copy of its files. The only member
        /// of a lane requires that.
        #[arg(long)]
        same_disk: bool,
        /// Continue although no other member of a lane has verified that it holds all IDs. A retry of an
        /// ID that only the node's disk has is then paid again.
        #[arg(long, conflicts_with = "same_disk")]
        discard_ids: bool,
        #[command(flatten)]
        machine: MachineArguments,
    },
    /// Make a node hand over its work, and wait until it leads no lane.
    Drain(drain::Arguments),
    /// Let a drained node take work again.
    Undrain {
        /// The node's name.
        name: String,
        #[command(flatten)]
        flags: OperatorFlags,
    },
    /// State that the disk of a rebooted lane node was not rolled back, so that it votes while another
    /// member is away.
    ConfirmDisk(confirm_disk::Arguments),
    /// List the nodes, and whether each runs with the latest cluster file and certificate.
    List(OperatorFlags),
    /// Wait until every node runs with the latest cluster file and certificate.
    Wait {
        /// Exit with 1 after this many seconds.
        #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_timeout)]
        timeout: Duration,
        #[command(flatten)]
        flags: OperatorFlags,
    },
}

#[derive(clap::Args)]
pub struct AddArguments {
    /// The node's region. It cannot be changed later.
    #[arg(long)]
    region: String,
    /// Any of lane, gateway, aggregator, replica, relay and http.
    #[arg(long, required = true, value_name = "ROLE,...", value_delimiter = ',', value_parser = parse_role)]
    roles: Vec<Role>,
    /// Make the node's replica keep the accounts' statements.
    #[arg(long)]
    statements: bool,
    /// Whether the node's replica receives only what its state machine, statements and tail shard need
    /// [default: true with --tail-shard, or if the region has an apply-only replica and enough full ones].
    #[arg(long, value_name = "true|false")]
    apply_only: Option<bool>,
    /// Make the node's apply-only replica serve the tails of this part of the lanes, such as 1/4.
    #[arg(long, value_name = "NUMBER/COUNT")]
    tail_shard: Option<lanecast_protocol::TailShard>,
    #[command(flatten)]
    machine: MachineArguments,
}

#[derive(clap::Args)]
pub struct MachineArguments {
    /// The node's name: lowercase letters, digits and hyphens.
    name: String,
    /// The address that others dial.
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The address of the HTTP API. The role http requires it.
    #[arg(long, value_name = "HOST:PORT")]
    http_address: Option<String>,
    /// The address of the metrics and health endpoints.
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    #[command(flatten)]
    validity: ValidityFlags,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Add(arguments) => add_node(arguments)?,
        Command::Remove { name, force, reduce_redundancy, flags } => {
            remove_node(&flags, &name, force, reduce_redundancy)?
        }
        Command::Replace { timeout, same_disk, discard_ids, machine } => {
            return replace_machine(machine, timeout, same_disk, discard_ids);
        }
        Command::Drain(arguments) => return drain::drain_node(arguments),
        Command::Undrain { name, flags } => drop(drain::set_draining(&flags, &name, false)?),
        Command::ConfirmDisk(arguments) => confirm_disk::confirm_disk(arguments)?,
        Command::List(flags) => list_nodes(&flags)?,
        Command::Wait { timeout, flags } => return wait_for_nodes(&flags, timeout),
    }
    Ok(ExitCode::SUCCESS)
}

fn parse_role(text: &str) -> Result<Role, serde::de::value::Error> {
    Role::deserialize(text.into_deserializer())
}

/// Returns whether `node` joins apply-only replicas, in a region that has enough full ones.
fn is_apply_only_by_default(config: &ClusterConfig, node: &NodeConfig) -> bool {
    let mut peers = config.nodes.iter().filter(|peer| peer.region == node.region);
    let full_count = peers.clone().filter(|peer| peer.is_full_replica() && !peer.draining).count();
    let has_shards = peers.clone().any(|peer| peer.tail_shard.is_some());
    node.is_full_replica()
        && !node.roles.contains(&Role::Relay)
        && full_count >= count_default_full_replicas(config, has_shards)
        && peers.any(|peer| peer.apply_only)
}

fn add_node(arguments: AddArguments) -> Result<()> {
    let AddArguments { region, roles, statements, apply_only, tail_shard, machine } = arguments;
    let MachineArguments { name, address, http_address, metrics_address, validity, flags } =
        machine;
    let mut editor = flags.open_current_editor()?;
    let id = flags.load_registry()?.select_node_id().context("no node ID is left")?;
    let mut node =
        NodeConfig { id, name, region, address, roles, statements, ..NodeConfig::default() };
    (node.http_address, node.metrics_address) = (http_address, metrics_address);
    let is_default = tail_shard.is_some() || is_apply_only_by_default(&editor.config, &node);
    (node.apply_only, node.tail_shard) = (apply_only.unwrap_or(is_default), tail_shard);
    editor.config.nodes.push(node.clone());
    editor.validate_change()?;
    validity.issue_credentials(&editor, &[Holder::Node(node.clone())])?;
    commit_and_report(&mut editor)?;
    print_start_command(&node.name, false);
    Ok(())
}

/// Two running processes with one node ID could both lead one term. The new machine therefore gets
/// its certificate only after the other lane nodes have stopped accepting the old one.
fn replace_machine(
    arguments: MachineArguments,
    timeout: Duration,
    same_disk: bool,
    discard_ids: bool,
) -> Result<ExitCode> {
    let MachineArguments { name, address, http_address, metrics_address, validity, flags } =
        arguments;
    let (mut editor, registry) = (flags.open_current_editor()?, flags.load_registry()?);
    let node = find_node(&mut editor.config, &name)?;
    let prober = Prober::open(&flags)?;
    let outcome = prober.probe_nodes(std::slice::from_ref(node)).remove(0);
    if let Ok(_) | Err(ConnectError::Rejected(_) | ConnectError::CertificateRejected(_)) = outcome {
        bail!("{name} still answers at {}; stop it for good first", node.address);
    }
    let is_disk_stated = same_disk || discard_ids;
    if !is_disk_stated {
        check_remaining_ids(&prober, node).context("nothing was changed")?;
    }
    ensure!(
        metrics_address.is_some() || node.metrics_address.is_none(),
        "{name} has a metrics_address, so --metrics-address is required"
    );
    (node.address, node.http_address, node.metrics_address) =
        (address, http_address, metrics_address);
    let node = node.clone();
    ensure!(
        same_disk || editor.config.lanes.iter().all(|lane| lane.members != [node.id]),
        "nothing was changed: {name} is the only member of a lane, so an empty data directory or a \
         copy of its files would never vote; move its disk and pass --same-disk, or restore the cluster"
    );
    revoke_node_certificates(&mut editor, &registry, &node);
    load_authority(&editor)?;
    editor.validate_change()?;
    let marker_path = get_replacement_marker_path(&flags, &node);
    if node.roles.contains(&Role::Lane) {
        // The commit syncs the same directory.
        File::create(&marker_path).with_context(|| format!("cannot create {marker_path:?}"))?;
    }
    commit_and_report(&mut editor)?;
    drop(editor);
    if node.roles.contains(&Role::Lane)
        && wait_for_lane_nodes(&flags, timeout)? != ExitCode::SUCCESS
    {
        eprintln!(
            "{name} has no valid certificate yet. Update or start these nodes, or revoke the \
             certificates of lost ones, and run this command again."
        );
        return Ok(ExitCode::FAILURE);
    }
    // The other members may have been stopped at the first check.
    if !is_disk_stated {
        check_remaining_ids(&Prober::open(&flags)?, &node)
            .with_context(|| format!("{name} has no valid certificate yet"))?;
    }
    let (mut editor, subject) = (flags.open_current_editor()?, Subject::for_node(&node));
    let current = find_node(&mut editor.config, &name)?;
    ensure!(
        *current == NodeConfig { draining: current.draining, ..node.clone() }
            && flags.load_registry()?.find_latest_certificate(&subject)
                == registry.find_latest_certificate(&subject),
        "another command has changed {name} or issued its certificate meanwhile; this one issues none"
    );
    validity.issue_credentials(&editor, &[Holder::Node(node)])?;
    if marker_path.exists() {
        fs::remove_file(&marker_path).with_context(|| format!("cannot remove {marker_path:?}"))?;
    }
    print_start_command(&name, same_disk);
    Ok(ExitCode::SUCCESS)
}

/// Fails if the disk of `node` may have the only valid IDs of one of its lanes.
fn check_remaining_ids(prober: &Prober, node: &NodeConfig) -> Result<()> {
    let Some(lane) = super::lane::find_lane_without_ids(prober, node.id) else { return Ok(()) };
    bail!(
        "the members of lane {lane} that answer still copy or compare IDs, as after an upgrade, so {} may \
         have the only valid ones. Start another member, or keep its disk and pass --same-disk. If that disk \
         is lost, pass --discard-ids; a retry of an ID that only it had is then paid again",
        node.name
    )
}

/// Returns the file that exists from the revocation of a replaced lane node until its new certificate.
pub(super) fn get_replacement_marker_path(flags: &OperatorFlags, node: &NodeConfig) -> PathBuf {
    flags.get_directory().get_path().join(format!("replacing-node-{}", node.id))
}

/// Waits until every lane node that has a valid certificate runs with the latest cluster file.
fn wait_for_lane_nodes(flags: &OperatorFlags, timeout: Duration) -> Result<ExitCode> {
    let (prober, registry) = (Prober::open(flags)?, flags.load_registry()?);
    let config = &prober.config;
    let mut nodes = super::list_nodes_with_certificates(config, &registry);
    nodes.retain(|node| node.roles.contains(&Role::Lane));
    let changes = config.summarize_changes();
    Ok(wait_until_unblocked(timeout, || {
        prober.list_blockers(&nodes, |report| {
            // A higher revision may come from another copy of the directory.
            find_outdated_revision(report, config)
                .or_else(|| changes.find_missing_permanent_change(&report.cluster_file.changes))
                .or_else(|| find_storage_failure(report))
        })
    }))
}

fn print_start_command(name: &str, same_disk: bool) {
    let kind = if same_disk { "its old" } else { "an empty" };
    println!("Then run `lanecast node --name {name}` with {kind} data directory.");
}

fn revoke_node_certificates(editor: &mut ClusterEditor, registry: &Registry, node: &NodeConfig) {
    let subject = Subject::for_node(node);
    let certificates =
        registry.certificates.iter().filter(|certificate| certificate.identity.subject == subject);
    revoke_certificates(editor, certificates);
}

fn remove_node(
    flags: &OperatorFlags,
    name: &str,
    force: bool,
    reduce_redundancy: bool,
) -> Result<()> {
    let (mut editor, registry) = (flags.open_current_editor()?, flags.load_registry()?);
    let config = &mut editor.config;
    let node = find_node(config, name)?.clone();
    let lane_count = config.lanes.iter().filter(|lane| lane.members.contains(&node.id)).count();
    ensure!(lane_count == 0, "{name} is a member of {lane_count} lanes; move its members first");
    let previous_config = config.clone();
    config.nodes.retain(|other| other.id != node.id);
    revoke_node_certificates(&mut editor, &registry, &node);
    editor.validate_change()?;
    if !force && !reduce_redundancy {
        let prober =
            node.roles.contains(&Role::Replica).then(|| Prober::open(flags)).transpose()?;
        // A replacement may still be starting.
        let timeout = if prober.is_some() { CATCH_UP_TIMEOUT } else { Duration::ZERO };
        let weaknesses = poll_blockers(timeout, || {
            let statuses = prober.as_ref().map(|prober| {
                prober
                    .fetch_statuses(&previous_config.nodes, &[Role::Replica])
                    .into_iter()
                    .flatten()
                    .collect()
            });
            list_new_weaknesses(previous_config.clone(), node.id, statuses)
        });
        ensure!(
            weaknesses.is_empty(),
            "nothing was changed; add another node first, or pass --reduce-redundancy. After removing {name}:\n  {}",
            weaknesses.join("\n  ")
        );
    }
    let remaining_nodes = &editor.config.nodes;
    let is_replica = |node: &NodeConfig| node.roles.contains(&Role::Replica);
    let mut snapshot_round = Round(0);
    if !force && is_replica(&node) {
        if !remaining_nodes.iter().any(is_replica) {
            ensure_no_blockers(&[format!("{name}: is the last replica")])?;
        }
        match store_remaining_state(&Prober::open(flags)?, remaining_nodes, &node) {
            Ok(round) => snapshot_round = round,
            Err(blockers) => ensure_no_blockers(&blockers)?,
        }
    }
    if !force
        && node.statements
        && let Err(error) = check_remaining_statements(flags, &node, snapshot_round)
    {
        ensure_no_blockers(&[format!(
            "{name}: may be the last replica with some statements: {error}"
        )])?;
    }
    if !force && node.roles.contains(&Role::Lane) {
        ensure_no_blockers(&list_incomplete_lanes(
            &Prober::open(flags)?,
            remaining_nodes,
            node.id,
        ))?;
    }
    commit_and_report(&mut editor)
}

/// Returns the names in the trust bundle that every credentials directory should have.
fn load_authority_names(flags: &OperatorFlags) -> Result<BTreeSet<String>> {
    let path =
        flags.get_directory().get_client_path(OPERATOR_NAME).join(AUTHORITY_CERTIFICATE_FILE);
    let roots = load_certificates(&path, RootCertificate::from_der)?;
    Ok(roots.into_iter().map(|root| root.name).collect())
}

fn find_outdated_file(
    report: &NodeReport,
    prober: &Prober,
    registry: &Registry,
    authorities: &BTreeSet<String>,
) -> Option<String> {
    let ClusterFileState { restart_keys, rejection_cause, .. } = &report.cluster_file;
    let (certificate, serial) = (&report.certificate, report.certificate.serial);
    if let Some(cause) = describe_outdated_directory(report, &prober.config) {
        Some(cause)
    } else if prober.config.access.is_revoked(serial) {
        Some(format!("runs with the revoked certificate {serial}"))
    } else if registry.find_active_certificate(&certificate.identity.subject, &prober.config.access)
        != Some(certificate)
    {
        Some(format!("runs with the superseded certificate {serial}"))
    } else if let Some(blocker) = find_outdated_revision(report, &prober.config) {
        Some(blocker)
    } else if BTreeSet::from_iter(report.authorities.iter().cloned()) != *authorities {
        Some("runs with another ca.pem".to_owned())
    } else if !restart_keys.is_empty() {
        Some(format!("needs a restart to apply {}", restart_keys.join(", ")))
    } else {
        (rejection_cause.as_ref().map(|cause| format!("ignores its cluster file: {cause}")))
            .or_else(|| find_storage_failure(report))
    }
}

fn find_storage_failure(report: &NodeReport) -> Option<String> {
    let cause = report.cluster_file.storage_failure.as_ref()?;
    Some(format!("has not stored its cluster file: {cause}"))
}

fn list_nodes(flags: &OperatorFlags) -> Result<()> {
    let (prober, registry) = (Prober::open(flags)?, flags.load_registry()?);
    let authorities = load_authority_names(flags)?;
    let nodes = &prober.config.nodes;
    let rows = nodes.iter().zip(prober.probe_nodes(nodes)).map(|(node, report)| {
        let mut state = match report {
            Ok(process) => find_outdated_file(&process, &prober, &registry, &authorities)
                .unwrap_or("up to date".into()),
            Err(error) => error.to_string(),
        };
        if node.draining {
            state.insert_str(0, "draining; ");
        }
        let roles: Vec<_> = node.roles.iter().map(Role::to_string).collect();
        let NodeConfig { name, id, region, address, .. } = node.clone();
        [name, id.to_string(), region, address, roles.join(","), state]
    });
    print_table(["NAME", "ID", "REGION", "ADDRESS", "ROLES", "STATE"], rows)
}

fn wait_for_nodes(flags: &OperatorFlags, timeout: Duration) -> Result<ExitCode> {
    let (prober, registry) = (Prober::open(flags)?, flags.load_registry()?);
    let authorities = load_authority_names(flags)?;
    let (nodes, revision) = (&prober.config.nodes, prober.config.revision);
    let exit_code = wait_until_unblocked(timeout, || {
        prober.list_blockers(nodes, |report| {
            find_outdated_file(report, &prober, &registry, &authorities)
        })
    });
    if exit_code == ExitCode::SUCCESS {
        println!("Every node runs with revision {revision} and its latest certificate.");
    }
    Ok(exit_code)
}
