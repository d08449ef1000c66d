use roxmltree::Document;
use serde_json::{Value, json};

use super::*;
use crate::histogram::INFINITELY_LATE;

/// The first and the second color of the palette.
const COLORS: [&str; 2] = ["#0072B2", "#56B4E9"];

/// A run of 3 s whose p99 is 60 ms, and `peak_ms` in the bin at which a pause starts.
fn build_json(pause_at_s: f64, peak_ms: f64) -> Value {
    let mut p99_ms = vec![60.0; 30];
    p99_ms[(pause_at_s * 10.0) as usize] = peak_ms;
    json!({
        "schedule_kept": true,
        "acknowledged_per_s": 1000.0,
        "ack_latency_ms": { "east": { "p99": 60.0 }, "west": { "p99": peak_ms } },
        "events": [{ "action": "pause", "node": "a", "at_s": pause_at_s, "duration_ms": 300.0 }],
        "timeline": {
            "bin_ms": 100.0,
            "ack_p50_ms": vec![55.0; 30],
            "ack_p99_ms": p99_ms,
            "acknowledged_counts": vec![100; 30],
        },
    })
}

fn parse_report(label: &str, json: &Value) -> PlotReport {
    PlotReport::from_json(label, &json.to_string()).unwrap()
}

fn list_texts(svg: &str) -> Vec<String> {
    let document = Document::parse(svg).unwrap();
    let texts = document.descendants().filter(|node| node.has_tag_name("text"));
    texts.map(|node| node.text().unwrap().trim().to_owned()).collect()
}

/// Returns the pixels of the first line that has `color`.
fn list_line_pixels(svg: &str, color: &str) -> Vec<(i32, i32)> {
    let document = Document::parse(svg).unwrap();
    let line = (document.descendants())
        .find(|node| node.has_tag_name("polyline") && node.attribute("stroke") == Some(color));
    let pairs = line.unwrap().attribute("points").unwrap().split_whitespace();
    let pairs = pairs.map(|pair| pair.split_once(',').unwrap());
    pairs.map(|(x, y)| (x.parse().unwrap(), y.parse().unwrap())).collect()
}

#[test]
fn titles_labels_and_node_names_stay_text() {
    let (text, expected) = ("</text><script>&amp;\"\u{1b}", "</text><script>&amp;\"\u{fffd}");
    let mut json = build_json(1.0, 300.0);
    json["events"][0]["node"] = text.into();
    for svg in [
        render_timeline(text, parse_report(text, &json)),
        render_event_comparison(text, &[parse_report(text, &json)], -1.0..1.0),
        render_latency_against_load(text, &[parse_report(text, &json)]),
    ] {
        let texts = list_texts(&svg.unwrap());
        assert_eq!(texts.iter().filter(|text| text.ends_with(expected)).count(), 2, "{texts:?}");
    }
}

#[test]
fn comparison_aligns_the_events_and_draws_an_unanswered_posting_highest() {
    let reports = [(1.0, 300.0), (2.0, INFINITELY_LATE)]
        .map(|(at_s, peak_ms)| parse_report("run", &build_json(at_s, peak_ms)));
    let svg = render_event_comparison("", &reports, -0.5..0.5).unwrap();
    let lines = COLORS.map(|color| list_line_pixels(&svg, color));
    assert_eq!(lines.each_ref().map(Vec::len), [10, 10]);
    let [finite, infinite] =
        lines.map(|pixels| pixels.into_iter().min_by_key(|pixel| pixel.1).unwrap());
    assert_eq!(finite.0, infinite.0);
    assert!((0..finite.1).contains(&infinite.1), "finite={finite:?}, infinite={infinite:?}");
}

#[test]
fn load_plot_connects_the_reports_of_one_label() {
    let reports = [("a", 1e3, 100.0), ("b", 1e3, 70.0), ("a", 1e4, 100.0), ("a", 1e5, 900.0)];
    let reports = reports.map(|(label, rate, p99_ms)| {
        let mut json = build_json(1.0, p99_ms);
        json["acknowledged_per_s"] = rate.into();
        parse_report(label, &json)
    });
    let svg = render_latency_against_load("", &reports).unwrap();
    let [first, second, third] = list_line_pixels(&svg, COLORS[0])[..] else { panic!("{svg}") };
    assert!(((second.0 - first.0) - (third.0 - second.0)).abs() <= 1, "{svg}");
    assert!(first.1 == second.1 && third.1 < second.1, "{svg}");
}

#[test]
fn latencies_of_a_late_generator_are_marked() {
    let mut json = build_json(1.0, 300.0);
    json["diagnostic_latencies"] = json.clone();
    json["schedule_kept"] = false.into();
    (json["ack_latency_ms"], json["timeline"]) = (json!({}), Value::Null);
    let timeline = render_timeline("", parse_report("run", &json)).unwrap();
    assert!(timeline.contains("p99 (late generator)"));
    let load = render_latency_against_load("", &[parse_report("run", &json)]).unwrap();
    assert!(load.contains("late generator"));
}

#[test]
fn unusable_input_is_refused_with_its_cause() {
    let render_without = |field: &str, value: Value, window_s| {
        let mut json = build_json(1.0, 300.0);
        json[field] = value;
        render_event_comparison("", &[parse_report("run", &json)], window_s)
    };
    let nine_reports: Vec<_> = (0..9).map(|_| parse_report("", &build_json(1.0, 1.0))).collect();
    for (result, expected) in [
        (render_without("timeline", Value::Null, 0.0..1.0), "\"run\" has no timeline"),
        (render_without("events", json!([]), 0.0..1.0), "\"run\" has no event"),
        (render_without("events", json!([]), 0.0..f64::NAN), "the window 0.0..NaN"),
        (render_event_comparison("", &nine_reports, 0.0..1.0), "1 to 8 series, not 9"),
    ] {
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
