//! Workload files and the link emulator's CONNECT requests.

use lanecast_testbed::link_emulator;
use lanecast_testbed::workload::Workload;

use crate::input::CONFIG;

/// The values derived from a valid workload are usable.
pub fn check_workload(input: &[u8]) -> bool {
    let Ok(workload) = Workload::from_toml(&String::from_utf8_lossy(input)) else { return false };
    assert!(workload.compute_peak_rate().is_normal() && workload.compute_duration_s().is_normal());
    assert_eq!(workload.get_region_weights().len(), workload.topology.regions.len());
    for target in workload.events.iter().filter_map(|event| event.target.clone()) {
        assert_eq!(target.to_string().try_into(), Ok(target));
    }
    assert_eq!(workload.clone().scale_rates(1.0).unwrap(), workload);
    true
}

pub fn build_workload_seeds() -> Vec<Vec<u8>> {
    vec![
        include_bytes!("../../../workloads/smoke.toml").into(),
        include_bytes!("../../../workloads/peak-pause-east.toml").into(),
    ]
}

pub fn check_connect_request(input: &[u8]) -> bool {
    link_emulator::check_connect_request(&CONFIG, input)
}

pub fn build_connect_request_seeds() -> Vec<Vec<u8>> {
    let request = "CONNECT 127.0.0.1:1 HTTP/1.1\r\nHost: 127.0.0.1:1\r\nLanecast-Source: b\r\n\
                   Lanecast-Source-Region: west\r\n\r\nearly";
    vec![request.into()]
}
