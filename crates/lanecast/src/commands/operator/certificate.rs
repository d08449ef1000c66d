//! `lanecast certificate`: lists, rotates and revokes the certificates of nodes and clients.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use lanecast_protocol::CertificateSerial;
use lanecast_setup::{ClusterEditor, Holder, Registry};
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::cluster_files::{CERTIFICATE_FILE, load_certificates};
use lanecast_transport::{
    Certificate, EXPIRY_WARNING_DAYS, Identity, Subject, compute_expiry, load_cluster_config,
};

use super::access_update::UpdateFlags;
use super::client::read_signing_request;
use super::node::get_replacement_marker_path;
use super::probe::{Prober, ensure_no_blockers};
use super::{
    OperatorFlags, ValidityFlags, commit_and_report, find_client, find_node, format_time,
    load_authority, print_table, revoke_certificates,
};

const SELECTORS: [&str; 4] = ["client", "node", "all_clients", "all_nodes"];

#[derive(clap::Subcommand)]
pub enum Command {
    /// List all certificates. Exits with 1 if a holder's latest one expires within 30 days.
    List(OperatorFlags),
    /// Issue new certificates. The earlier ones stay valid until they are revoked or expire.
    Rotate(RotateArguments),
    /// Close the connections of certificates and refuse them from now on. For a client's, exits with 1 if a node does not confirm that.
    Revoke(RevokeArguments),
}

#[derive(clap::Args)]
struct Selection {
    /// Select this client. May be repeated.
    #[arg(long, value_name = "NAME")]
    client: Vec<String>,
    /// Select this node. May be repeated.
    #[arg(long, value_name = "NAME")]
    node: Vec<String>,
    /// Select every client that has a certificate that is not revoked, the operator included.
    #[arg(long)]
    all_clients: bool,
    /// Select every node that has a certificate that is not revoked.
    #[arg(long)]
    all_nodes: bool,
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("selector").args(SELECTORS).required(true).multiple(true))]
pub struct RotateArguments {
    #[command(flatten)]
    selection: Selection,
    /// For one client: certify the key in this PEM signing request instead of generating one.
    #[arg(long, value_name = "FILE")]
    csr: Option<PathBuf>,
    #[command(flatten)]
    validity: ValidityFlags,
    #[command(flatten)]
    flags: OperatorFlags,
}

#[derive(clap::Args)]
#[command(group = ArgGroup::new("selector").args(SELECTORS).arg("serial").required(true).multiple(true))]
pub struct RevokeArguments {
    /// Select this certificate. May be repeated.
    #[arg(long)]
    serial: Vec<CertificateSerial>,
    #[command(flatten)]
    selection: Selection,
    /// Keep each holder's latest certificate that is not revoked, and check that it is in use.
    #[arg(long)]
    superseded: bool,
    /// Skip the check of --superseded.
    #[arg(long, requires = "superseded")]
    force: bool,
    #[command(flatten)]
    update: UpdateFlags,
    #[command(flatten)]
    flags: OperatorFlags,
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::List(flags) => return list_certificates(&flags),
        Command::Rotate(arguments) => rotate_selection(arguments)?,
        Command::Revoke(arguments) => return revoke_selection(arguments),
    }
    Ok(ExitCode::SUCCESS)
}

impl Selection {
    fn is_operator_only(&self) -> bool {
        self.client == [OPERATOR_NAME]
            && self.node.is_empty()
            && !(self.all_clients || self.all_nodes)
    }

    /// Returns the selected holders by the URI of their identity.
    fn list_holders(
        &self,
        editor: &mut ClusterEditor,
        registry: &Registry,
    ) -> Result<BTreeMap<String, Holder>> {
        let config = &mut editor.config;
        let (mut nodes, mut clients) =
            (config.nodes.clone(), registry.list_active_certificates(&config.access));
        // A lost or replaced machine may still run, so its node needs to be named.
        nodes.retain(|node| {
            let subject = Subject::for_node(node);
            self.all_nodes && clients.iter().any(|active| active.identity.subject == subject)
        });
        for name in &self.node {
            nodes.push(find_node(config, name)?.clone());
        }
        clients.retain(|_| self.all_clients);
        for name in &self.client {
            clients.push(find_client(registry, name)?);
        }
        let clients = clients.into_iter().filter_map(|certificate| {
            let (name, identity) = (certificate.name.clone(), certificate.get_client()?.clone());
            let holder = Holder::Client { name, identity, signing_request: None };
            Some((certificate.identity.to_string(), holder))
        });
        let nodes = (nodes.into_iter()).map(|node| {
            (Identity::for_node(config.cluster_id, &node).to_string(), Holder::Node(node))
        });
        Ok(nodes.chain(clients).collect())
    }
}

fn collect_serials(certificates: &[&Certificate]) -> BTreeSet<CertificateSerial> {
    certificates.iter().map(|certificate| certificate.serial).collect()
}

fn rotate_selection(arguments: RotateArguments) -> Result<()> {
    let RotateArguments { selection, csr, validity, flags } = arguments;
    let mut editor = if selection.is_operator_only() {
        flags.open_renewal_editor()?
    } else {
        flags.open_current_editor()?
    };
    let registry = flags.load_registry()?;
    let mut holders: Vec<_> =
        selection.list_holders(&mut editor, &registry)?.into_values().collect();
    if let Some(path) = csr {
        let [Holder::Client { signing_request, .. }] = &mut holders[..] else {
            anyhow::bail!("--csr requires exactly one --client and no other selection");
        };
        *signing_request = Some(read_signing_request(&path)?);
    }
    let authority = load_authority(&editor)?;
    let mut key_owners = Vec::new();
    for holder in &holders {
        if let Holder::Node(node) = holder {
            let path = get_replacement_marker_path(&flags, node);
            ensure!(
                !path.exists(),
                "nothing was changed: `node replace {}` has not finished, and only it checks that \
                 the lane nodes refuse the old machine; repeat it, or delete {} if every node is stopped",
                node.name,
                path.display()
            );
        }
        if let Holder::Client { name, signing_request: None, .. } = holder
            && let Some((serial, _)) = authority.find_external_key(holder)
        {
            ensure!(
                !editor.config.access.is_revoked(serial),
                "nothing was changed: {name} keeps its own key, whose certificate is revoked; \
                 rotate it with --csr"
            );
            key_owners.push(name);
        }
    }
    validity.issue_credentials(&editor, &holders)?;
    for name in key_owners {
        println!("{name} keeps its own key, which was certified again. --csr certifies a new key.");
    }
    Ok(())
}

fn revoke_selection(arguments: RevokeArguments) -> Result<ExitCode> {
    let RevokeArguments { serial: serials, selection, superseded, force, update, flags } =
        arguments;
    ensure!(
        superseded || !(selection.all_clients || selection.all_nodes),
        "--all-clients and --all-nodes require --superseded"
    );
    let (mut editor, outdated_error) = match flags.open_current_editor() {
        // The holder of a stolen key of the operator can keep the directory outdated.
        Err(error) if selection.is_operator_only() && serials.is_empty() => {
            (flags.open_editor()?, Some(error))
        }
        editor => (editor?, None),
    };
    let registry = flags.load_registry()?;
    for serial in &serials {
        let is_known =
            registry.certificates.iter().any(|certificate| certificate.serial == *serial);
        ensure!(is_known, "this cluster has issued no certificate with serial={serial}");
    }
    let holders = selection.list_holders(&mut editor, &registry)?;
    let kept_serials = if superseded {
        collect_serials(&registry.list_active_certificates(&editor.config.access))
    } else {
        BTreeSet::new()
    };
    if let Some(serial) = serials.iter().find(|serial| kept_serials.contains(serial)) {
        anyhow::bail!("nothing was changed: --serial={serial} is not superseded");
    }
    let mut certificates: Vec<&Certificate> = (registry.certificates.iter())
        .filter(|certificate| {
            serials.contains(&certificate.serial)
                || holders.contains_key(&certificate.identity.to_string())
        })
        .filter(|certificate| !kept_serials.contains(&certificate.serial))
        .collect();
    // A repeated command waits for the nodes again.
    let has_client = certificates.iter().any(|certificate| certificate.get_client().is_some());
    certificates.retain(|certificate| !editor.config.access.is_revoked(certificate.serial));
    revoke_certificates(&mut editor, certificates.iter().copied());
    let config = &editor.config;
    let mut nodes = config.nodes.clone();
    nodes.retain(|node| {
        let identity = Identity::for_node(config.cluster_id, node);
        certificates.iter().any(|certificate| certificate.identity == identity)
    });
    if superseded && !force {
        ensure_no_blockers(&list_unfinished_rotations(&editor, &certificates))?;
    }
    if superseded && !force && !nodes.is_empty() {
        ensure_no_blockers(&Prober::open(&flags)?.list_blockers(&nodes, |report| {
            let serial = report.certificate.serial;
            config
                .access
                .is_revoked(serial)
                .then(|| format!("still runs with certificate {serial}"))
        }))?;
    }
    if let Some(error) = outdated_error {
        let blockers = update.update_nodes(&flags, editor.into_config())?;
        blockers
            .iter()
            .for_each(|blocker| eprintln!("warning: the revocation is not confirmed: {blocker}"));
        return Err(error.context("the revocation was sent to the nodes, but in the directory"));
    }
    commit_and_report(&mut editor)?;
    for Certificate { serial, name, .. } in certificates {
        println!("Revoked certificate {serial} of {name}.");
    }
    match has_client {
        true => update.enforce_access(&flags, editor.into_config()),
        false => Ok(ExitCode::SUCCESS),
    }
}

/// A rotation that was interrupted has registered a certificate that its holder cannot have received.
fn list_unfinished_rotations(editor: &ClusterEditor, superseded: &[&Certificate]) -> Vec<String> {
    let describe_rotation = |Certificate { name, identity, serial, .. }: &Certificate| {
        let path = editor.get_directory().get_credentials_path(name, &identity.subject);
        let path = path.join(CERTIFICATE_FILE);
        let stored = load_certificates(&path, |der| Certificate::from_der(&der)).ok()?;
        (stored[0].serial == *serial).then(|| {
            format!("{name}: {} is still certificate {serial}; rotate it again", path.display())
        })
    };
    superseded.iter().copied().filter_map(describe_rotation).collect()
}

fn list_certificates(flags: &OperatorFlags) -> Result<ExitCode> {
    let (config, registry) = (load_cluster_config(&flags.cluster)?, flags.load_registry()?);
    let active_serials = collect_serials(&registry.list_active_certificates(&config.access));
    let mut exit_code = ExitCode::SUCCESS;
    let rows = registry.certificates.iter().map(|certificate| {
        let Certificate { name, serial, expiry, .. } = certificate;
        let state = if config.access.is_revoked(*serial) {
            "revoked"
        } else if !active_serials.contains(serial) {
            "superseded"
        } else if *expiry < compute_expiry(EXPIRY_WARNING_DAYS) {
            exit_code = ExitCode::FAILURE;
            if *expiry < SystemTime::now() { "expired" } else { "expiring" }
        } else {
            "valid"
        };
        let kind = if certificate.get_client().is_some() { "client" } else { "node" };
        [serial.to_string(), kind.into(), name.clone(), format_time(*expiry), state.into()]
    });
    print_table(["SERIAL", "KIND", "NAME", "EXPIRY", "STATE"], rows)?;
    Ok(exit_code)
}
