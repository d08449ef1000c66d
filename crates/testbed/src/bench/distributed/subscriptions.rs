//! The subscriptions of a part's banks.

use anyhow::Result;
use lanecast_protocol::{ClientId, IdStatus, Position};

use super::{PartOptions, PartRun};
use crate::bench::find_end;
use crate::load::{AccountLayout, BankLog, OperatorLog, POLL_INTERVAL, SubscriberLog, Subscribers};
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
        let from = find_end(&[openings]);
        let subscribers =
            Subscribers::connect_banks(client_ids, from, config, directory, self.clock).await?;
        subscribers.schedule_outage(&workload.traffic, self.phases.start);
        Ok(subscribers)
    }

    /// Waits until the subscribers have passed the markers of all parts. Returns their logs and the
    /// violations.
    pub(super) async fn finish_subscriptions(
        &self,
        subscribers: Subscribers,
    ) -> Result<(Vec<SubscriberLog>, Vec<String>)> {
        if self.options.workload.traffic.subscriber_count == 0 {
            return Ok(Default::default());
        }
        self.progress.begin_stage("Waiting for the subscribers".to_owned());
        let markers = tokio::time::timeout(self.compute_final_timeout(), self.wait_for_markers());
        let end = match self.stop_request.run_step(markers).await {
            Some(Ok(Ok(end))) => Ok(end),
            Some(Ok(Err(error))) => {
                Err(format!("coverage: cannot look up the end markers: {error}"))
            }
            Some(Err(_)) | None => Err("coverage: the end marker of a part is missing".to_owned()),
        };
        if let Ok(end) = end {
            let wait = subscribers.wait_for_position(end, self.options.timeout);
            self.stop_request.run_step(wait).await;
        }
        let logs = subscribers.finish_logs().await?;
        let violation = end.map_or_else(Some, |end| describe_incomplete_logs(&logs, end));
        Ok((logs, Vec::from_iter(violation)))
    }

    pub(super) fn sum_subscriptions(
        &self,
        logs: &[SubscriberLog],
        banks: &[BankLog],
    ) -> SubscriberSums {
        let traffic = &self.options.workload.traffic;
        let (layout, count) = (AccountLayout::new(traffic), traffic.subscriber_count as usize);
        SubscriberSums::sum_part(logs, banks, layout, count, self.phases.start)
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

fn describe_incomplete_logs(logs: &[SubscriberLog], end: Position) -> Option<String> {
    let mut incomplete = logs.iter().filter(|log| log.failure.is_some() || log.positions.end < end);
    let SubscriberLog { client_id, positions, failure, .. } = incomplete.next()?;
    let outcome = match failure {
        Some(failure) => format!("failed: {failure}"),
        None => format!("stopped at position={}, before the end at {end}", positions.end),
    };
    let count = 1 + incomplete.count();
    Some(format!("subscription: client_id={client_id} {outcome} (count={count})"))
}
