//! Detects that the node is cut off, for its readiness.
//!
//! A lane, gateway, aggregator or replica role detects that for its whole node. A node without any of them asks the
//! gateways for the head, which they give only while the order advances.

use std::convert::Infallible;
use std::time::Duration;

use lanecast_client::{ClientError, ClientOptions, Reader};
use lanecast_protocol::Role;
use lanecast_transport::{ClientCredentials, NodeWatch};
use tokio::sync::Notify;

use crate::backend::CALL_TIMEOUT;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Notifies `contact` after each `PROBE_INTERVAL` in which the node was not cut off.
pub(crate) async fn probe_cluster(view: NodeWatch, contact: &Notify) -> Infallible {
    let (mut version, mut reader) = (None, None);
    loop {
        let current = view.borrow().clone();
        let current_version =
            (current.config.revision, current.credentials.get_certificate().serial);
        if version.replace(current_version) != Some(current_version) {
            let options = ClientOptions {
                deadline: CALL_TIMEOUT,
                gateway_region: Some(current.node.region.clone()),
                ..ClientOptions::default()
            };
            let credentials = ClientCredentials::for_http_probes(view.clone());
            let needs_probes =
                current.node.roles.iter().all(|role| matches!(role, Role::Http | Role::Relay));
            reader = needs_probes
                .then(|| Reader::new(current.config.clone(), &credentials, options).ok())
                .flatten();
        }
        let head = match &mut reader {
            Some(reader) => Some(reader.query_head_position().await),
            None => None,
        };
        // A rate limit is an answer too.
        if let None | Some(Ok(_) | Err(ClientError::Request { .. })) = head {
            contact.notify_one();
        }
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
}
