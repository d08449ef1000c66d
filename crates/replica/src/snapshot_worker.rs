//! The thread that runs a replica's disk tasks.

use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use lanecast_replica_core::{DiskCompletion, DiskTask, SnapshotStore};

/// The thread ends when this value is dropped. The replica bounds both channels.
pub(crate) struct SnapshotWorker {
    tasks: Sender<DiskTask>,
    pub completions: UnboundedReceiver<DiskCompletion>,
}

impl SnapshotWorker {
    pub fn spawn(mut store: SnapshotStore) -> io::Result<SnapshotWorker> {
        let ((tasks, task_receiver), (sender, completions)) =
            (mpsc::channel(), unbounded_channel());
        thread::Builder::new().name("snapshots".to_owned()).spawn(move || {
            let mut completions = task_receiver.iter().filter_map(|task| store.execute_task(task));
            // A send fails once the replica has stopped.
            let _ = completions.try_for_each(|completion| sender.send(completion).ok());
        })?;
        Ok(SnapshotWorker { tasks, completions })
    }

    pub fn submit_task(&self, task: DiskTask) {
        self.tasks.send(task).expect("the snapshot thread has panicked");
    }
}
