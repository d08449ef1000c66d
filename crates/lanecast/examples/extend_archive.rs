//! Appends transfers of one bank to the archive of a stopped cluster, for measurements of checkpoints and restores.
//! `benchmarks/restore.sh` uses it.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use clap::Parser;
use lanecast_archive::*;
use lanecast_ledger::{AccountId, Ledger, OPEN_COUNT_MAX, Operation};
use lanecast_protocol::*;

const BANK: ClientId = ClientId(1);
const OPENING_COUNT: u64 = 16;
const ACCOUNT_COUNT: u64 = OPENING_COUNT * OPEN_COUNT_MAX as u64;
const ROUND_TRANSACTION_COUNT: u64 = 12_500;
const BLOCK_ROUND_COUNT: u64 = 8;
const FIRST_HOUR: u64 = 480_000;
const HOUR_MS: u64 = 3_600_000;

#[derive(Parser)]
struct Arguments {
    cluster: PathBuf,
    /// A multiple of 100,000.
    transaction_count: u64,
    /// The hour of the UUIDv7 IDs, counted from 0. Those of earlier hours expire.
    hour: u64,
    #[arg(long, default_value_t = 0)]
    memo_bytes: usize,
}

fn build_operation(position: u64) -> Operation {
    let draw_account = || AccountId(rand::random_range(0..ACCOUNT_COUNT));
    match position {
        0..OPENING_COUNT => Operation::OpenAccounts {
            first: AccountId(position * u64::from(OPEN_COUNT_MAX)),
            count: OPEN_COUNT_MAX,
            owner: BANK,
            overdraft_limit: 1_000_000,
        },
        // One in a hundred is refused.
        _ => Operation::Transfer {
            debit: draw_account(),
            credit: draw_account(),
            amount: if position.is_multiple_of(100) { 1 << 40 } else { 100 },
        },
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { cluster, transaction_count, hour, memo_bytes } = Arguments::parse();
    let config = lanecast_transport::load_cluster_config(cluster)?;
    let url = config.retention.get_archive_url().context("the cluster has no archive")?;
    let archive = Archive::open_for_writing(url, list_variables()).await?;
    let (mut head, mut ledger) =
        (archive.read_head(config.cluster_id, None).await?, Ledger::default());
    ledger.set_rule_version(config.cluster_id.get_initial_rule_version(ledger.get_name()));
    if head.is_some() {
        let options = VerifyOptions { from_checkpoint: true, ..Default::default() };
        verify_archive(&archive, options, &mut ledger, |_, _| {}).await?;
    }
    let mut end = head.as_ref().map(|head| head.contents.end.order_point).unwrap_or_default();
    let (id_time, memo) = (IdTime((FIRST_HOUR + hour) * HOUR_MS), vec![7; memo_bytes]);
    let [router, operator_router] = [BANK, ClientId::OPERATOR].map(|client_id| {
        config.build_lane_router(&ClientIdentity {
            client_id,
            home_region: config.regions[0].clone(),
        })
    });
    let mut operator_ids = (0..).map(|number| id_time.build_uuid(number));
    for _ in 0..transaction_count / (BLOCK_ROUND_COUNT * ROUND_TRANSACTION_COUNT) {
        let mut batches = Vec::new();
        for _ in 0..BLOCK_ROUND_COUNT {
            end.round.0 += 1;
            let mut lane_ids = vec![Vec::new(); config.lanes.len()];
            for id in (0..ROUND_TRANSACTION_COUNT)
                .map(|offset| id_time.build_uuid(end.position.0 + offset))
            {
                lane_ids[router.select_lane(&id).to_index()].push(id);
            }
            for (lane, mut ids) in
                (0..).map(LaneId).zip(lane_ids).filter(|(_, ids)| !ids.is_empty())
            {
                let (first_position, mut results) = (end.position, Vec::new());
                for (id, _) in ids.iter_mut().zip(first_position.0..OPENING_COUNT) {
                    let is_of_lane = |id: &[u8; 16]| operator_router.select_lane(id) == lane;
                    *id = operator_ids.find(is_of_lane).expect("the IDs do not end");
                }
                let payloads =
                    Vec::from_iter((first_position.0..).take(ids.len()).map(|position| {
                        let mut payload = Vec::new();
                        build_operation(position).encode(&memo, &mut payload);
                        (if position < OPENING_COUNT { ClientId::OPERATOR } else { BANK }, payload)
                    }));
                let pairs = ids.iter().zip(&payloads);
                let batch: Batch = pairs
                    .map(|(id, (client_id, payload))| Transaction {
                        client_id: *client_id,
                        id,
                        payload,
                    })
                    .collect();
                let time = CommitTime::from_unix_ms(FIRST_HOUR * HOUR_MS + 8 * end.round.0);
                time.into_iter().for_each(|time| ledger.set_commit_time(time));
                apply_ordered_batch(&mut ledger, first_position, &batch, &mut results)?;
                end.position.0 += ids.len() as u64;
                let (round, entry_hash, lane) = (end.round, ChainHash(end.position.0), Some(lane));
                batches.push(ArchivedBatch {
                    round,
                    first_position,
                    entry_hash,
                    time,
                    lane,
                    batch,
                    results,
                });
            }
        }
        let policies = IdPolicies::from_iter([(BANK, IdPolicy::UuidV7)]);
        let contents = SegmentContents {
            state_machine: ledger.get_name().to_owned(),
            blocks: vec![archive.write_block(config.cluster_id, batches).await?],
            end: SegmentEnd {
                order_point: end,
                entries: vec![EntryId::default(); config.lanes.len()],
            },
            id_expiry: IdExpiry { horizon: id_time, policies, ..Default::default() },
            ..Default::default()
        };
        head = archive
            .append_segment(Arc::new(Segment::new(config.cluster_id, head.as_deref(), contents)))
            .await?;
    }
    Ok(())
}
