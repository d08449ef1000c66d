//! Loads the IDs of a checkpoint into the new ID index of a lane node, one run per thread at a time.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Mutex;
use std::thread;

use anyhow::Result;
use futures_util::TryStreamExt;
use lanecast_archive::{Archive, PART_BYTES_MAX, Part, PartKind};
use lanecast_protocol::{ID_RECORD_BYTES, LaneId};
use lanecast_storage::IdIndexLoader;
use tokio::runtime::Handle;

use crate::commands::archive_progress::build_progress_bar;

/// A thread holds twice this much memory.
const RUN_BYTES_MAX: usize = 512 << 20;
const THREAD_COUNT_MAX: usize = 4;

/// Returns the parts of each run of the lanes that are `is_selected`. A run has either expiring or permanent IDs.
fn group_parts<'a>(
    parts: impl Iterator<Item = &'a Part>,
    is_selected: impl Fn(LaneId) -> bool,
) -> Vec<(LaneId, Vec<&'a Part>)> {
    let (mut open_runs, mut runs) = (BTreeMap::<_, (Vec<_>, usize)>::new(), Vec::new());
    for part in parts {
        if let PartKind::Ids { lane, last_hour, .. } = part.kind
            && is_selected(lane)
        {
            let run = open_runs.entry((lane, last_hour.is_some())).or_default();
            run.0.push(part);
            run.1 += part.byte_count as usize;
            if run.1 + PART_BYTES_MAX > RUN_BYTES_MAX {
                runs.push((lane, std::mem::take(run).0));
            }
        }
    }
    runs.extend(open_runs.into_iter().map(|((lane, _), (parts, _))| (lane, parts)));
    runs
}

/// Writes those of `parts` that hold IDs of the lanes that are `is_selected`.
pub fn load_ids<'a>(
    archive: &Archive,
    parts: impl Iterator<Item = &'a Part>,
    is_selected: impl Fn(LaneId) -> bool,
    loader: &IdIndexLoader,
) -> Result<()> {
    let (runs, runtime, bar) =
        (group_parts(parts, is_selected), Handle::current(), build_progress_bar());
    let count_ids = |parts: &[&Part]| {
        parts.iter().map(|part| u64::from(part.byte_count)).sum::<u64>() / ID_RECORD_BYTES as u64
    };
    bar.set_length(runs.iter().map(|(_, parts)| count_ids(parts)).sum());
    let queue = Mutex::new(runs);
    let lock_queue = || queue.lock().expect("another thread has panicked");
    let take_run = || lock_queue().pop();
    let write_runs = || {
        while let Some((lane, parts)) = take_run() {
            let reads = archive.read_parts(parts.iter().copied()).map_ok(|(_, bytes)| bytes);
            loader.write_run(lane, &runtime.block_on(reads.try_collect::<Vec<_>>())?)?;
            bar.inc(count_ids(&parts));
        }
        anyhow::Ok(())
    };
    let thread_count =
        thread::available_parallelism().map_or(1, NonZero::get).min(THREAD_COUNT_MAX);
    thread::scope(|scope| {
        let spawn_writer = |_| scope.spawn(|| write_runs().inspect_err(|_| lock_queue().clear()));
        let writers = Vec::from_iter((0..thread_count).map(spawn_writer));
        writers.into_iter().try_for_each(|writer| writer.join().expect("a thread has panicked"))
    })
}
