use super::*;

const PHASE: &str = "[[phases]]\nduration_s = 10\nrate = 1000\n";

fn parse_workload(sections: &str) -> Result<Workload> {
    Workload::from_toml(&format!("seed = 1\n{PHASE}{sections}"))
}

#[track_caller]
fn assert_refused(sections: &str, expected: &str) {
    let message = format!("{:#}", parse_workload(sections).unwrap_err());
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}

#[test]
fn omitted_keys_have_their_defaults() {
    let workload = parse_workload("").unwrap();
    let Topology { lane_count, lane_node_count, replica_count, member_count, .. } =
        workload.topology;
    assert_eq!((lane_count, lane_node_count, replica_count, member_count), (64, 9, 6, 3));
    assert_eq!(workload.topology.get_round_trips_ms()["east-west"], 80.0);
    assert_eq!((workload.traffic.bank_count, workload.traffic.account_count), (900, 1_000_000));
    assert_eq!(workload.get_region_weights(), [1.0; 3]);
    assert_eq!(workload.phases[0].arrival, Arrival::Poisson);
    assert_eq!(workload.select_proxy_scope(), ProxyScope::CrossRegion);
}

#[test]
fn default_round_trips_follow_the_regions() {
    let workload = parse_workload("[topology]\nregions = ['west', 'east', 'north']").unwrap();
    assert_eq!(workload.topology.get_round_trips_ms(), [("east-west".to_owned(), 80.0)].into());
}

#[test]
fn region_weights_are_a_table_or_an_array() {
    for weights in ["{ west = 1, east = 3.0 }", "[3, 0, 1]"] {
        let workload = parse_workload(&format!("[traffic]\nregion_weights = {weights}")).unwrap();
        assert_eq!(workload.get_region_weights(), [3.0, 0.0, 1.0]);
    }
}

#[test]
fn byte_order_mark_is_ignored() {
    let workload = Workload::from_toml(&format!("\u{feff}seed = 1\n{PHASE}")).unwrap();
    assert_eq!(workload, parse_workload("").unwrap());
}

#[test]
fn rate_scale_applies_to_ramps() {
    let workload = parse_workload("end_rate = 3000").unwrap();
    assert_eq!(workload.clone().scale_rates(0.5).unwrap().compute_posting_count(), 10_000.0);
    for rate_scale in [0.0, -1.0, f64::NAN, 1e12] {
        assert!(workload.clone().scale_rates(rate_scale).is_err(), "rate_scale={rate_scale}");
    }
}

#[test]
fn node_link_faults_route_all_connections_through_the_proxy() {
    for (keys, expected) in [
        ("action = 'isolate'\ntarget = 'region:west'", ProxyScope::CrossRegion),
        ("action = 'isolate'\ntarget = 'lane_leader:west'", ProxyScope::All),
        ("action = 'slow'\ntarget = 'replica'\ndelay_ms = 5", ProxyScope::All),
    ] {
        let workload = parse_workload(&format!("[[events]]\nat_s = 1\n{keys}")).unwrap();
        assert_eq!(workload.select_proxy_scope(), expected, "{keys}");
    }
}

#[test]
fn invalid_values_are_refused_by_key() {
    assert_refused("[traffic]\nbanks = 3", "unknown field `banks`");
    assert_refused("[traffic]\nretry_ratio = nan", "traffic.retry_ratio=NaN");
    assert_refused("[traffic]\npayload_bytes = [300, 200]", "traffic.payload_bytes[1]=200");
    assert_refused("[traffic]\naccount_count = 899", "traffic.account_count=899");
    assert_refused("[traffic]\nregion_weights = { north = 1 }", "region \"north\"");
    assert_refused("[traffic]\nregion_weights = [1, 1]", "2 elements for 3 regions");
    assert_refused("[topology]\nmember_count = 2", "member_count=2");
    assert_refused("[topology]\nlane_node_count = 2", "lane_node_count=2");
    assert_refused("[topology]\nrtt_ms = { east-east = 1 }", "\"east-east\"");
    assert_refused("[topology]\ngateway_count = 1001", "gateway_count=1001 is outside");
}

#[test]
fn invalid_events_are_refused() {
    for (keys, expected) in [
        ("at_s = 10\naction = 'kill'\ntarget = 'all'", "events[0]: at_s=10 is outside"),
        ("at_s = 1\naction = 'kill'", "action=kill requires a target"),
        ("at_s = 1\naction = 'kill'\ntarget = 'leader'", "unknown target \"leader\""),
        ("at_s = 1\naction = 'kill'\ntarget = 'region:north'", "region \"north\""),
        ("at_s = 1\naction = 'slow'\ntarget = 'all'", "requires delay_ms"),
        ("at_s = 1\naction = 'stutter'\ntarget = 'all'\nstop_ms = [1, 2]", "requires run_ms"),
        ("at_s = 1\naction = 'stutter'\nrun_ms = 1\nstop_ms = [9, 2]", "stop_ms[1]=2 is outside"),
        ("at_s = 1\naction = 'pause'\nbusy_loop_count = 1", "takes no busy_loop_count"),
        ("at_s = 1\naction = 'limit_bandwidth'\nmegabytes_per_s = 0", "megabytes_per_s=0 is"),
        ("at_s = 1\naction = 'wipe'\ntarget = 'all'", "would erase a majority"),
        (
            "at_s = 1\naction = 'restore_old_disk'\ntarget = 'gateway'\n[topology]\nmember_count = 1",
            "would erase a majority",
        ),
    ] {
        assert_refused(&format!("[[events]]\n{keys}"), expected);
    }
}

#[test]
fn example_workloads_are_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    for entry in std::fs::read_dir(directory).unwrap() {
        Workload::load(&entry.unwrap().path()).unwrap();
    }
}
