//! A replica's part in the fan-out trees, and the revisions of the cluster file that change them.

use std::io;
use std::sync::Arc;

use lanecast_merge::{SummarySubscription, rank_summary_sources};
use lanecast_protocol::{ClusterConfig, Endpoint, Outbox, Role, StateMachine, Timestamp};

use super::Replica;
use crate::Forwarder;

impl<S: StateMachine> Replica<S> {
    pub fn get_forwarder(&self) -> &Forwarder {
        &self.forwarder
    }

    /// Forwards the entries that have arrived. [`Replica::run_pass`] does this too; a caller that
    /// does it first and sends `outbox` keeps the time of apply out of its consumers' latency.
    /// Returns whether this replica was among the consumers.
    pub fn forward_entries(&mut self, now: Timestamp, outbox: &mut Outbox) -> io::Result<bool> {
        self.forwarder.feeds.adopt_link_state(&self.stream.feeds);
        self.forwarder.poll(now, outbox);
        self.deliver_own_messages(now, outbox)
    }

    /// Passes the messages between the applied stream and the forwarder, which share their batches.
    /// Returns whether there were any.
    pub(super) fn deliver_own_messages(
        &mut self,
        now: Timestamp,
        outbox: &mut Outbox,
    ) -> io::Result<bool> {
        let endpoint = Endpoint { node: self.node.id, role: Role::Replica };
        let messages = Vec::from_iter(
            outbox.messages.extract_if(.., |(destination, _)| *destination == endpoint),
        );
        let has_messages = !messages.is_empty();
        for message in messages.into_iter().filter_map(|(_, message)| message.try_into().ok()) {
            self.handle_message(now, endpoint, message, outbox)?;
        }
        Ok(has_messages)
    }

    pub(super) fn update_config(
        &mut self,
        now: Timestamp,
        config: Arc<ClusterConfig>,
        outbox: &mut Outbox,
    ) {
        let node = config.find_node(self.node.id).expect("a running node is in its cluster file");
        let aggregators = rank_summary_sources(&config, node);
        if aggregators != rank_summary_sources(&self.config, &self.node) {
            self.aggregators = SummarySubscription::new(&config, aggregators, now);
        }
        let is_new_epoch = config.get_epoch() != self.config.get_epoch();
        if is_new_epoch {
            self.tails.end_all_tails("a new epoch has started", outbox);
        }
        self.stream.feeds.update_config(&config, node);
        self.forwarder.update_config(&config);
        self.iter_history_readers()
            .for_each(|reader| reader.stream.feeds.update_config(&config, node));
        self.tails.update_config(config.clone());
        self.archiver.iter_mut().for_each(|archiver| archiver.update_config(&config, node));
        self.comparator.update_peers(&config, node.id);
        self.confirmer.update_peers(now, &config, node);
        (self.node, self.config) = (node.clone(), config);
        self.update_snapshot_peers(outbox);
        if is_new_epoch {
            self.handle_new_epoch(now);
        }
    }
}
