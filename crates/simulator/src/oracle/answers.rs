//! What clients submitted, and whether each answer is true at the moment it is given.

use hashbrown::{HashMap, HashSet};
use lanecast_protocol::{
    AttemptTag, ClientId, Position, Refusal, Request, Response, ResultCode, SessionId,
    SubmitStatus, Transaction,
};

use super::Oracle;
use super::commit_times::read_true_unix_ms;
use crate::RareState;

/// Identifies one payload under one transaction ID.
#[derive(Clone, Copy, Debug)]
pub struct PostingKey(usize, usize);

#[derive(Clone)]
struct Posting {
    payload: Vec<u8>,
    /// The calls of the client library, and their attempts, that have not been refused.
    unrefused_call_count: usize,
    unrefused_attempt_count: usize,
    is_committed: bool,
}

#[derive(Clone)]
struct IdObservations {
    name: String,
    /// The ID without its date, if it has one.
    undated_id: Option<(ClientId, Vec<u8>)>,
    postings: Vec<Posting>,
    position: Option<Position>,
    /// The end of the acknowledged positions when the ID was first submitted.
    position_min: Position,
    submitted_ms: u64,
    has_ordered_status: bool,
}

impl IdObservations {
    fn find_committed_payload(&self) -> Option<&[u8]> {
        self.postings
            .iter()
            .find(|posting| posting.is_committed)
            .map(|posting| &posting.payload[..])
    }
}

#[derive(Clone, Default)]
pub(super) struct Submissions {
    id_indexes: HashMap<(ClientId, Vec<u8>), usize>,
    ids: Vec<IdObservations>,
    /// The `undated_id` of each dated ID that is committed.
    dated_commits: HashSet<(ClientId, Vec<u8>)>,
    attempts: HashMap<(SessionId, AttemptTag), PostingKey>,
    acknowledged_end: Position,
}

impl Submissions {
    fn intern_posting(&mut self, transaction: Transaction<'_>) -> PostingKey {
        let Transaction { client_id, id, payload } = transaction;
        let id_index = *self.id_indexes.entry((client_id, id.to_vec())).or_insert_with(|| {
            self.ids.push(IdObservations {
                name: format!("client_id={client_id} id={}", id.escape_ascii()),
                undated_id: (transaction.strip_id_date())
                    .map(|undated| (client_id, undated.id.to_vec())),
                postings: Vec::new(),
                position: None,
                position_min: self.acknowledged_end,
                submitted_ms: read_true_unix_ms(),
                has_ordered_status: false,
            });
            self.ids.len() - 1
        });
        let postings = &mut self.ids[id_index].postings;
        let index =
            postings.iter().position(|posting| posting.payload == payload).unwrap_or_else(|| {
                postings.push(Posting {
                    payload: payload.to_vec(),
                    unrefused_call_count: 0,
                    unrefused_attempt_count: 0,
                    is_committed: false,
                });
                postings.len() - 1
            });
        PostingKey(id_index, index)
    }

    /// Changes a posting, and checks that it is not both committed and always refused.
    fn update_posting(&mut self, key: PostingKey, update: impl FnOnce(&mut Posting)) {
        let IdObservations { name, postings, .. } = &mut self.ids[key.0];
        let posting = &mut postings[key.1];
        update(posting);
        let has_source = posting.unrefused_call_count > 0 && posting.unrefused_attempt_count > 0;
        require!(
            !posting.is_committed || has_source,
            "refusal",
            "{name} is committed, but every submission of its payload was refused"
        );
    }

    /// Returns the ID whose position answers the ID at `id_index`: that without its date if it is committed.
    fn resolve_id(&self, id_index: usize) -> &IdObservations {
        let id = &self.ids[id_index];
        let undated = id.undated_id.as_ref().and_then(|undated_id| self.id_indexes.get(undated_id));
        let undated = undated.map(|&index| &self.ids[index]);
        undated.filter(|undated| undated.find_committed_payload().is_some()).unwrap_or(id)
    }

    pub fn is_committed(&self, transaction: Transaction<'_>) -> bool {
        let index = self.id_indexes.get(&(transaction.client_id, transaction.id.to_vec()));
        index.is_some_and(|&index| self.resolve_id(index).find_committed_payload().is_some())
    }

    /// Returns `None` if the ID of `transaction` was never submitted, and else its position, if any.
    pub fn find_id(&self, transaction: Transaction<'_>) -> Option<Option<Position>> {
        match self.id_indexes.get(&(transaction.client_id, transaction.id.to_vec())) {
            Some(&index) => Some(self.resolve_id(index).position),
            None => self.find_id(transaction.strip_id_date()?),
        }
    }

    pub fn record_commit(&mut self, transaction: Transaction<'_>) {
        let key = self.intern_posting(transaction);
        let IdObservations { name, undated_id, .. } = &self.ids[key.0];
        let is_committed_with_date =
            self.dated_commits.contains(&(transaction.client_id, transaction.id.to_vec()));
        require!(
            !self.is_committed(transaction) && !is_committed_with_date,
            "P3",
            "{name} is committed twice"
        );
        self.dated_commits.extend(undated_id.clone());
        self.update_posting(key, |posting| posting.is_committed = true);
    }

    /// Returns the true time at which the ID of `transaction` was first submitted, in milliseconds.
    pub fn record_position(&mut self, transaction: Transaction<'_>, position: Position) -> u64 {
        let key = self.intern_posting(transaction);
        let history = &mut self.ids[key.0];
        history.position = Some(position);
        let IdObservations { name, position_min, .. } = history;
        require!(
            position >= *position_min,
            "P6",
            "{name} has position={position}, but {position_min} were acknowledged before it"
        );
        history.submitted_ms
    }
}

impl Oracle {
    pub fn find_position(&self, key: PostingKey) -> Option<Position> {
        self.submissions.resolve_id(key.0).position
    }

    pub fn observe_call(&mut self, transaction: Transaction<'_>) -> PostingKey {
        let key = self.submissions.intern_posting(transaction);
        self.submissions.update_posting(key, |posting| posting.unrefused_call_count += 1);
        key
    }

    /// Observes a transaction that goes to a lane without a client or a gateway.
    pub(super) fn observe_direct_submission(&mut self, transaction: Transaction<'_>) {
        let key = self.observe_call(transaction);
        self.submissions.update_posting(key, |posting| posting.unrefused_attempt_count += 1);
    }

    pub fn observe_request(&mut self, session: SessionId, request: &Request) {
        let Some((tags, batch)) = request.as_submit() else { return };
        for (&tag, transaction) in tags.iter().zip(batch.iter()) {
            let key = self.submissions.intern_posting(transaction);
            self.submissions.update_posting(key, |posting| posting.unrefused_attempt_count += 1);
            self.submissions.attempts.insert((session, tag), key);
        }
    }

    /// Checks the answers that a gateway sends.
    pub fn check_response(&mut self, session: SessionId, response: &Response) {
        let Some((statuses, results)) = response.as_answers() else { return };
        for &(tag, status) in statuses {
            let key = self.submissions.attempts[&(session, tag)];
            self.check_position(key, status);
            let state = match status {
                SubmitStatus::Ordered(_) => {
                    let IdObservations { name, has_ordered_status, .. } =
                        &mut self.submissions.ids[key.0];
                    require!(!*has_ordered_status, "P3", "{name} is answered `ordered` twice");
                    *has_ordered_status = true;
                    continue;
                }
                SubmitStatus::Duplicate(_) => RareState::DuplicateStatus,
                SubmitStatus::Conflict(_) => RareState::ConflictStatus,
                SubmitStatus::Unknown => RareState::UnknownStatus,
                SubmitStatus::Refused(refusal) => {
                    self.submissions
                        .update_posting(key, |posting| posting.unrefused_attempt_count -= 1);
                    match refusal {
                        Refusal::Unavailable => RareState::UnavailableStatus,
                        Refusal::Busy | Refusal::Stalled => RareState::BusyStatus,
                        Refusal::DiskFull => RareState::DiskFullStatus,
                        Refusal::TooOld if self.find_position(key).is_some() => {
                            RareState::ExpiredRetry
                        }
                        Refusal::TooOld => RareState::ExpiredNewId,
                        Refusal::DateRequired => RareState::DateRequiredStatus,
                        _ => continue,
                    }
                }
            };
            self.coverage.record_if(state, true);
        }
        for &(tag, result) in results {
            self.check_result(self.submissions.attempts[&(session, tag)], result);
        }
    }

    /// Checks the status that the client library gives its caller.
    pub fn check_call_status(&mut self, key: PostingKey, status: SubmitStatus) {
        self.check_position(key, status);
        if let SubmitStatus::Refused(_) = status {
            self.submissions.update_posting(key, |posting| posting.unrefused_call_count -= 1);
        }
    }

    pub fn check_result(&self, key: PostingKey, result: ResultCode) {
        let IdObservations { name, position, .. } = self.submissions.resolve_id(key.0);
        let expected = position.map(|position| self.order.transactions[position.0 as usize].result);
        require!(
            expected == Some(result),
            "P2",
            "{name} gets result={result}; expected {expected:?}"
        );
    }

    /// An ID has a position only once every lane has committed the closing of its round.
    fn check_position(&mut self, key: PostingKey, status: SubmitStatus) {
        let Some(position) = status.get_position() else { return };
        let IdObservations { name, postings, undated_id, .. } = &self.submissions.ids[key.0];
        let resolved = self.submissions.resolve_id(key.0);
        let is_across_policy = undated_id.is_some() && resolved.undated_id.is_none();
        self.coverage.record_if(RareState::DatedRetryOfUndatedId, is_across_policy);
        let expected = &resolved.position;
        require!(
            *expected == Some(position),
            "P1",
            "{name} is answered {status:?}, but its position in the complete rounds is {expected:?}"
        );
        let is_committed = resolved.find_committed_payload() == Some(&postings[key.1].payload[..]);
        require!(
            is_committed == status.is_acknowledged(),
            "conflict detection",
            "{name} is answered {status:?} for a payload with is_committed={is_committed}"
        );
        let ordered = &self.order.transactions[position.0 as usize];
        // The voters among the holders were checked at the commit.
        self.check_majority(ordered.lane, ordered.entry, &[], false);
        let acknowledged_end = &mut self.submissions.acknowledged_end;
        *acknowledged_end = Position(position.0 + 1).max(*acknowledged_end);
    }
}
