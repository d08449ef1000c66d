//! Finds the IDs of a batch that the cluster would refuse for their dates, so that none of it is submitted.

use std::collections::BTreeMap;
use std::ops::DerefMut;
use std::time::{SystemTime, UNIX_EPOCH};

use lanecast_protocol::{BusinessDate, CommitTime, ErrorKind, IdStatus, Refusal};

use crate::{ClientError, Reader};

/// No ID is ordered under it, so a lookup with it finds only the undated ID, and never fails for the policy.
const UNUSED_DATE: BusinessDate = BusinessDate(u16::MAX);

/// Returns this machine's wall clock, if it is a valid commit time.
pub fn read_wall_clock() -> Option<CommitTime> {
    let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).ok()?;
    CommitTime::from_unix_ms(unix_time.as_millis() as u64)
}

fn find_date(id: &impl AsRef<[u8]>) -> Option<BusinessDate> {
    BusinessDate::split_id(id.as_ref()).0
}

/// Returns by index the refusal of each new ID whose date is too far ahead or, if only some IDs have a date,
/// against the client's ID policy. Only the latter takes lookups, for which it calls `get_reader`.
pub async fn find_date_refusals<R: DerefMut<Target = Reader>>(
    ids: &[impl AsRef<[u8]>],
    get_reader: impl Future<Output = Result<R, ClientError>>,
) -> Result<BTreeMap<usize, Refusal>, ClientError> {
    let dated_count = ids.iter().filter_map(find_date).count();
    if dated_count == 0 {
        return Ok(BTreeMap::new());
    }
    let mut refusals = match dated_count < ids.len() {
        true => get_reader.await?.find_policy_refusals(ids).await?,
        false => BTreeMap::new(),
    };
    let now = read_wall_clock();
    for (index, id) in ids.iter().enumerate() {
        if find_date(id).zip(now).is_some_and(|(date, now)| date.is_too_far_after(now)) {
            refusals.insert(index, Refusal::DateTooFar);
        }
    }
    Ok(refusals)
}

impl Reader {
    /// Returns by index the refusal of each new ID that has or lacks a date against the client's ID policy.
    /// An ID whose lookup is inconclusive has none.
    pub async fn find_policy_refusals(
        &mut self,
        ids: &[impl AsRef<[u8]>],
    ) -> Result<BTreeMap<usize, Refusal>, ClientError> {
        let unused_id = format!("{:032x}", rand::random::<u128>());
        let refusal = match self.look_up_ids_within_rate_limit(None, &[unused_id]).await {
            Err(ClientError::Request { kind: ErrorKind::Invalid, .. }) => Refusal::DateRequired,
            Ok(statuses) if is_unused(&statuses[0]) => Refusal::DateNotAllowed,
            result => return result.map(|_| BTreeMap::new()),
        };
        let (indexes, dated_ids): (Vec<_>, Vec<_>) = (ids.iter().enumerate())
            .filter(|(_, id)| find_date(id).is_none() == (refusal == Refusal::DateRequired))
            .map(|(index, id)| (index, UNUSED_DATE.scope_id(BusinessDate::split_id(id.as_ref()).1)))
            .unzip();
        let statuses = self.look_up_ids_within_rate_limit(None, &dated_ids).await?;
        let refused = indexes.into_iter().zip(statuses).filter(|(_, status)| is_unused(status));
        Ok(refused.map(|(index, _)| (index, refusal)).collect())
    }
}

fn is_unused(status: &IdStatus) -> bool {
    matches!(status, IdStatus::NotSeen { .. })
}
