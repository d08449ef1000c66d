//! The client commands against mock nodes that share one real ledger.

#[path = "../../client/tests/mock_cluster/mod.rs"]
mod mock_cluster;

#[path = "client_commands/cancellation.rs"]
mod cancellation;
#[path = "client_commands/decimal_places.rs"]
mod decimal_places;
#[path = "client_commands/unsearched_ids.rs"]
mod unsearched_ids;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, Mutex};

use lanecast_ledger::{Ledger, StatementBatchQuery, StatementPage, StatementQuery};
use lanecast_protocol::*;
use mock_cluster::{MockCluster, MockNode};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde_json::{Value, json};

const OPENING: &str = r#"{"transaction_id":"open","operation":"open_accounts","first":1,"count":2,"owner":1,"overdraft_limit":100}"#;

#[derive(Default)]
struct SerialOrder {
    ledger: Ledger,
    /// One batch per transaction.
    log: Vec<Batch>,
    results: Vec<ResultCode>,
    /// Order the transactions of each request last to first, as different lanes may.
    reverses_requests: bool,
    omits_results: bool,
    refused_id: Option<&'static [u8]>,
    submitted_ids: Vec<Vec<u8>>,
}

impl SerialOrder {
    fn iter_transactions(&self) -> impl Iterator<Item = (Position, Transaction<'_>)> {
        (0..).map(Position).zip(self.log.iter().flat_map(Batch::iter))
    }

    fn order_transaction(&mut self, new: Transaction<'_>) -> SubmitStatus {
        self.submitted_ids.push(new.id.into());
        if self.refused_id == Some(new.id) {
            return SubmitStatus::Refused(Refusal::Unavailable);
        }
        let has_same_id = |old: &Transaction| (old.client_id, old.id) == (new.client_id, new.id);
        if let Some((position, old)) = self.iter_transactions().find(|(_, old)| has_same_id(old)) {
            let build_status =
                if old == new { SubmitStatus::Duplicate } else { SubmitStatus::Conflict };
            return build_status(position);
        }
        let (position, batch) = (Position(self.log.len() as u64), Batch::from_iter([new]));
        self.ledger.apply_batch(position, &batch, &mut self.results);
        self.log.push(batch);
        SubmitStatus::Ordered(position)
    }

    fn find_status(&self, query: Transaction<'_>) -> IdStatus {
        let mut transactions = self.iter_transactions();
        match transactions.find(|(_, old)| (old.client_id, old.id) == (query.client_id, query.id)) {
            Some((position, _)) => {
                let result = (!self.omits_results).then(|| self.results[position.0 as usize]);
                IdStatus::Final { position, result, time: None }
            }
            None => IdStatus::NotSeen { as_of: Position(self.log.len() as u64) },
        }
    }

    fn answer_request(&mut self, client_id: ClientId, request: Request) -> Response {
        let end = Position(self.log.len() as u64);
        match request {
            Request::Submit { tags, batch } => {
                let mut calls: Vec<_> = tags.into_iter().zip(batch.iter()).collect();
                if self.reverses_requests {
                    calls.reverse();
                }
                let order_call = |(tag, transaction)| (tag, self.order_transaction(transaction));
                let statuses: Vec<_> = calls.into_iter().map(order_call).collect();
                let results = (statuses.iter())
                    .filter(|(_, status)| status.is_acknowledged() && !self.omits_results)
                    .map(|(tag, status)| {
                        (*tag, self.results[status.get_position().unwrap().0 as usize])
                    })
                    .collect();
                Response::Answers { statuses, results }
            }
            Request::Status => Response::Status(RoleStatus::Gateway(GatewayStatus {
                head: OrderPoint { round: Round(1), position: end },
                session_count: 1,
                ..GatewayStatus::default()
            })),
            Request::EpochQuery { request, .. } => {
                match self.ledger.answer_query(client_id, &request) {
                    Ok(response) => Response::Query { position: end, response },
                    Err(error) => {
                        Response::Error { kind: ErrorKind::Invalid, message: error.to_string() }
                    }
                }
            }
            Request::Head => Response::Head(end),
            Request::LookUp { batch } => {
                Response::LookUp(batch.iter().map(|query| self.find_status(query)).collect())
            }
            Request::ProcessStatus | Request::StageTimes | Request::EnableReceipts => {
                unreachable!("the transport answers it")
            }
            Request::Snapshot { .. } => panic!("no test requests a snapshot"),
            Request::CutoffProbe { sent_at } => Response::Cutoff(sent_at),
            Request::SelectStateMachine { .. }
            | Request::ExpireIds { .. }
            | Request::UpdateIdExpiry { .. }
            | Request::TailPong
            | Request::Frontiers
            | Request::LaneBatches
            | Request::ScrubResults { .. }
            | Request::ConfirmDisk
            | Request::CheckedSubmit { .. }
            | Request::Control { .. }
            | Request::RuleStatus
            | Request::ShardTail { .. }
            | Request::ReplicaList
            | Request::Query { .. } => {
                panic!("unexpected request {request:?}")
            }
            Request::Tail { from, .. } => {
                let iter_suffix = || self.iter_transactions().skip(from.0 as usize);
                let outcomes = iter_suffix()
                    .map(|(position, _)| (position, self.results[position.0 as usize]));
                let batch = iter_suffix().map(|(_, transaction)| transaction).collect();
                Response::Transactions {
                    outcomes: outcomes.collect(),
                    times: Vec::new(),
                    end,
                    batch,
                }
            }
        }
    }
}

fn start_nodes(cluster: &MockCluster, order: &Arc<Mutex<SerialOrder>>) -> [MockNode; 2] {
    [Role::Gateway, Role::Replica].map(|role| {
        let order = order.clone();
        cluster.start_node(role, 0, move |client_id, request| {
            vec![order.lock().unwrap().answer_request(client_id, request)]
        })
    })
}

struct Fixture {
    _nodes: [MockNode; 2],
    cluster: MockCluster,
    order: Arc<Mutex<SerialOrder>>,
}

impl Fixture {
    /// Starts one gateway and one replica, and opens accounts 1 and 2 for bank-1.
    fn start() -> Fixture {
        let cluster = MockCluster::new(2);
        let order = Arc::new(Mutex::new(SerialOrder::default()));
        let _nodes = start_nodes(&cluster, &order);
        let fixture = Fixture { _nodes, cluster, order };
        let output = fixture.run_command("submit", OPENING);
        assert_eq!(read_stdout(&output, 0), "\"open\" ordered at position 0: posted\n");
        fixture
    }

    fn start_with_second_rules() -> Fixture {
        let fixture = Fixture::start();
        fixture.order.lock().unwrap().ledger.set_rule_version(RuleVersion(2));
        fixture
    }

    /// Also opens the accounts of the files in `inputs/`, and copies those to the working directory.
    fn start_with_inputs() -> Fixture {
        let fixture = Fixture::start();
        let openings = "transaction_id,operation,first,count,owner,overdraft_limit\n\
            a,open_accounts,700,1,1,1000000\nb,open_accounts,720,1,1,0\nc,open_accounts,100,2,2,0\n";
        read_stdout(&fixture.run_command("submit", openings), 0);
        let inputs = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/inputs"));
        for input in inputs.unwrap().map(Result::unwrap) {
            std::fs::copy(input.path(), fixture.get_path(input.file_name())).unwrap();
        }
        fixture.order.lock().unwrap().reverses_requests = true;
        fixture
    }

    fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.cluster.directory.get_path().join(name)
    }

    fn get_balance(&self, account: u64) -> Value {
        let output = self.run_command(&format!("balance {account} --format jsonl"), "");
        read_objects(&output, 0)[0]["balance"].clone()
    }

    /// Submits as bank-1, and returns the field `field` of each answer.
    fn submit_rows(&self, arguments: &str, input: &str, exit_code: i32, field: &str) -> Vec<Value> {
        let arguments = format!("submit --client bank-1 --format jsonl {arguments}");
        let objects = read_objects(&self.run_command(&arguments, input), exit_code);
        objects.iter().map(|object| object[field].clone()).collect()
    }

    fn spawn_command(&self, arguments: &str) -> Child {
        self.build_command(arguments).spawn().unwrap()
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanecast"));
        command.args(arguments.split(' ')).current_dir(self.cluster.directory.get_path());
        command.env("LANECAST_CLUSTER", "cluster.toml").env_remove("LANECAST_CLIENT");
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn run_command(&self, arguments: &str, input: &str) -> Output {
        let mut child = self.spawn_command(arguments);
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        child.wait_with_output().unwrap()
    }
}

/// Waits until clients have closed their connections to the stopped gateway. Its own ends stay open while
/// another test's child process, before its `exec`, holds duplicates of them.
fn wait_until_disconnected(cluster: &MockCluster) {
    let node = cluster.config.rank_endpoints(Role::Gateway, "east", 0)[0].node;
    let address: SocketAddr = cluster.config.find_node(node).unwrap().address.parse().unwrap();
    // The remote address, and the states ESTABLISHED and CLOSE_WAIT.
    let patterns = ["01", "08"].map(|state| format!(" 0100007F:{:04X} {state} ", address.port()));
    for _ in 0..3000 {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        if !patterns.iter().any(|pattern| sockets.contains(pattern)) {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    panic!("a client is still connected to address={address}");
}

fn format_transfer(id: &str, amount: u64) -> String {
    let object = json!({"transaction_id": id, "operation": "transfer", "debit": 1, "credit": 2,
        "amount": amount, "memo": "\u{1b}[2J"});
    format!("{object}\n")
}

fn read_stdout(output: &Output, expected_exit_code: i32) -> &str {
    assert_eq!(output.status.code(), Some(expected_exit_code), "{output:?}");
    str::from_utf8(&output.stdout).unwrap()
}

fn read_objects(output: &Output, expected_exit_code: i32) -> Vec<Value> {
    let lines = read_stdout(output, expected_exit_code).lines();
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn submit_reports_every_line_in_order_and_continues_after_an_invalid_one() {
    let fixture = Fixture::start();
    let lines = [("a", 60), ("", 1), ("b", 60), ("a", 60), ("a", 61)];
    let input = lines.map(|(id, amount)| format_transfer(id, amount)).concat();
    std::fs::write(fixture.cluster.directory.get_path().join("postings.jsonl"), input).unwrap();
    let arguments =
        "submit postings.jsonl --client bank-1 --format jsonl --sequential --no-precheck";
    let output = fixture.run_command(arguments, "");
    let fields = ["line", "transaction_id", "status", "position", "result"];
    let rows: Vec<Value> = read_objects(&output, 1)
        .iter()
        .map(|object| json!(fields.map(|field| &object[field])))
        .collect();
    let expected = [
        json!([1, "a", "ordered", 1, "posted"]),
        json!([2, "", "invalid", null, null]),
        json!([3, "b", "ordered", 2, "overdraft_limit_exceeded"]),
        json!([4, "a", "duplicate", 1, "posted"]),
        json!([5, "a", "conflict", 1, null]),
    ];
    assert_eq!(rows, expected);
    assert!(output.stderr.starts_with(b"line 2: the transaction ID must have"), "{output:?}");
}

#[test]
fn submit_answers_each_line_while_its_input_is_open() {
    let fixture = Fixture::start();
    let mut child = fixture.spawn_command("submit --client bank-1");
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    for id in ["a", "b"] {
        child.stdin.as_ref().unwrap().write_all(format_transfer(id, 1).as_bytes()).unwrap();
        assert!(lines.next().unwrap().unwrap().starts_with(&format!("{id:?} ordered")));
    }
    assert!(child.wait().unwrap().success());
}

#[test]
fn submit_sends_no_row_to_a_cluster_that_was_restored_meanwhile() {
    let fixture = Fixture::start();
    let mut child = fixture.spawn_command("submit --client bank-1");
    let mut stdin = child.stdin.take().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    stdin.write_all(format_transfer("funding", 1).as_bytes()).unwrap();
    assert!(lines.next().unwrap().unwrap().ends_with("posted"));
    let Fixture { _nodes: nodes, mut cluster, order } = fixture;
    drop(nodes);
    // A row that is sent before the command notices the disconnect is `unknown`.
    wait_until_disconnected(&cluster);
    cluster.add_restore();
    let _gateway = cluster.start_node(Role::Gateway, 0, move |client_id, request| {
        vec![order.lock().unwrap().answer_request(client_id, request)]
    });
    stdin.write_all(format_transfer("debit", 1).as_bytes()).unwrap();
    let line = lines.next().unwrap().unwrap();
    assert!(line.contains("an earlier one may be posted; the cluster was restored"), "{line}");
    assert_eq!(child.wait().unwrap().code(), Some(2));
}

#[test]
fn lookup_fails_if_a_restore_voids_its_printed_answers() {
    let Fixture { _nodes: nodes, mut cluster, order } = Fixture::start();
    drop(nodes);
    let start_gateway = |cluster: &MockCluster| {
        let status = IdStatus::NotSeen { as_of: Position(1) };
        cluster.start_node(Role::Gateway, 0, move |_, _| vec![Response::LookUp(vec![status])])
    };
    let _nodes = [start_gateway(&cluster), cluster.start_node(Role::Replica, 0, |_, _| Vec::new())];
    let fixture = Fixture { _nodes, cluster, order };
    let mut child = fixture.spawn_command("lookup");
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    child.stdin.as_ref().unwrap().write_all(b"first\n").unwrap();
    assert!(lines.next().unwrap().unwrap().contains("not_seen"));
    drop(fixture._nodes);
    cluster = fixture.cluster;
    cluster.add_restore();
    let _gateway = start_gateway(&cluster);
    child.stdin.take().unwrap().write_all(b"second\n").unwrap();
    let output = child.wait_with_output().unwrap();
    assert_eq!((output.status.code(), lines.count()), (Some(2), 0));
    assert!(String::from_utf8(output.stderr).unwrap().contains("look up all IDs again"));
}

#[test]
fn submit_refuses_a_whole_file_with_an_invalid_row() {
    let fixture = Fixture::start_with_inputs();
    assert_eq!(fixture.submit_rows("excel-major-units.csv", "", 1, "line"), [2, 4]);
    let file = std::fs::File::open(fixture.get_path("excel-major-units.csv")).unwrap();
    read_stdout(&fixture.build_command("submit --client bank-1").stdin(file).output().unwrap(), 1);
    assert_eq!(fixture.get_balance(100), 0);

    let results = fixture.submit_rows("excel-major-units.csv --decimal-places 2", "", 0, "result");
    assert_eq!(results, ["posted"; 4]);
    assert_eq!(fixture.get_balance(100), 1250 + 10_000 + 9999 + 250_000);
}

#[test]
fn submit_stops_piped_csv_at_an_invalid_row() {
    let fixture = Fixture::start_with_inputs();
    let input = include_str!("inputs/excel-major-units.csv");
    let statuses = fixture.submit_rows("-", input, 1, "status");
    assert_eq!(statuses, ["invalid", "unavailable", "invalid", "unavailable"]);
    assert_eq!(fixture.get_balance(100), 0);
    let statuses = fixture.submit_rows("--no-precheck", input, 1, "status");
    assert_eq!(statuses, ["invalid", "ordered", "invalid", "ordered"]);
}

#[test]
fn submit_refuses_a_whole_file_in_which_an_id_has_two_payloads() {
    let fixture = Fixture::start_with_inputs();
    for arguments in ["repeated-id.csv", "repeated-id.csv --check"] {
        let errors = fixture.submit_rows(arguments, "", 1, "error");
        assert_eq!(errors, ["transaction_id \"D-2\" has a different payload on line 4"]);
    }
    assert_eq!(fixture.get_balance(100), 0);
}

/// The file is checked in parts. Its second half has the columns of its second header.
#[test]
fn submit_finds_a_conflict_between_distant_rows() {
    let fixture = Fixture::start();
    let memo = "m".repeat(1000);
    let rows: String = (0..1500).map(|index| format!("row-{index},1,2,1,{memo}\n")).collect();
    let head = format!("transaction_id,debit,credit,amount,memo\na,1,2,1,\n{rows}");
    let second_header = "transaction_id,credit,debit,amount,memo\n";
    let other_rows = rows.replace("row", "other");
    for tail in ["a,1,2,2,\n".into(), format!("{second_header}{other_rows}a,1,2,1,\n")] {
        std::fs::write(fixture.get_path("large.csv"), format!("{head}{tail}")).unwrap();
        assert_eq!(fixture.submit_rows("large.csv", "", 1, "transaction_id"), ["a"]);
    }
    assert_eq!(fixture.get_balance(2), 0);
}

#[test]
fn submit_refuses_the_rows_of_another_client_in_a_json_export() {
    let fixture = Fixture::start();
    assert_eq!(fixture.submit_rows("-", &format_transfer("a", 1), 0, "status"), ["ordered"]);
    let output = fixture.run_command("export --from 1 --format jsonl", "");
    let export = read_stdout(&output, 0);
    assert_eq!(fixture.submit_rows("--ignore-unknown-fields", export, 0, "status"), ["duplicate"]);
    for arguments in ["submit --ignore-unknown-fields", "lookup"] {
        let output =
            fixture.run_command(&format!("{arguments} --client bank-2 --format jsonl"), export);
        assert_eq!(read_objects(&output, 1)[0]["error"], "the row has client_id \"1\", not 2");
    }
}

#[test]
fn export_fails_if_its_output_is_closed() {
    let fixture = Fixture::start();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    // Another test's child process holds the reader until its `exec`. Then the writer has `POLLERR`.
    poll(&mut [PollFd::new(&writer, PollFlags::empty())], None).unwrap();
    read_stdout(&fixture.build_command("export").stdout(writer).output().unwrap(), 2);
}

#[test]
fn export_to_a_file_descriptor_keeps_the_earlier_content() {
    let fixture = Fixture::start();
    let path = fixture.get_path("appended.jsonl");
    for name in ["/dev/stdout", "/dev/fd/1"] {
        let file = std::fs::File::options().create(true).append(true).open(&path).unwrap();
        let mut command = fixture.build_command(&format!("export --format jsonl -o {name}"));
        read_stdout(&command.stdout(file).output().unwrap(), 0);
    }
    assert_eq!(std::fs::read_to_string(path).unwrap().lines().count(), 2);
}

/// Runs `script` in a shell, in which `$0` is the command.
fn run_shell(fixture: &Fixture, script: &str, stdin: impl Into<Stdio>) -> Output {
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_lanecast")]).stdin(stdin);
    command.env("LANECAST_CLUSTER", "cluster.toml").env_remove("LANECAST_CLIENT");
    command.current_dir(fixture.get_path("")).output().unwrap()
}

#[test]
fn export_to_an_inherited_file_overwrites_no_other_write() {
    let fixture = Fixture::start();
    let rows = read_stdout(&fixture.run_command("export --format jsonl", ""), 0).to_owned();
    for descriptor in [1, 2, 3] {
        let mut names = vec![format!("/dev/fd/{descriptor}"), "link".into(), "rows".into()];
        names.push(format!("/proc/self/fd/{descriptor}"));
        names.extend(["/dev/stdout", "/dev/stderr"].get(descriptor - 1).map(|&name| name.into()));
        for (name, operator) in names.iter().flat_map(|name| [(name, ">"), (name, ">>")]) {
            let script = format!(
                "rm -f rows; ln -sfn /dev/fd/{descriptor} link; exec {descriptor}{operator}rows; \
                 echo before >&{descriptor}; $0 export --format jsonl -o {name} && echo after >&{descriptor}"
            );
            read_stdout(&run_shell(&fixture, &script, Stdio::null()), 0);
            let text = std::fs::read_to_string(fixture.get_path("rows")).unwrap();
            let is_intact =
                text.starts_with(&format!("before\n{rows}")) && text.ends_with("\nafter\n");
            assert!(is_intact, "{script}: {text}");
        }
    }
}

#[test]
fn messages_overwrite_no_row_of_a_file_that_is_opened_twice() {
    let fixture = Fixture::start();
    for (command, expected) in [
        ("$0 export --format jsonl >rows", r#"{"position":0,"#),
        ("$0 export --format jsonl -o /dev/fd/3 3>rows", r#"{"position":0,"#),
        (&format!("echo '{OPENING}' | $0 submit >rows"), "\"open\" duplicate at position 0"),
    ] {
        read_stdout(&run_shell(&fixture, &format!("{command} 2>rows"), Stdio::null()), 0);
        let text = std::fs::read_to_string(fixture.get_path("rows")).unwrap();
        assert!(text.starts_with(expected) && text.lines().count() == 2, "{command}: {text}");
    }
}

#[test]
fn rows_are_not_written_to_a_descriptor_that_is_closed_or_read_only() {
    let fixture = Fixture::start();
    std::fs::write(fixture.get_path("rows"), "input").unwrap();
    let exports =
        ["export -o /dev/stdin <rows", "export -o /dev/fd/3 3<rows", "export -o /dev/fd/9"];
    let others = ["export 1<rows", "tail --no-follow 1<rows", "balance 1 1<rows"];
    for arguments in exports.iter().chain(&others) {
        read_stdout(&run_shell(&fixture, &format!("$0 {arguments}"), Stdio::null()), 2);
    }
    assert_eq!(std::fs::read_to_string(fixture.get_path("rows")).unwrap(), "input");
    std::fs::write(fixture.get_path("transfer"), format_transfer("pay", 1)).unwrap();
    let commands = ["export", "export -o /dev/stdout", "tail --no-follow", "balance 1"];
    for arguments in commands.iter().chain(&["submit --client bank-1 transfer"]) {
        for redirection in [">&-", "<&- >&- 2>&-"] {
            let script = format!("$0 {arguments} {redirection}");
            read_stdout(&run_shell(&fixture, &script, Stdio::null()), 2);
        }
    }
    assert_eq!(fixture.get_balance(2), 0);
    read_stdout(&run_shell(&fixture, "$0 export -o /dev/stderr 2>&-", Stdio::null()), 2);
    // Python's `subprocess.DEVNULL` opens the device for reading too.
    for arguments in ["export 1<>/dev/null", "export -o copy <&- >&- 2>&-"] {
        read_stdout(&run_shell(&fixture, &format!("$0 {arguments}"), Stdio::null()), 0);
    }
    // As with `flock FILE`, a descriptor that only reads does not prevent the replacement.
    read_stdout(&run_shell(&fixture, "$0 export -o rows 3<rows", Stdio::null()), 0);
    assert!(std::fs::read_to_string(fixture.get_path("rows")).unwrap().starts_with("position,"));
}

/// The rows exceed the buffer of each stream, which is non-blocking and read only once it is full.
#[test]
fn rows_reach_an_inherited_pipe_socket_or_terminal() {
    use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

    let open_streams = || -> [(OwnedFd, OwnedFd); 3] {
        let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let terminal = openpt(flags).unwrap();
        unlockpt(&terminal).unwrap();
        let peer = ioctl_tiocgptpeer(&terminal, flags).unwrap();
        [(pipe.0.into(), pipe.1.into()), (socket.0.into(), socket.1.into()), (terminal, peer)]
    };
    let fixture = Fixture::start();
    let memo = "m".repeat(20_000);
    let rows: String = (0..30).map(|index| format!("row-{index},1,2,1,{memo}\n")).collect();
    fixture.submit_rows(
        "-",
        &format!("transaction_id,debit,credit,amount,memo\n{rows}"),
        0,
        "line",
    );
    let expected = read_stdout(&fixture.run_command("export", ""), 0).replace('\r', "");
    for script in ["$0 export -o /dev/fd/3 3>&0", "$0 tail --no-follow --format csv >&0"] {
        for (reader, writer) in open_streams() {
            rustix::io::ioctl_fionbio(&writer, true).unwrap();
            let monitored_writer = writer.try_clone().unwrap();
            let bytes = std::thread::scope(|scope| {
                let command = scope.spawn(|| run_shell(&fixture, script, writer));
                let is_writable = || {
                    let mut descriptors = [PollFd::new(&monitored_writer, PollFlags::OUT)];
                    poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
                };
                // A terminal can have free space while its writer waits.
                for _ in (0..200).take_while(|_| is_writable() && !command.is_finished()) {
                    std::thread::sleep(std::time::Duration::from_millis(10));
                }
                drop(monitored_writer);
                let mut bytes = Vec::new();
                // A terminal ends with an error.
                _ = std::fs::File::from(reader).read_to_end(&mut bytes);
                read_stdout(&command.join().unwrap(), 0);
                bytes
            });
            assert!(String::from_utf8(bytes).unwrap().replace('\r', "") == expected, "{script}");
        }
    }
}

#[test]
fn submit_refuses_an_unknown_column() {
    let fixture = Fixture::start_with_inputs();
    let output = fixture.run_command("submit --client bank-1 currency-code-value-date.csv", "");
    read_stdout(&output, 2);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains(r#""Currency Code", "Value Date", "Status""#), "{message}");
    assert_eq!(fixture.get_balance(100), 0);
}

#[test]
fn submit_orders_a_row_after_the_row_that_funds_it() {
    let fixture = Fixture::start_with_inputs();
    assert_eq!(fixture.submit_rows("fund-then-pay.csv", "", 0, "result"), ["posted"; 11]);
}

#[test]
fn submit_withholds_the_rows_whose_funding_is_not_acknowledged() {
    let rows = include_str!("inputs/fund-then-pay.csv").to_owned() + "other,700,101,5,x\n";
    for (arguments, input, exit_code) in [("rows --timeout 3", "", 1), ("--timeout 3", &rows, 2)] {
        let fixture = Fixture::start_with_inputs();
        std::fs::write(fixture.get_path("rows"), &rows).unwrap();
        fixture.order.lock().unwrap().refused_id = Some(b"fund-720");
        let errors = fixture.submit_rows(arguments, input, exit_code, "error");
        assert_eq!(errors[1..11], ["it depends on line 2, which was not acknowledged"; 10]);
        assert_eq!(fixture.get_balance(101), 5);
        fixture.order.lock().unwrap().refused_id = None;
        assert_eq!(fixture.submit_rows("-", &rows, 0, "result"), ["posted"; 12]);
    }
}

#[test]
fn sequential_submit_sends_no_row_after_an_unacknowledged_one() {
    let fixture = Fixture::start();
    fixture.order.lock().unwrap().refused_id = Some(b"rent");
    fixture.submit_rows("-", &format_transfer("paid", 1), 0, "status");
    let cases = [("rent", "unavailable", 2), ("paid", "conflict", 1), ("", "invalid", 1)];
    for (id, expected, pipe_exit_code) in cases {
        let rows = format_transfer(id, 2) + &format_transfer("bonus", 50);
        std::fs::write(fixture.get_path("rows"), &rows).unwrap();
        // A file with an invalid row is refused before its first row is sent.
        let file_case = (expected != "invalid").then_some(("rows", "", 1));
        for (path, input, exit_code) in file_case.into_iter().chain([("-", &*rows, pipe_exit_code)])
        {
            let arguments = format!("{path} --sequential --timeout 2");
            let statuses = fixture.submit_rows(&arguments, input, exit_code, "status");
            assert_eq!(statuses[1], "unavailable", "id={id}");
            // A repeated call that is in flight at its deadline ends as `unknown`.
            assert!(statuses[0] == expected || (id == "rent" && statuses[0] == "unknown"));
        }
    }
    assert_eq!(fixture.get_balance(2), 1);
}

/// The debit is written twice, as by a bank that has no answer yet.
#[test]
fn submit_retries_a_row_beyond_the_deadline_of_its_call() {
    let fixture = Fixture::start_with_inputs();
    fixture.order.lock().unwrap().refused_id = Some(b"funding");
    let mut child = fixture.spawn_command("submit --client bank-1 --format jsonl");
    let input = "transaction_id,debit,credit,amount\nfunding,700,720,5\ndebit,720,100,5\n";
    child.stdin.as_ref().unwrap().write_all(input.as_bytes()).unwrap();
    let mut messages = BufReader::new(child.stderr.take().unwrap()).lines();
    let note = messages.next().unwrap().unwrap();
    assert!(note.starts_with("note: line 2 waits for the cluster"), "{note}");
    let note = messages.next().unwrap().unwrap();
    assert!(note.starts_with("note: line 2 timed out") && note.ends_with("retrying"), "{note}");
    child.stdin.take().unwrap().write_all(b"debit,720,100,5\n").unwrap();
    fixture.order.lock().unwrap().refused_id = None;
    let answers = read_objects(&child.wait_with_output().unwrap(), 0);
    assert_eq!(Vec::from_iter(answers.iter().map(|answer| &answer["result"])), ["posted"; 3]);
    assert_eq!(fixture.get_balance(100), 5);
}

/// Other rows keep getting positions, which must not postpone the exit without end.
#[test]
fn submit_exits_at_its_timeout_while_its_pipe_is_open() {
    let fixture = Fixture::start_with_inputs();
    fixture.order.lock().unwrap().refused_id = Some(b"funding");
    let mut child = fixture.spawn_command("submit --client bank-1 --format jsonl --timeout 2");
    let mut stdin = child.stdin.take().unwrap();
    stdin.write_all(b"transaction_id,debit,credit,amount\nfunding,700,720,5\n").unwrap();
    for index in 0.. {
        assert!(index < 600, "the command has not exited");
        let rows = format!("debit,720,100,5\nother-{index},700,101,1\n");
        if stdin.write_all(rows.as_bytes()).is_err() {
            break;
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    let output = child.wait_with_output().unwrap();
    let answers = read_objects(&output, 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("line 2 was not acknowledged within"));
    let posted_count = answers.iter().filter(|answer| answer["result"] == "posted").count();
    assert_eq!(fixture.get_balance(101), posted_count);
    assert!(fixture.order.lock().unwrap().iter_transactions().all(|(_, row)| row.id != b"debit"));
}

#[test]
fn submit_answers_every_row_of_a_file_after_its_timeout() {
    let fixture = Fixture::start();
    fixture.order.lock().unwrap().refused_id = Some(b"row-0");
    let rows: String = (0..5000).map(|index| format_transfer(&format!("row-{index}"), 1)).collect();
    std::fs::write(fixture.get_path("rows.jsonl"), rows).unwrap();
    let errors = fixture.submit_rows("rows.jsonl --sequential --timeout 1", "", 1, "error");
    assert_eq!(errors[1..], ["line 1 was not acknowledged within --timeout"; 4999]);
    assert_eq!(fixture.get_balance(2), 0);
}

#[test]
fn submit_ends_a_file_at_the_default_timeout() {
    let fixture = Fixture::start();
    fixture.order.lock().unwrap().refused_id = Some(b"rent");
    std::fs::write(fixture.get_path("rows"), format_transfer("rent", 1)).unwrap();
    let output = run_shell(&fixture, "timeout 90 $0 submit --client bank-1 <rows", Stdio::null());
    assert_eq!(read_stdout(&output, 1).lines().count(), 1);
}

#[test]
fn submit_fails_if_an_acknowledged_row_has_no_result() {
    let fixture = Fixture::start();
    fixture.order.lock().unwrap().omits_results = true;
    let results = fixture.submit_rows("--timeout 3", &format_transfer("a", 1), 1, "result");
    assert_eq!(results, [Value::Null]);
}

#[test]
fn tail_prints_the_requested_range_with_decoded_operations() {
    let fixture = Fixture::start();
    let binary_id = r#"{"transaction_id":"ff","transaction_id_encoding":"hex","operation":"set_limit","account":1,"overdraft_limit":5}"#;
    fixture.run_command(
        "submit --client bank-1 --sequential",
        &(format_transfer("a", 60) + binary_id),
    );
    let expected = [
        json!({"position": 1, "client_id": 1, "transaction_id": "a", "result": "posted",
            "operation": "transfer", "debit": 1, "credit": 2, "amount": 60, "memo": "\u{1b}[2J",
            "time": null}),
        json!({"position": 2, "client_id": 1, "transaction_id": "ff",
            "transaction_id_encoding": "hex", "result": "operator_required",
            "operation": "set_limit", "account": 1, "overdraft_limit": 5, "time": null}),
    ];
    for limit in ["--no-follow", "--count 2", "--to 2"] {
        let output = fixture.run_command(&format!("tail --from 1 --format jsonl {limit}"), "");
        assert_eq!(read_objects(&output, 0), expected);
    }
    let expected =
        r#"1 client=1 id="a" posted transfer debit=1 credit=2 amount=60 memo="\u{1b}[2J""#;
    assert_eq!(
        read_stdout(&fixture.run_command("tail --from 1 --to 1", ""), 0).trim_end(),
        expected
    );
}

#[test]
fn tail_exits_quietly_when_its_output_is_closed() {
    let fixture = Fixture::start();
    let mut child = fixture.spawn_command("tail --from 1");
    drop(child.stdout.take());
    fixture.run_command("submit --client bank-1", &format_transfer("a", 1));
    let output = child.wait_with_output().unwrap();
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(0), &b""[..]));
}

#[test]
fn balance_states_its_position_and_names_an_account_of_another_bank() {
    let fixture = Fixture::start();
    fixture.run_command("submit --client bank-1", &format_transfer("a", 60));
    let output = fixture.run_command("balance 1 --client bank-1 --format jsonl", "");
    let expected = json!({"account": 1, "owner": 1, "balance": -60, "overdraft_limit": 100, "position": 2,
            "currency": null, "reserved": 0, "available": -60, "frozen": "none", "status": "open"});
    assert_eq!(read_objects(&output, 0), [expected]);
    let output = fixture.run_command("balance 1 --client bank-2", "");
    assert_eq!(read_stdout(&output, 1), "");
    assert!(output.stderr.ends_with(b"client 2 does not own account 1\n"), "{output:?}");
}

#[test]
fn statements_of_one_command_end_at_one_position_while_the_order_grows() {
    let cluster = MockCluster::new(1);
    let _gateway = cluster.start_node(Role::Gateway, 0, |_, _| vec![Response::Head(Position(5))]);
    let mut order_end = Position(4);
    let _replicas = [0, 1].map(|rank| {
        cluster.start_node(Role::Replica, rank, move |_, request| {
            let Request::EpochQuery { request, .. } = request else { panic!("{request:?}") };
            order_end.0 += 1;
            let build_page = |start, end| StatementPage {
                start,
                end,
                statement_end: end,
                opening_balance: 0,
                entries: Vec::new(),
                epoch: Default::default(),
                is_interim: false,
            };
            let response = match StatementBatchQuery::decode(&request).map(Result::unwrap) {
                // Each answer has one account, so the order grows between any two accounts.
                Some(query) => StatementBatchQuery::encode_pages(&[build_page(
                    query.first_start,
                    query.positions.end,
                )]),
                None => {
                    let query = StatementQuery::decode(&request).unwrap().unwrap();
                    let end = query.to.map_or(order_end, |to| Position(to.0 + 1));
                    build_page(query.from.unwrap(), end).encode()
                }
            };
            vec![Response::Query { position: order_end, response }]
        })
    });
    for (from, expected) in [("5", [5; 6]), ("4", [4, 5, 4, 5, 4, 5])] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lanecast"));
        command.args([
            "statement",
            "1",
            "2",
            "3",
            "--client",
            "bank-1",
            "--format",
            "jsonl",
            "--from",
            from,
        ]);
        command.env("LANECAST_CLUSTER", cluster.directory.get_path().join("cluster.toml"));
        let rows = read_objects(&command.output().unwrap(), 0);
        let positions: Vec<_> = rows.iter().map(|row| row["position"].clone()).collect();
        assert_eq!(positions, expected, "from={from}");
    }
}

#[test]
fn status_reports_answering_and_unreachable_roles() {
    let fixture = Fixture::start();
    let report = &read_objects(&fixture.run_command("status --json", ""), 1)[0];
    assert_eq!(report["is_healthy"], false);
    assert_eq!(report["nodes"][0]["roles"]["gateway"]["head_position"], 1);
    assert!(report["nodes"][1]["roles"]["gateway"]["error"].as_str().unwrap().contains("refused"));
    assert_eq!(report["lanes"][0]["leader"], Value::Null);
}

#[test]
fn an_idle_tail_ends_at_a_closed_pipe() {
    let fixture = Fixture::start();
    let mut child = fixture.spawn_command("tail --timeout 60");
    BufReader::new(child.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(0));
}
