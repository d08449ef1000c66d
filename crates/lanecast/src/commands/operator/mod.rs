//! The operator's commands that change a running cluster's files, and what they share.
//!
//! They write only to the directory of the cluster file. The operator distributes the files, and the commands
//! that change a client's access also send that to the nodes.

mod access_update;
pub mod archive;
pub mod authority;
pub mod certificate;
pub mod client;
mod confirm_disk;
mod drain;
pub mod lane;
mod lost_majority;
pub mod node;
mod outdated_directory;
mod probe;
mod removal;
pub mod restore;
mod statement_coverage;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{Context, Result};
use lanecast_protocol::{ClusterConfig, NodeConfig};
use lanecast_setup::{Authority, ClusterEditor, Holder, Registry};
use lanecast_transport::{
    Certificate, ClusterDirectory, Subject, VALIDITY_DAYS_DEFAULT, compute_expiry,
};

use super::output::{ignore_closed_pipe, write_table};

#[derive(clap::Args)]
pub struct OperatorFlags {
    /// The cluster file, in the directory that `lanecast init` wrote.
    #[arg(long, env = "LANECAST_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
}

impl OperatorFlags {
    pub fn open_editor(&self) -> Result<ClusterEditor> {
        Ok(ClusterEditor::open(&self.cluster)?)
    }

    fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::from_config_path(&self.cluster)
    }

    fn load_registry(&self) -> Result<Registry> {
        Ok(Registry::load(&self.get_directory())?)
    }
}

#[derive(clap::Args)]
pub struct ValidityFlags {
    /// The validity period of a new certificate.
    #[arg(
        long,
        value_name = "DAYS",
        default_value_t = VALIDITY_DAYS_DEFAULT,
        value_parser = clap::value_parser!(u32).range(1..=3650)
    )]
    valid_days: u32,
}

impl ValidityFlags {
    /// Writes the credentials of `holders`, and prints where they are.
    fn issue_credentials(&self, editor: &ClusterEditor, holders: &[Holder]) -> Result<()> {
        let expiry = compute_expiry(self.valid_days);
        for certificate in load_authority(editor)?.issue_credentials(holders, expiry)? {
            let Certificate { name, identity, serial, expiry, .. } = certificate;
            let path = editor.get_directory().get_credentials_path(&name, &identity.subject);
            let (expiry, path) = (format_time(expiry), path.display());
            println!("Issued certificate {serial} to {name}, valid until {expiry}: {path}");
        }
        Ok(())
    }
}

/// Writes the next revision if there is a change, and prints the outcome.
pub fn commit_and_report(editor: &mut ClusterEditor) -> Result<()> {
    let is_changed = editor.commit_change()?;
    let revision = editor.config.revision;
    match is_changed {
        true => println!("Wrote revision {revision} of the cluster file. Copy it to every node."),
        false => println!("The cluster file is unchanged, at revision {revision}."),
    }
    Ok(())
}

fn load_authority(editor: &ClusterEditor) -> Result<Authority> {
    Authority::load(editor.get_directory(), editor.config.cluster_id)
        .context("this command needs the directory authority/ beside the cluster file")
}

fn find_node<'a>(config: &'a mut ClusterConfig, name: &str) -> Result<&'a mut NodeConfig> {
    (config.nodes.iter_mut().find(|node| node.name == name))
        .with_context(|| format!("the cluster file has no node named {name:?}"))
}

/// Returns the latest certificate of the client `name`.
fn find_client<'a>(registry: &'a Registry, name: &str) -> Result<&'a Certificate> {
    registry.find_client(name).with_context(|| format!("no client is named {name:?}"))
}

/// Returns the nodes that have a certificate which is not revoked. All others are refused by their peers.
fn list_nodes_with_certificates(config: &ClusterConfig, registry: &Registry) -> Vec<NodeConfig> {
    let mut nodes = config.nodes.clone();
    nodes.retain(|node| {
        let subject = Subject::for_node(node);
        // A registry from a backup may lack a node.
        registry.find_latest_certificate(&subject).is_none()
            || registry.find_active_certificate(&subject, &config.access).is_some()
    });
    nodes
}

fn revoke_certificates<'a>(
    editor: &mut ClusterEditor,
    certificates: impl IntoIterator<Item = &'a Certificate>,
) {
    let serials = certificates.into_iter().map(|certificate| certificate.serial);
    editor.config.access.revoked_certificates.extend(serials);
}

fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time).to_string()
}

fn print_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> Result<()> {
    let rows: Vec<_> = [header.map(String::from)].into_iter().chain(rows).collect();
    let result = write_table(&mut std::io::stdout().lock(), &rows);
    ignore_closed_pipe(result.map(|()| ExitCode::SUCCESS).map_err(Into::into)).map(drop)
}
