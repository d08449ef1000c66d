//! Merges the rows of a tail's shards by position.

use lanecast_protocol::{BatchBuilder, Position, push_time};

use super::TailBatch;

/// The rows of one frame that the tail has not yielded.
#[derive(Default)]
pub(super) struct PendingRows {
    frame: TailBatch,
    row_index: usize,
    byte_offset: usize,
}

impl From<TailBatch> for PendingRows {
    fn from(frame: TailBatch) -> PendingRows {
        PendingRows { frame, row_index: 0, byte_offset: 0 }
    }
}

impl PendingRows {
    /// Rows without a commit time precede all others of the order.
    pub fn find_position_without_time(&self) -> Option<Position> {
        let &(position, _) = self.frame.outcomes.get(self.row_index)?;
        self.frame.find_time(position).is_none().then_some(position)
    }

    fn find_position_below(&self, end: Position) -> Option<Position> {
        let &(position, _) = self.frame.outcomes.get(self.row_index)?;
        (position < end).then_some(position)
    }
}

/// Removes the rows below `end` from `shards`, and returns them in order. A row that is in several
/// shards is returned once.
pub(super) fn merge_rows(mut shards: Vec<&mut PendingRows>, end: Position) -> TailBatch {
    shards.retain(|rows| rows.find_position_below(end).is_some());
    if let [rows] = &mut shards[..]
        && rows.row_index == 0
        && rows.frame.outcomes.last().is_some_and(|&(position, _)| position < end)
    {
        return std::mem::take(&mut rows.frame);
    }
    let (mut merged, mut builder) = (TailBatch::default(), BatchBuilder::default());
    while let Some((position, rows)) = (shards.iter_mut())
        .filter_map(|rows| Some((rows.find_position_below(end)?, rows)))
        .min_by_key(|&(position, _)| position)
    {
        let transaction = rows.frame.batch.get_transaction_at(rows.byte_offset);
        if merged.outcomes.last().is_none_or(|&(last_position, _)| last_position < position) {
            merged.outcomes.push(rows.frame.outcomes[rows.row_index]);
            push_time(&mut merged.times, position, rows.frame.find_time(position));
            builder.push(transaction);
        }
        rows.byte_offset += transaction.get_record_bytes();
        rows.row_index += 1;
    }
    TailBatch { batch: builder.take_batch(), ..merged }
}

#[cfg(test)]
mod tests {
    use lanecast_protocol::{ClientId, CommitTime, ResultCode, Transaction};

    use super::*;

    fn build_frame(positions: &[u8]) -> TailBatch {
        let (mut frame, mut builder) = (TailBatch::default(), BatchBuilder::default());
        for &number in positions {
            let (position, payload) = (Position(number.into()), &vec![number; number.into()]);
            frame.outcomes.push((position, ResultCode(number.into())));
            push_time(&mut frame.times, position, CommitTime::from_unix_ms(position.0 / 3));
            builder.push(Transaction { client_id: ClientId(1), id: &[number], payload });
        }
        TailBatch { batch: builder.take_batch(), ..frame }
    }

    #[test]
    fn rows_below_each_end_are_returned_once_in_order_with_their_times() {
        let mut shards = [&[1, 4, 5, 9, 12][..], &[], &[2, 5, 6, 20], &[10, 11]]
            .map(|positions| PendingRows::from(build_frame(positions)));
        for (end, expected) in [
            (1, &[][..]),
            (2, &[1]),
            (10, &[2, 4, 5, 6, 9]),
            (12, &[10, 11]),
            (30, &[12, 20]),
            (40, &[]),
        ] {
            let merged = merge_rows(shards.iter_mut().collect(), Position(end));
            assert_eq!(merged, build_frame(expected), "end={end}");
        }
    }
}
