//! Hashing and ID index access, which run off the consensus thread because they may wait for disk.

use lanecast_protocol::{
    Batch, ForwardChecksum, IdGap, IdHasher, IdKey, IdLookup, IdPolicies, IdRecord, IdTime, LaneId,
    LogIndex, NodeId, Position, StoredBatch,
};

use crate::Completion;
use crate::id_query::ClientLookup;
use crate::searched_ids::SearchedIds;

/// The IDs whose positions are fixed.
pub trait IdStore {
    type Error;

    /// Returns the index through which all batches of `lane` have been added.
    fn get_indexed_through(&self, lane: LaneId) -> LogIndex;

    /// Returns the index through which the batches of `lane` survive a crash.
    fn get_durable_through(&self, lane: LaneId) -> LogIndex;

    /// Blocks until all batches are durable.
    fn flush_batches(&mut self) -> Result<(), Self::Error>;

    /// Adds the IDs of the batch at `index` of `lane`.
    fn insert_batch(
        &mut self,
        lane: LaneId,
        index: LogIndex,
        records: &[(IdKey, IdRecord)],
    ) -> Result<(), Self::Error>;

    /// Records the batches of `lane` through `last_index` that have not been added as a gap that ends
    /// at the position `end`. Returns all gaps of `lane`, oldest first.
    fn record_gap(&mut self, lane: LaneId, last_index: LogIndex, end: Position) -> Vec<IdGap>;

    /// Lets the store drop, at any later time, the records of `lane` whose expiry hour ends
    /// at or before `horizon`. The store may forget the call when it is opened again.
    fn expire_records(&mut self, lane: LaneId, horizon: IdTime);

    /// Appends one element per key to `records`.
    fn look_up(
        &mut self,
        keys: &[IdLookup],
        records: &mut Vec<Option<IdRecord>>,
    ) -> Result<(), Self::Error>;
}

#[derive(Debug)]
pub enum IdCommand {
    Insert {
        lane: LaneId,
        index: LogIndex,
        first_position: Position,
        batch: StoredBatch,
        /// Those that `lane` has committed.
        policies: IdPolicies,
    },
    Expire {
        lane: LaneId,
        horizon: IdTime,
    },
    AdmissionLookup(AdmissionLookup),
    /// A client's lookup, which admits nothing.
    ClientLookup(ClientLookup),
    /// See [`IdStore::record_gap`].
    RecordGap {
        lane: LaneId,
        last_index: LogIndex,
        end: Position,
    },
    /// Asks how far each of these lanes is durable.
    ListDurable(Vec<LaneId>),
}

/// The transactions of one `Forward` request, whose IDs must be looked up before they are admitted.
#[derive(Debug)]
pub struct AdmissionLookup {
    /// The number of lookups that the host had issued before this one.
    pub sequence: u64,
    /// If false, the new IDs are refused.
    pub may_admit: bool,
    /// How long the request has waited for a peer to confirm the time.
    pub held_us: u32,
    pub gateway: NodeId,
    /// The follower that has passed the request on.
    pub relay: Option<NodeId>,
    pub request_id: u64,
    pub lanes: Vec<LaneId>,
    pub batch: Batch,
    /// The gateway's checksum of `lanes` and `batch`. It is verified after the lookup, and so covers that too.
    pub checksum: ForwardChecksum,
}

#[derive(Debug)]
pub struct AdmissionLookupReply {
    pub request: AdmissionLookup,
    pub ids: SearchedIds,
}

/// Executes `commands` and returns one completion for each.
///
/// The admission lookups come last, in their order and in one call of `store`, so that their disk reads overlap
/// and cost the group one device latency. Each sees every insert whose completion precedes its own.
pub fn execute_id_commands<S: IdStore>(
    commands: impl IntoIterator<Item = IdCommand>,
    hasher: &IdHasher,
    store: &mut S,
) -> Result<Vec<Completion>, S::Error> {
    let (mut completions, mut requests) = (Vec::new(), Vec::new());
    for command in commands {
        completions.push(match command {
            IdCommand::AdmissionLookup(request) => {
                requests.push(request);
                continue;
            }
            IdCommand::Insert { lane, index, first_position, batch, policies } => {
                let mut records = Vec::with_capacity(batch.get_count() as usize);
                batch.visit_transactions(|transaction| {
                    let position = Position(first_position.0 + records.len() as u64);
                    records.push(hasher.build_record(transaction, position, &policies));
                });
                store.insert_batch(lane, index, &records)?;
                Completion::Inserted { lane, index, byte_count: batch.get_record_bytes() }
            }
            IdCommand::RecordGap { lane, last_index, end } => {
                Completion::GapRecorded { lane, gaps: store.record_gap(lane, last_index, end) }
            }
            IdCommand::Expire { lane, horizon } => {
                store.expire_records(lane, horizon);
                Completion::Expired
            }
            IdCommand::ListDurable(lanes) => {
                let indexes = lanes.into_iter().map(|lane| (lane, store.get_durable_through(lane)));
                Completion::DurableIndexes(indexes.collect())
            }
            IdCommand::ClientLookup(lookup) => {
                Completion::ClientLookup(lookup.read_records(hasher, store)?)
            }
        });
    }
    if !requests.is_empty() {
        completions
            .extend(answer_lookups(requests, hasher, store)?.map(Completion::AdmissionLookup));
    }
    Ok(completions)
}

fn answer_lookups<S: IdStore>(
    requests: Vec<AdmissionLookup>,
    hasher: &IdHasher,
    store: &mut S,
) -> Result<impl Iterator<Item = AdmissionLookupReply>, S::Error> {
    let key_count = requests.iter().map(|request| request.lanes.len()).sum();
    let (mut keys, mut replies) = (Vec::with_capacity(key_count), Vec::new());
    for request in requests {
        let ids =
            SearchedIds::new(&request.batch, request.lanes.iter().copied(), hasher, &mut keys);
        replies.push(AdmissionLookupReply { request, ids });
    }
    let mut records = Vec::with_capacity(keys.len());
    store.look_up(&keys, &mut records)?;
    let mut records = records.into_iter();
    Ok(replies.into_iter().map(move |mut reply| {
        reply.ids.take_records(&mut records);
        reply
    }))
}
