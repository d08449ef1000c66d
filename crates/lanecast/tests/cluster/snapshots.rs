//! `lanecast snapshot`, and restarts from what it stores.

use std::fs;

use serde_json::Value;

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requested_snapshots_are_identical_and_a_restart_continues_from_them() {
    let mut cluster = TestCluster::start().await;
    let (_, message) = run_command(&mut cluster.build_command("snapshot --client bank-1"), 2).await;
    assert!(message.contains("client_id=1 is not the operator"), "{message}");

    let load = Load::start(&cluster, "load", LoadOptions::default());
    load.wait_for_acknowledgements(500).await;
    let (output, _) = run_command(&mut cluster.build_command("snapshot --format jsonl"), 0).await;
    let rows =
        Vec::<Value>::from_iter(output.lines().map(|line| serde_json::from_str(line).unwrap()));
    let read_files = |row: &Value| {
        let name = row["replica"].as_str().unwrap();
        let paths = [".manifest", ".state"]
            .map(|suffix| cluster.list_data_files(name, "replica/snapshots", suffix));
        Vec::from_iter(paths.concat().iter().map(|path| fs::read(path).unwrap()))
    };
    assert!(rows.len() >= 3 && read_files(&rows[0]).len() == 2, "{output}");
    assert!(rows.iter().all(|row| read_files(row) == read_files(&rows[0])), "{output}");

    load.wait_for_acknowledgements(load.get_acknowledged_count() + 200).await;
    let calls = load.finish_calls().await;
    cluster.restart_all_processes().await;
    cluster.assert_deduplication(&calls, &build_client_options()).await;
    cluster.verify_order(&calls).await;
    let position = &rows[0]["position"];
    let log = cluster.read_log("replica-east-1");
    assert!(log.contains(&format!("restored the local snapshot position={position}")), "{log}");
    let (report, _) = run_command(&mut cluster.build_command("status"), 0).await;
    assert_eq!(report.matches(&format!(" snapshot={position}")).count(), rows.len(), "{report}");

    cluster.kill_node("replica-west-1").unwrap();
    let (output, _) = run_command(&mut cluster.build_command("snapshot"), 1).await;
    assert_eq!(output.matches("  failed: ").count(), 1, "{output}");
}

/// The lanes may have trimmed up to the removed replica's snapshot.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_is_removed_only_once_another_has_stored_its_state() {
    let cluster = TestCluster::start().await;
    cluster.run_operation("snapshot replica-west-1").await;
    let remaining_names = ["replica-east-1", "replica-central-1"];
    let directories = remaining_names
        .map(|name| cluster.get_directory().get_node_data_path(name).join("replica/snapshots"));
    for directory in &directories {
        fs::rename(directory, directory.with_extension("moved")).unwrap();
        fs::write(directory, "").unwrap();
    }
    let arguments = "node remove replica-west-1 --reduce-redundancy";
    wait_until("the failed snapshots block the removal", async || {
        let (_, message) = run_command(&mut cluster.build_command(arguments), 2).await;
        message.matches("cannot write the snapshot").count() == remaining_names.len()
    })
    .await;
    for directory in &directories {
        fs::remove_file(directory).unwrap();
        fs::rename(directory.with_extension("moved"), directory).unwrap();
    }
    let find_latest_manifest = |name| {
        let paths = cluster.list_data_files(name, "replica/snapshots", ".manifest");
        paths.iter().filter_map(|path| Some(path.file_name()?.to_owned())).max()
    };
    let removed_manifest = find_latest_manifest("replica-west-1").unwrap();
    cluster.run_operation(arguments).await;
    let remaining_manifest = remaining_names.into_iter().filter_map(find_latest_manifest).max();
    assert!(remaining_manifest >= Some(removed_manifest), "{remaining_manifest:?}");
}
