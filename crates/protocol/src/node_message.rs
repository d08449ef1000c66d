//! Messages between nodes. Variants are encoded by index, so never reorder them.
//!
//! Any message may be lost, duplicated or reordered. A subscription is soft state: the consumer
//! repeats its request every [`SUBSCRIPTION_RENEWAL`], and the producer forgets it after
//! [`SUBSCRIPTION_LEASE`].

use std::time::Duration;

use derive_more::{From, TryInto};
use serde::{Deserialize, Serialize};

use crate::{
    AggregatorMessage, Batch, ConsensusMessage, Entry, FeedCursor, FeedEntries, GatewayMessage,
    IdQuery, LaneMessage, Message, MessageExtension, RelayMessage, ReplicaMessage, Role,
    SnapshotMessage, StoredBatch, Summary, WitnessProbe,
};

pub const SUBSCRIPTION_RENEWAL: Duration = Duration::from_millis(100);
pub const SUBSCRIPTION_LEASE: Duration = Duration::from_secs(1);

/// The largest vote, in entry bytes, that travels on the control channel. That connection is nearly
/// idle, so TCP needs several round trips for much more.
pub const CONTROL_VOTE_BYTES_MAX: usize = 2 << 10;

/// Two endpoints have one connection per channel, so control traffic never waits behind batches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Channel {
    Control,
    Bulk,
    /// One of a forwarder's further connections to a consumer, or a donor's for chunks of IDs, from 1.
    Feed(u8),
}

/// A message for the role that the variant names. A role's logic sees only the inner enum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, From, TryInto)]
pub enum NodeMessage {
    Lane(LaneMessage),
    Gateway(GatewayMessage),
    Aggregator(AggregatorMessage),
    Replica(ReplicaMessage),
    Relay(RelayMessage),
    /// The driver answers it for any role, with [`crate::answer_witness_probes`].
    WitnessProbe(WitnessProbe),
}

impl NodeMessage {
    pub fn get_receiver(&self) -> Role {
        match self {
            NodeMessage::Lane(_) => Role::Lane,
            NodeMessage::Gateway(_) => Role::Gateway,
            NodeMessage::Aggregator(_) => Role::Aggregator,
            NodeMessage::Replica(_) => Role::Replica,
            NodeMessage::Relay(_) => Role::Relay,
            NodeMessage::WitnessProbe(probe) => probe.receiver,
        }
    }

    /// Returns the name of the innermost variant, which for a [`LaneMessage::Consensus`] is that of
    /// its [`ConsensusMessage`].
    pub fn get_name(&self) -> &'static str {
        match self {
            NodeMessage::Lane(LaneMessage::Consensus { message, .. }) => message.into(),
            NodeMessage::Lane(message) => message.into(),
            NodeMessage::Gateway(message) => message.into(),
            NodeMessage::Aggregator(message) => message.into(),
            NodeMessage::Replica(ReplicaMessage::Relay(message)) | NodeMessage::Relay(message) => {
                message.into()
            }
            NodeMessage::Replica(message) => message.into(),
            NodeMessage::WitnessProbe(_) => "WitnessProbe",
        }
    }

    pub fn as_summary(&self) -> Option<&Summary> {
        let (NodeMessage::Lane(LaneMessage::Summary(summary))
        | NodeMessage::Gateway(GatewayMessage::Summary(summary))
        | NodeMessage::Aggregator(AggregatorMessage::Summary(summary))
        | NodeMessage::Replica(ReplicaMessage::Summary(summary))) = self
        else {
            return None;
        };
        Some(summary)
    }

    pub fn as_relay_message(&self) -> Option<&RelayMessage> {
        let (NodeMessage::Relay(message) | NodeMessage::Replica(ReplicaMessage::Relay(message))) =
            self
        else {
            return None;
        };
        Some(message)
    }

    pub fn as_feed(&self) -> Option<&FeedEntries> {
        let RelayMessage::Feed(feed) = self.as_relay_message()? else { return None };
        Some(feed)
    }

    /// Returns the stream ID and the cursors of a feed request.
    pub fn as_feed_request(&self) -> Option<(u64, &[FeedCursor])> {
        let (NodeMessage::Lane(LaneMessage::FeedRequest { stream_id, cursors })
        | NodeMessage::Relay(RelayMessage::FeedRequest { stream_id, cursors })
        | NodeMessage::Replica(ReplicaMessage::Relay(RelayMessage::FeedRequest {
            stream_id,
            cursors,
        }))) = self
        else {
            return None;
        };
        Some((*stream_id, cursors))
    }

    pub fn get_channel(&self) -> Channel {
        if let Some(feed) = self.as_feed()
            && feed.connection_index > 0
        {
            return Channel::Feed(feed.connection_index);
        }
        // A window of chunks must not delay appends and forwards.
        if let NodeMessage::Lane(LaneMessage::IdChunkReply { lane, .. }) = self {
            return Channel::Feed(
                1 + (lane.to_index() % (crate::FEED_CONNECTION_COUNT_MAX - 1)) as u8,
            );
        }
        if self.is_bulk() { Channel::Bulk } else { Channel::Control }
    }

    fn is_bulk(&self) -> bool {
        match self {
            NodeMessage::Lane(LaneMessage::Consensus {
                message: ConsensusMessage::Vote { suffix, .. },
                ..
            }) => suffix.iter().map(Entry::estimate_bytes).sum::<usize>() > CONTROL_VOTE_BYTES_MAX,
            // Replies share the write of the round's appends and health report. Heartbeats do not: behind
            // the appends of an overloaded leader they halve its throughput; see `journal/round-cost.md`.
            NodeMessage::Lane(LaneMessage::Consensus { message, .. }) => matches!(
                message,
                ConsensusMessage::Append { .. }
                    | ConsensusMessage::Synced { .. }
                    | ConsensusMessage::Install { .. }
                    | ConsensusMessage::FragmentOffer { .. }
                    | ConsensusMessage::FragmentSynced { .. }
                    | ConsensusMessage::Backlog { .. }
            ),
            NodeMessage::Lane(LaneMessage::Health(report)) => !report.is_urgent,
            NodeMessage::Lane(message) => {
                matches!(
                    message,
                    LaneMessage::Forward { .. }
                        | LaneMessage::IdQuery(_)
                        | LaneMessage::RelayedQuery { .. }
                )
            }
            NodeMessage::Gateway(_) | NodeMessage::WitnessProbe(_) => false,
            NodeMessage::Aggregator(message) => matches!(message, AggregatorMessage::Marks { .. }),
            NodeMessage::Replica(ReplicaMessage::Relay(message)) | NodeMessage::Relay(message) => {
                matches!(message, RelayMessage::Feed(_) | RelayMessage::FeedHeartbeat { .. })
            }
            NodeMessage::Replica(message) => matches!(
                message,
                ReplicaMessage::Snapshot(
                    SnapshotMessage::Chunk { .. }
                        | SnapshotMessage::ResultBlocks { .. }
                        | SnapshotMessage::IndexReply { .. }
                )
            ),
        }
    }
}

impl Message for NodeMessage {
    const HAS_EXTENSIONS: bool = true;

    fn take_extension(&mut self) -> Option<MessageExtension> {
        self.remove_added_fields()
    }

    fn apply_extension(&mut self, extension: MessageExtension) -> bool {
        self.set_added_fields(extension)
    }

    fn visit_batches(&mut self, visit: &mut dyn FnMut(&mut Batch)) {
        if let NodeMessage::Lane(
            LaneMessage::Forward { batch, .. }
            | LaneMessage::IdQuery(IdQuery { batch, .. })
            | LaneMessage::RelayedQuery { query: IdQuery { batch, .. }, .. },
        ) = self
        {
            visit(batch);
        }
    }

    fn allows_partial_batches(&self) -> bool {
        self.as_feed().is_some()
    }

    fn visit_stored_batches(&mut self, visit: &mut dyn FnMut(&mut StoredBatch)) {
        if let NodeMessage::Relay(RelayMessage::Feed(FeedEntries { entries, .. }))
        | NodeMessage::Replica(ReplicaMessage::Relay(RelayMessage::Feed(FeedEntries {
            entries,
            ..
        })))
        | NodeMessage::Lane(LaneMessage::Consensus {
            message:
                ConsensusMessage::Append { entries, .. }
                | ConsensusMessage::Backlog { entries, .. }
                | ConsensusMessage::Vote { suffix: entries, .. },
            ..
        }) = self
        {
            entries.iter_mut().for_each(|entry| visit(&mut entry.batch));
        }
    }
}
