//! Finds out from the running nodes whether the operator's directory lacks a change.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::join_all;
use lanecast_protocol::{ClusterConfig, NodeConfig};
use lanecast_setup::ClusterEditor;
use lanecast_testbed::cluster::OPERATOR_NAME;
use lanecast_transport::cluster_files::ADOPTED_CLUSTER_FILE;
use lanecast_transport::{ClientCredentials, ClusterFileState, Connector, NodeReport};

use super::OperatorFlags;
use crate::commands::client_flags::build_runtime;

/// A revocation must not wait long for a silent node. If no node has answered by then, the timeout
/// of the dials applies.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl OperatorFlags {
    /// Opens the editor, unless a node that answers has a change that the cluster file lacks.
    pub fn open_current_editor(&self) -> Result<ClusterEditor> {
        let editor = self.open_editor()?;
        // A command must also work in order to replace lost credentials of the operator.
        let path = self.get_directory().get_client_path(OPERATOR_NAME);
        let Ok(credentials) = ClientCredentials::load(path) else { return Ok(editor) };
        let config = &editor.config;
        let connector = Connector::new(config.clone().into(), &credentials)?;
        let has_answer = tokio::sync::watch::Sender::new(false);
        let probe_node = async |node: &NodeConfig| {
            let wait_for_timeout = async {
                tokio::time::sleep(PROBE_TIMEOUT).await;
                drop(has_answer.subscribe().wait_for(|&has_answer| has_answer).await);
            };
            let report = tokio::select! {
                result = connector.probe_node(node) => result.ok()?,
                () = wait_for_timeout => return None,
            };
            has_answer.send_replace(true);
            let cause = describe_outdated_directory(&report, config)?;
            Some((report.cluster_file.revision, format!("{}: {cause}", node.name)))
        };
        let causes = build_runtime()?.block_on(join_all(config.nodes.iter().map(probe_node)));
        if let Some((_, cause)) = causes.into_iter().flatten().max() {
            bail!("nothing was changed:\n  {cause}");
        }
        Ok(editor)
    }
}

/// Returns the cause and the remedy if the node has a change that `config` lacks.
pub fn describe_outdated_directory(report: &NodeReport, config: &ClusterConfig) -> Option<String> {
    let ClusterFileState { revision, changes, .. } = &report.cluster_file;
    // A process from before a restore has the nodes and lanes of a discarded history.
    let epoch = changes.restores.last().map_or(0, |restore| restore.epoch);
    let cause =
        changes.find_outdated_part(*revision, config).filter(|_| epoch >= config.get_epoch())?;
    Some(format!(
        "runs with revision {revision}, so this directory is outdated ({cause}); replace its \
         cluster file with {ADOPTED_CLUSTER_FILE} from that node's data directory, and repeat the \
         changes that no node has"
    ))
}
