//! Finds out from the running nodes whether the operator's directory lacks a change.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use lanecast_protocol::{ClientId, ClusterConfig, NodeConfig};
use lanecast_setup::ClusterEditor;
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::cluster_files::ADOPTED_CLUSTER_FILE;
use lanecast_transport::{
    ClientCredentials, ClusterFileState, ConnectError, Connector, NodeReport,
};

use super::OperatorFlags;
use crate::commands::client_flags::build_runtime;

/// A revocation must not wait long for a silent node. If no node has answered by then, or a suspension is unresolved, the timeout
/// of the dials applies.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl OperatorFlags {
    /// Opens the editor, unless a node that answers has a change that the cluster file lacks, or the
    /// nodes do not answer because they refuse the operator's certificate.
    pub fn open_current_editor(&self) -> Result<ClusterEditor> {
        self.open_checked_editor(true, None)
    }

    /// Does what [`Self::open_current_editor`] does, for a step towards a new certificate of the operator.
    pub fn open_renewal_editor(&self) -> Result<ClusterEditor> {
        self.open_checked_editor(false, None)
    }

    /// Does what [`Self::open_current_editor`] does, to suspend or resume `client_id`. If that client has an
    /// unresolved suspension, no such suspension causes a refusal, so that they can be resolved one by one.
    pub fn open_suspension_editor(&self, client_id: ClientId) -> Result<ClusterEditor> {
        self.open_checked_editor(true, Some(client_id))
    }

    fn open_checked_editor(
        &self,
        requires_accepted_certificate: bool,
        resolved_client: Option<ClientId>,
    ) -> Result<ClusterEditor> {
        let mut editor = self.open_editor()?;
        // A command must also work in order to replace lost credentials of the operator.
        let path = self.get_directory().get_client_path(OPERATOR_NAME);
        let Ok(credentials) = ClientCredentials::load(path) else { return Ok(editor) };
        let config = &editor.config;
        let connector = Connector::new(config.clone().into(), &credentials)?;
        let has_answer = tokio::sync::watch::Sender::new(false);
        let (refusal, needs_majority) = (OnceCell::new(), Cell::new(false));
        let probe_node = async |node: &NodeConfig| {
            let wait_for_timeout = async {
                tokio::time::sleep(PROBE_TIMEOUT).await;
                drop(has_answer.subscribe().wait_for(|&has_answer| has_answer).await);
                if needs_majority.get() {
                    std::future::pending().await
                }
            };
            let result = tokio::select! {
                result = connector.probe_node(node) => result,
                () = wait_for_timeout => return None,
            };
            if let Err(error @ (ConnectError::CertificateRejected(_) | ConnectError::Revoked(_))) =
                &result
            {
                refusal.get_or_init(|| format!("{}: {error}", node.name));
            }
            let report = result.ok()?;
            has_answer.send_replace(true);
            if !list_unresolved_suspensions(&report, config).is_empty() {
                needs_majority.set(true);
            }
            Some((node.name.clone(), report))
        };
        let reports = build_runtime()?.block_on(join_all(config.nodes.iter().map(probe_node)));
        let reports = Vec::from_iter(reports.into_iter().flatten());
        resolve_suspensions(&mut editor.config, &reports, resolved_client);
        let mut causes = Vec::from_iter(reports.iter().map(|(name, report)| {
            let cause = describe_outdated_directory(report, &editor.config)?;
            let client_ids = list_unresolved_suspensions(report, &editor.config);
            Some((report.cluster_file.revision, format!("{name}: {cause}"), client_ids))
        }));
        if let Some(client_id) = resolved_client
            && causes.iter().flatten().any(|(_, _, client_ids)| client_ids.contains(&client_id))
        {
            causes
                .retain(|cause| matches!(cause, Some((_, _, client_ids)) if client_ids.is_empty()));
        }
        if let Some((_, cause, _)) = causes.into_iter().flatten().max() {
            bail!("nothing was changed:\n  {cause}");
        }
        if let Some(cause) = refusal.get()
            && requires_accepted_certificate
            && !*has_answer.borrow()
        {
            bail!(
                "nothing was changed, because the nodes cannot be asked whether this directory is \
                 outdated; run `lanecast certificate rotate --client {OPERATOR_NAME}` first:\n  {cause}"
            );
        }
        Ok(editor)
    }
}

/// Gives each client with an unresolved suspension the state that it has on most of the cluster's nodes, if
/// those have answered. The command itself decides that of `resolved_client`.
fn resolve_suspensions(
    config: &mut ClusterConfig,
    reports: &[(String, NodeReport)],
    resolved_client: Option<ClientId>,
) {
    let client_ids =
        reports.iter().flat_map(|(_, report)| list_unresolved_suspensions(report, config));
    for client_id in BTreeSet::from_iter(client_ids.filter(|&id| Some(id) != resolved_client)) {
        let tables = reports.iter().map(|(_, report)| &report.cluster_file.changes.access);
        let suspending_count =
            tables.filter(|access| access.suspended_clients.contains(&client_id)).count();
        let decision = if 2 * suspending_count > config.nodes.len() {
            config.access.suspended_clients.insert(client_id);
            "Most nodes have it, so the next revision keeps it; `lanecast client resume` ends it"
        } else if 2 * (reports.len() - suspending_count) > config.nodes.len() {
            config.access.suspended_clients.insert(client_id);
            config.access.resume_client(client_id);
            "Most nodes serve that client, so the next revision records its end"
        } else {
            continue;
        };
        eprintln!(
            "warning: the cluster file lacks a node's suspension of client_id={client_id}. {decision}."
        );
    }
}

/// Returns the clients whose suspensions are all that `config` lacks of the node's lower revision. Such a
/// `config` is either a resumption by version 0.2.0 or an old copy with a raised revision: the bytes are equal.
fn list_unresolved_suspensions(report: &NodeReport, config: &ClusterConfig) -> Vec<ClientId> {
    let ClusterFileState { revision, changes, .. } = &report.cluster_file;
    let mut other_changes = changes.clone();
    other_changes.access.suspended_clients.clear();
    if *revision >= config.revision || other_changes.find_outdated_part(*revision, config).is_some()
    {
        return Vec::new();
    }
    changes.access.iter_missing_suspensions(&config.access).collect()
}

/// Returns the cause and the remedy if the node has a change that `config` lacks.
pub fn describe_outdated_directory(report: &NodeReport, config: &ClusterConfig) -> Option<String> {
    let ClusterFileState { revision, changes, .. } = &report.cluster_file;
    // A process from before a restore has the nodes and lanes of a discarded history.
    let epoch = changes.restores.last().map_or(0, |restore| restore.epoch);
    let cause =
        changes.find_outdated_part(*revision, config).filter(|_| epoch >= config.get_epoch())?;
    if let Some(client_id) = list_unresolved_suspensions(report, config).first() {
        return Some(format!(
            "runs with revision {revision}, which suspends client_id={client_id}; if version 0.2.0 \
             resumed that client, repeat `lanecast client resume`; otherwise this directory is \
             outdated ({cause}), so repeat `lanecast client suspend`"
        ));
    }
    Some(format!(
        "runs with revision {revision}, so this directory is outdated ({cause}); replace its \
         cluster file with {ADOPTED_CLUSTER_FILE} from that node's data directory, and repeat the \
         changes that no node has"
    ))
}
