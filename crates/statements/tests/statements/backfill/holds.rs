//! Statements of a cluster that has rule version 2 from position 0.

use lanecast_ledger::{Change, HoldId, Operation, StatementPage};
use rand::rngs::StdRng;

use super::*;

/// Turns most transfers into a hold, and the next position into its post.
fn generate_order_with_holds() -> Order {
    let mut next = None;
    Order::generate_with(31, BATCH_COUNT, RuleVersion(2), |position, random: &mut StdRng| {
        // The order's own ledger has no commit times, so it cannot tell how long an untimed hold lasts.
        if position < 100 {
            return draw_operation(position, random);
        }
        match (draw_operation(position, random), next.take()) {
            ((_, Operation::Transfer { .. }), Some(post)) => post,
            ((payer, Operation::Transfer { debit, credit, amount }), None) => {
                let hold = HoldId(position);
                next = Some((payer, Operation::Post { debit, credit, amount: amount / 2, hold }));
                (payer, Operation::Reserve { debit, credit, amount, hold, timeout_ms: u32::MAX })
            }
            (other, post) => {
                next = post;
                other
            }
        }
    })
}

fn start_new_replica() -> TestReplica {
    let cluster_id = ClusterId::from_key_check(1, RuleVersion(2));
    let mut replica = TestReplica::open_in_cluster(&MemoryDisk::default(), OPTIONS, cluster_id);
    replica.ledger.set_rule_version(RuleVersion(2));
    open_index(&mut replica);
    replica
}

#[test]
fn gap_is_rebuilt_under_the_initial_rule_version() {
    let order = generate_order_with_holds();
    let [mut peer, mut replica] = [(); 2].map(|()| start_new_replica());
    peer.apply_until(&order, 300);
    replica.apply_until(&order, 150);
    replica.ledger.confirm_positions(Order::get_position(150));
    restore_snapshot(&mut replica, &peer.take_snapshot());
    replica.apply_until(&order, BATCH_COUNT);
    Sources { order: &order, has_log: true, peer: None }.wait_until_complete(&mut replica);
}

#[test]
fn released_client_reads_posts_as_transfers_and_no_other_new_kind() {
    let (order, mut replica) = (generate_order_with_holds(), start_new_replica());
    replica.apply_until(&order, BATCH_COUNT);
    let mut request = StatementQuery::new(AccountId(12)).encode();
    request[0] = 3;
    let answer =
        replica.ledger.defer_query(ClientId(1), Order::get_position(BATCH_COUNT), &request);
    let page = StatementPage::decode(&answer.unwrap().recv().unwrap().unwrap()).unwrap();
    let (mut expected, mut post_count) = (order.entries[&AccountId(12)].clone(), 0);
    expected.retain(|entry| !matches!(entry.change, Change::Reserved { .. }));
    for entry in &mut expected {
        if let Change::HoldPosted { amount, counterparty, .. } = entry.change {
            (entry.change, post_count) =
                (Change::Transfer { amount, counterparty }, post_count + 1);
        }
    }
    assert!(post_count > 10, "post_count={post_count}");
    assert_eq!(page.entries, expected);
}
