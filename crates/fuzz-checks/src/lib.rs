//! One check per decoder and per entry point that clients reach, shared by the property tests in
//! `tests/` and the fuzz targets in the repository's `fuzz/`. See `docs/verification.md`.

mod allocator;
mod archive;
mod checker;
mod gateway;
mod id_index;
mod input;
mod iso20022;
mod ledger;
mod postings;
mod protocol;
mod replica;
mod result_log;
#[path = "../../replica-core/src/result_record.rs"]
mod result_record;
mod snapshot;
mod testbed;
mod transport;
mod wal;

/// The most heap memory that one check may hold on its thread. Inputs have a few KiB.
const HEAP_BYTES_MAX: isize = 32 << 20;

pub struct Target {
    pub name: &'static str,
    /// Returns inputs that the check accepts.
    pub build_seeds: fn() -> Vec<Vec<u8>>,
    check: fn(&[u8]) -> bool,
}

impl Target {
    /// Returns whether the code under test accepted `input`. Panics if a property does not hold.
    pub fn run_check(&self, input: &[u8]) -> bool {
        let (is_accepted, heap_bytes) = allocator::measure_peak_bytes(|| (self.check)(input));
        assert!(heap_bytes <= HEAP_BYTES_MAX, "heap_bytes={heap_bytes} exceeds {HEAP_BYTES_MAX}");
        is_accepted
    }
}

macro_rules! define_targets {
    ($($name:ident: $check:path, $build_seeds:path;)*) => {
        pub static TARGETS: &[Target] =
            &[$(Target { name: stringify!($name), check: $check, build_seeds: $build_seeds }),*];
    };
}

define_targets! {
    archive_block: archive::check_block, archive::build_block_seeds;
    archive_checkpoint: archive::check_checkpoint, archive::build_checkpoint_seeds;
    archive_segment: archive::check_segment, archive::build_segment_seeds;
    batch: protocol::check_batch, protocol::build_batch_seeds;
    certificate: transport::check_certificate, transport::build_certificate_seeds;
    cluster_file: protocol::check_cluster_file, protocol::build_cluster_file_seeds;
    connect_request: testbed::check_connect_request, testbed::build_connect_request_seeds;
    frames: transport::check_frames, transport::build_frame_seeds;
    gateway: gateway::check_requests, gateway::build_seeds;
    hello: transport::check_hello, transport::build_hello_seeds;
    history_csv: checker::check_history_csv, checker::build_history_csv_seeds;
    id_chunk: protocol::check_id_chunk, protocol::build_id_chunk_seeds;
    id_index: id_index::check_files, id_index::build_seeds;
    identity_file: wal::check_identity_file, wal::build_identity_file_seeds;
    iso20022: iso20022::check_file, iso20022::build_seeds;
    ledger: ledger::check_payloads, ledger::build_payload_seeds;
    ledger_formats: ledger::check_formats, ledger::build_format_seeds;
    ledger_snapshot: ledger::check_snapshot, ledger::build_snapshot_seeds;
    messages: protocol::check_messages, protocol::build_message_seeds;
    postings: postings::check_lines, postings::build_seeds;
    replica: replica::check_requests, replica::build_seeds;
    result_log: result_log::check_round_trip, result_log::build_seeds;
    snapshot: snapshot::check_files, snapshot::build_seeds;
    trace: checker::check_trace, checker::build_trace_seeds;
    uuid: protocol::check_uuid, protocol::build_uuid_seeds;
    wal_cold_files: wal::check_cold_files, wal::build_cold_file_seeds;
    wal_damage: wal::check_damage, wal::build_damage_seeds;
    wal_records: wal::check_records, wal::build_record_seeds;
    workload: testbed::check_workload, testbed::build_workload_seeds;
}

pub fn find_target(name: &str) -> &'static Target {
    let target = TARGETS.iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("no target has name={name:?}"))
}
