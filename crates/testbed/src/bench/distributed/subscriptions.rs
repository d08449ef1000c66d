//! The subscriptions of a part's banks.

use std::time::Duration;

use anyhow::Result;
use lanecast_protocol::{ClientId, IdStatus, Position};

use super::{PartOptions, PartRun};
use crate::bench::find_end;
use crate::load::{AccountLayout, BankLog, OperatorLog, POLL_INTERVAL, Subscribers};
use crate::report::SubscriberSums;

impl PartRun<'_> {
    pub(super) async fn connect_subscribers(
        &self,
        bank_indexes: &[usize],
        openings: &OperatorLog,
    ) -> Result<Subscribers> {
        let PartOptions { workload, config, directory, .. } = self.options;
        let client_ids = (bank_indexes.iter().map(|&index| ClientId(index as u32 + 1)))
            .filter(|client_id| client_id.0 <= workload.traffic.subscriber_count);
        Subscribers::connect_banks(client_ids, find_end(&[openings]), config, directory, self.clock)
            .await
    }

    /// Waits until the subscribers have passed the markers of all parts. Returns the part's sums
    /// and violations.
    pub(super) async fn check_subscribers(
        &self,
        subscribers: Subscribers,
        banks: &[BankLog],
    ) -> Result<(SubscriberSums, Vec<String>)> {
        let (traffic, timeout) = (&self.options.workload.traffic, self.options.timeout);
        if traffic.subscriber_count == 0 {
            return Ok(Default::default());
        }
        self.progress.begin_stage("Waiting for the subscribers".to_owned());
        let drain_us = self.get_drain_deadline().saturating_sub(self.clock.read_time());
        let marker_timeout = Duration::from_micros(drain_us.into()) + timeout;
        let Ok(end) = tokio::time::timeout(marker_timeout, self.wait_for_markers()).await else {
            let violation = "coverage: the end marker of a part is missing".to_owned();
            return Ok((SubscriberSums::default(), vec![violation]));
        };
        let logs = subscribers.finish_logs(end?, timeout).await?;
        let failures = logs.iter().filter_map(|log| {
            let failure = log.failure.as_ref()?;
            Some(format!("subscription: client_id={} failed: {failure}", log.client_id))
        });
        let (layout, count) = (AccountLayout::new(traffic), traffic.subscriber_count as usize);
        Ok((SubscriberSums::sum_part(&logs, banks, layout, count), failures.take(1).collect()))
    }

    /// Returns the position after the last marker.
    async fn wait_for_markers(&self) -> Result<Position> {
        let parts = self.options.part.iter_all_parts();
        let ids =
            Vec::from_iter(parts.map(|part| OperatorLog::format_id(&part.get_marker_prefix(), 0)));
        let mut reader = self.open_reader(0)?;
        loop {
            let statuses = reader.look_up_ids(None, &ids).await?;
            let end = statuses.into_iter().try_fold(Position(0), |end, status| match status {
                IdStatus::Final { position, .. } => Some(end.max(Position(position.0 + 1))),
                _ => None,
            });
            match end {
                Some(end) => return Ok(end),
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }
}
