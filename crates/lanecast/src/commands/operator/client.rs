//! `lanecast client`: enrols, suspends and resumes banks and auditors.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lanecast_protocol::{ClientId, ClientIdentity, validate_name};
use lanecast_setup::Holder;
use lanecast_transport::{load_cluster_config, read_text_file};

use super::access_update::UpdateFlags;
use super::{OperatorFlags, ValidityFlags, commit_and_report, find_client, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a new bank or auditor an ID and credentials. It can connect at once.
    #[command(visible_aliases = ["enroll", "add"])]
    Enrol(EnrolArguments),
    /// Make every node close a client's connections and refuse new ones. Exits with 1 if a node does not confirm that.
    Suspend(NameArguments),
    /// Accept a suspended client again.
    Resume(NameArguments),
    /// List all clients.
    List(OperatorFlags),
}

#[derive(clap::Args)]
pub struct EnrolArguments {
    /// The client's name: lowercase letters, digits and hyphens.
    name: String,
    /// The client's home region. It cannot be changed later.
    #[arg(long)]
    region: String,
    /// Enrol an auditor, which reads everything and submits nothing.
    #[arg(long)]
    auditor: bool,
    /// The client ID, from the operator's own register of members [default: a random one].
    #[arg(long, value_name = "ID")]
    id: Option<u32>,
    /// Certify the key in this PEM signing request instead of generating one.
    #[arg(long, value_name = "FILE")]
    csr: Option<PathBuf>,
    #[command(flatten)]
    validity: ValidityFlags,
    #[command(flatten)]
    flags: OperatorFlags,
}

#[derive(clap::Args)]
pub struct NameArguments {
    /// The client's name.
    name: String,
    #[command(flatten)]
    update: UpdateFlags,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Enrol(arguments) => enrol_client(arguments)?,
        Command::Suspend(arguments) => return set_suspension(arguments, true),
        Command::Resume(arguments) => return set_suspension(arguments, false),
        Command::List(flags) => list_clients(&flags)?,
    }
    Ok(ExitCode::SUCCESS)
}

pub(super) fn read_signing_request(path: &Path) -> Result<String> {
    read_text_file(path).with_context(|| format!("cannot read --csr={}", path.display()))
}

fn enrol_client(arguments: EnrolArguments) -> Result<()> {
    let EnrolArguments { name, region, auditor, id, csr, validity, flags } = arguments;
    validate_name("client name", &name)?;
    let signing_request = csr.as_deref().map(read_signing_request).transpose()?;
    let (editor, registry) = (flags.open_current_editor()?, flags.load_registry()?);
    let regions = &editor.config.regions;
    ensure!(regions.contains(&region), "--region={region:?} is not one of {regions:?}");
    ensure!(
        registry.find_client(&name).is_none(),
        "{name} is already enrolled; `lanecast certificate rotate` issues new credentials"
    );
    let client_id = id.map_or_else(|| registry.draw_client_id(auditor), ClientId);
    ensure!(!registry.has_client_id(client_id), "--id={client_id} is taken");
    ensure!(
        client_id.is_auditor() == auditor,
        "--id={client_id} must be at least {} with --auditor, and below that without it",
        ClientId::FIRST_AUDITOR
    );
    let identity = ClientIdentity { client_id, home_region: region };
    let holder = Holder::Client { name: name.clone(), identity, signing_request };
    validity.issue_credentials(&editor, &[holder])?;
    println!("Enrolled {name} with client ID {client_id}.");
    Ok(())
}

fn set_suspension(arguments: NameArguments, is_suspended: bool) -> Result<ExitCode> {
    let NameArguments { name, update, flags } = arguments;
    let registry = flags.load_registry()?;
    let client_id = find_client(&registry, &name)?.get_client().expect("a client").client_id;
    let mut editor = flags.open_suspension_editor(client_id)?;
    let access = &mut editor.config.access;
    if is_suspended {
        ensure!(
            client_id != ClientId::OPERATOR,
            "the operator cannot be suspended; rotate and revoke its certificate instead"
        );
        access.suspend_client(client_id);
    } else {
        access.resume_client(client_id);
    }
    commit_and_report(&mut editor)?;
    let config = editor.into_config();
    if is_suspended {
        return update.enforce_access(&flags, config);
    }
    // A node that misses a resumption only keeps refusing the client.
    for blocker in
        update.update_nodes(&flags, config).unwrap_or_else(|error| vec![error.to_string()])
    {
        eprintln!("warning: the resumption is not confirmed: {blocker}");
    }
    Ok(ExitCode::SUCCESS)
}

fn list_clients(flags: &OperatorFlags) -> Result<()> {
    let (config, registry) = (load_cluster_config(&flags.cluster)?, flags.load_registry()?);
    let active_certificates = registry.list_active_certificates(&config.access);
    let active_clients =
        active_certificates.iter().filter_map(|certificate| certificate.get_client());
    let active_ids = BTreeSet::from_iter(active_clients.map(|client| client.client_id));
    let rows = registry.list_latest_certificates().into_iter().filter_map(|certificate| {
        let ClientIdentity { client_id, home_region } = certificate.get_client()?;
        let kind = match *client_id {
            ClientId::OPERATOR => "operator",
            _ if client_id.is_auditor() => "auditor",
            _ => "bank",
        };
        let state = match config.access.suspended_clients.contains(client_id) {
            true => "suspended",
            false if !active_ids.contains(client_id) => "revoked",
            false => "active",
        };
        Some(
            [&certificate.name, &*client_id.to_string(), kind, home_region, state]
                .map(String::from),
        )
    });
    print_table(["NAME", "ID", "KIND", "REGION", "STATE"], rows)
}
