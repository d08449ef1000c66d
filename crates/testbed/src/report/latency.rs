//! The latencies that banks observed.
//!
//! A posting belongs to the windows that contain its due time. Measurements of disjoint sets of
//! banks merge exactly, whether they come from different threads or different machines.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::window::{EventRecord, Window};
use crate::histogram::LatencyHistogram;
use crate::load::clock::{NEVER, SECOND};
use crate::load::{BankLog, PostingOutcome};

/// The postings of one client, whatever system answered them.
pub trait PostingLog: Sync {
    fn get_region_index(&self) -> usize;

    fn iter_outcomes(&self) -> impl Iterator<Item = PostingOutcome>;
}

impl PostingLog for BankLog {
    fn get_region_index(&self) -> usize {
        self.region_index
    }

    fn iter_outcomes(&self) -> impl Iterator<Item = PostingOutcome> {
        BankLog::iter_outcomes(self)
    }
}

/// The windows over which latencies are collected.
pub struct LatencyWindows {
    pub region_count: usize,
    pub phases: Window,
    pub events: Vec<EventWindows>,
}

pub struct EventWindows {
    onset: Window,
    settled: Window,
    recovery: Window,
    unhealthy: Window,
}

impl EventWindows {
    pub fn new(event: &EventRecord, recovery: Window) -> EventWindows {
        let (onset, unhealthy) = (event.get_onset_window(), event.get_unhealthy_window());
        EventWindows { onset, settled: event.get_settled_window(), recovery, unhealthy }
    }
}

/// The latencies of the banks of one region.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RegionLatencies {
    pub healthy_acknowledgements: LatencyHistogram,
    pub healthy_results: LatencyHistogram,
    /// One element per event.
    pub onset_acknowledgements: Vec<LatencyHistogram>,
    pub settled_acknowledgements: Vec<LatencyHistogram>,
    pub recovery_acknowledgements: Vec<LatencyHistogram>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BankLatencies {
    pub submitted_count: u64,
    pub acknowledged_count: u64,
    pub acknowledged_in_phases_count: u64,
    /// Acknowledged postings whose result never arrived.
    pub missing_result_count: u64,
    pub regions: Vec<RegionLatencies>,
    /// The acknowledgements of all regions, by the second of the phases in which they were due.
    pub seconds: Vec<LatencyHistogram>,
    /// The number of acknowledgements that arrived in each second of the phases.
    pub acknowledged_counts: Vec<u64>,
}

impl BankLatencies {
    pub fn new(windows: &LatencyWindows) -> BankLatencies {
        let per_event = vec![LatencyHistogram::default(); windows.events.len()];
        let region = RegionLatencies {
            onset_acknowledgements: per_event.clone(),
            settled_acknowledgements: per_event.clone(),
            recovery_acknowledgements: per_event,
            ..RegionLatencies::default()
        };
        let second_count = (windows.phases.end - windows.phases.start).div_ceil(SECOND);
        BankLatencies {
            submitted_count: 0,
            acknowledged_count: 0,
            acknowledged_in_phases_count: 0,
            missing_result_count: 0,
            regions: vec![region; windows.region_count],
            seconds: vec![LatencyHistogram::default(); second_count as usize],
            acknowledged_counts: vec![0; second_count as usize],
        }
    }

    pub fn measure_banks(banks: &[impl PostingLog], windows: &LatencyWindows) -> BankLatencies {
        // `par_bridge` keeps one accumulator per thread, however many banks there are.
        (banks.iter().par_bridge())
            .fold(
                || BankLatencies::new(windows),
                |mut latencies, bank| {
                    for outcome in bank.iter_outcomes() {
                        latencies.record_posting(bank.get_region_index(), outcome, windows);
                    }
                    latencies
                },
            )
            .reduce(|| BankLatencies::new(windows), BankLatencies::merge)
    }

    fn record_posting(
        &mut self,
        region_index: usize,
        outcome: PostingOutcome,
        windows: &LatencyWindows,
    ) {
        let PostingOutcome { due_at, acknowledged_at, result_at, .. } = outcome;
        self.submitted_count += 1;
        self.acknowledged_count += u64::from(acknowledged_at != NEVER);
        if acknowledged_at < windows.phases.end {
            self.acknowledged_in_phases_count += 1;
            self.acknowledged_counts
                [((acknowledged_at - windows.phases.start) / SECOND) as usize] += 1;
        }
        self.missing_result_count += u64::from(acknowledged_at != NEVER && result_at == NEVER);
        let second =
            (((due_at - windows.phases.start) / SECOND) as usize).min(self.seconds.len() - 1);
        self.seconds[second].record_interval(due_at, acknowledged_at);

        let region = &mut self.regions[region_index];
        for (index, event) in windows.events.iter().enumerate() {
            if event.onset.contains(&due_at) {
                region.onset_acknowledgements[index].record_interval(due_at, acknowledged_at);
            }
            if event.settled.contains(&due_at) {
                region.settled_acknowledgements[index].record_interval(due_at, acknowledged_at);
            }
            if event.recovery.contains(&due_at) {
                region.recovery_acknowledgements[index].record_interval(due_at, acknowledged_at);
            }
        }
        if !windows.events.iter().any(|event| event.unhealthy.contains(&due_at)) {
            region.healthy_acknowledgements.record_interval(due_at, acknowledged_at);
            region.healthy_results.record_interval(due_at, result_at);
        }
    }

    /// Adds the measurements of other banks over the same windows.
    pub fn merge(mut self, other: BankLatencies) -> BankLatencies {
        self.submitted_count += other.submitted_count;
        self.acknowledged_count += other.acknowledged_count;
        self.acknowledged_in_phases_count += other.acknowledged_in_phases_count;
        self.missing_result_count += other.missing_result_count;
        merge_histograms(&mut self.seconds, &other.seconds);
        for (count, other) in self.acknowledged_counts.iter_mut().zip(&other.acknowledged_counts) {
            *count += other;
        }
        for (region, other) in self.regions.iter_mut().zip(&other.regions) {
            region.healthy_acknowledgements.merge(&other.healthy_acknowledgements);
            region.healthy_results.merge(&other.healthy_results);
            merge_histograms(&mut region.onset_acknowledgements, &other.onset_acknowledgements);
            merge_histograms(&mut region.settled_acknowledgements, &other.settled_acknowledgements);
            merge_histograms(
                &mut region.recovery_acknowledgements,
                &other.recovery_acknowledgements,
            );
        }
        self
    }
}

fn merge_histograms(histograms: &mut [LatencyHistogram], others: &[LatencyHistogram]) {
    histograms.iter_mut().zip(others).for_each(|(histogram, other)| histogram.merge(other));
}
