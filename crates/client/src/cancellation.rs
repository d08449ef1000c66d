//! Makes the outcomes of transaction IDs final.

use std::collections::BTreeMap;

use lanecast_ledger::Operation;
use lanecast_protocol::{ErrorKind, IdStatus, Refusal, SubmitStatus};

use crate::{CheckedIds, Client, ClientError, Outcome, Reader, SimilarIdSearch};

impl CheckedIds {
    /// Fails with the index of the first ID that has a similar one, and a message.
    pub fn check_similar_ids(&self) -> Result<(), (usize, String)> {
        let Some((&index, similar_id)) = self.similar_ids.first_key_value() else { return Ok(()) };
        let advice = "if that is another payment, submit the operation cancel under this ID";
        Err((index, format!("{similar_id}; {advice}")))
    }

    /// Returns the indexes of the IDs that need a cancellation.
    pub fn list_open_indexes(&self) -> Vec<usize> {
        let is_open = |&index: &usize| {
            matches!(self.statuses[index], IdStatus::NotSeen { .. } | IdStatus::Pending)
        };
        (0..self.statuses.len()).filter(is_open).collect()
    }
}

/// Returns the refusal of a cancellation, if repeating it cannot help and no lookup shows why.
pub fn find_cancellation_refusal(outcome: Outcome) -> Option<Refusal> {
    let SubmitStatus::Refused(refusal) = outcome.status else { return None };
    (!refusal.is_transient() && refusal != Refusal::TooOld).then_some(refusal)
}

fn build_error(kind: ErrorKind, index: usize, cause: impl std::fmt::Display) -> ClientError {
    ClientError::Request { kind, message: format!("ids[{index}]: {cause}") }
}

impl Client {
    /// Submits [`Operation::Cancel`] under each of `ids` that is not ordered, and returns the statuses of
    /// all. `reader` must be of the same client. `Final` has the original result, or `cancelled` if this client
    /// never posts under that exact ID. Repeat the call for each ID that has no result and is not `Expired`.
    ///
    /// Fails with [`ErrorKind::Invalid`], and cancels nothing, if an ID is unused and a
    /// [similar one](SimilarIdSearch) is posted.
    pub async fn cancel_ids(
        &self,
        reader: &mut Reader,
        ids: &[impl AsRef<[u8]>],
    ) -> Result<Vec<IdStatus>, ClientError> {
        let search = SimilarIdSearch::BEFORE_CANCELLATION;
        let build_similarity_error = |(index, cause)| build_error(ErrorKind::Invalid, index, cause);
        let checked = reader.look_up_similar_ids(ids, &search).await?;
        checked.check_similar_ids().map_err(build_similarity_error)?;
        let (checked, refusals) = self.cancel_checked_ids(reader, ids, checked, &search).await?;
        checked.check_similar_ids().map_err(build_similarity_error)?;
        match refusals.first_key_value() {
            None => Ok(checked.statuses),
            Some((&index, refusal @ Refusal::Unauthorized)) => {
                Err(build_error(ErrorKind::Unauthorized, index, refusal))
            }
            Some((&index, refusal)) => Err(build_error(ErrorKind::Invalid, index, refusal)),
        }
    }

    /// Cancels those of `ids` that `checked`, the answer to `search`, shows to be open. Returns the new
    /// answer, and by index the final refusals of the cancellations.
    pub async fn cancel_checked_ids(
        &self,
        reader: &mut Reader,
        ids: &[impl AsRef<[u8]>],
        checked: CheckedIds,
        search: &SimilarIdSearch<'_>,
    ) -> Result<(CheckedIds, BTreeMap<usize, Refusal>), ClientError> {
        let indexes = checked.list_open_indexes();
        if indexes.is_empty() {
            return Ok((checked, BTreeMap::new()));
        }
        let mut payload = Vec::new();
        Operation::Cancel {}.encode(&[], &mut payload);
        let cancellations =
            Vec::from_iter(indexes.iter().map(|&index| (ids[index].as_ref(), &payload[..])));
        let outcomes = self.submit_batch(&cancellations, reader.get_deadline(), |_| {}).await?;
        let refusals = indexes
            .into_iter()
            .zip(outcomes)
            .filter_map(|(index, outcome)| Some((index, find_cancellation_refusal(outcome)?)));
        let refusals = refusals.collect();
        Ok((reader.look_up_similar_ids(ids, &search.select_final_search()).await?, refusals))
    }
}
