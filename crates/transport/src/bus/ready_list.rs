//! The incoming connections that may have input, in the order in which they became ready.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};

use lanecast_protocol::{SessionId, TrafficClass};

#[derive(Default)]
pub(super) struct ReadyList(Mutex<State>);

#[derive(Default)]
struct State {
    queues: [VecDeque<(SessionId, Arc<AtomicBool>)>; TrafficClass::ALL.len()],
    receiver: Option<Waker>,
}

/// Appends one connection to the list, unless it is listed already.
struct ConnectionWaker {
    list: Arc<ReadyList>,
    class: TrafficClass,
    id: SessionId,
    is_listed: Arc<AtomicBool>,
}

impl ReadyList {
    /// Returns the waker that marks connection `id` as ready.
    pub fn create_waker(self: &Arc<Self>, class: TrafficClass, id: SessionId) -> Waker {
        Arc::new(ConnectionWaker { list: self.clone(), class, id, is_listed: Arc::default() })
            .into()
    }

    pub fn get_count(&self, class: TrafficClass) -> usize {
        self.lock_state().queues[class as usize].len()
    }

    pub fn is_empty(&self) -> bool {
        self.lock_state().queues.iter().all(VecDeque::is_empty)
    }

    pub fn pop_connection(&self, class: TrafficClass) -> Option<SessionId> {
        let (id, is_listed) = self.lock_state().queues[class as usize].pop_front()?;
        is_listed.store(false, Ordering::SeqCst);
        Some(id)
    }

    /// Returns `Ready` if any connection is listed.
    pub fn poll_ready(&self, context: &Context<'_>) -> Poll<()> {
        let mut state = self.lock_state();
        if state.queues.iter().all(VecDeque::is_empty) {
            state.receiver = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no operation on the list panics")
    }
}

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        if self.is_listed.swap(true, Ordering::SeqCst) {
            return;
        }
        let mut state = self.list.lock_state();
        state.queues[self.class as usize].push_back((self.id, self.is_listed.clone()));
        let receiver = state.receiver.take();
        drop(state);
        if let Some(receiver) = receiver {
            receiver.wake();
        }
    }
}
