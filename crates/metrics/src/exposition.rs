//! The values of one scrape, grouped into metric families for `prometheus-client`.

use std::collections::BTreeMap;
use std::fmt;

use lanecast_protocol::{BUCKET_BOUNDS_US, DurationHistogram, STAGE_BOUNDS_US, StageHistogram};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

type Labels = Vec<(&'static str, String)>;

#[derive(Debug)]
pub enum Value {
    Counter(u64),
    /// Exported in seconds.
    MicrosecondCounter(u64),
    Gauge(f64),
    /// `bucket_counts` has one element more than `bounds_us`.
    Histogram {
        bounds_us: &'static [u64],
        bucket_counts: Vec<u64>,
        sum_us: u64,
    },
}

impl From<&DurationHistogram> for Value {
    fn from(&DurationHistogram { bucket_counts, sum_us }: &DurationHistogram) -> Value {
        Value::Histogram {
            bounds_us: &BUCKET_BOUNDS_US,
            bucket_counts: bucket_counts.into(),
            sum_us,
        }
    }
}

impl From<&StageHistogram> for Value {
    fn from(&StageHistogram { bucket_counts, sum_us }: &StageHistogram) -> Value {
        Value::Histogram {
            bounds_us: &STAGE_BOUNDS_US,
            bucket_counts: bucket_counts.into(),
            sum_us,
        }
    }
}

#[derive(Debug)]
struct Family {
    help: &'static str,
    series: Vec<(Labels, Value)>,
}

#[derive(Debug, Default)]
pub struct MetricSet {
    families: BTreeMap<&'static str, Family>,
    labels: Labels,
}

impl MetricSet {
    /// Gives every series that `add_series` adds the label `name`.
    pub fn add_labeled(
        &mut self,
        name: &'static str,
        value: impl ToString,
        add_series: impl FnOnce(&mut MetricSet),
    ) {
        self.labels.push((name, value.to_string()));
        add_series(self);
        self.labels.pop();
    }

    /// `name` gets the prefix `lanecast_` and, for a counter, the suffix `_total`.
    pub fn add_value(&mut self, name: &'static str, help: &'static str, value: Value) {
        let family = self.families.entry(name).or_insert(Family { help, series: Vec::new() });
        family.series.push((self.labels.clone(), value));
    }

    pub fn add_counter(&mut self, name: &'static str, help: &'static str, count: u64) {
        self.add_value(name, help, Value::Counter(count));
    }

    pub fn add_gauge(&mut self, name: &'static str, help: &'static str, value: impl Into<u64>) {
        self.add_value(name, help, Value::Gauge(value.into() as f64));
    }

    pub fn add_duration(
        &mut self,
        name: &'static str,
        help: &'static str,
        duration: std::time::Duration,
    ) {
        self.add_value(name, help, Value::Gauge(duration.as_secs_f64()));
    }

    /// Returns the OpenMetrics text format.
    pub fn encode_text(self) -> String {
        let (mut registry, mut output) = (Registry::with_prefix("lanecast"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut output, &registry).expect("writing to a string does not fail");
        output
    }
}

impl Collector for MetricSet {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, Family { help, series }) in &self.families {
            let metric_type = match series[0].1 {
                Value::Counter(_) | Value::MicrosecondCounter(_) => MetricType::Counter,
                Value::Gauge(_) => MetricType::Gauge,
                Value::Histogram { .. } => MetricType::Histogram,
            };
            let mut encoder = encoder.encode_descriptor(name, help, None, metric_type)?;
            for (labels, value) in series {
                match labels.is_empty() {
                    true => encode_value(&mut encoder, value)?,
                    false => encode_value(&mut encoder.encode_family(labels)?, value)?,
                }
            }
        }
        Ok(())
    }
}

fn encode_value(encoder: &mut MetricEncoder<'_>, value: &Value) -> fmt::Result {
    let convert_to_seconds = |duration_us: u64| duration_us as f64 / 1e6;
    match value {
        Value::Counter(count) => encoder.encode_counter::<NoLabelSet, _, u64>(count, None),
        Value::MicrosecondCounter(duration_us) => {
            encoder.encode_counter::<NoLabelSet, _, u64>(&convert_to_seconds(*duration_us), None)
        }
        Value::Gauge(value) => encoder.encode_gauge(value),
        Value::Histogram { bounds_us, bucket_counts, sum_us } => {
            let bounds = bounds_us.iter().copied().map(convert_to_seconds);
            let buckets: Vec<_> =
                bounds.chain([f64::INFINITY]).zip(bucket_counts.iter().copied()).collect();
            let (sum, count) = (convert_to_seconds(*sum_us), bucket_counts.iter().sum());
            encoder.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        }
    }
}
