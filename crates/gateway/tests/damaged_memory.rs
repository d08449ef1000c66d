//! Flips one bit in each copy of a value in a gateway's heap, before each step of its attempts. The gateway
//! may stop or give no answer, but the leader must admit no changed record, and the client must accept no wrong answer.

#![expect(unsafe_code, reason = "the test finds and changes the gateway's allocations")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use lanecast_gateway::Gateway;
use lanecast_protocol::*;

const CLUSTER_FILE: &str = r#"
format_version = 1
cluster_id = "00000000000000000000000000000001"
regions = ["east"]
nodes = [
  { id = 1, name = "a", region = "east", address = "a:1", roles = ["lane", "gateway", "aggregator", "replica"] },
]
lanes = [{ home_region = "east", members = [1] }]
"#;

// The upper 7 bytes of each of these values occur in no other value, and in no pointer.
const SESSION: u64 = 0x0101_2345_6789_ab00;
const TAG: u64 = 0x0201_2345_6789_ab00;
const POSITION: u64 = 0x0301_2345_6789_ab10;
const INDEX: u64 = 0x0401_2345_6789_ab00;
const REQUEST_ID: u64 = 0x0501_2345_6789_ab00;
const ID: u64 = 0x0601_2345_6789_ab00;
const PAYLOAD: u64 = 0x0701_2345_6789_ab00;
const CLIENT_ID: ClientId = ClientId(0x0823_4567);
const OFFSET: u32 = 0x0923_4560;
const TERM: Term = Term(1 << 16 | 1);
const REJECTED: ResultCode = ResultCode(7);

/// Per attempt, the offset of its position from `POSITION`, and whether the ledger rejects it. In order, they wait for
/// a summary and a result, look up an old result, use a cached slot, use a cached result, and follow the cached results.
const ATTEMPTS: [(i64, bool); 5] = [(2, true), (-6, true), (4, false), (6, true), (8, true)];

thread_local! {
    static IS_TRACKING: Cell<bool> = const { Cell::new(false) };
    /// The address and size of each live allocation that was made while `IS_TRACKING`.
    static ALLOCATIONS: RefCell<[Option<(*mut u8, usize)>; 256]> = const { RefCell::new([None; 256]) };
}

struct TrackingAllocator;

#[global_allocator]
static ALLOCATOR: TrackingAllocator = TrackingAllocator;

// SAFETY: Every call is passed to `System`, and the table never allocates.
unsafe impl GlobalAlloc for TrackingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller meets the same requirements.
        let pointer = unsafe { System.alloc_zeroed(layout) };
        if IS_TRACKING.get() && !std::thread::panicking() {
            ALLOCATIONS.with_borrow_mut(|table| {
                let entry = table.iter_mut().find(|entry| entry.is_none());
                *entry.unwrap_or_else(|| std::process::abort()) = Some((pointer, layout.size()));
            });
        }
        pointer
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATIONS.with_borrow_mut(|table| {
            table.iter_mut().for_each(|entry| _ = entry.take_if(|entry| entry.0 == pointer));
        });
        // SAFETY: `pointer` came from `System` with `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn track_allocations<T>(function: impl FnOnce() -> T) -> T {
    IS_TRACKING.set(true);
    let result = function();
    IS_TRACKING.set(false);
    result
}

#[derive(Clone, Copy, Debug)]
struct Damage {
    step_name: &'static str,
    /// The bytes that follow the damaged one.
    pattern: &'static [u8],
    copy_index: usize,
    mask: u8,
}

impl Damage {
    /// Returns whether the copy exists.
    fn flip_bit(self) -> bool {
        let allocations = ALLOCATIONS.with_borrow(|table| *table).into_iter().flatten();
        let addresses = allocations.flat_map(|(pointer, size)| {
            (0..size.saturating_sub(self.pattern.len()))
                .map(move |offset| pointer.wrapping_add(offset))
        });
        let mut copies = addresses.filter(|address| {
            // SAFETY: These bytes are within a live allocation of this thread.
            (1..)
                .zip(self.pattern)
                .all(|(offset, &byte)| unsafe { address.add(offset).read_volatile() } == byte)
        });
        let Some(address) = copies.nth(self.copy_index) else { return false };
        // SAFETY: As above. The byte belongs to an integer, for which every value is valid.
        unsafe { address.write_volatile(address.read_volatile() ^ self.mask) };
        true
    }
}

fn get_position(attempt_index: usize) -> Position {
    Position(POSITION.strict_add_signed(ATTEMPTS[attempt_index].0))
}

fn get_result(position: Position) -> ResultCode {
    let is_rejected =
        (0..ATTEMPTS.len()).any(|index| get_position(index) == position && ATTEMPTS[index].1);
    if is_rejected { REJECTED } else { ResultCode::SUCCESS }
}

fn get_status(attempt_index: usize) -> SubmitStatus {
    match attempt_index {
        0 | 2 => SubmitStatus::Ordered(get_position(attempt_index)),
        _ => SubmitStatus::Duplicate(get_position(attempt_index)),
    }
}

fn build_batch(attempt_index: usize) -> Batch {
    let [id, payload] = [ID, PAYLOAD].map(|base| (base + attempt_index as u64).to_le_bytes());
    Batch::from_iter([Transaction { client_id: CLIENT_ID, id: &id, payload: &payload }])
}

fn build_message(role: Role, message: GatewayMessage) -> Input<GatewayMessage> {
    Input::Message { source: Endpoint { node: NodeId(1), role }, message }
}

fn build_summary(round: u64, slots: Vec<Slot>) -> Input<GatewayMessage> {
    let first_position = Position(POSITION - u64::from(OFFSET));
    let position = if slots.is_empty() { first_position } else { Position(POSITION + 16) };
    let mut summary = Summary {
        is_delayed: false,
        after_round: Round(round - 1),
        end: OrderPoint { round: Round(round), position },
        low_watermark: OrderPoint { round: Round(1), position: first_position },
        slots,
        frontiers: vec![EntryId::default()],
        checksums: Default::default(),
    };
    summary.checksums = summary.compute_checksums();
    build_message(Role::Aggregator, GatewayMessage::Summary(summary))
}

fn build_results(start: u64, end: u64) -> Input<GatewayMessage> {
    let results = (start..end).map(|position| (Position(position), get_result(Position(position))));
    let rejections = Vec::from_iter(results.filter(|result| result.1 == REJECTED));
    let (start, end) = (Position(start), Position(end));
    let checksum = ResultChecksum::from_rejections(start..end, &rejections);
    build_message(Role::Replica, GatewayMessage::Results { start, end, rejections, checksum })
}

/// A gateway, and the checks of the leader and the clients around it. Even attempts use `SESSION`, and odd ones the next.
struct Harness {
    gateway: Box<Gateway>,
    /// The output of the previous step, which can still be damaged.
    outbox: Outbox,
    now: Timestamp,
    damage: Option<Damage>,
    is_damaged: bool,
    step_names: Vec<&'static str>,
    /// Per session.
    bindings: [ConnectionBinding; 2],
    /// Per attempt that the leader has verified, the ID of its request.
    request_ids: [Option<u64>; ATTEMPTS.len()],
    right_answer_count: usize,
    violations: Vec<String>,
}

impl Harness {
    fn run_step(
        &mut self,
        name: &'static str,
        build_input: impl FnOnce(&mut Harness) -> Option<Input<GatewayMessage>>,
    ) {
        let input = track_allocations(|| build_input(self).map(Box::new));
        self.step_names.push(name);
        if let Some(damage) = self.damage.filter(|damage| damage.step_name == name) {
            self.is_damaged = damage.flip_bit();
        }
        let input = std::hint::black_box(input);
        std::hint::black_box(&mut *self).check_outbox();
        track_allocations(|| {
            match input {
                Some(input) => self.gateway.handle_input(self.now, *input, &mut self.outbox),
                None => {
                    self.now.0 += 10_000;
                    self.gateway.poll(self.now, &mut self.outbox);
                }
            };
        });
    }

    /// Runs a poll and sends its output.
    fn flush_gateway(&mut self, poll_name: &'static str, send_name: &'static str) {
        self.run_step(poll_name, |_| None);
        self.run_step(send_name, |_| None);
    }

    fn submit_attempt(&mut self, name: &'static str, index: usize) {
        self.run_step(name, |harness| {
            let (tags, batch) = (vec![TAG + index as u64], build_batch(index));
            let attempts =
                batch.iter().map(|record| (tags[0], RecordChecksum::from_transaction(record)));
            let checksum =
                harness.bindings[index % 2].bind_submit(SubmitChecksum::from_attempts(attempts));
            let request = Request::CheckedSubmit { tags, checksum, unix_ms: None, batch };
            Some(Input::Request { session: SessionId(SESSION + index as u64 % 2), request })
        });
    }

    fn admit_attempt(&mut self, name: &'static str, attempt_index: usize) {
        self.run_step(name, |harness| {
            let request_id = harness.request_ids[attempt_index]?;
            let admission_results = vec![match get_status(attempt_index) {
                SubmitStatus::Ordered(position) => AdmissionResult::Pending {
                    duplicate_status: DuplicateStatus::Original,
                    term: TERM,
                    index: LogIndex(INDEX),
                    offset: OFFSET + (position.0 - POSITION) as u32,
                },
                _ => AdmissionResult::Final {
                    duplicate_status: DuplicateStatus::Duplicate,
                    position: get_position(attempt_index),
                },
            }];
            let checksum = AdmissionChecksum::from_results(request_id, &admission_results);
            let message = GatewayMessage::AdmissionResults {
                request_id,
                admission_results,
                slack_us: None,
                held_us: 0,
                round_trip_us: 0,
                append_queue_us: 0,
                checksum,
            };
            Some(build_message(Role::Lane, message))
        });
    }

    fn check_outbox(&mut self) {
        let Outbox { messages, responses, .. } = std::mem::take(&mut self.outbox);
        for (_, message) in messages {
            if let NodeMessage::Lane(LaneMessage::Forward {
                request_id,
                lanes,
                checksum,
                batch,
                ..
            }) = message
                && checksum
                    == ForwardChecksum::from_records(
                        &lanes,
                        batch.iter().map(RecordChecksum::from_transaction),
                    )
                    .bind_request(request_id)
            {
                match (0..ATTEMPTS.len()).find(|&index| build_batch(index) == batch) {
                    Some(index) => self.request_ids[index] = Some(request_id),
                    None => self.violations.push("the leader admits a changed record".to_owned()),
                }
            }
        }
        for (session, response) in responses {
            let Response::CheckedAnswers { statuses, results, checksum } = response else {
                continue;
            };
            let session_index = session.0.wrapping_sub(SESSION) as usize;
            if !self
                .bindings
                .get(session_index)
                .is_some_and(|binding| binding.verify_answers(&statuses, &results, checksum))
            {
                continue;
            }
            let find_attempt = |tag| {
                (session_index..ATTEMPTS.len()).step_by(2).find(|&index| TAG + index as u64 == tag)
            };
            for (tag, status) in
                statuses.into_iter().filter(|answer| answer.1 != SubmitStatus::Unknown)
            {
                self.record_answer(find_attempt(tag).map(get_status) == Some(status), status);
            }
            for (tag, result) in results {
                self.record_answer(
                    find_attempt(tag).map(get_position).map(get_result) == Some(result),
                    result,
                );
            }
        }
    }

    fn record_answer(&mut self, is_right: bool, answer: impl std::fmt::Debug) {
        self.right_answer_count += usize::from(is_right);
        self.violations.extend((!is_right).then(|| format!("the client accepts {answer:x?}")));
    }

    fn run_steps(&mut self) {
        for (name, session) in [("open 0", SESSION), ("open 1", SESSION + 1)] {
            let identity = ClientIdentity { client_id: CLIENT_ID, home_region: "east".to_owned() };
            self.run_step(name, |_| {
                Some(Input::SessionOpened { session: SessionId(session), identity })
            });
        }
        let leaderships = vec![(LaneId(0), TERM)];
        let message =
            GatewayMessage::Leaderships { leaderships, is_disk_full: false, is_degraded: false };
        self.run_step("leaderships", |_| Some(build_message(Role::Lane, message)));
        // The order counts as stalled until the first summary, so this attempt waits in its client's queue.
        self.submit_attempt("submit 0", 0);
        self.run_step("first summary", |_| Some(build_summary(2, Vec::new())));
        self.flush_gateway("dequeue 0", "forward 0");
        for (index, names) in [
            (1, ["submit 1", "flush 1", "forward 1"]),
            (2, ["submit 2", "flush 2", "forward 2"]),
            (3, ["submit 3", "flush 3", "forward 3"]),
            (4, ["submit 4", "flush 4", "forward 4"]),
        ] {
            self.submit_attempt(names[0], index);
            self.flush_gateway(names[1], names[2]);
        }
        self.run_step("empty results", |_| Some(build_results(POSITION, POSITION)));
        self.admit_attempt("admit 0", 0);
        self.admit_attempt("admit 1", 1);
        let header =
            BatchHeader { term: TERM, index: LogIndex(INDEX), round: Round(3), count: OFFSET + 16 };
        let slot =
            Slot { lane: LaneId(0), header, position: Position(POSITION - u64::from(OFFSET)) };
        self.run_step("summary", |_| Some(build_summary(3, vec![slot])));
        self.admit_attempt("admit 2", 2);
        self.flush_gateway("flush statuses", "send statuses");
        self.run_step("results", |_| Some(build_results(POSITION, POSITION + 8)));
        self.admit_attempt("admit 3", 3);
        self.admit_attempt("admit 4", 4);
        self.run_step("later results", |_| Some(build_results(POSITION + 8, POSITION + 16)));
        self.run_step("old results", |_| {
            let results = [1, 0].map(|offset| Position(get_position(1).0 + offset));
            let results = Vec::from(results.map(|position| (position, get_result(position), None)));
            let checksum =
                results.iter().copied().fold(Default::default(), ResultChecksum::add_lookup_result);
            Some(build_message(
                Role::Replica,
                GatewayMessage::ResultLookupReply { results, checksum },
            ))
        });
        self.flush_gateway("flush results", "send results");
    }
}

fn run_attempts(damage: Option<Damage>) -> Harness {
    let config = Arc::new(ClusterConfig::from_toml(CLUSTER_FILE).unwrap());
    let mut harness = Harness {
        gateway: track_allocations(|| {
            Box::new(Gateway::new(config.clone(), &config.nodes[0], REQUEST_ID, Timestamp(0)))
        }),
        outbox: Outbox::default(),
        now: Timestamp(1_200_000),
        damage,
        is_damaged: false,
        step_names: Vec::new(),
        bindings: Default::default(),
        request_ids: Default::default(),
        right_answer_count: 0,
        violations: Vec::new(),
    };
    let has_stopped = catch_unwind(AssertUnwindSafe(|| harness.run_steps())).is_err();
    IS_TRACKING.set(false);
    assert!(!has_stopped || harness.is_damaged, "an intact gateway has stopped");
    harness
}

/// Damages the lowest byte of each value whose other bytes are those of `value_bytes`.
fn check_damaged_copies(value_bytes: &[u8]) {
    let Harness { step_names, right_answer_count, violations, .. } = run_attempts(None);
    assert_eq!((right_answer_count, violations), (2 * ATTEMPTS.len(), Vec::new()));
    let pattern = value_bytes[1..].to_vec().leak();
    let (mut violations, mut effective_count) = (BTreeSet::new(), 0);
    for (&step_name, mask) in step_names.iter().flat_map(|name| [(name, 1), (name, 2)]) {
        for copy_index in 0.. {
            let harness = run_attempts(Some(Damage { step_name, pattern, copy_index, mask }));
            if !harness.is_damaged {
                break;
            }
            effective_count += usize::from(harness.right_answer_count < right_answer_count);
            violations.extend(
                harness.violations.iter().map(|text| format!("before `{step_name}`: {text}")),
            );
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
    assert!(effective_count > 0, "no damaged copy was in use");
}

#[test]
fn damaged_record_is_not_admitted() {
    check_damaged_copies(&ID.to_le_bytes());
    check_damaged_copies(&PAYLOAD.to_le_bytes());
}

#[test]
fn damaged_position_changes_no_answer() {
    check_damaged_copies(&POSITION.to_le_bytes());
}

#[test]
fn damaged_slot_changes_no_answer() {
    check_damaged_copies(&(POSITION - u64::from(OFFSET)).to_le_bytes());
    check_damaged_copies(&INDEX.to_le_bytes());
}

#[test]
fn damaged_offset_changes_no_answer() {
    check_damaged_copies(&OFFSET.to_le_bytes());
}

#[test]
fn damaged_tag_changes_no_answer() {
    check_damaged_copies(&TAG.to_le_bytes());
}

#[test]
fn damaged_session_id_changes_no_answer() {
    check_damaged_copies(&SESSION.to_le_bytes());
}

#[test]
fn damaged_request_id_changes_no_answer() {
    check_damaged_copies(&REQUEST_ID.to_le_bytes());
}

/// The pattern includes the record's lengths, since the session's own `client_id` has no checksum.
#[test]
fn damaged_client_id_of_a_record_causes_no_final_refusal() {
    check_damaged_copies(&build_batch(0).as_bytes()[..7]);
}
