//! Decides on which time a set of wall clocks agrees.

use super::TOLERANCE_MS;

/// What is known of one clock.
#[derive(Clone, Copy)]
pub enum Vote {
    /// A reading of known age.
    Sample(u64),
    /// A reading of unknown age. It confirms nothing, and counts against a median from which it differs: after a
    /// step of one region's clocks the first replies are from that region, and must be no majority.
    Report(u64),
    /// A witness that has not answered. For the same reason, it counts against every median.
    Missing,
}

impl Vote {
    /// Returns the better of two votes of one machine. A delay only makes a sample early.
    pub fn select_better(self, other: Vote) -> Vote {
        match (self, other) {
            (Vote::Sample(unix_ms), Vote::Sample(other_ms)) => Vote::Sample(unix_ms.max(other_ms)),
            (Vote::Sample(_), _) | (_, Vote::Missing) => self,
            _ => other,
        }
    }
}

pub fn is_within_tolerance(unix_ms: u64, other_unix_ms: u64) -> bool {
    unix_ms.abs_diff(other_unix_ms) <= TOLERANCE_MS
}

/// Returns the median of the samples and `local_ms`, or `local_ms` if that agrees with it and is later: a
/// delayed reply makes a sample early. Requires that most clocks, and at least two, agree with the median.
pub fn find_agreed_unix_ms(
    local_ms: u64,
    peer_votes: impl Iterator<Item = Vote> + Clone,
) -> Option<u64> {
    let votes = peer_votes.chain([Vote::Sample(local_ms)]);
    let mut samples = Vec::from_iter(votes.clone().filter_map(|vote| match vote {
        Vote::Sample(unix_ms) => Some(unix_ms),
        Vote::Report(_) | Vote::Missing => None,
    }));
    let median_index = samples.len() / 2;
    let median_ms = *samples.select_nth_unstable(median_index).1;
    has_majority(median_ms, votes).then(|| match is_within_tolerance(local_ms, median_ms) {
        true => local_ms.max(median_ms),
        false => median_ms,
    })
}

/// Returns whether at least two samples agree with `unix_ms`, and fewer votes are against it.
pub fn has_majority(unix_ms: u64, votes: impl Iterator<Item = Vote>) -> bool {
    let (mut agreeing_count, mut differing_count) = (0, 0);
    for vote in votes {
        match vote {
            Vote::Sample(vote_ms) if is_within_tolerance(vote_ms, unix_ms) => agreeing_count += 1,
            Vote::Report(vote_ms) if is_within_tolerance(vote_ms, unix_ms) => {}
            Vote::Sample(_) | Vote::Report(_) | Vote::Missing => differing_count += 1,
        }
    }
    agreeing_count >= 2 && agreeing_count > differing_count
}
