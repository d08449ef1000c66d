//! The types, limits and codecs that all Lanecast processes share. This crate does no I/O.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod access;
mod archive_job;
mod attempt_checksums;
mod batch;
mod business_date;
mod client_limits;
mod client_message;
mod cluster;
mod cluster_transition;
mod cluster_validation;
mod cluster_version;
mod codec;
mod column_batch;
mod commit_time;
mod control;
mod dated_id;
mod entry;
mod feed;
mod generation;
mod header_queue;
mod health;
mod history_index;
mod id_expiry;
mod id_key;
mod id_query;
mod id_time;
mod id_transfer;
mod identifiers;
mod lane_batches;
mod lane_checkpoint;
pub mod limits;
mod measurements;
mod membership;
mod message_check;
mod message_extension;
mod message_fields;
mod node_message;
mod order_chain;
mod order_checksum;
mod payload_split;
mod prefetch;
mod query_monitor;
mod readiness;
mod restore;
mod result_checksum;
mod retention;
mod role_core;
mod role_io;
mod role_messages;
mod rule_version;
mod snapshot;
mod stage_times;
mod state_machine;
mod status;
mod stored_batch;
mod tail_shard;
mod time;
mod witness_probe;
mod word_checksum;
mod zstd_frame;

pub use access::{AccessConfig, AccessSource, CertificateSerial};
pub use archive_job::*;
pub use attempt_checksums::*;
pub use batch::{Batch, BatchBuilder, Transaction};
pub use business_date::{BusinessDate, ParseDateError};
pub use client_limits::{ClientLimits, LimitOverride, LimitsConfig, TokenBucket};
pub use client_message::*;
pub use cluster::*;
pub use cluster_validation::validate_name;
pub use cluster_version::{ClusterVersion, ClusterVersionStatus};
pub use codec::{DecodeError, Message, decode_message, encode_message, encode_to_vec};
pub use column_batch::ColumnCompression;
pub use commit_time::{CommitTime, InvalidTime, find_time, push_time};
pub use control::{ControlChange, ControlRecord, ControlState, UnknownRecord};
pub use entry::*;
pub use feed::{
    FEED_CONNECTION_COUNT_MAX, FeedCounters, FeedCursor, FeedEntries, FeedHolding, FeedPriority,
    ForwarderStatus, PROBE_RANGE_ID, SourceChange,
};
pub use generation::{Generation, GenerationState};
pub use header_queue::HeaderQueue;
pub use health::{
    ClockStamp, Degradation, DegradationCause, ElectionCause, HealthReport, NodeHealth,
    count_elections,
};
pub use history_index::{
    BackfillRequest, CheckpointFiles, HistoryBatch, HistoryIndex, OpenSnapshot,
};
pub use id_expiry::{IdExpiry, IdPolicies, IdPolicy};
pub use id_key::{IdHasher, IdKey, IdLookup, IdRecord, PayloadHash};
pub use id_query::*;
pub use id_time::{IdHour, IdTime};
pub use id_transfer::*;
pub use identifiers::*;
pub use lane_batches::LaneBatches;
pub use lane_checkpoint::{CommittedTotals, LaneCheckpoint, NodeCheckpoint};
pub use measurements::*;
pub use membership::*;
pub use message_check::discard_malformed_messages;
pub use message_extension::MessageExtension;
pub use message_fields::*;
pub use node_message::*;
pub use order_chain::OrderChain;
pub use order_checksum::{OrderChecksum, OrderChecksums};
pub use payload_split::{
    ColumnSelection, OperationColumn, OperationLayout, PayloadSplit, apply_declared_columns,
};
pub use prefetch::prefetch_value;
pub use query_monitor::{QueryMonitor, QueryReporter};
pub use readiness::{check_readiness, compute_round_lag};
pub use restore::Restore;
pub use result_checksum::ResultChecksum;
pub use retention::{HistoryPolicy, RelativeArchiveUrl, RetentionConfig, TrimLimits};
pub use role_core::{Deferral, RoleCore, Schedule};
pub use role_io::{Input, Outbox, SessionId, TrafficClass};
pub use role_messages::*;
pub use rule_version::*;
pub use snapshot::*;
pub use stage_times::{STAGE_BOUNDS_US, Stage, StageHistogram, StageSample, StageTimes};
pub use state_machine::{DeferredAnswer, QueryError, StateDigest, StateMachine, TIMER_PAYLOAD_TAG};
pub use status::*;
pub use stored_batch::{BatchFormat, StoredBatch};
pub use tail_shard::{InvalidShard, TAIL_SHARD_COUNT_MAX, TailShard, tail_shard_text};
pub use time::Timestamp;
pub use witness_probe::{WitnessProbe, answer_witness_probes};
pub use word_checksum::{Checked, WordChecksum};
