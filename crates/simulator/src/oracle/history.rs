//! Checks the archive and the frames of tails against the global order.

use std::ops::Range;

use lanecast_archive::{ArchivedBatch, Segment};
use lanecast_protocol::{
    Batch, ClientId, EntryId, LogIndex, Position, ResultCode, StateMachine, TailShard, Transaction,
};
use lanecast_replica_core::AppliedBatch;

use super::Oracle;

impl Oracle {
    /// Checks a new head of the archive, which has `batches` in its blocks.
    pub fn check_segment(
        &mut self,
        previous: Option<&Segment>,
        segment: &Segment,
        batches: &[ArchivedBatch],
    ) {
        let (sequence, end) = (segment.sequence, &segment.contents.end);
        let link = segment.check_link(previous);
        require!(link.is_ok(), "the archive", "segment={sequence} breaks the chain: {link:?}");
        let mut position = segment.first_position;
        for archived in batches {
            let ArchivedBatch { first_position, time, ref batch, ref results, .. } = *archived;
            self.check_applied_batch(
                position,
                AppliedBatch {
                    first_position,
                    time,
                    lane: archived.lane,
                    batch,
                    is_whole: true,
                    unjoined: None,
                    results,
                },
            );
            let first = &self.get_order()[position.0 as usize];
            let is_same_entry = (first.round, first.entry.hash, Some(first.lane))
                == (archived.round, archived.entry_hash, archived.lane);
            require!(is_same_entry, "the archive", "{archived:?} is not from {:?}", first.entry);
            position = archived.get_end_position();
        }
        let round = end.order_point.round;
        let count =
            self.get_order().partition_point(|transaction| transaction.round <= round) as u64;
        require!(
            round <= self.get_complete_round() && count == position.0,
            "the archive",
            "segment={sequence} ends at position={position}, which is not the end of round={round}"
        );
        for (lane, &entry) in self.lanes.iter().zip(&end.entries) {
            let (covered, rest) = lane.committed.split_at(entry.index.0 as usize);
            let is_boundary = covered.last().map_or(EntryId::default(), |entry| entry.compute_id())
                == entry
                && covered
                    .iter()
                    .rfind(|entry| !entry.batch.is_empty())
                    .is_none_or(|entry| entry.round <= round)
                && rest
                    .iter()
                    .find(|entry| !entry.batch.is_empty())
                    .is_none_or(|entry| entry.round > round);
            require!(is_boundary, "the archive", "segment={sequence} has the wrong end {entry:?}");
        }
        self.observe_segment(segment);
        self.archived_indexes = end.entries.iter().map(|entry| entry.index).collect();
    }

    /// Checks the `archived_indexes` of a retention report.
    pub fn check_archived_indexes(&self, indexes: &[LogIndex]) {
        let archived = &self.archived_indexes;
        require!(
            indexes.len() <= archived.len() && indexes.iter().zip(archived).all(|(a, b)| a <= b),
            "the archive",
            "a replica reports archived_indexes={indexes:?}; the archive holds {archived:?}"
        );
    }

    /// Checks that a frame holds exactly what `client_id` may read of `positions` in `shard`.
    pub fn check_tail_frame(
        &self,
        (client_id, shard): (ClientId, Option<TailShard>),
        positions: Range<Position>,
        outcomes: &[(Position, ResultCode)],
        batch: &Batch,
    ) {
        let expected = (positions.start.0..positions.end.0).filter_map(|position| {
            let ordered = &self.get_order()[position as usize];
            let (id, payload, result) = (&ordered.id[..], &ordered.payload[..], ordered.result);
            let transaction = Transaction { client_id: ordered.client_id, id, payload };
            let is_in_shard = shard.is_none_or(|TailShard { index, count }| {
                ordered.lane.0 % u16::from(count) == u16::from(index)
            });
            (is_in_shard && self.order.ledger.is_visible_to(client_id, transaction, result))
                .then_some(((Position(position), result), transaction))
        });
        require!(
            positions.start <= positions.end
                && expected.eq(outcomes.iter().copied().zip(batch.iter())),
            "P2",
            "the tail of client_id={client_id} gets {outcomes:?} for positions={positions:?} of shard={shard:?}"
        );
    }
}
