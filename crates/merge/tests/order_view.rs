//! Summaries that contradict the lanes' checksums, or what their receiver knows.

use std::ops::Range;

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

/// Returns the summary of `round` in an order with one transaction per round, whose positions are all
/// too high by `error`.
fn build_summary(round: u64, error: u64) -> Summary {
    let build_point = |round| OrderPoint { round: Round(round), position: Position(round + error) };
    let (low_watermark, end) = (build_point(round - 1), build_point(round));
    let header = BatchHeader { term: Term(1), index: LogIndex(round), round: end.round, count: 1 };
    let summary = Summary {
        is_delayed: false,
        after_round: low_watermark.round,
        end,
        low_watermark,
        slots: vec![Slot { lane: LaneId(0), header, position: low_watermark.position }],
        frontiers: vec![EntryId::default()],
        checksums: Default::default(),
    };
    Summary { checksums: summary.compute_checksums(), ..summary }
}

/// In each of `rounds`, of 100 ms, each root sends one summary, in the order of `roots`. A root is a node ID and
/// the error of its positions. Returns the error of each end that `view` accepts. The checksums are those
/// of the correct order, except that a root with `lane_error` has its positions from the lanes.
fn send_summaries(
    view: &mut OrderView,
    roots: &[(u16, u64)],
    rounds: Range<u64>,
    lane_error: Option<u64>,
) -> Vec<u64> {
    let mut errors = Vec::new();
    for round in rounds {
        for &(node, error) in roots {
            let checksum_error = lane_error.filter(|&lane_error| lane_error == error).unwrap_or(0);
            let checksums = build_summary(round, checksum_error).checksums;
            let summary = Summary { checksums, ..build_summary(round, error) };
            let source = Endpoint { node: NodeId(node), role: Role::Aggregator };
            let now = Timestamp(round * 100_000);
            if view.handle_summary(now, source, &summary).is_some() {
                errors.push(view.get_end().position.0 - round);
            }
        }
    }
    errors
}

fn create_view() -> OrderView {
    let config = ClusterConfig::from_toml(CLUSTER_FILE).unwrap();
    OrderView::new(&config, &config.nodes[0], Timestamp(0))
}

/// Runs `send_summaries` for 2 s on a new view. All roots but the first are silent before `start_round`.
fn list_position_errors(
    roots: &[(u16, u64)],
    start_round: u64,
    lane_error: Option<u64>,
) -> Vec<u64> {
    let mut view = create_view();
    let mut errors = send_summaries(&mut view, &roots[..1], 2..start_round, lane_error);
    errors.extend(send_summaries(&mut view, roots, start_round.max(2)..22, lane_error));
    assert_eq!(view.get_end().round, Round(21));
    errors
}

#[test]
fn new_view_accepts_no_summary_that_most_roots_contradict() {
    assert_correct_positions(&list_position_errors(&[(1, 7), (2, 0), (3, 0)], 0, None));
}

#[test]
fn new_view_accepts_no_wrong_summary_while_the_other_roots_are_silent() {
    for start_round in [10, 20] {
        let errors = list_position_errors(&[(1, 7), (2, 0), (3, 0)], start_round, None);
        assert_correct_positions(&errors);
    }
}

#[test]
fn view_behind_the_low_watermark_accepts_no_wrong_summary() {
    let mut view = create_view();
    send_summaries(&mut view, &[(2, 0), (3, 0)], 2..5, None);
    assert_eq!(send_summaries(&mut view, &[(1, 7)], 10..20, None), []);
    assert_eq!(send_summaries(&mut view, &[(1, 7), (2, 0), (3, 0)], 20..22, None), [0, 0]);
}

#[test]
fn new_view_accepts_the_first_summary_of_the_only_root() {
    assert_eq!(send_summaries(&mut create_view(), &[(1, 0)], 2..6, None), [0; 4]);
}

fn assert_correct_positions(errors: &[u64]) {
    assert!(
        errors.iter().all(|&error| error == 0),
        "the view has accepted wrong positions: {errors:?}"
    );
}

#[test]
fn root_with_wrong_positions_is_ignored() {
    assert_correct_positions(&list_position_errors(&[(1, 0), (2, 7)], 0, None));
}

#[test]
fn view_that_most_roots_contradict_is_rebuilt_from_them() {
    let errors = list_position_errors(&[(1, 7), (2, 0), (3, 0)], 10, Some(7));
    assert_eq!((errors.first(), errors.last()), (Some(&7), Some(&0)));
}

#[test]
fn view_accepts_no_wrong_count_in_a_summary_that_starts_at_its_end() {
    let mut view = create_view();
    send_summaries(&mut view, &[(2, 0), (3, 0)], 2..5, None);
    let (start, round) = (view.get_end(), Round(5));
    let header = BatchHeader { term: Term(1), index: LogIndex(5), round, count: 8 };
    let mut summary = Summary {
        is_delayed: false,
        after_round: start.round,
        end: OrderPoint { round, position: Position(start.position.0 + 8) },
        low_watermark: start,
        slots: vec![Slot { lane: LaneId(0), header, position: start.position }],
        frontiers: vec![EntryId::default()],
        checksums: build_summary(5, 0).checksums,
    };
    // The root's own fields are consistent with the wrong count. Only the lanes' checksum reveals it.
    summary.checksums.fields = summary.compute_checksums().fields;
    let source = Endpoint { node: NodeId(1), role: Role::Aggregator };
    view.handle_summary(Timestamp(500_000), source, &summary);
    assert_correct_positions(&[view.get_end().position.0 - view.get_end().round.0]);
}
