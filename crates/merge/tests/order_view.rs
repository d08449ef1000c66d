//! Summaries that contradict what their receiver knows.

use lanecast_merge::OrderView;
use lanecast_protocol::*;

const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "00000000000000000000000000000001"
regions = ["east", "central", "west"]
nodes = [
  { id = 1, name = "a", region = "east", address = "a:1", roles = ["lane", "gateway", "aggregator"] },
  { id = 2, name = "b", region = "central", address = "b:1", roles = ["aggregator"] },
  { id = 3, name = "c", region = "west", address = "c:1", roles = ["aggregator"] },
]
lanes = [{ home_region = "east", members = [1] }]
"#;

/// For 2 s, each root sends one summary per 100 ms, in the order of `roots`. A root is a node ID and
/// the error of its positions. Each round has one transaction. Returns the error of each end that the view accepts.
/// All roots but the first are silent before `start_round`.
fn list_position_errors(roots: &[(u16, u64)], start_round: u64) -> Vec<u64> {
    let config = ClusterConfig::from_toml(CLUSTER_FILE).unwrap();
    let mut view = OrderView::new(&config, &config.nodes[0], Timestamp(0));
    let mut errors = Vec::new();
    for round in 2..22 {
        for &(node, error) in if round < start_round { &roots[..1] } else { roots } {
            let build_point =
                |round| OrderPoint { round: Round(round), position: Position(round + error) };
            let (low_watermark, end) = (build_point(round - 1), build_point(round));
            let header =
                BatchHeader { term: Term(1), index: LogIndex(round), round: end.round, count: 1 };
            let summary = Summary {
                is_delayed: false,
                after_round: low_watermark.round,
                end,
                low_watermark,
                slots: vec![Slot { lane: LaneId(0), header, position: low_watermark.position }],
                frontiers: vec![EntryId::default()],
            };
            let source = Endpoint { node: NodeId(node), role: Role::Aggregator };
            if view.handle_summary(Timestamp(round * 100_000), source, &summary).is_some() {
                errors.push(view.get_end().position.0 - round);
            }
        }
    }
    assert_eq!(view.get_end().round, Round(21));
    errors
}

fn measure_position_error(roots: &[(u16, u64)], start_round: u64) -> u64 {
    *list_position_errors(roots, start_round).last().unwrap()
}

#[test]
fn new_view_accepts_no_summary_that_most_roots_contradict() {
    assert_correct_positions(&list_position_errors(&[(1, 7), (2, 0), (3, 0)], 0));
}

#[test]
#[should_panic(expected = "the view has accepted wrong positions")]
fn new_view_accepts_no_wrong_summary_while_the_other_roots_are_silent() {
    assert_correct_positions(&list_position_errors(&[(1, 7), (2, 0), (3, 0)], 10));
}

fn assert_correct_positions(errors: &[u64]) {
    assert!(
        errors.iter().all(|&error| error == 0),
        "the view has accepted wrong positions: {errors:?}"
    );
}

#[test]
fn root_with_wrong_positions_is_ignored() {
    assert_eq!(measure_position_error(&[(1, 0), (2, 7)], 0), 0);
}

#[test]
fn view_that_most_roots_contradict_is_rebuilt_from_them() {
    assert_eq!(measure_position_error(&[(1, 7), (2, 0), (3, 0)], 10), 0);
}
