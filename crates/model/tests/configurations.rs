//! Checks every configuration: no property is violated, and every expected event occurs.

use lanecast_model::{Search, check_configuration, list_configurations};

fn check_configurations(is_selected: impl Fn(Search) -> bool) {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    for configuration in list_configurations().iter().filter(|known| is_selected(known.search)) {
        let failures = check_configuration(configuration, thread_count).failures;
        assert!(failures.is_empty(), "{}: {}", configuration.name, failures.join("\n"));
    }
}

#[test]
fn small_configurations_are_safe() {
    check_configurations(|search| search == Search::Exhaustive);
}

#[test]
#[ignore = "slow"]
fn large_configurations_are_safe() {
    check_configurations(|search| search == Search::SlowExhaustive);
}

#[test]
#[ignore = "slow"]
fn random_executions_are_safe() {
    check_configurations(|search| matches!(search, Search::Simulation { .. }));
}
