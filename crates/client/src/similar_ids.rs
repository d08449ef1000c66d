//! Searches for a payment under the IDs that a caller may have meant instead of an unused one.
//!
//! An unused ID is either that of a payment that never arrived, or a wrong one. Only a posted similar ID
//! tells them apart.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::{Duration, Instant};

use lanecast_ledger::{Marker, Rejection, build_claim_id};
use lanecast_protocol::{
    BusinessDate, ClientId, ErrorKind, IdStatus, LOOKUP_ID_COUNT_MAX, Position, Refusal, ResultCode,
};
use lanecast_transport::{ClientCredentials, ClusterDirectory};

use crate::lookup::is_conclusive;
use crate::{ClientError, Reader, read_wall_clock};

/// Dates are searched within this many days of the ID's date, and of today.
const DATE_DISTANCE_MAX: u16 = 31;
/// The first unused IDs of a call share this many lookups of earlier dates. A wrong date is usually that of the
/// whole call.
const EARLIER_DATE_COUNT_MAX: u32 = 4096;
const EARLIER_DATE_ID_COUNT_MAX: usize = 10;

/// Which IDs count as similar. The default has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct SimilarIdSearch<'a> {
    /// The ID in either letter case, without surrounding spaces or quotes, and as the bytes or the text
    /// of its hex digits.
    pub includes_spellings: bool,
    /// A dated ID under the nearby dates.
    pub includes_dates: bool,
    /// The claim or marker that makes the ID a reference of a pacs.008 transfer, which may be paid under another ID.
    /// It is also searched for a cancelled ID.
    pub includes_claims: bool,
    /// The same ID of these clients, which only the operator and auditors can search.
    pub other_clients: &'a [ClientId],
    /// By the index of an ID, the other IDs that its payment may have.
    pub aliases: &'a [&'a [Vec<u8>]],
    /// No further request starts this long after the first one for an unused ID.
    pub duration: Option<Duration>,
}

impl SimilarIdSearch<'_> {
    /// The search that precedes a cancellation on every interface.
    pub const BEFORE_CANCELLATION: SimilarIdSearch<'static> = SimilarIdSearch {
        includes_spellings: true,
        includes_dates: true,
        includes_claims: true,
        other_clients: &[],
        aliases: &[],
        duration: None,
    };

    /// Returns what is searched again after the cancellations. A transfer claims its references and then
    /// looks them up, so either it finds the cancellation, or this search finds its claim.
    pub fn select_final_search(&self) -> SimilarIdSearch<'static> {
        SimilarIdSearch { includes_claims: self.includes_claims, ..SimilarIdSearch::default() }
    }

    /// Returns the valid similar IDs of `id`, which has `index`. They include `earlier_day_count` days before `today`.
    fn list_ids(
        &self,
        index: usize,
        id: &[u8],
        today: BusinessDate,
        earlier_day_count: u16,
    ) -> Vec<Vec<u8>> {
        let (date, undated_id) = BusinessDate::split_id(id);
        let mut ids = self.aliases.get(index).map_or(Vec::new(), |aliases| aliases.to_vec());
        if self.includes_spellings {
            let add_date = |id: Vec<u8>| date.map(|date| date.scope_id(&id)).unwrap_or(id);
            ids.extend(list_spellings(undated_id).into_iter().map(add_date));
        }
        if let Some(date) = date.filter(|_| self.includes_dates) {
            let days = [date.0, today.0].into_iter().flat_map(|day| {
                day.saturating_sub(DATE_DISTANCE_MAX)..=day.saturating_add(DATE_DISTANCE_MAX)
            });
            let days = days.chain(today.0.saturating_sub(earlier_day_count)..today.0);
            ids.extend(days.map(|day| BusinessDate(day).scope_id(undated_id)));
        }
        ids.sort_unstable();
        ids.dedup();
        ids.retain(|similar| similar != id && Refusal::check_sizes(similar, &[]).is_ok());
        ids
    }
}

fn list_spellings(id: &[u8]) -> Vec<Vec<u8>> {
    let mut spellings = Vec::new();
    let mut uuid = <[u8; 16]>::try_from(id).ok().filter(|_| !id.is_ascii());
    if let Ok(text) = str::from_utf8(id) {
        let text = text.trim().trim_matches(['"', '\'']);
        spellings.extend([text.into(), text.to_lowercase().into(), text.to_uppercase().into()]);
        let prefixed_digits = text.strip_prefix("0x");
        let bytes = hex::decode(prefixed_digits.unwrap_or(text).replace('-', "")).ok();
        if let Some(bytes) = bytes.filter(|bytes| prefixed_digits.is_some() || bytes.len() == 16) {
            uuid = bytes[..].try_into().ok();
            spellings.push(bytes);
        }
    }
    if let Some(digits) = uuid.map(hex::encode) {
        let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
        spellings.extend([groups.join("-").into(), digits.into()]);
    }
    spellings
}

/// A posted or pending transaction, or a claim, under an ID that is similar to an unused one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SimilarId {
    pub id: Vec<u8>,
    /// `None` for the caller.
    pub owner: Option<ClientId>,
    /// `None` while it is pending.
    pub position: Option<Position>,
    pub is_claim: bool,
}

impl fmt::Display for SimilarId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_claim {
            return formatter.write_str(
                "this ID is a reference of a pacs.008 transfer, which may be paid under another ID; \
                 `lanecast lookup` and `lanecast cancel` read that message with --file and --account-map",
            );
        }
        let (date, id) = BusinessDate::split_id(&self.id);
        write!(formatter, "this ID is unused, but \"{}\"", id.escape_ascii())?;
        date.map_or(Ok(()), |date| write!(formatter, " of {date}"))?;
        self.owner.map_or(Ok(()), |owner| write!(formatter, " of client_id={owner}"))?;
        match self.position {
            Some(position) => write!(formatter, " is posted at position {position}"),
            None => write!(formatter, " is pending"),
        }
    }
}

/// The answer of [`Reader::look_up_similar_ids`].
#[derive(Clone, Debug)]
pub struct CheckedIds {
    /// One status per ID. It is `Unavailable` unless all similar IDs that are searched are ruled out.
    pub statuses: Vec<IdStatus>,
    /// By the index of the unused ID.
    pub similar_ids: BTreeMap<usize, SimilarId>,
}

impl From<Vec<IdStatus>> for CheckedIds {
    fn from(statuses: Vec<IdStatus>) -> CheckedIds {
        CheckedIds { statuses, similar_ids: BTreeMap::new() }
    }
}

/// An ID that is similar to the caller's ID with `index`.
struct Candidate {
    index: usize,
    id: Vec<u8>,
    is_claim: bool,
}

impl CheckedIds {
    fn record_status(
        &mut self,
        owner: Option<ClientId>,
        Candidate { index, id, is_claim }: Candidate,
        status: IdStatus,
    ) {
        let position = match status {
            IdStatus::Final { position, .. } if is_claim => Some(position),
            IdStatus::Final { position, result: Some(ResultCode::SUCCESS), .. } => Some(position),
            IdStatus::Pending => None,
            IdStatus::Final { result: None, .. } | IdStatus::Unavailable => {
                return self.statuses[index] = IdStatus::Unavailable;
            }
            IdStatus::Final { .. } | IdStatus::NotSeen { .. } | IdStatus::Expired => return,
        };
        self.statuses[index] = IdStatus::Unavailable;
        self.similar_ids.insert(index, SimilarId { id, owner, position, is_claim });
    }

    fn list_unused_indexes(&self) -> Vec<usize> {
        let is_unused = |&index: &usize| matches!(self.statuses[index], IdStatus::NotSeen { .. });
        (0..self.statuses.len()).filter(is_unused).collect()
    }
}

impl Reader {
    /// Does what [`Reader::look_up_ids`] does, and waits while a rate limit refuses it.
    pub async fn look_up_ids_within_rate_limit(
        &mut self,
        owner: Option<ClientId>,
        ids: &[impl AsRef<[u8]>],
    ) -> Result<Vec<IdStatus>, ClientError> {
        loop {
            // Unboxed, the futures of the callers exceed the compiler's depth limit.
            match Box::pin(self.look_up_ids(owner, ids)).await {
                Err(ClientError::Request {
                    kind: ErrorKind::RateLimited { retry_after_ms },
                    ..
                }) => tokio::time::sleep(Duration::from_millis(retry_after_ms.into())).await,
                result => return result,
            }
        }
    }

    /// Looks up this client's `ids`, and then the similar IDs of each that is unused, in one epoch.
    pub async fn look_up_similar_ids(
        &mut self,
        ids: &[impl AsRef<[u8]>],
        search: &SimilarIdSearch<'_>,
    ) -> Result<CheckedIds, ClientError> {
        loop {
            let statuses = self.look_up_ids_within_rate_limit(None, ids).await?;
            let epoch = self.get_lookup_epoch();
            let mut checked = CheckedIds::from(statuses);
            self.search_own_ids(ids, search, &mut checked).await?;
            for &owner in search.other_clients {
                let indexes = checked.list_unused_indexes().into_iter();
                let candidates = indexes.map(|index| Candidate {
                    index,
                    id: ids[index].as_ref().into(),
                    is_claim: false,
                });
                match self.check_candidates(Some(owner), candidates.collect(), &mut checked).await {
                    // A client with business dates has no undated IDs to search.
                    Err(ClientError::Request { kind: ErrorKind::Invalid, .. }) => {}
                    result => _ = result?,
                }
            }
            if self.get_lookup_epoch() == epoch {
                return Ok(checked);
            }
        }
    }

    async fn search_own_ids(
        &mut self,
        ids: &[impl AsRef<[u8]>],
        search: &SimilarIdSearch<'_>,
        checked: &mut CheckedIds,
    ) -> Result<(), ClientError> {
        let today = BusinessDate(read_wall_clock().map_or(0, |now| now.to_unix_day() as u16));
        // Rule version 1 rejects a cancellation as malformed.
        let cancelled =
            [Rejection::Cancelled, Rejection::MalformedOperation].map(|result| Some(result.into()));
        let cancelled_indexes = (0..ids.len()).filter(|&index| {
            matches!(checked.statuses[index], IdStatus::Final { result, .. }
                if search.includes_claims && cancelled.contains(&result))
        });
        let mut indexes =
            Vec::from_iter(cancelled_indexes.chain(checked.list_unused_indexes())).into_iter();
        let mut distant_indexes = checked.list_unused_indexes();
        distant_indexes.truncate(EARLIER_DATE_ID_COUNT_MAX);
        // Under a low rate limit, they take at most 1/16 s.
        let earlier_date_count = EARLIER_DATE_COUNT_MAX.min(self.lookup_rate / 16);
        let earlier_day_count = (earlier_date_count as usize / distant_indexes.len().max(1)) as u16;
        let (mut start_time, mut claim_periods) = (None, BTreeMap::new());
        // Each ID may add three claims and markers. Every request waits for a round, so only a `duration` needs short steps.
        let step_id_count =
            search.duration.map_or(4 * LOOKUP_ID_COUNT_MAX, |_| LOOKUP_ID_COUNT_MAX / 4);
        loop {
            let (mut candidates, mut own_indexes) = (Vec::new(), Vec::new());
            while candidates.len() + own_indexes.len() < step_id_count
                && let Some(index) = indexes.next()
            {
                own_indexes.push(index);
                if matches!(checked.statuses[index], IdStatus::NotSeen { .. }) {
                    start_time.get_or_insert_with(Instant::now);
                    let day_count =
                        if distant_indexes.contains(&index) { earlier_day_count } else { 0 };
                    let similar_ids = search.list_ids(index, ids[index].as_ref(), today, day_count);
                    candidates.extend(similar_ids.into_iter().map(|id| Candidate {
                        index,
                        id,
                        is_claim: false,
                    }));
                }
            }
            if search.includes_claims {
                let own_ids =
                    Vec::from_iter(own_indexes.iter().map(|&index| (index, ids[index].as_ref())));
                let claims =
                    self.list_claims(&own_ids, &candidates, checked, &mut claim_periods).await?;
                // The last match is reported, and a posted ID says more than its claim.
                candidates.splice(..0, claims);
            }
            let has_answers = self.check_candidates(None, candidates, checked).await?;
            let is_late = start_time
                .zip(search.duration)
                .is_some_and(|(start, limit)| start.elapsed() >= limit);
            // Each further request would wait for a deadline too.
            if indexes.len() == 0 || is_late || !has_answers {
                indexes.for_each(|index| checked.statuses[index] = IdStatus::Unavailable);
                return Ok(());
            }
        }
    }

    /// Returns the claims and markers that would show that one of `own_ids`, which have their indexes, or of
    /// `similar_ids` is a reference. `claim_periods` has for each known [`Marker::Claims`] whether it may be ordered.
    async fn list_claims(
        &mut self,
        own_ids: &[(usize, &[u8])],
        similar_ids: &[Candidate],
        checked: &CheckedIds,
        claim_periods: &mut BTreeMap<Vec<u8>, bool>,
    ) -> Result<Vec<Candidate>, ClientError> {
        let similar_ids = similar_ids.iter().map(|candidate| (candidate.index, &candidate.id[..]));
        let mut references = Vec::from_iter(own_ids.iter().copied().chain(similar_ids));
        let periods = references.iter().map(|(_, id)| Marker::Claims.build_id(id));
        let periods = BTreeSet::from_iter(periods.filter(|id| !claim_periods.contains_key(id)));
        let periods = Vec::from_iter(periods);
        let statuses = self.look_up_ids_within_rate_limit(None, &periods).await?;
        let may_be_ordered =
            |status| !matches!(status, IdStatus::NotSeen { .. } | IdStatus::Expired);
        claim_periods.extend(periods.into_iter().zip(statuses.into_iter().map(may_be_ordered)));
        references.retain(|(_, id)| claim_periods[&Marker::Claims.build_id(id)]);

        let is_cancelled = |index: usize| matches!(checked.statuses[index], IdStatus::Final { .. });
        let cancelled = references.iter().filter(|&&(index, _)| is_cancelled(index));
        let releases = Vec::from_iter(cancelled.map(|(_, id)| Marker::Release.build_id(id)));
        let mut releases = self.look_up_ids_within_rate_limit(None, &releases).await?.into_iter();
        let mut claims = BTreeSet::new();
        for (index, id) in references {
            claims.insert((index, Marker::Description.build_id(id)));
            if !(is_cancelled(index) && matches!(releases.next(), Some(IdStatus::Final { .. }))) {
                claims.extend(
                    [build_claim_id(id), Marker::Instruction.build_id(id)].map(|id| (index, id)),
                );
            }
        }
        Ok(Vec::from_iter(claims.into_iter().map(|(index, id)| Candidate {
            index,
            id,
            is_claim: true,
        })))
    }

    /// Looks up each candidate. Returns whether all are conclusive.
    async fn check_candidates(
        &mut self,
        owner: Option<ClientId>,
        candidates: Vec<Candidate>,
        checked: &mut CheckedIds,
    ) -> Result<bool, ClientError> {
        let ids = Vec::from_iter(candidates.iter().map(|candidate| &candidate.id));
        let statuses = self.look_up_ids_within_rate_limit(owner, &ids).await?;
        let has_answers = statuses.iter().copied().all(is_conclusive);
        for (candidate, status) in candidates.into_iter().zip(statuses) {
            checked.record_status(owner, candidate, status);
        }
        Ok(has_answers)
    }
}

/// Returns the banks whose credentials in `directory` are readable, so that a caller may have meant one.
pub fn list_local_banks(directory: &ClusterDirectory) -> Vec<ClientId> {
    let entries = std::fs::read_dir(directory.get_clients_path()).into_iter().flatten().flatten();
    let credentials = entries.filter_map(|entry| ClientCredentials::load(entry.path()).ok());
    let client_ids = credentials.map(|credentials| credentials.get_identity().client_id);
    client_ids.filter(|client_id| !client_id.may_read_all()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TODAY: BusinessDate = BusinessDate(20_543);
    const UUID: &str = "3f2b8c1e-5a47-4d09-9b6e-7c1d2e8f4a30";

    fn is_similar(given: &[u8], submitted: &[u8]) -> bool {
        SimilarIdSearch::BEFORE_CANCELLATION
            .list_ids(0, given, TODAY, 0)
            .contains(&submitted.into())
    }

    #[test]
    fn other_spellings_are_similar_and_other_ids_are_not() {
        let uuid = hex::decode(UUID.replace('-', "")).unwrap();
        let (capitals, digits) = (UUID.to_uppercase(), format!("0x{}", hex::encode(&uuid)));
        for (given, submitted) in [
            (&b"PAY-1"[..], &b"pay-1"[..]),
            (b"pay-1", b"PAY-1"),
            (b"Pay-1\r", b"Pay-1"),
            (b"\"Pay-1\"", b"Pay-1"),
            (capitals.as_bytes(), UUID.as_bytes()),
            (UUID.as_bytes(), &uuid),
            (&uuid, UUID.as_bytes()),
            (digits.as_bytes(), &uuid),
        ] {
            assert!(is_similar(given, submitted), "given={}", given.escape_ascii());
        }
        for submitted in [&b"pay-1"[..], b"pay-2", b"pay-", b""] {
            assert!(!is_similar(b"pay-1", submitted));
        }
    }

    #[test]
    fn dates_near_the_given_one_and_near_today_are_similar() {
        let build_id = |age: u16| BusinessDate(TODAY.0 - age).scope_id(b"pay-1");
        let ages = [0, 31, 32, 333, 334, 365, 396, 397];
        let expected = [true, true, false, false, true, false, true, false];
        assert_eq!(ages.map(|age| is_similar(&build_id(365), &build_id(age))), expected);
    }

    #[test]
    fn only_a_conclusive_unposted_status_leaves_an_id_unused() {
        let build_final = |result| IdStatus::Final { position: Position(7), result, time: None };
        let unused = IdStatus::NotSeen { as_of: Position(9) };
        for (status, is_unused, is_found) in [
            (unused, true, false),
            (build_final(Some(ResultCode(30))), true, false),
            (build_final(Some(ResultCode::SUCCESS)), false, true),
            (IdStatus::Pending, false, true),
            (build_final(None), false, false),
            (IdStatus::Unavailable, false, false),
        ] {
            let mut checked = CheckedIds::from(vec![unused]);
            let candidate = Candidate { index: 0, id: b"a".into(), is_claim: false };
            checked.record_status(None, candidate, status);
            let actual = (checked.statuses == [unused], checked.similar_ids.contains_key(&0));
            assert_eq!(actual, (is_unused, is_found), "status={status:?}");
        }
    }
}
