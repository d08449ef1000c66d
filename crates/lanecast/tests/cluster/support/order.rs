//! Reads the global order, and checks calls against it.

use std::collections::{HashMap, HashSet};

use lanecast_ledger::{AccountId, decode_balance_response, encode_balance_query, get_result_name};
use lanecast_protocol::{CommitTime, Position, ResultCode, Role, SubmitStatus};

use super::{Call, OPERATOR, Posting, TestCluster, wait_until};
use crate::reference::ReferenceLedger;

/// The global order, and the serial reference's state after it.
pub struct Order {
    /// Indexed by position.
    pub transactions: Vec<(Posting, ResultCode)>,
    pub reference: ReferenceLedger,
    /// The cluster's balance of each account.
    pub balances: Vec<(u64, i64)>,
}

impl TestCluster {
    /// Panics unless no process has exited by itself, all running replicas agree, no ID is ordered
    /// twice, results and balances equal the serial reference's, and all `calls` agree with the
    /// order. Requires that no client is submitting, and that `calls` has all calls of its IDs.
    pub async fn verify_order(&mut self, calls: &[Call]) -> Order {
        self.verify_order_with_rules(calls, |_| None).await
    }

    /// Does the same for a ledger with further rules. `find_rejection` gets each posting in order, and
    /// returns the name of its result if those rules reject it.
    pub async fn verify_order_with_rules(
        &mut self,
        calls: &[Call],
        mut find_rejection: impl FnMut(&Posting) -> Option<&'static str>,
    ) -> Order {
        let acknowledged_end = calls.iter().filter_map(|call| call.status.get_position()).max();
        let head = self.open_reader(OPERATOR).fetch_head_position().await.unwrap();
        let minimum_end = acknowledged_end.map_or(head, |last| head.max(Position(last.0 + 1)));
        let end = self.wait_until_replicas_agree(minimum_end).await;
        let transactions = self.read_transactions(end).await;
        verify_calls(calls, &transactions);
        verify_real_time_order(calls);

        let (mut reference, times) = (ReferenceLedger::default(), self.read_commit_times().await);
        for (position, (posting, result)) in transactions.iter().enumerate() {
            reference.unix_ms = times[position].map(CommitTime::to_unix_ms);
            let expected = match find_rejection(posting) {
                Some(name) => name,
                None if posting.as_transaction().is_control_record() => "control_record",
                None => reference.apply_transaction(posting.client, &posting.payload),
            };
            assert_eq!(get_result_name(*result), expected, "{posting:?} at position={position}");
        }
        let accounts: Vec<AccountId> = reference.accounts.keys().copied().map(AccountId).collect();
        let query = encode_balance_query(&accounts);
        let answer = self.open_reader(OPERATOR).query(end, &query).await.unwrap();
        assert_eq!(answer.position, end, "the order grew without a submission");
        let balances: Vec<_> = (decode_balance_response(&answer.response).unwrap().iter())
            .map(|account| (account.account.0, account.balance))
            .collect();
        let expected = reference.accounts.iter().map(|(&id, account)| (id, account.balance as i64));
        assert_eq!(balances, expected.collect::<Vec<_>>());
        Order { transactions, reference, balances }
    }

    /// Waits until all running replicas are at one position of at least `minimum_end`, compares
    /// their chain hashes and state digests, and returns that position.
    pub async fn wait_until_replicas_agree(&mut self, minimum_end: Position) -> Position {
        let mut end = minimum_end;
        wait_until(&format!("all replicas are at position={minimum_end}"), async || {
            self.assert_no_unexpected_exit();
            let (reader, down_nodes) = (self.get_status_reader(), self.list_down_nodes());
            let status = reader.fetch_cluster_status(&[Role::Replica], &down_nodes).await;
            let replicas: Vec<_> = status.iter_replicas().map(|(_, replica)| replica).collect();
            end = replicas.iter().map(|replica| replica.head_position).fold(end, Position::max);
            let has_converged = status.errors.is_empty()
                && replicas.iter().all(|replica| replica.applied.position == end);
            let states: HashSet<_> =
                replicas.iter().map(|replica| (replica.chain_hash, replica.state_digest)).collect();
            assert!(!has_converged || states.len() == 1, "the replicas differ: {replicas:?}");
            has_converged
        })
        .await;
        end
    }

    /// Returns the commit time of every position, and panics if one decreases.
    pub async fn read_commit_times(&self) -> Vec<Option<CommitTime>> {
        let reader = self.open_reader(OPERATOR);
        let end = reader.fetch_head_position().await.unwrap();
        let (mut tail, mut times) = (reader.tail(Position(0)), Vec::new());
        while tail.get_next_position() < end {
            let batch = tail.receive().await.unwrap();
            times.extend(batch.iter().map(|(position, ..)| batch.find_time(position)));
        }
        assert!(times.is_sorted(), "a commit time decreases: {times:?}");
        times
    }

    /// Returns the transactions below `end`, as the operator's tail yields them.
    pub async fn read_transactions(&self, end: Position) -> Vec<(Posting, ResultCode)> {
        let mut tail = self.open_reader(OPERATOR).tail(Position(0));
        let mut transactions = Vec::new();
        while tail.get_next_position() < end {
            for (position, transaction, result) in tail.receive().await.unwrap().iter() {
                assert_eq!(position.0, transactions.len() as u64, "the tail has a gap");
                let client = transaction.client_id.0;
                let posting = Posting::from_bytes(client, transaction.id, transaction.payload);
                transactions.push((posting, result));
            }
        }
        assert_eq!(transactions.len() as u64, end.0, "the tail's length differs from its end");
        transactions
    }
}

fn verify_calls(calls: &[Call], transactions: &[(Posting, ResultCode)]) {
    let mut positions = HashMap::new();
    for (position, (posting, _)) in transactions.iter().enumerate() {
        let previous = positions.insert((posting.client, &posting.id), position);
        assert_eq!(previous, None, "{posting:?} is ordered again at position={position}");
    }
    let (mut ordered_positions, mut recorded_positions) = (HashSet::new(), HashSet::new());
    let mut refused_calls = Vec::new();
    for call in calls {
        let position = positions.get(&(call.posting.client, &call.posting.id)).copied();
        if let Some(answered) = call.status.get_position() {
            assert_eq!(Some(answered.0 as usize), position, "{call:?} has another position");
        }
        let Some(position) = position else { continue };
        let (posting, result) = &transactions[position];
        let is_same_payload = posting.payload == call.posting.payload;
        assert!(
            call.result.is_none_or(|call_result| call_result == *result),
            "{call:?}; expected {result:?}"
        );
        match call.status {
            SubmitStatus::Ordered(_) => {
                assert!(is_same_payload, "{call:?} has another payload than the order");
                assert!(ordered_positions.insert(position), "{call:?} is the second `ordered`");
            }
            SubmitStatus::Duplicate(_) => assert!(is_same_payload, "{call:?} is a conflict"),
            SubmitStatus::Conflict(_) => assert!(!is_same_payload, "{call:?} is a duplicate"),
            SubmitStatus::Refused(_) => {
                refused_calls.extend(is_same_payload.then_some((call, position)));
                continue;
            }
            SubmitStatus::Unknown => {}
        }
        recorded_positions.extend(is_same_payload.then_some(position));
    }
    for (call, position) in refused_calls {
        assert!(recorded_positions.contains(&position), "{call:?} is at position={position}");
    }
}

/// Checks that a posting follows all that were acknowledged before it was first submitted.
fn verify_real_time_order(calls: &[Call]) {
    let mut first_submissions = HashMap::new();
    for call in calls {
        let key = (call.posting.client, &call.posting.id);
        let time = first_submissions.entry(key).or_insert(call.submitted_at);
        *time = call.submitted_at.min(*time);
    }
    let mut acknowledged: Vec<_> =
        calls.iter().filter(|call| call.status.is_acknowledged()).collect();
    acknowledged.sort_by_key(|call| call.status.get_position());
    let mut latest_submission = None;
    for call in acknowledged {
        let submitted_at = first_submissions[&(call.posting.client, &call.posting.id)];
        latest_submission = latest_submission.max(Some(submitted_at));
        let is_in_order = latest_submission <= Some(call.answered_at);
        assert!(is_in_order, "{call:?} follows a posting submitted after its acknowledgement");
    }
}
