//! State that describes the threads of one process, and that a forked child must not inherit.

use std::sync::{Mutex, MutexGuard, OnceLock};

/// A list with one value per process. A child never takes the lock of its parent's value, which a
/// thread that does not exist in the child may hold.
pub(crate) struct ProcessLocal<T>(OnceLock<Box<Entry<T>>>);

struct Entry<T> {
    process_id: u32,
    value: Mutex<T>,
    descendants: ProcessLocal<T>,
}

impl<T: Default> ProcessLocal<T> {
    pub const fn new() -> ProcessLocal<T> {
        ProcessLocal(OnceLock::new())
    }

    pub fn lock_value(&self) -> MutexGuard<'_, T> {
        let process_id = std::process::id();
        let entry = self.0.get_or_init(|| {
            Box::new(Entry {
                process_id,
                value: Mutex::default(),
                descendants: ProcessLocal::new(),
            })
        });
        if entry.process_id != process_id {
            return entry.descendants.lock_value();
        }
        entry.value.lock().expect("no holder of the lock panics")
    }
}
