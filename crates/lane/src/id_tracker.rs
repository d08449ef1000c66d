//! Derives a lane's ID index from its committed log.
//!
//! A batch enters the index when a later committed entry states its position. The index therefore
//! never has to forget anything, and holds the same records on every member.

use std::collections::VecDeque;

use lanecast_protocol::{Entry, LogIndex};

use crate::IdCommand;

pub struct IdTracker {
    /// The index held the batches through this index when the node started.
    recovered_index: LogIndex,
    unpositioned: VecDeque<Entry>,
}

impl IdTracker {
    pub fn new(recovered_index: LogIndex) -> IdTracker {
        IdTracker { recovered_index, unpositioned: VecDeque::new() }
    }

    /// Requires each committed entry once, in order.
    pub fn handle_committed(&mut self, entry: &Entry, commands: &mut Vec<IdCommand>) {
        let lane = entry.lane;
        let positions = entry.progress.iter().flat_map(|progress| &progress.positions);
        for &(index, first_position) in positions.filter(|item| item.0 > self.recovered_index) {
            let Some(Entry { batch, .. }) =
                self.unpositioned.pop_front_if(|old| old.index == index)
            else {
                panic!("lane={lane} has a position for index={index}, which is not its next batch");
            };
            commands.push(IdCommand::Insert { lane, index, first_position, batch });
        }
        if !entry.batch.is_empty() && entry.index > self.recovered_index {
            self.unpositioned.push_back(entry.clone());
        }
    }

    /// Iterates over the committed batches for which no insert has been issued.
    pub fn iter_unpositioned(&self) -> impl Iterator<Item = &Entry> {
        self.unpositioned.iter()
    }
}
