//! A disk that blocks every write, while its node's other threads keep running.

use std::time::{Duration, Instant};

use crate::scenario::*;
use crate::support::*;

const FREEZE_DURATION: Duration = Duration::from_secs(5);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs root"]
async fn frozen_disk_of_a_leader_interrupts_delivery_for_less_than_the_bound() {
    let mut scenario = Scenario::start_on_volumes(DISK_IMAGE).await;
    let load = scenario.start_load().await;
    let count_led_lanes = async |scenario: &Scenario| {
        let members = scenario.fetch_members(EAST).await;
        assert!(!members.is_empty(), "{EAST} does not answer");
        members.iter().filter(|member| member.is_admitting).count()
    };
    assert_ne!(count_led_lanes(&scenario).await, 0);

    let start = Instant::now();
    scenario.get_volume(EAST).unwrap().set_frozen(true).unwrap();
    tokio::time::sleep(FREEZE_DURATION).await;
    assert_eq!(count_led_lanes(&scenario).await, 0);
    scenario.get_volume(EAST).unwrap().set_frozen(false).unwrap();
    scenario.wait_until_rejoined(EAST).await;
    let end = Instant::now();

    assert_prompt_answers(&scenario.finish_load(load).await);
    let findings = scenario.verify_history().await;
    scenario.assert_continuous_delivery(&findings, start..end);
}
