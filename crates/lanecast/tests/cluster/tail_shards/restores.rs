//! Merged tails and apply-only statements across a prune, a restore to a position, and failures under load.

use lanecast_client::ClientError;
use lanecast_protocol::Epoch;

use super::*;
use crate::archive_restore::{
    archive_whole_order, load_last_restore, start_stopped_nodes, wipe_all_nodes,
};

async fn read_range(reader: &Reader, start: Position, end: Position) -> Vec<Row> {
    read_rows(reader.tail(start), watch::channel(end).1).await
}

/// Returns the first error of `tail`, which must yield no row before it.
async fn receive_error(tail: &mut Tail) -> ClientError {
    loop {
        match tail.receive().await {
            Ok(batch) => assert_eq!(batch.iter().count(), 0),
            Err(error) => return error,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "slow"]
async fn shards_serve_a_pruned_order_that_is_restored_to_a_position() {
    let mut cluster = TestCluster::start_with_options(|options| {
        (options.topology, options.http_node_count) = (Some(build_sharded_topology()), 1);
        options.retention = build_retention(HistoryPolicy::Archive, "archive");
    })
    .await;
    run_business_day(&cluster, 1).await;
    let start = archive_whole_order(&cluster).await;
    cluster.run_operation("archive checkpoint").await;
    let load = start_load(&cluster);
    load.wait_for_acknowledgements(600).await;
    load.finish_calls().await;
    let old_end = archive_whole_order(&cluster).await;
    let cut = Position(start.0.midpoint(old_end.0));
    let clients = [OPERATOR, 1, 2];
    let mut kept_rows = Vec::new();
    for client in clients {
        let mut rows =
            read_range(&open_reader_without_kinds(&cluster, client), start, old_end).await;
        rows.retain(|row| row.0 < cut);
        kept_rows.push(rows);
    }
    let mut late_tail = cluster.open_reader(1).tail(start);
    while late_tail.get_next_position() < old_end {
        late_tail.receive().await.unwrap();
    }
    let early_tails = clients.map(|client| cluster.open_reader(client).tail(start));
    cluster.run_operation(&format!("archive prune --before {start}")).await;

    wipe_all_nodes(&mut cluster);
    cluster
        .run_operation(&format!("restore --from-archive --new-epoch --to-position {}", cut.0 - 1))
        .await;
    start_stopped_nodes(&mut cluster).await;
    let resume_epoch = Epoch(load_last_restore(&cluster).epoch);
    let expected = ClientError::Restored { resume_position: cut, resume_epoch };
    assert_eq!(receive_error(&mut late_tail).await, expected);

    // The subscriptions of the earlier epoch have only the shards' replicas, which fail in turn.
    cluster.kill_node(FULL_REPLICA).unwrap();
    let (end_sender, end_receiver) = watch::channel(Position(u64::MAX));
    let subscriptions = early_tails.map(|tail| tokio::spawn(read_rows(tail, end_receiver.clone())));
    let options = LoadOptions { rate: 1000, memo_bytes: 1000, ..Default::default() };
    let load = Load::start(&cluster, "load-restored", options);
    for name in
        [SHARD_REPLICAS[0][0], STATEMENT_REPLICAS[0], SHARD_REPLICAS[1][1], STATEMENT_REPLICAS[1]]
    {
        load.wait_for_acknowledgements(200).await;
        cluster.wipe_node(name).unwrap();
        cluster.restart_node(name).unwrap();
    }
    load.wait_for_acknowledgements(200).await;
    assert_all_acknowledged(&load.finish_calls().await);
    start_stopped_nodes(&mut cluster).await;
    let end = cluster.wait_until_replicas_agree(cut).await;
    end_sender.send_replace(end);
    for ((subscription, client), kept_rows) in subscriptions.into_iter().zip(clients).zip(kept_rows)
    {
        let rows = subscription.await.unwrap();
        let expected = read_range(&open_reader_without_kinds(&cluster, client), start, end).await;
        assert!(rows == expected && rows.starts_with(&kept_rows), "client={client}");
        assert!(client != OPERATOR || rows.iter().map(|row| row.0.0).eq(start.0..end.0));
        let error = receive_error(&mut cluster.open_reader(client).tail(Position(1))).await;
        assert!(
            matches!(error, ClientError::HistoryUnavailable { earliest_position, .. } if earliest_position == start),
            "{error:?}"
        );
    }
    for name in STATEMENT_REPLICAS {
        cluster.kill_node(name).unwrap();
        check_bank(&cluster, 1).await;
        start_stopped_nodes(&mut cluster).await;
    }
}
