//! Drives the link emulator with real sockets. Only lower bounds on time are asserted.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use lanecast_protocol::{
    CLUSTER_FORMAT_VERSION, ClusterConfig, ClusterId, NodeConfig, NodeId, ProxyConfig, ProxyScope,
    Role, Settings,
};
use lanecast_testbed::cluster::PortReservation;
use lanecast_testbed::link_emulator::{
    Command, EmulatorOptions, IsolationTarget, LinkEmulator, Reply,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use socket2::SockRef;

/// The name and region of a node or client.
type Host = (&'static str, &'static str);
const EAST_NODE: Host = ("east-1", "east");
const OTHER_EAST_NODE: Host = ("east-2", "east");
const WEST_NODE: Host = ("west-1", "west");
const EAST_CLIENT: Host = ("client-1", "east");
const NODES: [Host; 3] = [EAST_NODE, OTHER_EAST_NODE, WEST_NODE];

const ONE_WAY_DELAY: Duration = Duration::from_millis(20);
/// How long a socket is watched for input that must not arrive.
const SILENCE_DURATION: Duration = Duration::from_millis(200);
const IO_TIMEOUT: Duration = Duration::from_secs(60);

fn build_config(proxy_address: &str, listeners: &[TcpListener]) -> ClusterConfig {
    let build_node = |(id, ((name, region), listener)): (_, (Host, &TcpListener))| NodeConfig {
        id: NodeId(id),
        name: name.to_owned(),
        region: region.to_owned(),
        address: listener.local_addr().unwrap().to_string(),
        roles: vec![Role::Lane],
        ..Default::default()
    };
    ClusterConfig {
        format_version: CLUSTER_FORMAT_VERSION,
        cluster_id: ClusterId([0; 16]),
        regions: vec!["east".to_owned(), "west".to_owned()],
        rtt_ms: [("east-west".to_owned(), 2000.0 * ONE_WAY_DELAY.as_secs_f64())].into(),
        settings: Settings::default(),
        retention: Default::default(),
        proxy: Some(ProxyConfig { address: proxy_address.to_owned(), scope: ProxyScope::All }),
        nodes: (0..).zip(NODES.into_iter().zip(listeners)).map(build_node).collect(),
        lanes: Vec::new(),
        ..Default::default()
    }
}

struct Network {
    emulator: LinkEmulator,
    /// One per element of `NODES`.
    listeners: Vec<TcpListener>,
    _ports: PortReservation,
}

impl Network {
    fn start(jitter: Duration) -> Network {
        let (_ports, addresses) = PortReservation::allocate(NODES.len()).unwrap();
        let listeners =
            Vec::from_iter(addresses.iter().map(|address| TcpListener::bind(address).unwrap()));
        let config = build_config("127.0.0.1:0", &listeners);
        let emulator = LinkEmulator::start(&config, EmulatorOptions { jitter, seed: 1 }).unwrap();
        Network { emulator, listeners, _ports }
    }

    fn get_listener(&self, node: Host) -> &TcpListener {
        &self.listeners[NODES.iter().position(|&other| other == node).unwrap()]
    }

    fn send_request(&self, request: &str) -> TcpStream {
        let mut stream = configure_stream(TcpStream::connect(self.emulator.get_address()).unwrap());
        stream.write_all(request.as_bytes()).unwrap();
        stream
    }

    fn accept_connection(&self, node: Host) -> TcpStream {
        configure_stream(self.get_listener(node).accept().unwrap().0)
    }

    /// Returns the ends of a new connection: that of `source`, and that of `node`.
    fn connect_hosts(&self, source: Host, node: Host) -> (TcpStream, TcpStream) {
        let stream = self.send_request(&format_request(source, self.get_listener(node)));
        assert_established(&stream);
        (stream, self.accept_connection(node))
    }

    fn set_isolation(&mut self, target: &IsolationTarget, enabled: bool) {
        let command = Command::Isolate { target: target.clone(), enabled };
        assert_eq!(self.emulator.execute_command(command), Reply::Done);
    }

    fn set_send_delay(&mut self, node: Host, delay_ms: u64) {
        let command = Command::Slow { node: node.0.to_owned(), delay_ms };
        assert_eq!(self.emulator.execute_command(command), Reply::Done);
    }
}

fn configure_stream(stream: TcpStream) -> TcpStream {
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(IO_TIMEOUT)).unwrap();
    stream
}

fn format_request((name, region): Host, destination: &TcpListener) -> String {
    let address = destination.local_addr().unwrap();
    format!(
        "CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nLanecast-Source: {name}\r\n\
         Lanecast-Source-Region: {region}\r\n\r\n"
    )
}

fn generate_bytes(byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    SmallRng::seed_from_u64(byte_count as u64).fill_bytes(&mut bytes);
    bytes
}

#[track_caller]
fn assert_received(mut stream: &TcpStream, expected: &[u8]) {
    let mut bytes = vec![0; expected.len()];
    stream.read_exact(&mut bytes).unwrap();
    assert!(bytes == expected, "the {} received bytes differ from those sent", bytes.len());
}

#[track_caller]
fn assert_established(stream: &TcpStream) {
    assert_received(stream, b"HTTP/1.1 200 Connection established\r\n\r\n");
}

#[track_caller]
fn assert_closed(mut stream: &TcpStream) {
    assert_eq!(stream.read(&mut [0]).unwrap(), 0);
}

#[track_caller]
fn assert_silent(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(SILENCE_DURATION)).unwrap();
    assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
    stream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
}

#[track_caller]
fn assert_no_connection(listener: &TcpListener) {
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    listener.set_nonblocking(false).unwrap();
}

fn measure_delay(mut sender: &TcpStream, receiver: &TcpStream) -> Duration {
    let start = Instant::now();
    sender.write_all(b"ping").unwrap();
    assert_received(receiver, b"ping");
    start.elapsed()
}

fn reset_connection(stream: TcpStream) {
    SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
}

#[test]
fn throttle_limits_the_sum_of_all_connections_to_a_node() {
    const BYTES_PER_S: u64 = 2_000_000;
    let mut network = Network::start(Duration::ZERO);
    let links = [OTHER_EAST_NODE, WEST_NODE].map(|source| network.connect_hosts(source, EAST_NODE));
    let command = Command::Throttle { node: EAST_NODE.0.to_owned(), bytes_per_s: BYTES_PER_S };
    assert_eq!(network.emulator.execute_command(command), Reply::Done);
    let (bytes, start) = (&generate_bytes(BYTES_PER_S as usize / 2), Instant::now());
    thread::scope(|scope| {
        for (mut source, destination) in
            links.iter().map(|(source, destination)| (source, destination))
        {
            scope.spawn(move || source.write_all(bytes).unwrap());
            scope.spawn(move || assert_received(destination, bytes));
        }
    });
    // The last read of each connection is not waited for.
    assert!(start.elapsed() >= Duration::from_millis(900), "elapsed={:?}", start.elapsed());
}

#[test]
fn bandwidth_limit_applies_to_what_the_node_sends() {
    const BYTES_PER_S: u64 = 2_000_000;
    let mut network = Network::start(Duration::ZERO);
    let (mut source, destination) = network.connect_hosts(EAST_NODE, OTHER_EAST_NODE);
    let command =
        Command::LimitBandwidth { node: EAST_NODE.0.to_owned(), bytes_per_s: BYTES_PER_S };
    assert_eq!(network.emulator.execute_command(command), Reply::Done);
    let (bytes, start) = (&generate_bytes(BYTES_PER_S as usize), Instant::now());
    thread::scope(|scope| {
        scope.spawn(move || source.write_all(bytes).unwrap());
        assert_received(&destination, bytes);
    });
    assert!(start.elapsed() >= Duration::from_millis(900), "elapsed={:?}", start.elapsed());
}

#[test]
fn delays_the_handshake_and_each_direction() {
    let network = Network::start(Duration::ZERO);
    let start = Instant::now();
    let (client, node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    assert!(start.elapsed() >= 2 * ONE_WAY_DELAY);
    for _ in 0..5 {
        assert!(measure_delay(&client, &node) >= ONE_WAY_DELAY);
        assert!(measure_delay(&node, &client) >= ONE_WAY_DELAY);
    }
}

#[test]
fn adds_jitter() {
    let network = Network::start(Duration::from_millis(200));
    let (client, node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    let delays: Vec<Duration> = (0..10).map(|_| measure_delay(&client, &node)).collect();
    assert!(delays.iter().all(|&delay| delay >= ONE_WAY_DELAY), "{delays:?}");
    assert!(delays.iter().any(|&delay| delay >= 3 * ONE_WAY_DELAY), "{delays:?}");
}

#[test]
fn keeps_concurrent_streams_intact_under_jitter() {
    let network = Network::start(Duration::from_millis(30));
    let connections: Vec<_> = (0..4).map(|_| network.connect_hosts(EAST_NODE, WEST_NODE)).collect();
    let directions = connections.iter().flat_map(|(east, west)| [(east, west), (west, east)]);
    let write_sizes = [7, 100, 1000, 4096, 65_535, 65_536, 65_537, 300_000];
    thread::scope(|scope| {
        for ((mut sender, receiver), write_bytes) in directions.zip(write_sizes) {
            let byte_count = (2000 * write_bytes).min(100 * write_bytes.max(40_000));
            scope.spawn(move || {
                for bytes in generate_bytes(byte_count).chunks(write_bytes) {
                    sender.write_all(bytes).unwrap();
                }
                sender.shutdown(Shutdown::Write).unwrap();
            });
            scope.spawn(move || {
                assert_received(receiver, &generate_bytes(byte_count));
                assert_closed(receiver);
            });
        }
    });
}

#[test]
fn forwards_bytes_that_follow_the_request() {
    let network = Network::start(Duration::ZERO);
    let request = format_request(EAST_CLIENT, network.get_listener(WEST_NODE));
    let client = network.send_request(&format!("{request}early"));
    assert_established(&client);
    assert_received(&network.accept_connection(WEST_NODE), b"early");
}

#[test]
fn delays_end_of_stream_and_keeps_the_other_direction_open() {
    let network = Network::start(Duration::ZERO);
    let (client, node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    let start = Instant::now();
    client.shutdown(Shutdown::Write).unwrap();
    assert_closed(&node);
    assert!(start.elapsed() >= ONE_WAY_DELAY);
    assert!(measure_delay(&node, &client) >= ONE_WAY_DELAY);
    drop(node);
    assert_closed(&client);
}

#[test]
fn delays_reset() {
    let network = Network::start(Duration::ZERO);
    let (mut client, node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    let start = Instant::now();
    reset_connection(node);
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert!(start.elapsed() >= ONE_WAY_DELAY);
}

#[test]
#[cfg(target_os = "linux")]
fn delivers_reset_after_bytes_that_a_slow_receiver_has_not_read() {
    let mut network = Network::start(Duration::ZERO);
    let (mut client, mut node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    let bytes = generate_bytes(1 << 20);
    node.write_all(&bytes).unwrap();
    // A reset discards what the sender's own kernel holds, so wait until the emulator has it all.
    let expected = Reply::Counters { cross_region_bytes: bytes.len() as u64 };
    let start = Instant::now();
    while network.emulator.execute_command(Command::GetCounters) != expected {
        assert!(start.elapsed() < IO_TIMEOUT);
        thread::sleep(ONE_WAY_DELAY);
    }
    reset_connection(node);
    thread::sleep(SILENCE_DURATION);
    assert_received(&client, &bytes);
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[test]
fn resets_a_sender_whose_receiver_has_closed() {
    let network = Network::start(Duration::ZERO);
    let (mut client, node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    drop(node);
    let error = std::iter::repeat_with(|| client.write_all(&[0; 4096])).find_map(Result::err);
    let kind = error.unwrap().kind();
    assert!(matches!(kind, ErrorKind::BrokenPipe | ErrorKind::ConnectionReset), "{kind:?}");
}

#[test]
fn blocks_a_sender_whose_receiver_does_not_read() {
    let network = Network::start(Duration::ZERO);
    let (mut client, node) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    client.set_write_timeout(Some(SILENCE_DURATION)).unwrap();
    let bytes = generate_bytes(160 << 20);
    let mut sent_bytes = 0;
    while let Ok(byte_count) = client.write(&bytes[sent_bytes..]) {
        sent_bytes += byte_count;
        assert!(sent_bytes < bytes.len(), "the emulator buffered sent_bytes={sent_bytes}");
    }
    drop(client);
    assert_received(&node, &bytes[..sent_bytes]);
    assert_closed(&node);
}

#[test]
fn slows_all_that_a_node_sends_and_keeps_order_when_undone() {
    let mut network = Network::start(Duration::ZERO);
    let (mut dialed, west) = network.connect_hosts(EAST_NODE, WEST_NODE);
    network.set_send_delay(EAST_NODE, 100);
    let send_delay = Duration::from_millis(100);
    let (client, accepted) = network.connect_hosts(EAST_CLIENT, EAST_NODE);
    assert!(measure_delay(&dialed, &west) >= ONE_WAY_DELAY + send_delay);
    assert!(measure_delay(&accepted, &client) >= send_delay);

    dialed.write_all(b"first").unwrap();
    thread::sleep(ONE_WAY_DELAY);
    network.set_send_delay(EAST_NODE, 0);
    dialed.write_all(b"second").unwrap();
    assert_received(&west, b"firstsecond");

    // This delay exceeds `IO_TIMEOUT`, so a read would fail if the delay applied.
    network.set_send_delay(EAST_NODE, 600_000);
    measure_delay(&west, &dialed);
    network.set_send_delay(EAST_NODE, 0);
    measure_delay(&dialed, &west);
}

#[test]
fn isolates_a_node_and_resumes_its_streams() {
    let mut network = Network::start(Duration::ZERO);
    let (mut dialed, mut west) = network.connect_hosts(EAST_NODE, WEST_NODE);
    let (mut client, accepted) = network.connect_hosts(EAST_CLIENT, EAST_NODE);
    let (unaffected, unaffected_peer) = network.connect_hosts(OTHER_EAST_NODE, WEST_NODE);
    let target = IsolationTarget::Node(EAST_NODE.0.to_owned());
    network.set_isolation(&target, true);

    dialed.write_all(b"outbound").unwrap();
    west.write_all(b"inbound").unwrap();
    reset_connection(accepted);
    let dialing = network.send_request(&format_request(WEST_NODE, network.get_listener(EAST_NODE)));
    [&dialed, &west, &client, &dialing].into_iter().for_each(assert_silent);
    assert_no_connection(network.get_listener(EAST_NODE));
    measure_delay(&unaffected, &unaffected_peer);

    network.set_isolation(&target, false);
    assert_received(&west, b"outbound");
    assert_received(&dialed, b"inbound");
    assert_eq!(client.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    assert_established(&dialing);
}

#[test]
fn isolates_a_region_and_holds_bytes_in_flight() {
    let mut network = Network::start(Duration::ZERO);
    let (remote_client, mut west) = network.connect_hosts(EAST_CLIENT, WEST_NODE);
    let (local_client, east) = network.connect_hosts(EAST_CLIENT, EAST_NODE);
    let target = IsolationTarget::Region("east".to_owned());
    network.set_send_delay(WEST_NODE, 100);
    west.write_all(b"in flight").unwrap();
    thread::sleep(ONE_WAY_DELAY);
    network.set_isolation(&target, true);
    let counters = network.emulator.execute_command(Command::GetCounters);

    (&remote_client).write_all(b"held").unwrap();
    assert_silent(&west);
    measure_delay(&local_client, &east);
    assert_eq!(network.emulator.execute_command(Command::GetCounters), counters);

    network.set_isolation(&target, false);
    assert_received(&remote_client, b"in flight");
    assert_received(&west, b"held");
    measure_delay(&west, &remote_client);
    let expected = Reply::Counters { cross_region_bytes: 9 + 4 + 4 };
    assert_eq!(network.emulator.execute_command(Command::GetCounters), expected);
}

#[test]
fn rejects_bad_requests() {
    let network = Network::start(Duration::ZERO);
    let unlisted = TcpListener::bind("127.0.0.1:0").unwrap();
    let valid = format_request(EAST_CLIENT, network.get_listener(WEST_NODE));
    for (request, status, reason) in [
        (format_request(EAST_CLIENT, &unlisted), 403, "no node of the cluster file has address"),
        (valid.replace("CONNECT", "GET"), 400, "method=\"GET\""),
        (valid.replace("Lanecast-Source:", "Other:"), 400, "no Lanecast-Source header"),
        (valid.replace("east", "north"), 400, "no region \"north\""),
        ("\u{16}\u{3}\u{1}".to_owned(), 400, "malformed HTTP request"),
        ("A".repeat(4096), 400, "exceeds 4096 bytes"),
    ] {
        let response = std::io::read_to_string(network.send_request(&request)).unwrap();
        assert!(response.starts_with(&format!("HTTP/1.1 {status} ")), "{response}");
        assert!(response.contains(reason), "{response}");
    }
    assert_no_connection(&unlisted);
    network.connect_hosts(EAST_CLIENT, WEST_NODE);
}

#[test]
#[cfg(target_os = "linux")]
fn reports_a_node_that_is_down_after_one_round_trip() {
    let network = Network::start(Duration::ZERO);
    let listener = network.get_listener(WEST_NODE);
    SockRef::from(listener).shutdown(Shutdown::Read).unwrap();
    let start = Instant::now();
    let client = network.send_request(&format_request(EAST_CLIENT, listener));
    let response = std::io::read_to_string(client).unwrap();
    assert!(response.starts_with("HTTP/1.1 502 "), "{response}");
    assert!(start.elapsed() >= 2 * ONE_WAY_DELAY);
}

#[test]
fn refuses_to_listen_outside_loopback() {
    let config = build_config("0.0.0.0:0", &[]);
    let error = LinkEmulator::start(&config, EmulatorOptions::default()).err().unwrap();
    assert!(error.to_string().contains("not a loopback address"), "{error}");
}

#[test]
fn answers_each_command_line() {
    let long_line = "x".repeat(10_000);
    let exchanges = [
        (r#"{"command":"slow","node":"east-1","delay_ms":5}"#, r#"{"reply":"done"}"#),
        (r#"{"command":"isolate","target":{"region":"west"},"enabled":true}"#, "done"),
        (r#"{"command":"slow","node":"east-9","delay_ms":5}"#, "has no node"),
        (r#"{"command":"slow","node":"east-1","delay_ms":600001}"#, "exceeds 600000"),
        (r#"{"command":"isolate","target":{"region":"north"},"enabled":true}"#, "has no region"),
        ("slow", "malformed command"),
        (&long_line, "exceeds 4096 bytes"),
        (r#"{"command":"get_counters"}"#, r#"{"reply":"counters","cross_region_bytes":0}"#),
    ];
    let input = exchanges.map(|(command, _)| command).join("\n");
    let mut output = Vec::new();
    Network::start(Duration::ZERO).emulator.serve_commands(input.as_bytes(), &mut output).unwrap();
    let replies: Vec<&str> = str::from_utf8(&output).unwrap().lines().collect();
    assert_eq!(replies.len(), exchanges.len());
    for (reply, (_, expected)) in replies.into_iter().zip(exchanges) {
        assert!(reply.contains(expected), "{reply}");
    }
}
