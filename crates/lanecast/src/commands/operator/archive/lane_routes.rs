//! Checks that the cluster file sends each archived ID to the lane that has ordered it. A restore stores an ID only in
//! that lane, so another one would order its retry again.
//!
//! The archived batches show a changed `home_region`. The archive also records the home regions, since a prune may
//! leave no batch. Without either, the operator must state them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Result, ensure};
use lanecast_archive::{Archive, ArchivedBatch, FixedSetting, Segment};
use lanecast_protocol::{
    ClientId, ClientIdentity, ClusterConfig, LaneRouter, Position, TIMER_PAYLOAD_TAG, Transaction,
};
use lanecast_setup::Registry;

const SAMPLE_BLOCK_COUNT: u64 = 32;
/// If the sample lacks the banks of some region, up to this many consecutive blocks are read.
const SCANNED_BLOCK_COUNT_MAX: usize = 1024;
/// A change moves many IDs of each bank that it affects, so the start of each batch suffices.
const SAMPLE_TRANSACTION_COUNT: usize = 16;
const SETTING: FixedSetting = FixedSetting::HomeRegions;
const ADVICE: &str = "retries would be ordered again, so keep lanes[].home_region and the order of the lanes as \
    in the cluster's own file";

pub struct RouteCheck<'a> {
    config: &'a ClusterConfig,
    /// For each home region that a client can have, given its certificate and its transactions so far.
    routers: HashMap<ClientId, Vec<LaneRouter>>,
    /// That of the last restore from the archive, with which an earlier release may have changed the home regions.
    first_position: Position,
    has_registry: bool,
    is_recorded: bool,
    /// Whether the archive has IDs whose batches are pruned, were not read, or are before `first_position`.
    has_unchecked_ids: bool,
    /// The error of the first block that could not be read.
    block_error: Option<String>,
    /// For each bank of the registry: its home region, and the number of its checked transactions.
    checked_counts: HashMap<ClientId, (String, usize)>,
}

impl<'a> RouteCheck<'a> {
    /// A client that `registry` lacks may have any one home region.
    pub fn new(config: &'a ClusterConfig, registry: Option<Registry>) -> RouteCheck<'a> {
        let certificates = registry.iter().flat_map(|registry| &registry.certificates);
        let clients = certificates
            .filter(|certificate| certificate.identity.cluster_id == config.cluster_id)
            .filter_map(|certificate| certificate.get_client());
        let routers = (clients.clone())
            .map(|client| (client.client_id, vec![config.build_lane_router(client)]));
        let banks = clients.filter(|client| !client.client_id.may_read_all());
        let checked_counts =
            banks.map(|bank| (bank.client_id, (bank.home_region.clone(), 0))).collect();
        let restore = config.restores.iter().rfind(|restore| restore.archive_segment.is_some());
        let first_position = restore.map_or(Position(0), |restore| restore.first_position);
        let (routers, has_registry) = (routers.collect(), registry.is_some());
        RouteCheck {
            config,
            routers,
            first_position,
            has_registry,
            is_recorded: false,
            has_unchecked_ids: false,
            block_error: None,
            checked_counts,
        }
    }

    /// Compares the recorded home regions, or without them a sample of the blocks through `head`.
    pub async fn check_archive(&mut self, archive: &Archive, head: &Arc<Segment>) -> Result<()> {
        head.check_lane_count(self.config)?;
        let Some(recorded) = archive.read_setting(head.cluster_id, SETTING).await? else {
            return self.check_sample(archive, head).await;
        };
        let configured = self.format_home_regions();
        ensure!(
            recorded == configured,
            "the lanes of the cluster file have home_regions={configured}, but the archive records \
             {recorded} in {}; {ADVICE}",
            SETTING.get_name()
        );
        self.is_recorded = true;
        Ok(())
    }

    /// Returns whether the checked batches show that each bank has kept its lanes, or no ID is without its batch.
    fn covers_all_ids(&self) -> bool {
        let mut counts = BTreeMap::<&str, usize>::new();
        for (region, count) in self.checked_counts.values() {
            *counts.entry(region).or_default() += count;
        }
        let is_only_region =
            |region| self.config.lanes.iter().all(|lane| lane.home_region == region);
        let is_checked = match counts.is_empty() {
            true => is_only_region(self.config.lanes[0].home_region.as_str()),
            false => counts
                .into_iter()
                .all(|(region, count)| count >= SAMPLE_TRANSACTION_COUNT || is_only_region(region)),
        };
        is_checked || !self.has_unchecked_ids
    }

    /// Fails if a change may have passed [`RouteCheck::check_archive`], unless `stated_regions` are those of the file.
    /// The batches show which lanes share a region, but only the record or the clients' certificates have its name.
    pub fn confirm_home_regions(&mut self, stated_regions: Option<&str>) -> Result<()> {
        if let Some(stated_regions) = stated_regions {
            let configured = self.format_home_regions();
            let stated = Vec::from_iter(stated_regions.split(',').map(str::trim)).join(",");
            ensure!(
                stated == configured,
                "the lanes of the cluster file have home_regions={configured}, but --home-regions is \
                 {stated}; {ADVICE}"
            );
            self.has_unchecked_ids = false;
            return Ok(());
        }
        let lanes = &self.config.lanes;
        let has_one_region = lanes.iter().all(|lane| lane.home_region == lanes[0].home_region);
        ensure!(
            self.is_recorded || self.has_registry || has_one_region,
            "lanes[].home_region cannot be checked: the archive lacks {}, and issued-certificates.pem \
             is not readable beside the cluster file. Put back that file, or concatenate the banks' \
             certificate.pem files into it",
            SETTING.get_name()
        );
        ensure!(
            self.is_recorded || self.covers_all_ids(),
            "{}lanes[].home_region cannot be checked: the archive lacks {}, and has too few batches of \
             some region's banks. With another value, retries would be paid again. Take the \
             home_region of each lane, in order, from a cluster file that the nodes have used, and \
             pass them as --home-regions REGION,REGION,...",
            self.block_error.as_ref().map(|error| format!("{error}; and ")).unwrap_or_default(),
            SETTING.get_name()
        );
        Ok(())
    }

    /// Records nothing that the batches leave unconfirmed. Requires that [`RouteCheck::check_archive`] has passed.
    pub async fn record_home_regions(&self, archive: &Archive) -> Result<()> {
        if !self.is_recorded && self.covers_all_ids() {
            archive
                .record_setting(self.config.cluster_id, SETTING, &self.format_home_regions())
                .await?;
        }
        Ok(())
    }

    /// A batch of version 1 states no lane, and is restored to each possible one.
    pub fn check_batch(&mut self, archived: &ArchivedBatch) -> Result<()> {
        let lane = archived.lane.filter(|_| archived.first_position >= self.first_position);
        let (config, Some(lane)) = (self.config, lane) else { return Ok(()) };
        let transactions = archived.batch.iter().zip(archived.first_position.0..);
        for (transaction, position) in transactions.take(SAMPLE_TRANSACTION_COUNT) {
            // No client's certificate has selected the lane of these.
            if transaction.is_control_record() || is_timer(transaction) {
                continue;
            }
            let client_id = transaction.client_id;
            let routers = self.routers.entry(client_id).or_insert_with(|| {
                let regions = config.regions.iter().cloned().chain([String::new()]);
                let clients = regions.map(|home_region| ClientIdentity { client_id, home_region });
                clients.map(|client| config.build_lane_router(&client)).collect()
            });
            routers.retain(|router| router.select_lane(transaction.id) == lane);
            ensure!(
                !routers.is_empty(),
                "lane={lane} has ordered position={position} of client_id={client_id}, but the \
                 cluster file sends that ID to another lane; {ADVICE}"
            );
            self.checked_counts.entry(client_id).and_modify(|(_, count)| *count += 1);
        }
        Ok(())
    }

    async fn check_sample(&mut self, archive: &Archive, head: &Arc<Segment>) -> Result<()> {
        let start = archive.retry_request(|| archive.read_archive_start()).await?;
        let start = start.map_or(Position(0), |start| start.position).max(self.first_position);
        let stride =
            (head.get_end_position().0.saturating_sub(start.0) / SAMPLE_BLOCK_COUNT).max(1);
        self.check_blocks(archive, head, start, stride).await?;
        if !self.covers_all_ids() && stride > 1 {
            // The scan reads some blocks again.
            self.checked_counts.values_mut().for_each(|(_, count)| *count = 0);
            self.check_blocks(archive, head, start, 1).await?;
        }
        Ok(())
    }

    /// Checks the blocks that have every `stride`th position from `start` on, and sets `has_unchecked_ids`. It skips
    /// damaged and pruned blocks: the reader that needs one reports it.
    async fn check_blocks(
        &mut self,
        archive: &Archive,
        head: &Arc<Segment>,
        start: Position,
        stride: u64,
    ) -> Result<()> {
        let (mut position, end) = (start.0, head.get_end_position().0);
        let mut checked_end = 0;
        for _ in 0..SCANNED_BLOCK_COUNT_MAX {
            if position >= end {
                break;
            }
            let read_block = || async {
                let segment = archive.find_segment(Position(position), head, head.clone()).await?;
                let block =
                    segment.find_block(Position(position)).expect("the segment has the position");
                archive.read_block(&segment, block).await
            };
            let batches = match archive.retry_request(read_block).await {
                Err(error) if error.is_invalid_object() => {
                    self.block_error.get_or_insert(error.to_string());
                    Vec::new()
                }
                result => result?,
            };
            batches.iter().try_for_each(|archived| self.check_batch(archived))?;
            let block_end = batches.last().map_or(0, |archived| archived.get_end_position().0);
            if batches.first().is_some_and(|archived| archived.first_position.0 <= checked_end) {
                checked_end = block_end;
            }
            position = block_end.max(position + stride);
        }
        self.has_unchecked_ids = start > Position(0) || checked_end < end;
        Ok(())
    }

    fn format_home_regions(&self) -> String {
        let regions = self.config.lanes.iter().map(|lane| lane.home_region.as_str());
        Vec::from_iter(regions).join(",")
    }
}

fn is_timer(transaction: Transaction<'_>) -> bool {
    transaction.client_id == ClientId::OPERATOR
        && transaction.payload.starts_with(&[TIMER_PAYLOAD_TAG])
}

#[cfg(test)]
mod tests {
    use lanecast_archive::SegmentContents;
    use lanecast_protocol::{LaneConfig, LaneId, Restore, ResultCode, Round};

    use super::*;

    /// The archive has neither a block nor the record, and its IDs are from before a restore, which is as after a
    /// prune of 0.4.0.
    #[tokio::test]
    async fn archive_without_batches_or_a_record_accepts_one_order_of_the_home_regions() {
        let archive = Archive::new_in_memory();
        let is_accepted = async |regions: [&str; 2], stated_regions| {
            let lanes = regions.map(|region| LaneConfig {
                home_region: region.to_owned(),
                members: Vec::new(),
                moves: Vec::new(),
            });
            let restore = Restore {
                archive_segment: Some(1),
                first_position: Position(9),
                epoch: 1,
                generation_id: None,
            };
            let config = ClusterConfig {
                lanes: lanes.into(),
                restores: vec![restore],
                ..Default::default()
            };
            let mut contents = SegmentContents::default();
            contents.end.entries.resize(2, Default::default());
            let head = Arc::new(Segment::new(config.cluster_id, None, contents));
            let mut routes = RouteCheck::new(&config, Some(Registry { certificates: Vec::new() }));
            let result = routes.check_archive(&archive, &head).await;
            let result = result.and_then(|()| routes.confirm_home_regions(stated_regions));
            // A checkpoint records without a confirmation.
            if stated_regions.is_none() || result.is_ok() {
                routes.record_home_regions(&archive).await.unwrap();
            }
            result.is_ok()
        };
        let (original, changed, stated) = (["east", "west"], ["west", "east"], Some("east, west"));
        for (regions, stated_regions, expected) in [
            (changed, None, false),
            (original, None, false),
            (changed, stated, false),
            (original, stated, true),
            (original, None, true),
            (changed, Some("west,east"), false),
        ] {
            assert_eq!(
                is_accepted(regions, stated_regions).await,
                expected,
                "{regions:?} {stated_regions:?}"
            );
        }
    }

    /// The only block of client 2 is between two sampled positions.
    #[tokio::test]
    async fn block_that_the_sample_misses_is_read_or_leaves_the_regions_unconfirmed() {
        let lanes = ["east", "west"].map(|region| LaneConfig {
            home_region: region.to_owned(),
            members: Vec::new(),
            moves: Vec::new(),
        });
        let regions = vec!["east".to_owned(), "west".to_owned()];
        let config = ClusterConfig { lanes: lanes.into(), regions, ..Default::default() };
        for (earlier_block_count, quiet_lane, expected) in [
            (1, 1, None),
            (1, 0, Some("sends that ID to another lane")),
            (SCANNED_BLOCK_COUNT_MAX + 1, 0, Some("has too few batches")),
        ] {
            let (archive, mut head) = (Archive::new_in_memory(), None::<Arc<Segment>>);
            let blocks = std::iter::repeat_n((1, 0, 1), earlier_block_count);
            for (client, lane, count) in blocks.chain([(2, quiet_lane, 1), (1, 0, 100)]) {
                let transaction =
                    Transaction { client_id: ClientId(client), id: b"a", payload: b"" };
                let archived = ArchivedBatch {
                    round: Round(head.as_ref().map_or(1, |head| head.sequence + 2)),
                    first_position: head
                        .as_ref()
                        .map_or(Position(0), |head| head.get_end_position()),
                    entry_hash: Default::default(),
                    time: None,
                    lane: Some(LaneId(lane)),
                    batch: std::iter::repeat_n(transaction, count).collect(),
                    results: vec![ResultCode::SUCCESS; count],
                };
                let mut contents = SegmentContents::default();
                contents.end.entries.resize(2, Default::default());
                contents.end.order_point.round = archived.round;
                contents.end.order_point.position = archived.get_end_position();
                let block = archive.write_block(config.cluster_id, vec![archived]).await;
                contents.blocks.push(block.unwrap());
                let segment = Segment::new(config.cluster_id, head.as_deref(), contents);
                head = archive.append_segment(Arc::new(segment)).await.unwrap();
            }
            let mut routes = RouteCheck::new(&config, Some(Registry { certificates: Vec::new() }));
            let client = ClientIdentity { client_id: ClientId(2), home_region: "west".to_owned() };
            routes.routers.insert(client.client_id, vec![config.build_lane_router(&client)]);
            routes.checked_counts.insert(client.client_id, (client.home_region, 0));
            let result = routes.check_archive(&archive, &head.unwrap()).await;
            let error = result.and_then(|()| routes.confirm_home_regions(None)).err();
            let message = error.map(|error| error.to_string());
            assert_eq!(message.is_some(), expected.is_some(), "{message:?}");
            assert!(message.unwrap_or_default().contains(expected.unwrap_or_default()));
        }
    }
}
