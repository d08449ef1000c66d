//! Other addresses of nodes, from peers with a later cluster file.
//!
//! A hint never replaces the address in the node's own file, and TLS verifies who answers at it. A wrong
//! hint therefore cuts no link.

use std::collections::BTreeMap;

use lanecast_protocol::{NodeConfig, NodeId};

const ADDRESS_COUNT_MAX: usize = 8;

/// The addresses of each node that has a hint, including that in the file, in the order of dialing.
#[derive(Default)]
pub(crate) struct AddressHints(BTreeMap<NodeId, Vec<String>>);

impl AddressHints {
    pub fn add_hint(&mut self, node: &NodeConfig, address: String) {
        if address == node.address {
            return;
        }
        let addresses = self.0.entry(node.id).or_insert_with(|| vec![node.address.clone()]);
        if addresses.len() < ADDRESS_COUNT_MAX && !addresses.contains(&address) {
            addresses.push(address);
        }
    }

    /// Returns at least one address.
    pub fn list_addresses(&self, node: &NodeConfig) -> Vec<String> {
        self.0.get(&node.id).cloned().unwrap_or_else(|| vec![node.address.clone()])
    }

    /// Makes later dials start with `address`, because one to a dead machine lasts for seconds.
    pub fn record_success(&mut self, node: NodeId, address: &str) {
        if let Some(addresses) = self.0.get_mut(&node) {
            addresses.sort_by_key(|other| other != address);
        }
    }
}
