//! A gateway's refusals while the order does not advance.

use std::sync::Arc;

use lanecast_gateway::Gateway;
use lanecast_protocol::GatewayMessage;
use lanecast_protocol::*;

const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "00000000000000000000000000000001"
regions = ["east"]
nodes = [{ id = 1, name = "a", region = "east", address = "a:1", roles = ["lane", "gateway", "aggregator"] }]
lanes = [{ home_region = "east", members = [1] }]
"#;

/// Returns the statuses of one submission to a gateway that started 3 s ago, knows the lane's
/// leader, and has just received a summary that ends at `summary_round`, or none.
fn submit_after_summary(summary_round: Option<Round>) -> Vec<SubmitStatus> {
    let config = Arc::new(ClusterConfig::from_toml(CLUSTER_FILE).unwrap());
    let mut gateway = Gateway::new(config.clone(), &config.nodes[0], 0, Timestamp(0));
    let (node, session, client_id) = (NodeId(1), SessionId(1), ClientId(1));
    let receive = |role, message| Input::Message { source: Endpoint { node, role }, message };

    let leaderships = vec![(LaneId(0), Term(0).advance_to_owner(node))];
    let mut inputs = vec![receive(
        Role::Lane,
        GatewayMessage::Leaderships { leaderships, is_disk_full: false, is_degraded: false },
    )];
    inputs.extend(summary_round.map(|round| {
        let mut summary = Summary {
            is_delayed: false,
            after_round: Round(0),
            end: OrderPoint { round, position: Position(0) },
            low_watermark: OrderPoint::default(),
            slots: Vec::new(),
            frontiers: vec![EntryId::default()],
            checksums: Default::default(),
        };
        summary.checksums = summary.compute_checksums();
        receive(Role::Aggregator, GatewayMessage::Summary(summary))
    }));
    let identity = ClientIdentity { client_id, home_region: "east".to_owned() };
    inputs.push(Input::SessionOpened { session, identity });
    let batch = Batch::from_iter([Transaction { client_id, id: b"id", payload: b"payload" }]);
    inputs.push(Input::Request { session, request: Request::Submit { tags: vec![1], batch } });

    let (now, mut outbox) = (Timestamp(3_000_000), Outbox::default());
    inputs.into_iter().for_each(|input| gateway.handle_input(now, input, &mut outbox));
    gateway.poll(now, &mut outbox);
    let statuses = outbox.responses.into_iter().flat_map(|(_, response)| match response {
        Response::Answers { statuses, .. } => statuses,
        Response::Credit(_) => Vec::new(),
        other => panic!("expected answers, got {other:?}"),
    });
    statuses.map(|(_, status)| status).collect()
}

#[test]
fn stalled_order_is_busy_and_a_cut_off_gateway_is_unavailable() {
    assert_eq!(submit_after_summary(Some(Round(1))), []);
    assert_eq!(submit_after_summary(Some(Round(0))), [SubmitStatus::Refused(Refusal::Stalled)]);
    assert_eq!(submit_after_summary(None), [SubmitStatus::Refused(Refusal::Unavailable)]);
}
