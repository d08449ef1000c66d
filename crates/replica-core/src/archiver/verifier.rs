//! Decides which heads of the archive are prefixes of this cluster's order.
//!
//! Only such a head is continued, replayed, or reported to the lanes. Segments are hash-chained, so
//! a verdict covers all predecessors of a verified head, and all successors of a foreign one. Tails also read
//! a head that the lanes can no longer confirm, as far as its segments' epochs allow.

use std::sync::Arc;
use std::time::Duration;

use lanecast_archive::{ArchiveError, Segment};
use lanecast_protocol::{FeedEntries, LaneId, LogEnd, LogIndex, Outbox, Timestamp};

use super::ArchiveLink;
use super::probe::{EntryRequester, HeadProbe};
use crate::stream::OrderedStream;

/// A doubt about a head that stays the last one for this long is reported.
const DOUBT_TIMEOUT: Duration = Duration::from_secs(5);
/// A probe without an answer continues with a later head after this time.
const PROBE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct HeadVerifier {
    pub requester: EntryRequester,
    probe: Option<(Arc<Segment>, HeadProbe)>,
    /// The sequence number of a segment that contradicts the lanes, and how it does.
    foreign: Option<(u64, String)>,
}

impl HeadVerifier {
    pub fn new(requester: EntryRequester) -> HeadVerifier {
        HeadVerifier { requester, probe: None, foreign: None }
    }

    /// Fails if `head` is or follows a foreign segment. A shorter archive no longer has that segment.
    pub fn check_head(&mut self, head: Option<&Segment>) -> Result<(), ArchiveError> {
        self.foreign.take_if(|(sequence, _)| head.is_none_or(|head| head.sequence < *sequence));
        self.foreign.clone().map_or(Ok(()), |(sequence, cause)| {
            let cause = format!("it is not of this cluster's order: {cause}");
            Err(ArchiveError::InvalidSegment { sequence, cause })
        })
    }

    /// Verifies a head at which the replica's own `stream` is. In a stalled order no probe can, since no member has
    /// committed a later entry.
    pub fn compare_stream(&self, stream: &OrderedStream, link: &mut ArchiveLink) {
        if let Some(head) = link.head.as_deref().filter(|_| !link.is_head_verified())
            && link.verified_head.as_ref().is_none_or(|known| known.sequence < head.sequence)
            && head.contents.end.order_point == stream.get_order_point()
            // Until a lane has committed an entry of this stream, only a snapshot states its start.
            && stream.iter_committed_ends().all(|end| end != LogEnd::default())
            && stream.build_cursor() == head.into()
        {
            link.verified_head.clone_from(&link.head);
        }
    }

    /// Probes the head if `is_needed`.
    pub fn poll_probe(
        &mut self,
        now: Timestamp,
        is_needed: bool,
        link: &mut ArchiveLink,
        outbox: &mut Outbox,
    ) {
        link.is_head_unverifiable = false;
        if link.is_head_verified() {
            (self.probe, link.verification_failure) = (None, None);
            return;
        }
        let is_outdated = |(probed, probe): &mut (Arc<Segment>, HeadProbe)| {
            Some(probed.hash) != link.head.as_ref().map(|head| head.hash)
                && (probe.doubt.is_some() || now >= probe.started_at + PROBE_TIMEOUT)
        };
        self.probe.take_if(is_outdated);
        if self.probe.is_none() && is_needed {
            self.probe = link
                .head
                .as_ref()
                .map(|head| (head.clone(), HeadProbe::new(now, &(&**head).into())));
        }
        link.verification_failure = self.probe.as_mut().and_then(|(_, probe)| {
            probe.poll_requests(now, &mut self.requester, outbox);
            let doubt = probe.doubt.as_ref().filter(|_| now >= probe.started_at + DOUBT_TIMEOUT);
            doubt.map(|(_, cause)| cause.clone())
        });
        link.is_head_unverifiable = link.verification_failure.is_some()
            && self.probe.as_ref().is_some_and(|(_, probe)| probe.is_trimmed());
    }

    /// Fails if the answer shows a foreign segment, which `link` then forgets.
    pub fn handle_feed(
        &mut self,
        feed: &FeedEntries,
        link: &mut ArchiveLink,
    ) -> Result<(), ArchiveError> {
        let Some((head, probe)) = &mut self.probe else { return Ok(()) };
        let (result, head) = (probe.handle_feed(feed), Arc::clone(head));
        if let Err(cause) = result {
            (self.probe, self.foreign) = (None, Some((head.sequence, cause)));
            link.head.clone_from(&link.verified_head);
            return self.check_head(Some(&head));
        }
        if probe.is_confirmed() {
            self.probe = None;
            if link.verified_head.as_ref().is_none_or(|known| known.sequence < head.sequence) {
                link.verified_head = Some(head);
            }
        }
        Ok(())
    }

    pub fn handle_trim(&mut self, lane: LaneId, first_index: LogIndex) {
        self.probe.iter_mut().for_each(|(_, probe)| probe.handle_trim(lane, first_index));
    }
}
