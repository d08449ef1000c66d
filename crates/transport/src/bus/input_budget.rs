//! Counts the input that one role's sessions hold: incomplete frames, and complete ones that wait for their turn.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use hashbrown::HashMap;
use lanecast_protocol::{ClientId, SessionId};

/// Beyond this sum, sessions are closed.
const TOTAL_BYTES_MAX: usize = 256 << 20;
/// They are closed until this sum remains, so that not every read repeats the selection.
const REMAINING_BYTES_MAX: usize = TOTAL_BYTES_MAX / 8 * 7;

#[derive(Default)]
pub(super) struct InputBudget(Arc<AtomicUsize>);

impl InputBudget {
    pub fn create_share(&self) -> InputShare {
        InputShare { buffered_bytes: 0, total_bytes: self.0.clone() }
    }

    pub fn is_over_limit(&self) -> bool {
        self.0.load(Ordering::Relaxed) > TOTAL_BYTES_MAX
    }

    /// Returns the sessions to close: each time the largest one of the client that holds the most.
    pub fn select_sessions<'a>(
        &self,
        sessions: impl Iterator<Item = (ClientId, SessionId, &'a InputShare)>,
    ) -> Vec<SessionId> {
        let mut sessions =
            Vec::from_iter(sessions.map(|(client, id, share)| (share.buffered_bytes, id, client)));
        sessions.sort_unstable();
        // A session's rank is what its client holds in it and in its smaller sessions.
        let mut client_bytes = HashMap::<ClientId, usize>::new();
        let mut ranked = Vec::from_iter(sessions.into_iter().map(|(bytes, id, client)| {
            let sum = client_bytes.entry(client).or_default();
            *sum += bytes;
            (*sum, id, bytes)
        }));
        ranked.sort_unstable();
        let (mut total_bytes, mut selected) = (self.0.load(Ordering::Relaxed), Vec::new());
        while total_bytes > REMAINING_BYTES_MAX
            && let Some((_, id, bytes)) = ranked.pop()
        {
            total_bytes -= bytes;
            selected.push(id);
        }
        selected
    }
}

/// One session's part of the sum, until it is dropped.
pub(super) struct InputShare {
    buffered_bytes: usize,
    total_bytes: Arc<AtomicUsize>,
}

impl InputShare {
    pub fn set_buffered_bytes(&mut self, buffered_bytes: usize) {
        let difference = buffered_bytes.wrapping_sub(self.buffered_bytes);
        if difference != 0 {
            self.total_bytes.fetch_add(difference, Ordering::Relaxed);
            self.buffered_bytes = buffered_bytes;
        }
    }
}

impl Drop for InputShare {
    fn drop(&mut self) {
        self.set_buffered_bytes(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selects_only_sessions_of_the_clients_that_hold_the_most() {
        let budget = InputBudget::default();
        // Client 0 has the largest session, and clients 1 and 2 have 128 MiB each.
        let sizes =
            [(0, 3 << 20)].into_iter().chain((0..256).map(|index| (1 + index % 2, 1 << 20)));
        let mut sessions = Vec::from_iter(sizes.zip(0..).map(|((client, bytes), id)| {
            let mut share = budget.create_share();
            share.set_buffered_bytes(bytes);
            (ClientId(client), SessionId(id), share)
        }));
        assert!(budget.is_over_limit());
        let selected = budget
            .select_sessions(sessions.iter().map(|(client, id, share)| (*client, *id, share)));
        sessions.retain(|(_, id, _)| !selected.contains(id));
        let count_sessions = |id| sessions.iter().filter(|(client, ..)| client.0 == id).count();
        assert_eq!([0, 1, 2].map(count_sessions), [1, 111, 110]);
        assert!(!budget.is_over_limit());
    }
}
