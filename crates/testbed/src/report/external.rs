//! The report of a run of which only the clients' records exist, such as one of another system.

use super::delivery::EventDelivery;
use super::latency::{EventWindows, LatencyWindows, PostingLog};
use super::{AnswerGap, ClientMeasurements, EventRecord, Report, TimeSeries, Window};
use crate::histogram::LatencyHistogram;
use crate::load::clock::{RunTime, convert_from_seconds};

pub struct ExternalRun<Log> {
    pub regions: Vec<String>,
    pub phases: Window,
    /// When the clients stopped.
    pub drained_at: RunTime,
    pub logs: Vec<Log>,
    pub generator_lag: LatencyHistogram,
    pub events: Vec<EventRecord>,
}

impl<Log: PostingLog> ExternalRun<Log> {
    /// Returns the clients' figures. There are no replicas, so the `delivery_gap_ms` of each event
    /// is the run's longest `ack_gap`.
    pub fn build_report(&self) -> Report {
        let ExternalRun { regions, phases, drained_at, logs, generator_lag, events } = self;
        let windows = LatencyWindows {
            region_count: regions.len(),
            phases: phases.clone(),
            events: (events.iter())
                .map(|event| EventWindows::new(event, event.get_recovery_window(None)))
                .collect(),
        };
        let clients =
            ClientMeasurements::measure_load(logs, generator_lag, regions, &windows, *drained_at);
        let mut report = clients.build_report();
        let gap =
            (report.ack_gap.values().copied()).fold(AnswerGap::default(), AnswerGap::select_longer);
        let gap = convert_from_seconds(gap.duration_ms / 1000.0);
        let delivery = EventDelivery { gap, ..EventDelivery::default() };
        let regions = &clients.latencies.regions;
        report.events = (0..events.len())
            .map(|index| super::build_event_report(events, phases, index, &delivery, regions))
            .collect();
        report.timeline = TimeSeries::measure_banks(logs, phases);
        report.withhold_invalid_latencies()
    }
}
