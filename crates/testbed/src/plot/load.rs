//! Latency against load: one point per report, and one line per label.

use std::ops::Range;

use anyhow::{Context, Result};
use plotters::prelude::*;

use super::PlotReport;
use super::style::{
    FONT, GRID_COLOR, LogAxis, RIGHT_MARGIN, SERIES_COLORS, X_LABEL_HEIGHT, Y_LABEL_WIDTH,
    format_rate, render_page,
};

const BODY_HEIGHT: u32 = 440;
const RATE_LIMITS: Range<f64> = 1.0..1e10;

/// Plots the worst region's p99 against the acknowledged rate. The reports of one label are
/// connected in the given order.
pub fn render_latency_against_load(title: &str, reports: &[PlotReport]) -> Result<String> {
    let (mut labels, mut points) = (Vec::new(), Vec::new());
    for report in reports {
        let label = &report.label;
        let p99_ms = (report.ack_p99_ms)
            .with_context(|| format!("a report of {label:?} has no ack_latency_ms"))?;
        points.push((report.acknowledged_per_s, p99_ms));
        if !labels.contains(label) {
            labels.push(label.clone());
        }
    }
    let x_axis = LogAxis::new(points.iter().map(|point| point.0), RATE_LIMITS);
    let y_axis = LogAxis::cover_latencies(points.iter().map(|point| point.1));
    let mut x_description = "Acknowledged transactions per second".to_owned();
    if reports.iter().any(|report| !report.schedule_kept) {
        x_description += " (hollow: late generator, not a measurement)";
    }
    render_page(title, &labels, BODY_HEIGHT, |area| {
        let mut chart = (ChartBuilder::on(area).margin_top(12).margin_right(RIGHT_MARGIN))
            .x_label_area_size(X_LABEL_HEIGHT)
            .y_label_area_size(Y_LABEL_WIDTH)
            .build_cartesian_2d(x_axis, y_axis)?;
        (chart.configure_mesh().label_style(FONT).bold_line_style(GRID_COLOR))
            .x_label_formatter(&format_rate)
            .y_label_formatter(&f64::to_string)
            .x_desc(x_description)
            .y_desc("Worst-region p99, ms")
            .draw()?;
        for (label, color) in labels.iter().zip(SERIES_COLORS) {
            let series = (reports.iter().zip(&points)).filter(|(report, _)| report.label == *label);
            let style = color.stroke_width(2);
            chart.draw_series(LineSeries::new(series.clone().map(|(_, &point)| point), style))?;
            chart.draw_series(series.map(|(report, &point)| {
                Circle::new(point, 4, ShapeStyle { filled: report.schedule_kept, ..style })
            }))?;
        }
        Ok(())
    })
}
