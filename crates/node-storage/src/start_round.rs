//! A lane node's *start round*: no round after it was complete when the node's process last started after a
//! stop of the whole cluster. A directory that states a later round is therefore not of an earlier backup.

use lanecast_lane::consensus::Member;
use lanecast_protocol::{LaneId, LogEnd, Round};
use lanecast_storage::{GenerationFile, StartRecord};

use crate::StorageError;

fn list_log_ends(members: &[&Member]) -> Vec<(LaneId, LogEnd)> {
    let get_end = |member: &&Member| (member.get_lane(), member.get_log().get_last().to_log_end());
    members.iter().map(get_end).collect()
}

/// Returns the start round of the last process that has changed the logs of `members`, or `None` if the
/// directory has no record, as in 0.2.0.
pub fn load_start_round(
    file: &GenerationFile,
    members: &[&Member],
) -> Result<Option<Round>, StorageError> {
    Ok(file.load_start_record()?.map(|record| match record.log_ends {
        Some(ends) if ends != list_log_ends(members) => StartRecord::UNKNOWN_ROUND,
        _ => record.round,
    }))
}

/// Limits the stored start round to the present logs of `members`. It must precede their first change.
pub fn expire_start_round(file: &GenerationFile, members: &[&Member]) -> Result<(), StorageError> {
    let Some(StartRecord { round, log_ends: None }) = file.load_start_record()? else {
        return Ok(());
    };
    let record = StartRecord { round, log_ends: Some(list_log_ends(members)) };
    // A full disk must not prevent the start.
    Ok(file.store_start_record(&record).or_else(|_| file.remove_start_record())?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lanecast_protocol::NodeId;
    use lanecast_storage::disk::SystemDisk;

    use super::*;

    #[test]
    fn start_round_of_an_earlier_process_applies_only_to_unchanged_logs() {
        let directory = tempfile::tempdir().unwrap();
        let file = GenerationFile::new(Arc::new(SystemDisk), directory.path());
        let [member, changed_member] =
            [0, 1].map(|lane| Member::new(LaneId(lane), NodeId(0), vec![NodeId(0)]));
        let load_round = |member| load_start_round(&file, &[member]).unwrap();
        expire_start_round(&file, &[&member]).unwrap();
        assert_eq!(load_round(&member), None);

        file.store_start_record(&StartRecord { round: Round(7), log_ends: None }).unwrap();
        assert_eq!(load_round(&changed_member), Some(Round(7)));
        for started_member in [&member, &changed_member] {
            expire_start_round(&file, &[started_member]).unwrap();
            assert_eq!(load_round(&member), Some(Round(7)));
            assert_eq!(load_round(&changed_member), Some(StartRecord::UNKNOWN_ROUND));
        }

        std::fs::write(directory.path().join("start-round"), "damaged").unwrap();
        assert_eq!(load_round(&member), Some(StartRecord::UNKNOWN_ROUND));
    }
}
