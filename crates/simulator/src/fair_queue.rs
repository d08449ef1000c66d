//! A resource of limited rate that connections share.
//!
//! Connections are served in round-robin order and each stays in order, so a small message does not
//! wait for another connection's backlog.

use std::collections::VecDeque;

/// What a connection may consume in one turn.
const QUANTUM_BYTES: usize = 8 << 10;

struct Flow<Key, Item> {
    key: Key,
    /// Each item with its bytes that have not been served. Never empty.
    items: VecDeque<(Item, usize)>,
}

pub struct FairQueue<Key, Item> {
    /// The first flow has the current turn.
    flows: VecDeque<Flow<Key, Item>>,
    is_serving: bool,
}

impl<Key, Item> Default for FairQueue<Key, Item> {
    fn default() -> Self {
        FairQueue { flows: VecDeque::new(), is_serving: false }
    }
}

impl<Key: Copy + Eq, Item> FairQueue<Key, Item> {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn push_item(&mut self, key: Key, item: Item, byte_count: usize) {
        match self.flows.iter_mut().find(|flow| flow.key == key) {
            Some(flow) => flow.items.push_back((item, byte_count)),
            None => self.flows.push_back(Flow { key, items: [(item, byte_count)].into() }),
        }
    }

    /// Returns the bytes that the turn serves, unless one is running or nothing is queued.
    pub fn start_turn(&mut self) -> Option<usize> {
        let flow = self.flows.front_mut().filter(|_| !self.is_serving)?;
        self.is_serving = true;
        let mut served_bytes = 0;
        for (_, remaining_bytes) in &mut flow.items {
            let byte_count = (QUANTUM_BYTES - served_bytes).min(*remaining_bytes);
            *remaining_bytes -= byte_count;
            served_bytes += byte_count;
            if served_bytes == QUANTUM_BYTES {
                break;
            }
        }
        Some(served_bytes)
    }

    /// Returns the items that the turn has completed, and their key.
    pub fn finish_turn(&mut self) -> (Key, Vec<Item>) {
        self.is_serving = false;
        let mut flow = self.flows.pop_front().expect("a flow has the turn");
        let count = flow.items.iter().take_while(|(_, bytes)| *bytes == 0).count();
        let completed = (flow.key, flow.items.drain(..count).map(|(item, _)| item).collect());
        if !flow.items.is_empty() {
            self.flows.push_back(flow);
        }
        completed
    }
}
