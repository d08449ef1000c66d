//! Reloading, revocation, suspension, delegation and validity periods.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lanecast_protocol::*;
use lanecast_setup::{Authority, ClusterEditor, Holder, Registry};
use lanecast_transport::*;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::bus::build_control;
use crate::cluster::*;

const HTTP_NODE: Endpoint = Endpoint { node: NodeId(3), role: Role::Http };

impl TestCluster {
    pub fn get_credentials_path(&self, node: NodeId) -> PathBuf {
        self.directory.get_node_credentials_path(&self.config.find_node(node).unwrap().name)
    }

    pub fn start_reloading_role(&self, endpoint: Endpoint) -> (TestRole, Reloader) {
        let (role, path) = (self.start_role(endpoint), self.get_credentials_path(endpoint.node));
        let reloader = Reloader::new(&role.network, self.directory.get_config_path(), path);
        (role, reloader)
    }

    pub fn commit_change<T>(&mut self, change: impl FnOnce(&mut ClusterConfig) -> T) {
        let mut editor = ClusterEditor::open(self.directory.get_config_path()).unwrap();
        change(&mut editor.config);
        assert!(editor.commit_change().unwrap());
        *self.edit_config() = editor.config.clone();
    }

    /// Revokes the first certificate of the node or client `name`.
    pub fn revoke_first_certificate(&mut self, name: &str) {
        let certificates = Registry::load(&self.directory).unwrap().certificates;
        let serial =
            certificates.iter().find(|certificate| certificate.name == name).unwrap().serial;
        self.commit_change(|config| config.access.revoked_certificates.insert(serial));
    }

    pub fn issue_credentials(&self, holder: Holder, expiry: SystemTime) {
        let authority = Authority::load(&self.directory, self.config.cluster_id).unwrap();
        authority.issue_credentials(&[holder], expiry).unwrap();
    }

    /// Issues a certificate that is accepted for 5 s, and returns the result of `connect` after that
    /// time. If the certificate expires before `connect` has succeeded, both are repeated with twice the time.
    pub async fn connect_and_await_expiry<T>(
        &self,
        build_holder: impl Fn() -> Holder,
        connect: impl AsyncFn() -> Option<T>,
    ) -> T {
        for lifetime in [5, 10, 20, 40].map(Duration::from_secs) {
            let end_time = SystemTime::now() + lifetime;
            let get_remaining_time =
                || end_time.duration_since(SystemTime::now()).unwrap_or_default();
            self.issue_credentials(build_holder(), end_time - Duration::from_hours(25));
            if let Ok(Some(result)) = tokio::time::timeout(get_remaining_time(), connect()).await {
                tokio::time::sleep(get_remaining_time()).await;
                return result;
            }
            // A certificate states its expiry in whole seconds.
            assert!(get_remaining_time().as_secs() == 0, "a valid certificate is rejected");
            // The aborted tasks close their listeners.
            tokio::task::yield_now().await;
        }
        panic!("no connection was opened before its certificate expired");
    }

    fn rotate_node_certificate(&self, node: NodeId) {
        let node = self.config.find_node(node).unwrap().clone();
        self.issue_credentials(Holder::Node(node), compute_expiry(100));
    }

    pub async fn get_dial_error(&self, client_name: &str) -> ConnectError {
        self.create_connector(client_name).connect(EAST_GATEWAY).await.err().unwrap()
    }
}

fn build_first_bank(signing_request: Option<String>) -> Holder {
    let identity = ClientIdentity { client_id: ClientId(1), home_region: "east".into() };
    Holder::Client { name: "bank-1".into(), identity, signing_request }
}

fn load_certificate(directory: PathBuf) -> CertificateDer<'static> {
    CertificateDer::from_pem_file(directory.join("certificate.pem")).unwrap()
}

async fn assert_session_end(reader: &mut MessageReader<Response>, expected_cause: &str) {
    let response = tokio::time::timeout(TEST_TIMEOUT, reader.read_message()).await.unwrap();
    let Ok(Some(Response::Error { kind: ErrorKind::Unavailable, message })) = response else {
        panic!("expected an error of the kind Unavailable, found {response:?}");
    };
    assert!(message.contains(expected_cause), "{message}");
    assert!(reader.read_message().await.unwrap().is_none());
}

#[tokio::test]
async fn suspension_discards_unread_requests_and_resumption_admits_again() {
    let mut cluster = TestCluster::create();
    let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-1");
    let (mut reader, mut writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (suspended_session, _) = gateway.accept_session().await;
    let _other = cluster.create_connector("bank-2").connect(EAST_GATEWAY).await.unwrap();
    gateway.accept_session().await;

    cluster.commit_change(|config| config.access.suspended_clients.insert(ClientId(1)));
    assert!(reloader.poll_files());
    writer.queue_message(Request::Status);
    writer.flush().await.unwrap();
    let inputs = gateway.receive_inputs(2).await;
    let [Input::SessionClosed { session }, Input::ConfigChanged(config)] = &inputs[..] else {
        panic!("{inputs:?}");
    };
    assert_eq!((*session, config), (suspended_session, &cluster.config));
    assert_session_end(&mut reader, "client_id=1 is suspended").await;
    let error = cluster.get_dial_error("bank-1").await;
    assert!(matches!(error, ConnectError::Suspended(_)) && !error.is_permanent(), "{error}");

    cluster.commit_change(|config| config.access.resume_client(ClientId(1)));
    assert!(reloader.poll_files());
    assert!(connector.connect(EAST_GATEWAY).await.is_ok());
}

#[tokio::test]
async fn a_connector_follows_the_rotation_of_a_revoked_certificate() {
    let mut cluster = TestCluster::create();
    let (_gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let connector = cluster.create_connector("bank-1");
    cluster.revoke_first_certificate("bank-1");
    assert!(reloader.poll_files());
    let error = connector.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(error.is_permanent() && error.to_string().contains("is revoked"), "{error}");

    // The request's own subject and extensions must not reach the certificate.
    let key = rcgen::KeyPair::generate().unwrap();
    let uri = format!("lanecast://{}/client/0/east", cluster.config.cluster_id);
    let mut params = rcgen::CertificateParams::default();
    params.subject_alt_names.push(rcgen::SanType::URI(uri.try_into().unwrap()));
    let request = params.serialize_request(&key).unwrap().pem().unwrap();
    cluster.issue_credentials(build_first_bank(Some(request)), compute_expiry(100));
    let path = cluster.directory.get_client_path("bank-1");
    fs::write(path.join("private-key.pem"), key.serialize_pem()).unwrap();
    assert_eq!(ClientCredentials::load(path).unwrap().get_identity().client_id, ClientId(1));
    assert!(connector.connect(EAST_GATEWAY).await.is_ok());
}

#[tokio::test]
async fn a_certificate_is_accepted_for_a_day_after_its_expiry_and_not_for_two() {
    let cluster = TestCluster::create();
    let _gateway = cluster.start_role(EAST_GATEWAY);
    let has_warning = || {
        let credentials = ClientCredentials::load(cluster.directory.get_client_path("bank-1"));
        credentials.unwrap().format_expiry_warning().is_some()
    };
    for (day_count, expected) in [(31, false), (29, true)] {
        cluster.issue_credentials(build_first_bank(None), compute_expiry(day_count));
        assert_eq!(has_warning(), expected);
    }
    let day = Duration::from_hours(24);
    cluster.issue_credentials(build_first_bank(None), SystemTime::now() - day);
    assert!(cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.is_ok());
    cluster.issue_credentials(build_first_bank(None), SystemTime::now() - 2 * day);
    let error = cluster.get_dial_error("bank-1").await;
    assert!(error.is_permanent() && error.to_string().contains("CertificateExpired"), "{error}");
}

#[tokio::test]
async fn a_session_ends_once_its_certificate_has_expired() {
    let mut cluster = TestCluster::create();
    let connect = async || {
        let (mut gateway, reloader) = cluster.start_reloading_role(EAST_GATEWAY);
        let connection = cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.ok()?;
        gateway.accept_session().await;
        let watch = gateway.network.watch_view();
        let certificate = load_certificate(cluster.directory.get_client_path("bank-1"));
        let client = watch.borrow().authenticate_client(&certificate).ok()?;
        Some((gateway, reloader, connection, watch, client))
    };
    let (mut gateway, mut reloader, (mut reader, _writer), watch, client) =
        cluster.connect_and_await_expiry(|| build_first_bank(None), connect).await;

    cluster.commit_change(|config| config.limits.in_flight_kib += 1);
    assert!(reloader.poll_files());
    assert!(watch.borrow().check_client(&client).is_err());
    assert!(matches!(gateway.receive_inputs(1).await[0], Input::SessionClosed { .. }));
    assert_session_end(&mut reader, "has expired").await;
}

#[tokio::test]
async fn a_session_ends_once_its_authority_is_no_longer_trusted() {
    let cluster = TestCluster::create();
    let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let (mut reader, _writer) =
        cluster.create_connector("bank-1").connect(EAST_GATEWAY).await.unwrap();
    gateway.accept_session().await;
    let load_authority = || Authority::load(&cluster.directory, cluster.config.cluster_id).unwrap();
    load_authority().prepare_successor().unwrap();
    load_authority().activate_successor().unwrap();
    cluster.rotate_node_certificate(NodeId(1));
    load_authority().retire_predecessors().unwrap();
    assert!(reloader.poll_files());
    assert!(matches!(gateway.receive_inputs(1).await[0], Input::SessionClosed { .. }));
    assert_session_end(&mut reader, "no longer lists").await;
}

#[tokio::test]
async fn unusable_cluster_files_leave_the_view_unchanged() {
    let cluster = TestCluster::create();
    let (gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let path = cluster.directory.get_config_path();
    let mut adopt_text = |text: &str| {
        fs::write(&path, text).unwrap();
        assert!(reloader.poll_files());
        gateway.network.watch_view().borrow().config.clone()
    };
    let mut next = ClusterConfig { revision: 5, ..ClusterConfig::clone(&cluster.config) };
    next.access.suspended_clients.insert(ClientId(2));
    let changes: [fn(&mut ClusterConfig); 6] = [
        |config| config.revision = 0,
        |config| config.cluster_id = ClusterId([7; 16]),
        |config| config.settings.round_ms += 1,
        |config| config.lanes.truncate(1),
        |config| config.regions.reverse(),
        |config| config.nodes[2].region = "west".into(),
    ];
    for change in changes {
        let mut config = next.clone();
        change(&mut config);
        assert_eq!(adopt_text(&config.to_toml()), cluster.config);
    }
    // A copy that is still being written must not be adopted at any length.
    let text = next.to_toml();
    for length in 0..text.trim_end().len() {
        assert_eq!(adopt_text(&text[..length]), cluster.config, "length={length}");
    }
    let mut config = next.clone();
    config.settings.log_cache_mib += 1;
    config.rtt_ms.insert("east-west".into(), 123.0);
    config.nodes[0].roles.push(Role::Replica);
    assert_eq!(*adopt_text(&config.to_toml()), next);
}

/// Every lane has the members 7 and 8, and none has the lane node 9. These nodes never run.
pub fn create_cluster_with_movable_members() -> TestCluster {
    let mut cluster = TestCluster::create();
    let config = cluster.edit_config();
    for id in 7..=9 {
        let (name, address) = (format!("spare-{id}"), format!("localhost:{id}"));
        let node = NodeConfig { metrics_address: None, ..config.nodes[0].clone() };
        config.nodes.push(NodeConfig { id: NodeId(id), name, address, ..node });
    }
    config.lanes.iter_mut().for_each(|lane| lane.members.extend([NodeId(7), NodeId(8)]));
    fs::write(cluster.directory.get_config_path(), cluster.config.to_toml()).unwrap();
    cluster
}

/// Returns a file with a suspension, a revocation and a move, and one without each of them.
fn build_outdated_files(cluster: &mut TestCluster) -> (ClusterConfig, [ClusterConfig; 3]) {
    let lanes = cluster.config.lanes.clone();
    cluster.revoke_first_certificate("bank-1");
    cluster.commit_change(|config| config.access.suspended_clients.insert(ClientId(2)));
    cluster.commit_change(|config| config.lanes[0].move_member(NodeId(8), NodeId(9)));
    let current = ClusterConfig::clone(&cluster.config);
    let mut outdated = [current.clone(), current.clone(), current.clone()];
    outdated[0].access.suspended_clients.clear();
    outdated[1].access.revoked_certificates.clear();
    outdated[2].lanes = lanes;
    (current, outdated)
}

#[tokio::test]
async fn a_higher_revision_undoes_no_suspension_no_revocation_and_no_move() {
    let mut cluster = create_cluster_with_movable_members();
    let (_gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let (current, [unsuspended, unrevoked, unmoved]) = build_outdated_files(&mut cluster);
    for (config, expected) in [
        (unsuspended, "suspended_clients lacks 2"),
        (unrevoked, "revoked_certificates lacks"),
        (unmoved, "of lane 0"),
    ] {
        assert!(reloader.poll_files());
        let text = ClusterConfig { revision: 9, ..config }.to_toml();
        fs::write(cluster.directory.get_config_path(), text).unwrap();
        assert!(reloader.poll_files());
        let report = cluster.create_connector("operator").probe_node(&current.nodes[0]).await;
        let state = report.unwrap().cluster_file;
        assert_eq!(state.revision, current.revision);
        assert!(state.rejection_cause.unwrap().contains(expected));
        assert!(matches!(cluster.get_dial_error("bank-1").await, ConnectError::Revoked(_)));
    }
}

#[tokio::test]
async fn the_complete_file_replaces_a_copy_that_ends_before_a_reversed_move() {
    let mut cluster = create_cluster_with_movable_members();
    let (gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    cluster.commit_change(|config| {
        let lane = config.lanes.last_mut().unwrap();
        let member = lane.members[0];
        assert!(lane.move_member(member, NodeId(9)) && lane.move_member(NodeId(9), member));
    });
    let text = cluster.config.to_toml();
    for length in [text.find("[[lanes.moves]]").unwrap(), text.len()] {
        fs::write(cluster.directory.get_config_path(), &text[..length]).unwrap();
        assert!(reloader.poll_files());
    }
    assert_eq!(gateway.network.watch_view().borrow().config, cluster.config);
}

#[test]
fn a_start_selects_the_adopted_file_unless_the_given_one_is_later_or_restored() {
    let (adopted, outdated) = build_outdated_files(&mut create_cluster_with_movable_members());
    for config in outdated {
        for revision in [2, 3, 4] {
            let mut config = ClusterConfig { revision, ..config.clone() };
            assert_eq!(config.clone().select_startup_file(adopted.clone()), adopted);

            let (first_position, generation_id) = (Position(0), Some(7));
            let restore =
                Restore { epoch: 1, first_position, generation_id, archive_segment: None };
            config.restores.push(restore);
            let expected = ClusterConfig { access: adopted.access.clone(), ..config.clone() };
            assert_eq!(config.select_startup_file(adopted.clone()), expected);
        }
    }
    let mut edited = adopted.clone();
    edited.settings.log_cache_mib += 1;
    edited.access.resume_client(ClientId(2));
    assert_eq!(edited.clone().select_startup_file(adopted.clone()), edited);
    let text = adopted.to_checksummed_toml();
    assert_eq!(ClusterConfig::from_checksummed_toml(&text).unwrap(), adopted);
    let damaged_text = text.replace("revision = 3", "revision = 7");
    assert!(ClusterConfig::from_checksummed_toml(&damaged_text).is_err());
}

#[tokio::test]
async fn unusable_credentials_leave_the_view_unchanged() {
    let (cluster, foreign) = (TestCluster::create(), TestCluster::create());
    let (gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let watch = gateway.network.watch_view();
    cluster.rotate_node_certificate(NodeId(1));
    let path = cluster.get_credentials_path(NodeId(1));
    let foreign_path = foreign.get_credentials_path(NodeId(1));
    let cases: [(_, &[&str]); 4] = [
        (&foreign_path, &["private-key.pem"]),
        (&foreign_path, &["ca.pem"]),
        (&foreign_path, &["id-hash-key"]),
        (&cluster.get_credentials_path(NodeId(2)), &["private-key.pem", "certificate.pem"]),
    ];
    for (source, names) in cases {
        let originals: Vec<_> =
            names.iter().map(|name| fs::read(path.join(name)).unwrap()).collect();
        for name in names {
            fs::copy(source.join(name), path.join(name)).unwrap();
        }
        assert!(reloader.poll_files() && !watch.has_changed().unwrap(), "{names:?}");
        for (name, contents) in names.iter().zip(originals) {
            fs::write(path.join(name), contents).unwrap();
        }
    }
    assert!(reloader.poll_files() && watch.has_changed().unwrap());
}

#[tokio::test]
async fn a_node_with_a_revoked_certificate_neither_serves_nor_is_dialed() {
    let mut cluster = TestCluster::create();
    let (_gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let outdated_connector = cluster.create_connector("bank-1");
    cluster.revoke_first_certificate("lane-east-1");
    let error = cluster.get_dial_error("bank-1").await;
    assert!(matches!(error, ConnectError::InvalidPeerCertificate(_)), "{error}");
    assert!(reloader.poll_files());
    let error = outdated_connector.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(matches!(error, ConnectError::Busy(_)), "{error}");

    let node = &cluster.config.nodes[0];
    assert_eq!(
        cluster.create_connector("operator").probe_node(node).await.unwrap().cluster_file.revision,
        1
    );
    let error = outdated_connector.probe_node(node).await.unwrap_err();
    assert!(error.to_string().contains("only the operator"), "{error}");
}

/// Sends a message every 10 ms for `duration`. Returns whether one of them arrived.
pub async fn is_link_working(
    sender: &mut TestRole,
    receiver: &mut TestRole,
    duration: Duration,
) -> bool {
    let exchange = async {
        let mut inputs = Vec::new();
        while !inputs.iter().any(|input| matches!(input, Input::Message { .. })) {
            sender.send_messages(WEST_LANE, [build_control(0)]);
            let receive = receiver.bus.receive(&mut inputs);
            tokio::time::timeout(Duration::from_millis(10), receive).await.ok();
        }
    };
    tokio::time::timeout(duration, exchange).await.is_ok()
}

#[tokio::test]
async fn either_end_of_a_link_enforces_a_revocation_that_the_other_ignores() {
    for (name, node) in [("lane-east-1", NodeId(1)), ("lane-west-1", NodeId(2))] {
        let mut cluster = TestCluster::create();
        let (mut east, east_reloader) = cluster.start_reloading_role(EAST_LANE);
        let (mut west, west_reloader) = cluster.start_reloading_role(WEST_LANE);
        let (mut revoked, mut peer) = match node {
            NodeId(1) => (east_reloader, west_reloader),
            _ => (west_reloader, east_reloader),
        };
        east.send_messages(WEST_LANE, [build_control(0)]);
        west.receive_messages(1).await;
        cluster.revoke_first_certificate(name);
        assert!(peer.poll_files());
        tokio::task::yield_now().await;
        assert!(!is_link_working(&mut east, &mut west, Duration::from_millis(300)).await, "{name}");
        cluster.rotate_node_certificate(node);
        assert!(revoked.poll_files());
        assert!(is_link_working(&mut east, &mut west, TEST_TIMEOUT).await, "{name}");
    }
}

#[tokio::test]
async fn rotation_and_then_revocation_lose_no_message() {
    for (name, node) in [("lane-east-1", NodeId(1)), ("lane-west-1", NodeId(2))] {
        let mut cluster = TestCluster::create();
        let (mut east, mut east_reloader) = cluster.start_reloading_role(EAST_LANE);
        let (mut west, mut west_reloader) = cluster.start_reloading_role(WEST_LANE);
        for index in 0..200 {
            east.send_messages(WEST_LANE, [build_control(index)]);
            assert_eq!(west.receive_messages(1).await, [(EAST_LANE, build_control(index))]);
            if index == 0 {
                cluster.rotate_node_certificate(node);
                assert!(east_reloader.poll_files() && west_reloader.poll_files());
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        // Without the listener, only a connection from before the revocation can deliver.
        drop(west.network);
        cluster.revoke_first_certificate(name);
        assert!(east_reloader.poll_files() && west_reloader.poll_files());
        tokio::task::yield_now().await;
        east.send_messages(WEST_LANE, [build_control(0)]);
        let mut inputs = Vec::new();
        while inputs.len() < 2 {
            tokio::time::timeout(TEST_TIMEOUT, west.bus.receive(&mut inputs)).await.unwrap();
        }
        assert!(matches!(inputs[..], [Input::ConfigChanged(_), Input::Message { .. }]));
    }
}

#[tokio::test]
async fn only_an_http_node_acts_for_a_client_and_only_until_its_revocation() {
    let mut cluster = TestCluster::create();
    cluster.commit_change(|config| {
        config.nodes[2].roles.push(Role::Http);
        config.nodes[2].http_address = Some("localhost:8443".into());
    });
    let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let (http, west) = (cluster.start_role(HTTP_NODE), cluster.start_role(WEST_LANE));
    let view = http.network.watch_view().borrow().clone();
    let node_certificate = load_certificate(cluster.get_credentials_path(NodeId(1)));
    assert!(matches!(view.authenticate_client(&node_certificate), Err(AccessError::Rejected(_))));
    let certificate = load_certificate(cluster.directory.get_client_path("bank-2"));
    let client = view.authenticate_client(&certificate).unwrap();
    let [delegate, other] = [&http, &west].map(|role| {
        let credentials = ClientCredentials::delegate(role.network.watch_view(), client.clone());
        Connector::new(cluster.config.clone(), &credentials).unwrap()
    });
    let error = other.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(error.to_string().contains("does not have source_role=http"), "{error}");
    let (mut reader, _writer) = delegate.connect(EAST_GATEWAY).await.unwrap();
    let expected = ClientIdentity { client_id: ClientId(2), home_region: "west".into() };
    assert_eq!(gateway.accept_session().await.1, expected);

    cluster.revoke_first_certificate("bank-2");
    assert!(reloader.poll_files());
    gateway.receive_inputs(2).await;
    assert_session_end(&mut reader, "is revoked").await;
    assert!(delegate.connect(EAST_GATEWAY).await.err().unwrap().is_permanent());
}

#[tokio::test]
async fn only_a_replica_submits_timer_transactions_and_nothing_else() {
    let cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let roles = [Endpoint { role: Role::Replica, ..HTTP_NODE }, WEST_LANE]
        .map(|endpoint| cluster.start_role(endpoint));
    let [replica, other] = roles.each_ref().map(|role| {
        let credentials = ClientCredentials::for_timers(role.network.watch_view().borrow().clone());
        Connector::new(cluster.config.clone(), &credentials).unwrap()
    });
    let error = other.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(error.to_string().contains("does not have source_role=replica"), "{error}");
    let operator = ClientCredentials::load(cluster.directory.get_client_path("operator")).unwrap();
    let build_request = |payloads: &[&[u8]]| {
        let build_record =
            |payload| Transaction { client_id: ClientId::OPERATOR, id: b"id", payload };
        Request::Submit {
            tags: Vec::new(),
            batch: payloads.iter().copied().map(build_record).collect(),
        }
    };
    for refused in [build_request(&[b"\xfe", b"\x02"]), Request::Head] {
        let (mut reader, mut writer) = replica.connect(EAST_GATEWAY).await.unwrap();
        assert_eq!(&gateway.accept_session().await.1, operator.get_identity());
        writer.queue_message(build_request(&[b"\xfe"]));
        writer.queue_message(refused);
        writer.flush().await.unwrap();
        let inputs = gateway.receive_inputs(2).await;
        assert!(
            matches!(inputs[..], [Input::Request { .. }, Input::SessionClosed { .. }]),
            "{inputs:?}"
        );
        let response = reader.read_message().await.unwrap();
        assert!(format!("{response:?}").contains("only timer transactions"), "{response:?}");
    }
}

#[tokio::test]
async fn refusal_of_an_http_node_is_not_a_rejection_of_its_client() {
    let mut cluster = TestCluster::create();
    let (_gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    cluster.commit_change(|config| {
        config.nodes[2].roles.push(Role::Http);
        config.nodes[2].http_address = Some("localhost:8443".into());
    });
    let http = cluster.start_role(HTTP_NODE);
    let view = http.network.watch_view().borrow().clone();
    let certificate = load_certificate(cluster.directory.get_client_path("bank-2"));
    let client = view.authenticate_client(&certificate).unwrap();
    let credentials = ClientCredentials::delegate(http.network.watch_view(), client);
    let delegate = Connector::new(cluster.config.clone(), &credentials).unwrap();
    let error = delegate.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(!error.is_permanent() && error.to_string().contains("source_role=http"), "{error}");

    assert!(reloader.poll_files());
    delegate.connect(EAST_GATEWAY).await.unwrap();
    cluster.revoke_first_certificate(&view.node.name);
    assert!(reloader.poll_files());
    let error = delegate.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(!error.is_permanent() && error.to_string().contains("is revoked"), "{error}");
}

#[tokio::test]
async fn process_from_before_a_restore_neither_serves_nor_acts_for_a_client() {
    let mut cluster = TestCluster::create();
    cluster.commit_change(|config| {
        config.nodes[2].roles.push(Role::Http);
        config.nodes[2].http_address = Some("localhost:8443".into());
    });
    let (mut old_gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
    let (http, mut http_reloader) = cluster.start_reloading_role(HTTP_NODE);
    let view = http.network.watch_view().borrow().clone();
    let certificate = load_certificate(cluster.directory.get_client_path("bank-2"));
    let client = view.authenticate_client(&certificate).unwrap();
    let credentials = ClientCredentials::delegate(http.network.watch_view(), client.clone());
    let delegate = Connector::new(cluster.config.clone(), &credentials).unwrap();
    let outdated_connector = cluster.create_connector("bank-1");
    let (mut reader, _writer) = outdated_connector.connect(EAST_GATEWAY).await.unwrap();
    old_gateway.accept_session().await;

    let mut editor = ClusterEditor::open(cluster.directory.get_config_path()).unwrap();
    let restore = Restore {
        epoch: 1,
        first_position: Position(0),
        generation_id: Some(7),
        archive_segment: None,
    };
    editor.commit_restore(restore).unwrap();
    *cluster.edit_config() = editor.config.clone();
    let restored_gateway = Endpoint { role: Role::Gateway, ..WEST_LANE };
    let _restored_role = cluster.start_role(restored_gateway);
    let error = delegate.connect(restored_gateway).await.err().unwrap();
    assert!(error.to_string().contains("before the last restore"), "{error}");
    assert!(outdated_connector.connect(restored_gateway).await.is_ok());

    assert!(reloader.poll_files() && http_reloader.poll_files());
    assert!(matches!(view.check_client(&client), Err(AccessError::OwnGenerationSuperseded)));
    old_gateway.receive_inputs(1).await;
    assert_session_end(&mut reader, "before the last restore").await;
    let error = outdated_connector.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(matches!(error, ConnectError::Busy(_)), "{error}");
}

#[test]
fn concurrent_edits_lose_no_change_and_keep_a_relative_archive_path() {
    let mut cluster = TestCluster::create();
    cluster.commit_change(|config| {
        config.retention.history = HistoryPolicy::Archive;
        config.retention.archive_url = Some("archive".into());
    });
    let path = &cluster.directory.get_config_path();
    std::thread::scope(|scope| {
        for id in 1..=8 {
            scope.spawn(move || {
                let mut editor = ClusterEditor::open(path).unwrap();
                editor.config.access.suspended_clients.insert(ClientId(id));
                assert!(editor.commit_change().unwrap() && !editor.commit_change().unwrap());
            });
        }
    });
    let config = ClusterEditor::open(path).unwrap().config;
    assert_eq!((config.revision, config.access.suspended_clients.len()), (9, 8));
    assert_eq!(config.retention.archive_url.unwrap(), "archive");
}

#[test]
fn content_hash_covers_a_relative_archive_url_and_not_the_path_of_the_file() {
    let mut cluster = TestCluster::create();
    let path = cluster.directory.get_config_path();
    let hashes = ["first", "second"].map(|url| {
        cluster.commit_change(|config| config.retention.archive_url = Some(url.into()));
        let loaded =
            ClusterConfig { revision: 1, ..(*load_cluster_config(&path).unwrap()).clone() };
        let parsed = ClusterConfig { revision: 1, ..ClusterEditor::open(&path).unwrap().config };
        assert_ne!(loaded.retention.archive_url, parsed.retention.archive_url);
        assert_eq!(loaded.compute_content_hash(), parsed.compute_content_hash());
        loaded.compute_content_hash()
    });
    assert_ne!(hashes[0], hashes[1]);
}

#[tokio::test]
async fn a_running_client_leaves_a_revoked_node_that_ignores_its_revocation() {
    let mut cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    cluster.config = load_cluster_config(cluster.directory.get_config_path()).unwrap();
    let connector = cluster.create_connector("bank-1");
    let (mut reader, mut writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    let (session, _) = gateway.accept_session().await;
    cluster.revoke_first_certificate("lane-east-1");
    let flush_until_failure = async {
        while writer.flush().await.is_ok() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, flush_until_failure).await.unwrap();

    let mut outbox = Outbox::default();
    outbox.send_response(session, Response::Head(Position(1)));
    gateway.bus.send(&mut outbox);
    assert!(reader.read_message().await.unwrap_err().to_string().contains("is revoked"));
    let error = connector.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(matches!(error, ConnectError::InvalidPeerCertificate(_)), "{error}");
}

#[tokio::test]
async fn a_node_with_an_old_file_is_isolated_once_a_peer_refuses_its_certificate() {
    let mut cluster = TestCluster::create();
    let mut gateway = cluster.start_role(EAST_GATEWAY);
    let old_path = cluster.directory.get_path().join("old.toml");
    fs::copy(cluster.directory.get_config_path(), &old_path).unwrap();
    let mut reloader =
        Reloader::new(&gateway.network, old_path, cluster.get_credentials_path(NodeId(1)));
    let connector = cluster.create_connector("bank-1");
    let (mut reader, _writer) = connector.connect(EAST_GATEWAY).await.unwrap();
    gateway.accept_session().await;

    cluster.revoke_first_certificate("lane-east-1");
    let _peer = cluster.start_role(WEST_LANE);
    let watch = gateway.network.watch_view();
    let send_until_isolated = async {
        while reloader.poll_files() && !watch.has_changed().unwrap() {
            gateway.send_messages(WEST_LANE, [build_control(0)]);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, send_until_isolated).await.unwrap();
    assert!(matches!(gateway.receive_inputs(1).await[0], Input::SessionClosed { .. }));
    assert_session_end(&mut reader, "is revoked").await;
    let error = connector.connect(EAST_GATEWAY).await.err().unwrap();
    assert!(matches!(error, ConnectError::Busy(_)), "{error}");
}

#[tokio::test]
async fn a_recovery_ends_the_sessions_of_pipelines() {
    for (is_delegated, is_for_submissions) in [(false, true), (true, true), (true, false)] {
        let mut cluster = TestCluster::create();
        cluster.commit_change(|config| {
            config.nodes[2].roles.push(Role::Http);
            config.nodes[2].http_address = Some("localhost:8443".into());
        });
        let (mut gateway, mut reloader) = cluster.start_reloading_role(EAST_GATEWAY);
        let mut connector = cluster.create_connector("bank-1");
        if is_delegated {
            let watch = cluster.start_role(HTTP_NODE).network.watch_view();
            let certificate = load_certificate(cluster.directory.get_client_path("bank-1"));
            let client = watch.borrow().authenticate_client(&certificate).unwrap();
            let mut credentials = ClientCredentials::delegate(watch, client);
            if is_for_submissions {
                credentials = credentials.with_submission_limit();
            }
            connector = Connector::new(cluster.config.clone(), &credentials).unwrap();
        }
        let ((mut reader, _writer), epoch) =
            connector.connect_pipeline(EAST_GATEWAY).await.unwrap();
        assert_eq!(epoch, Epoch(0));
        gateway.accept_session().await;

        let first_position = Position(0);
        let recovery =
            Restore { epoch: 7, first_position, generation_id: None, archive_segment: None };
        cluster.commit_change(|config| config.restores.push(recovery));
        assert!(reloader.poll_files());
        assert!(matches!(gateway.receive_inputs(1).await[0], Input::SessionClosed { .. }));
        assert_session_end(&mut reader, "epoch=7").await;
        assert_eq!(connector.connect_pipeline(EAST_GATEWAY).await.unwrap().1, Epoch(7));
    }
}
