//! Stores that are slow, fail, answer with conflicts, lose blocks or refuse names.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::TryStreamExt;
use lanecast_archive::*;
use lanecast_protocol::*;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::support::*;

/// Opens an archive on a loopback S3 server, which answers `respond(method, key)`.
async fn open_mock_bucket(
    respond: impl Fn(&str, &str) -> (u16, Vec<u8>) + Send + 'static,
) -> Archive {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let mut header = String::new();
            while stream.read_line(&mut header).await.unwrap_or(0) > 2 {}
            let [method, path, ..] = Vec::from_iter(header.split(' '))[..] else { continue };
            let length = header.lines().find_map(|line| line.strip_prefix("content-length: "));
            _ = stream
                .read_exact(&mut vec![0; length.map_or(0, |text| text.parse().unwrap())])
                .await;
            let (status, body) = respond(method, path.trim_start_matches("/bucket/"));
            let response = format!(
                "HTTP/1.1 {status} Status\r\ncontent-length: {}\r\nconnection: close\r\netag: \"1\"\r\n\
                 last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n",
                body.len()
            );
            _ = stream.write_all(&[response.as_bytes(), &body].concat()).await;
        }
    });
    open_bucket(&endpoint, "true")
}

fn open_bucket(endpoint: &str, allows_http: &str) -> Archive {
    let variables = [
        ("AWS_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", allows_http),
        ("AWS_ACCESS_KEY_ID", "key"),
        ("AWS_SECRET_ACCESS_KEY", "secret"),
    ];
    Archive::open("s3://bucket", variables.map(|(name, value)| (name.into(), value.into())))
        .unwrap()
}

fn build_batches(first_position: u64) -> Vec<ArchivedBatch> {
    vec![ArchivedBatch {
        round: Round(1),
        first_position: Position(first_position),
        entry_hash: ChainHash(1),
        time: None,
        lane: None,
        batch: Batch::from_iter([Transaction { client_id: ClientId(1), id: b"id", payload: b"" }]),
        results: vec![ResultCode::SUCCESS],
    }]
}

/// Returns the segment `sequence`, without blocks, that ends at `position`.
fn build_segment_at(test: &TestArchive, sequence: u64, position: u64) -> Segment {
    let mut previous = Segment { sequence: sequence - 1, ..(*test.build_idle_segment(1)).clone() };
    previous.contents.end.order_point.position = Position(position);
    Segment::new(CLUSTER_ID, Some(&previous), previous.contents.clone())
}

#[tokio::test]
async fn conflict_without_an_object_is_a_failure_and_not_a_lost_race() {
    let test = TestArchive::create(CLUSTER_ID, 1).await;
    let root = test.get_path("");
    let archive = open_mock_bucket(move |method, key| match method {
        "PUT" => (412, Vec::new()),
        _ => fs::read(root.join(key)).map_or((404, Vec::new()), |body| (200, body)),
    });
    let error = archive.await.append_segment(test.build_idle_segment(100)).await.unwrap_err();
    assert!(error.to_string().contains("refuses to create segments/"), "{error}");
}

#[tokio::test]
async fn store_that_has_every_segment_is_a_failure() {
    let archive = open_mock_bucket(|_, _| (200, Vec::new())).await;
    let error = archive.count_segments().await.unwrap_err();
    assert!(error.to_string().contains("reports a segment with sequence="), "{error}");
}

/// Returns the error of a request to `archive`, which must not be repeated.
async fn fetch_permanent_error(archive: &Archive) -> String {
    let attempt_count = AtomicU32::new(0);
    let result = archive.retry_request(|| {
        assert_eq!(attempt_count.fetch_add(1, Ordering::Relaxed), 0, "the request is repeated");
        archive.count_segments()
    });
    result.await.unwrap_err().to_string()
}

#[tokio::test]
async fn permanent_status_fails_at_once_with_its_cause() {
    for (status, expected) in [(301, "AWS_REGION"), (400, "expired"), (405, "an S3 service")] {
        let archive = open_mock_bucket(move |_, _| (status, Vec::new())).await;
        let message = fetch_permanent_error(&archive).await;
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn endpoint_with_the_wrong_scheme_fails_at_once_with_its_cause() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = stream.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await;
            _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    for (scheme, expected) in [("http", "AWS_ALLOW_HTTP=true"), ("https", "TLS has failed")] {
        let archive = open_bucket(&format!("{scheme}://{address}"), "false");
        let message = fetch_permanent_error(&archive).await;
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn timeout_and_throttling_are_retried() {
    for (status, body) in [(400, "<Error><Code>RequestTimeout</Code></Error>"), (429, "")] {
        let request_count = AtomicU32::new(0);
        let failure_count = if status == 400 { 1 } else { 5 };
        let test = TestArchive::create(CLUSTER_ID, 1).await;
        let root = test.get_path("");
        let archive = open_mock_bucket(move |_, key| {
            match request_count.fetch_add(1, Ordering::Relaxed) < failure_count {
                true => (status, body.into()),
                false => (200, fs::read(root.join(key)).unwrap()),
            }
        })
        .await;
        archive.retry_request(|| archive.read_segment(Some(CLUSTER_ID), 0)).await.unwrap();
    }
}

#[tokio::test]
async fn scan_survives_a_request_whose_retries_all_fail() {
    let test = TestArchive::create(CLUSTER_ID, 2).await;
    let name = test.head.as_ref().unwrap().contents.blocks[1].format_name();
    let (root, request_count) = (test.get_path(""), AtomicU32::new(0));
    let archive = open_mock_bucket(move |_, key| {
        match key == name && request_count.fetch_add(1, Ordering::Relaxed) < 5 {
            true => (503, Vec::new()),
            false => (200, fs::read(root.join(key)).unwrap()),
        }
    })
    .await;
    let items: Vec<_> = archive.scan_segments(CLUSTER_ID, None, 2).try_collect().await.unwrap();
    assert_eq!(items.len(), 6);
}

#[tokio::test]
async fn segments_are_read_ahead_while_the_scan_is_not_polled() {
    let (sender, mut keys) = tokio::sync::mpsc::unbounded_channel();
    let archive = open_mock_bucket(move |_, key| {
        _ = sender.send(key.to_owned());
        (404, Vec::new())
    })
    .await;
    let mut items = std::pin::pin!(archive.scan_segments(CLUSTER_ID, None, 3));
    assert!(futures_util::FutureExt::now_or_never(items.try_next()).is_none());
    for _ in 0..3 {
        let key = tokio::time::timeout(Duration::from_secs(20), keys.recv()).await;
        assert!(key.expect("a read waits for the scan").unwrap().starts_with("segments/"));
    }
}

#[tokio::test]
async fn segment_is_not_appended_without_its_blocks() {
    let test = TestArchive::create(CLUSTER_ID, 2).await;
    let segment = test.head.clone().unwrap();
    fs::remove_file(test.get_segment_path(1)).unwrap();
    fs::remove_file(test.get_path(&segment.contents.blocks[1].format_name())).unwrap();
    assert_invalid_segment(test.archive.append_segment(segment).await, 1, "missing");
    assert_eq!(test.archive.count_segments().await.unwrap(), 1);
}

#[tokio::test]
async fn block_whose_name_is_refused_is_stored_and_found_under_another() {
    let test = TestArchive::create(CLUSTER_ID, 0).await;
    let (reference, _) = encode_block(CLUSTER_ID, &build_batches(0));
    // A directory refuses the first name, and a file the second.
    let path = test.get_path(&reference.format_name());
    fs::create_dir(&path).unwrap();
    fs::write(test.get_path("blocks/0"), "").unwrap();
    assert_eq!(test.archive.write_block(CLUSTER_ID, build_batches(0)).await.unwrap(), reference);
    fs::remove_dir(path).unwrap();
    fs::remove_file(test.get_path("blocks/0")).unwrap();
    let batches = test.archive.read_block(&test.build_idle_segment(1), &reference).await;
    assert_eq!(batches.unwrap(), build_batches(0));
}

#[tokio::test]
async fn long_archive_with_flat_names_is_continued_with_nested_ones() {
    let (test, start) = (TestArchive::create(CLUSTER_ID, 0).await, 12_345_678_901);
    let archive = &test.archive;
    let mut head = Arc::new(build_segment_at(&test, start, start));
    fs::write(test.get_segment_path(start), head.encode()).unwrap();
    for position in start..start + 3 {
        let reference = archive.write_block(CLUSTER_ID, build_batches(position)).await.unwrap();
        let mut contents = SegmentContents { blocks: vec![reference], ..head.contents.clone() };
        contents.end.order_point.position = reference.end_position;
        let segment = Arc::new(Segment::new(CLUSTER_ID, Some(&head), contents.clone()));
        if position == start {
            // An earlier release has written this block and segment.
            let path = test.get_path(&reference.format_name());
            fs::rename(&path, test.get_path("blocks").join(path.file_name().unwrap())).unwrap();
            contents.id_expiry.horizon = IdTime(1);
            head = Arc::new(Segment::new(CLUSTER_ID, Some(&head), contents));
            fs::write(test.get_segment_path(head.sequence), head.encode()).unwrap();
        } else {
            head = segment.clone();
            assert!(reference.format_name().starts_with("blocks/0/000000/0001/2345/"));
        }
        assert_eq!(archive.append_segment(segment).await.unwrap().as_ref(), Some(&head));
        assert_eq!(archive.read_head(CLUSTER_ID, None).await.unwrap().as_ref(), Some(&head));
    }
    assert!(test.get_path(&format!("segments/0/000000/0001/2345/{:020}", head.sequence)).is_file());
    let check =
        archive.check_segments(CLUSTER_ID, None, start..head.sequence + 1, usize::MAX).await;
    assert_eq!(check.last_intact, Some(head), "{:?}", check.error);
}

#[test]
fn directory_below_an_unreadable_parent_is_written() {
    use std::os::unix::fs::PermissionsExt;
    let parent = tempfile::tempdir_in("/tmp").unwrap();
    let root = parent.path().join("archive");
    let set_mode =
        |path, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    fs::create_dir(&root).unwrap();
    set_mode(&*root, 0o777);
    set_mode(parent.path(), 0o311);
    let url = root.to_str().unwrap().to_owned();
    let open_archive = move || {
        if rustix::process::geteuid().is_root() {
            rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534)).unwrap();
        }
        futures_util::FutureExt::now_or_never(Archive::open_for_writing(&url, []))
    };
    let result = std::thread::spawn(open_archive).join().unwrap();
    set_mode(parent.path(), 0o700);
    result.expect("without a runtime, a directory is written at once").unwrap();
}

#[tokio::test]
async fn verification_repeats_its_first_request_after_all_retries_have_failed() {
    let request_count = AtomicU32::new(0);
    let archive = open_mock_bucket(move |method, _| match method {
        _ if request_count.fetch_add(1, Ordering::Relaxed) < 5 => (503, Vec::new()),
        "HEAD" => (404, Vec::new()),
        _ => (200, b"<ListBucketResult></ListBucketResult>".to_vec()),
    })
    .await;
    let mut ledger = lanecast_ledger::Ledger::default();
    let result = verify_archive(&archive, VerifyOptions::default(), &mut ledger, |_, _| {}).await;
    let error = result.unwrap_err();
    assert!(error.to_string().contains("it has no segment"), "{error}");
}
