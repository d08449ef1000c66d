//! The short form of a report, for a terminal.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;

use super::trend::TrendTable;
use super::{AnswerGap, CpuCores, EventReport, GENERATOR_LAG_MS_MAX, Percentiles, Report};
use crate::histogram::INFINITELY_LATE;

pub(super) fn format_figure(figure: Option<f64>) -> String {
    match figure {
        None => "-".to_owned(),
        Some(INFINITELY_LATE) => "inf".to_owned(),
        Some(value) => format!("{value:.1}"),
    }
}

impl Display for EventReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let EventReport { action, node, at_s, duration_ms, delivery_gap_ms, .. } = self;
        let (p99, max) = (format_figure(self.ack_p99_ms), format_figure(self.ack_max_ms));
        writeln!(formatter, "{action} of {node} at {at_s:.1} s for {duration_ms:.0} ms")?;
        write!(formatter, "{:12}ack p99 {p99} ms, max {max} ms; ", "")?;
        write!(formatter, "delivery gap {delivery_gap_ms:.0} ms")?;
        if self.catch_up_s.is_some() {
            write!(formatter, "; catch-up {} s", format_figure(self.catch_up_s))?;
        }
        if let Some(count) = self.leader_change_count {
            write!(formatter, "; {count} leader changes")?;
        }
        if self.settled_ack_p99_ms.is_some() {
            let [ack, lag] =
                [self.settled_ack_p99_ms, self.settled_replica_lag_p99_ms].map(format_figure);
            write!(formatter, "\n{:12}settled: ack p99 {ack} ms, replica lag p99 {lag} ms", "")?;
        }
        if self.subscriber_catch_up_s.is_some() {
            let duration_s = format_figure(self.subscriber_catch_up_s);
            write!(formatter, "; subscribers current after {duration_s} s")?;
        }
        if !self.unaffected_ack_p99_ms.is_empty() {
            let figures = self.unaffected_ack_p99_ms.iter();
            let figures: Vec<_> =
                figures.map(|(region, &p99)| format!("{region} {}", format_figure(p99))).collect();
            write!(
                formatter,
                "\n{:12}ack p99 of unaffected lanes, ms: {}",
                "",
                figures.join(", ")
            )?;
        }
        Ok(())
    }
}

impl Report {
    fn write_latencies(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let (acknowledgements, results) = match &self.diagnostic_latencies {
            Some(latencies) => (&latencies.ack_latency_ms, &latencies.result_latency_ms),
            None => (&self.ack_latency_ms, &self.result_latency_ms),
        };
        let width = self.ack_latency_ms.keys().map(String::len).fold(7, usize::max);
        let mut write_row = |label: &str, region: &str, cells: [String; 5]| {
            let cells: String = cells.map(|cell| format!("{cell:>12}")).concat();
            writeln!(formatter, "{label:12}{region:width$}{cells}")
        };
        let header = ["ack p50", "ack p99", "ack p99.9", "ack max", "result p99"];
        let label = if self.schedule_kept { "Latency, ms" } else { "Diagnostic" };
        // Only a local run measures the CPU, and only it knows the faults.
        let period = if self.cpu_cores.is_some() { "healthy" } else { "all" };
        write_row(label, period, header.map(String::from))?;
        for (region, &Percentiles { p50, p99, p999, max }) in acknowledgements {
            let result_p99 = results.get(region).and_then(|result| result.p99);
            write_row("", region, [p50, p99, p999, max, result_p99].map(format_figure))?;
        }
        if !self.schedule_kept {
            let part_lags_ms = self.parts.iter().flat_map(|part| part.generator_lag_p99_ms);
            let lag_ms =
                format_figure(part_lags_ms.chain(self.generator_lag_ms.p99).reduce(f64::max));
            writeln!(
                formatter,
                "{:12}Not valid as measurements: the load generator's own p99 lag was {lag_ms} ms \
                 (limit {GENERATOR_LAG_MS_MAX} ms).",
                ""
            )?;
        }
        Ok(())
    }

    /// Writes one line for each kind of replica that a merged report has.
    fn write_replica_lags(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for (is_apply_only, kind) in [(true, "apply-only"), (false, "full")] {
            let replicas =
                self.replicas.iter().filter(|replica| replica.is_apply_only == is_apply_only);
            let mut lags =
                Vec::from_iter(replicas.map(|replica| (replica.lag.lag_ms, &replica.name)));
            lags.sort_by(|first, second| {
                first.0.p99.partial_cmp(&second.0.p99).expect("no lag is NaN")
            });
            let Some(&(slowest, name)) = lags.last() else { continue };
            let median = lags[lags.len() / 2].0;
            let current_count =
                lags.iter().filter(|(lag, _)| lag.max.is_some_and(|max| max <= 1000.0)).count();
            let [median, slowest] = [median, slowest].map(|lag| {
                let [p50, p99, max] = [lag.p50, lag.p99, lag.max].map(format_figure);
                format!("p50 {p50}, p99 {p99}, max {max}")
            });
            writeln!(
                formatter,
                "Lag, ms     {current_count} of {} {kind} replicas within 1 s; median replica {median}; {name} {slowest}",
                lags.len()
            )?;
        }
        Ok(())
    }

    fn write_cluster_figures(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "Delivery    ")?;
        let slowest_rate =
            self.replicas.iter().map(|replica| replica.applied_per_s).reduce(f64::min);
        if let Some((gap_ms, rate)) = self.delivery_gap_ms.zip(slowest_rate) {
            let rate = HumanCount(rate.round() as u64);
            write!(formatter, "longest gap {gap_ms:.0} ms; slowest replica {rate} per second; ")?;
        } else if let Some(gap_ms) = self.delivery_gap_ms {
            let lag_ms = format_figure(self.replica_lag_ms.p99);
            write!(formatter, "longest gap {gap_ms:.0} ms; replica lag p99 {lag_ms} ms; ")?;
        } else {
            for (name, gaps) in [("ack", &self.ack_gap), ("result", &self.result_gap)] {
                let AnswerGap { duration_ms, at_s } =
                    gaps.values().copied().fold(AnswerGap::default(), AnswerGap::select_longer);
                write!(formatter, "longest {name} gap {duration_ms:.0} ms at {at_s:.1} s; ")?;
            }
        }
        if let Some(count) = self.false_suspicion_count {
            write!(formatter, "{count} false suspicions; ")?;
        }
        writeln!(formatter, "{} leader changes", self.leader_change_count)?;
        let Some(CpuCores { total, lane_nodes, replicas, clients, link_emulator }) = self.cpu_cores
        else {
            return Ok(());
        };
        writeln!(
            formatter,
            "CPU         {total:.1} cores: lane nodes {lane_nodes:.1}, replicas {replicas:.1}, \
             clients {clients:.1}, link emulator {link_emulator:.1}"
        )
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Postings    {} submitted, {} unanswered; {} acknowledged per second",
            HumanCount(self.submitted_count),
            HumanCount(self.unanswered_count),
            HumanCount(self.acknowledged_per_s.round() as u64),
        )?;
        if self.missing_result_count > 0 {
            let count = HumanCount(self.missing_result_count);
            writeln!(formatter, "{:12}{count} acknowledged postings have no ledger result", "")?;
        }
        self.flood.iter().try_for_each(|flood| writeln!(formatter, "Flood       {flood}"))?;
        self.write_latencies(formatter)?;
        self.path.fmt(formatter)?;
        self.events.iter().try_for_each(|event| writeln!(formatter, "Event       {event}"))?;
        let diagnostic_lag = self.diagnostic_latencies.as_ref().map(|late| late.subscriber_lag_ms);
        if let Some(lag) = diagnostic_lag.unwrap_or(self.subscriber_lag_ms) {
            let [p50, p99, max] = [lag.p50, lag.p99, lag.max].map(format_figure);
            writeln!(formatter, "Subscribers lag p50 {p50} ms, p99 {p99} ms, max {max} ms")?;
        }
        if let Some(delay) = self.subscriber_delay_ms.as_ref().map(|delay| delay.percentiles) {
            let [p50, p99, max] = [delay.p50, delay.p99, delay.max].map(format_figure);
            writeln!(
                formatter,
                "{:12}after the ack: p50 {p50} ms, p99 {p99} ms, max {max} ms",
                ""
            )?;
        }
        self.write_replica_lags(formatter)?;
        self.write_cluster_figures(formatter)?;
        let trend = self.diagnostic_latencies.as_ref().map_or(&self.trend, |late| &late.trend);
        TrendTable(trend).fmt(formatter)?;
        if self.violations.is_empty() {
            let count = HumanCount(self.applied_count);
            writeln!(
                formatter,
                "Check       no violation in {count} transactions on every replica"
            )?;
        }
        self.violations
            .iter()
            .try_for_each(|violation| writeln!(formatter, "VIOLATION   {violation}"))
    }
}
