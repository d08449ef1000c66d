//! Turns the bounds of `lanecast statement` into one range of positions.

use std::ops::Range;
use std::time::Duration;

use lanecast_client::Reader;
use lanecast_iso20022::StatementPeriod;
use lanecast_ledger::StatementQuery;
use lanecast_protocol::{CommitTime, Epoch, Position};

use super::iso_files::read_clock;

/// How far a commit time can be ahead of the other lane nodes' clocks.
const CLOCK_ERROR_MS_MAX: u64 = 2000;

#[derive(Clone)]
pub struct StatementRange {
    pub positions: Range<Position>,
    pub epoch: Epoch,
    pub is_interim: bool,
}

/// Returns the positions that the bounds of `query` select. Without `to` and `until`, they end at `head`.
pub async fn fetch_range(
    reader: &mut Reader,
    head: Position,
    query: StatementQuery,
) -> anyhow::Result<StatementRange> {
    let page = reader.fetch_statement_page(head, &StatementQuery { limit: 1, ..query }).await?;
    let end = match (query.to, query.until) {
        (None, None) => page.statement_end.min(head.max(query.from.unwrap_or_default())),
        _ => page.statement_end,
    };
    Ok(StatementRange {
        positions: page.start.min(end)..end,
        epoch: page.epoch,
        is_interim: page.is_interim,
    })
}

/// Returns a range, and the commit times that it covers. The local clock may be wrong, so a period that reaches the
/// present ends at a time of the order.
pub async fn fetch_timed_range(
    reader: &mut Reader,
    head: Position,
    query: StatementQuery,
) -> anyhow::Result<(StatementRange, StatementPeriod)> {
    let (since, now) = (query.since, read_clock()?);
    if let Some(until) = query.until {
        let range = fetch_range(reader, head, query).await?;
        if !range.is_interim || until <= now {
            let is_interim = range.is_interim;
            return Ok((range, StatementPeriod { since, until, is_interim }));
        }
    }
    let posted_until = find_posted_until(reader, head, query, now).await?;
    // Transactions that are submitted later get later times.
    let wait_ms = posted_until.to_unix_ms().saturating_sub(read_clock()?.to_unix_ms());
    tokio::time::sleep(Duration::from_millis(wait_ms.min(CLOCK_ERROR_MS_MAX))).await;
    let (head, until) = (
        reader.fetch_head_position().await?,
        query.until.unwrap_or(posted_until).min(posted_until),
    );
    let range = fetch_range(reader, head, StatementQuery { until: Some(until), ..query }).await?;
    let is_interim = query.until.is_some() || since > Some(now);
    Ok((StatementRange { is_interim, ..range }, StatementPeriod { since, until, is_interim }))
}

/// Returns the earliest time after `query.since` that is after all posted transactions. The search starts at `now`.
async fn find_posted_until(
    reader: &mut Reader,
    head: Position,
    query: StatementQuery,
    now: CommitTime,
) -> anyhow::Result<CommitTime> {
    let (end, _) = reader.fetch_posted_end(head, query.account, None).await?;
    let (mut low, mut high) =
        (query.since.map_or(0, CommitTime::to_unix_ms), (1 << CommitTime::BIT_COUNT) - 1);
    let (mut probe, mut step) = (now.to_unix_ms(), 1);
    // The result is above `low`, and at most `high`.
    while low + 1 < high {
        if probe <= low || probe >= high {
            probe = low.midpoint(high);
        }
        let time = CommitTime::from_unix_ms(probe);
        match reader.fetch_posted_end(end, query.account, time).await?.0 >= end {
            true => (high, probe) = (probe, probe.saturating_sub(step)),
            false => (low, probe) = (probe, probe.saturating_add(step)),
        }
        step = step.saturating_mul(4);
    }
    // The positions of a cluster without commit times are before every time.
    Ok(CommitTime::from_unix_ms(high).filter(|_| high > 1).unwrap_or(now))
}
