//! Checks that holes in logs cost neither a copy of an entry nor an election.
//!
//! Both checks require that no disk is lost, and that the voters never change.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};

use lanecast_lane::consensus::{Member, MemberOutput};

use crate::hashed::compute_hash;
use crate::history::{EntrySummary, Violation};
use crate::state::State;

/// The number of pre-votes that each member of a majority may need.
const CAMPAIGN_COUNT_MAX: usize = 4;

thread_local! {
    static ELECTIONS: RefCell<HashMap<u64, bool>> = RefCell::default();
}

/// Fails unless each majority of the disks stores the whole history, and elects a leader after a reboot.
pub fn check_majorities(state: &State) -> Result<(), Violation> {
    let disks = Vec::from_iter(state.nodes.iter().map(|node| &node.durable));
    let quorum_count = disks.len() / 2 + 1;
    let count_copies = |entry| disks.iter().filter(|disk| is_stored(disk, entry)).count();
    if state.history.iter().any(|entry| count_copies(entry) < quorum_count) {
        return Err(Violation::MissingCopy);
    }
    let masks = (0..1_u32 << disks.len()).filter(|mask| mask.count_ones() as usize == quorum_count);
    for mask in masks {
        let indexes = (0..disks.len()).filter(|index| mask >> index & 1 == 1);
        let members = Vec::from_iter(indexes.map(|index| disks[index]));
        let is_elected = |elections: &mut HashMap<u64, bool>| {
            let entry = elections.entry(compute_hash(&members));
            *entry.or_insert_with(|| elect_leader(members.iter().copied().cloned().collect()))
        };
        if members.iter().any(|member| member.has_fragments())
            && !ELECTIONS.with_borrow_mut(is_elected)
        {
            return Err(Violation::UnelectableMajority);
        }
    }
    Ok(())
}

/// A checkpoint that has replaced the entry counts as a copy, and the start of a fragment does not.
fn is_stored(disk: &Member, entry: &EntrySummary) -> bool {
    let (id, log) = (entry.point.id, disk.get_contiguous_log());
    id.index <= log.get_base().id.index
        || log.contains(id)
        || disk.iter_fragments().any(|log| id.index > log.get_base().id.index && log.contains(id))
}

/// Lets `members` campaign in turn, without any fault. Returns whether one is elected.
fn elect_leader(mut members: Vec<Member>) -> bool {
    // After a reboot, each member requires the longest log that its disk check has found.
    let ends = members.iter().map(|member| member.get_log().get_last().to_log_end());
    let longest_end = ends.max().expect("members is not empty");
    for member in &mut members {
        member.set_peer_log_ends(longest_end, longest_end);
        member.raise_required_log_end(longest_end);
    }
    (0..members.len() * CAMPAIGN_COUNT_MAX).any(|turn| {
        let mut messages = VecDeque::new();
        let mut next_step = Some((turn % members.len(), None));
        while let Some((index, delivery)) = next_step {
            let (member, mut output) = (&mut members[index], MemberOutput::default());
            match delivery {
                Some((sender, message)) => member.handle_message(sender, message, &mut output),
                None => member.start_pre_vote(&mut output),
            }
            member.merge_fragments(usize::MAX, &mut output);
            if !output.records.is_empty() {
                member.handle_synced(member.create_sync_token(), &mut output);
            }
            let sender = member.get_id();
            messages.extend(output.messages.into_iter().filter_map(|(node, message)| {
                let index = members.iter().position(|member| member.get_id().node == node)?;
                Some((index, Some((sender, message))))
            }));
            next_step = messages.pop_front();
        }
        members.iter().any(Member::is_leader)
    })
}
