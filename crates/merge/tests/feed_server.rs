//! How a member divides its budget between consumers.

use std::collections::BTreeMap;
use std::time::Duration;

use lanecast_merge::{FeedLog, FeedServer};
use lanecast_protocol::*;

const LANE: LaneId = LaneId(0);
const LIVE_ENTRY_COUNT: u64 = 40;

/// A log that is committed and in memory.
#[derive(Default)]
struct MemoryLog(Vec<Entry>);

impl MemoryLog {
    fn get_last_id(&self) -> EntryId {
        self.0.last().map_or(EntryId::default(), Entry::compute_id)
    }

    fn append_batch(&mut self, batch: &Batch) {
        let (previous, round) = (self.get_last_id(), Round(self.0.len() as u64 + 1));
        self.0.push(Entry::new(LANE, Term::default(), previous, round, None, batch.clone()));
    }
}

impl FeedLog for MemoryLog {
    fn get_first_index(&self) -> LogIndex {
        LogIndex(1)
    }

    fn get_last_index(&self) -> LogIndex {
        self.get_last_id().index
    }

    fn get_last_round(&self) -> Round {
        Round(self.0.len() as u64)
    }

    fn is_backlog(&self, index: LogIndex) -> bool {
        index.0 + LIVE_ENTRY_COUNT < self.get_last_index().0
    }

    fn count_bytes_after(&self, index: LogIndex) -> usize {
        self.0[index.0 as usize..].iter().map(Entry::estimate_bytes).sum()
    }

    fn find_committed_id(&self, index: LogIndex) -> Option<EntryId> {
        self.0.get((index.0 as usize).checked_sub(1)?).map(Entry::compute_id)
    }

    fn iter_cached_entries(&self, first_index: LogIndex) -> Option<impl Iterator<Item = &Entry>> {
        Some(self.0[first_index.0 as usize - 1..].iter())
    }
}

/// The consumers of a tree read from the member until their root has caught up.
#[test]
fn root_gains_on_the_head_while_live_consumers_exceed_the_budget() {
    const ROUND_COUNT: u64 = 100;
    let config = ClusterConfig { regions: vec!["east".to_owned()], ..Default::default() };
    let transaction = Transaction { client_id: ClientId(1), id: b"id", payload: &[0; 50_000] };
    let (batch, mut log) = (Batch::from_iter([transaction; 4]), MemoryLog::default());
    (0..1000).for_each(|_| log.append_batch(&batch));
    let (mut server, mut outbox) =
        (FeedServer::new(Timestamp(0), &config, Role::Lane), Outbox::default());
    (0..4).for_each(|_| server.adapt_rate(true));

    let mut entry_counts = BTreeMap::<u16, u64>::new();
    for round in 0..ROUND_COUNT {
        let now = Timestamp(0) + Duration::from_millis(8 * round);
        for node in 0..10 {
            let (priority, committed) = match node {
                0 => (FeedPriority::Root, EntryId::default()),
                _ => (FeedPriority::Fallback, log.get_last_id()),
            };
            let cursor = FeedCursor {
                lane: LANE,
                priority,
                columns: ColumnSelection::All,
                // A live consumer that falls behind starts again at the head.
                range_id: if node == 0 { 1 } else { 1 + round as u32 / 20 },
                received_bytes: 0,
                credit_end_bytes: u64::MAX,
                committed,
                last_index: LogIndex(u64::MAX),
                frontier: log.get_last_id(),
            };
            let consumer = Endpoint { node: NodeId(node), role: Role::Replica };
            server.handle_request(now, (consumer, 1), &[cursor], &mut outbox);
        }
        log.append_batch(&batch);
        server.poll(now, |_| &log, &mut outbox);
        for (consumer, message) in outbox.messages.drain(..) {
            let entry_count = message.as_feed().map_or(0, |feed| feed.entries.len());
            *entry_counts.entry(consumer.node.0).or_default() += entry_count as u64;
        }
    }
    let live_count: u64 = entry_counts.range(1..).map(|(_, count)| count).sum();
    assert!(entry_counts[&0] > ROUND_COUNT * 5 / 4, "entry_counts={entry_counts:?}");
    assert!(live_count > 2 * ROUND_COUNT, "entry_counts={entry_counts:?}");
}
