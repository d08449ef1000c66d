//! Runs a session against rustls' own record layer, which other clients and earlier releases use.

use std::io::{Read, Write};

use rustls::crypto::cipher::{MessageEncrypter, OutboundPlainMessage};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider, aws_lc_rs};
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::version::TLS13;
use rustls::{
    AlertDescription, ClientConnection, Connection, ConnectionTrafficSecrets, ContentType,
    ProtocolVersion, RootCertStore, ServerConnection, Tls13CipherSuite,
};

use super::*;
use crate::wire::record_layer::compute_ciphertext_bytes_max;

/// A key must be updated after this many records.
const RECORD_COUNT_MAX: u64 = 10;

fn list_suites() -> impl Iterator<Item = &'static Tls13CipherSuite> {
    aws_lc_rs::ALL_CIPHER_SUITES.iter().filter_map(|suite| suite.tls13())
}

struct Pair {
    session: TlsSession,
    peer: Connection,
}

impl Pair {
    /// Completes the handshake of the client. The server has not received its last flight.
    fn new(suite: &Tls13CipherSuite, is_peer_client: bool) -> Pair {
        let common = CipherSuiteCommon { confidentiality_limit: RECORD_COUNT_MAX, ..suite.common };
        let suite: &Tls13CipherSuite = Box::leak(Box::new(Tls13CipherSuite { common, ..*suite }));
        let cipher_suites = vec![suite.into()];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let key = rcgen::generate_simple_self_signed(["server".to_owned()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(key.cert.der().clone()).unwrap();
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let private_key = PrivatePkcs8KeyDer::from(key.signing_key.serialize_der());
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![key.cert.der().clone()], private_key.into())
            .unwrap();
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        // The server's handshake messages span several records.
        server.max_fragment_size = is_peer_client.then_some(1 << 14).or(Some(200));
        server.send_tls13_tickets = 0;
        let (session, peer) = if is_peer_client {
            let peer = ClientConnection::new(client.into(), "server".try_into().unwrap());
            (TlsSession::start_server(server.into()), peer.map(Connection::from))
        } else {
            let peer = ServerConnection::new(server.into());
            (TlsSession::start_client(client.into(), "server".into()), peer.map(Connection::from))
        };
        let mut pair = Pair { session: session.unwrap(), peer: peer.unwrap() };
        pair.peer.set_buffer_limit(None);
        pair.send_to_peer(&[]).unwrap();
        pair.receive_from_peer(&[]).unwrap();
        if is_peer_client {
            pair.send_to_peer(&[]).unwrap();
        }
        pair
    }

    /// Delivers the pending output and then `plaintext`. Returns what the peer has decrypted.
    fn send_to_peer(&mut self, plaintext: &[u8]) -> Result<Vec<u8>, Error> {
        let mut records = self.session.pending_output.split().to_vec();
        if !plaintext.is_empty() {
            let mut buffer = vec![0; compute_ciphertext_bytes_max(plaintext.len())];
            let length = self.session.encrypt_records(plaintext, &mut buffer)?;
            records.extend(&buffer[..length]);
        }
        let (mut records, mut received) = (&records[..], Vec::new());
        while !records.is_empty() {
            self.peer.read_tls(&mut records).unwrap();
            self.peer.process_new_packets()?;
            // It ends with `WouldBlock`.
            self.peer.reader().read_to_end(&mut received).unwrap_err();
        }
        Ok(received)
    }

    fn encrypt_at_peer(&mut self, plaintext: &[u8]) -> Vec<u8> {
        self.peer.writer().write_all(plaintext).unwrap();
        let mut records = Vec::new();
        while self.peer.wants_write() {
            self.peer.write_tls(&mut records).unwrap();
        }
        records
    }

    fn receive_from_peer(&mut self, plaintext: &[u8]) -> Result<Vec<u8>, ReadError> {
        let records = self.encrypt_at_peer(plaintext);
        decrypt_in_pieces(&mut self.session, &records)
    }

    /// Returns a server after its handshake, and the key with which its client encrypts.
    fn start_raw_peer() -> (TlsSession, Box<dyn MessageEncrypter>) {
        let suite = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let mut pair = Pair::new(suite, true);
        pair.receive_from_peer(&[]).unwrap();
        let (0, ConnectionTrafficSecrets::Aes128Gcm { key, iv }) =
            pair.peer.dangerous_extract_secrets().unwrap().tx
        else {
            panic!("expected an unused key of the selected cipher suite");
        };
        (pair.session, suite.aead_alg.encrypter(key, iv))
    }
}

fn decrypt_in_pieces(session: &mut TlsSession, records: &[u8]) -> Result<Vec<u8>, ReadError> {
    let mut received = Vec::new();
    for piece in records.chunks(333) {
        let mut input = [session.get_pending_input(), piece].concat();
        session.decrypt_records(&mut input, |bytes| {
            received.extend(bytes);
            Ok(())
        })?;
    }
    Ok(received)
}

/// Decrypts records of the given content types and contents.
fn decrypt_raw_records(contents: &[(u8, &[u8])]) -> Result<Vec<u8>, ReadError> {
    let (mut session, mut encrypter) = Pair::start_raw_peer();
    let records = contents.iter().zip(0..).flat_map(|(&(content_type, payload), sequence)| {
        let (typ, version) = (ContentType::from(content_type), ProtocolVersion::TLSv1_2);
        let message = OutboundPlainMessage { typ, version, payload: payload.into() };
        encrypter.encrypt(message, sequence).unwrap().encode()
    });
    decrypt_in_pieces(&mut session, &Vec::from_iter(records))
}

#[test]
fn exchanges_data_with_rustls_across_key_updates() {
    for (suite, is_peer_client) in list_suites().flat_map(|suite| [(suite, true), (suite, false)]) {
        let mut pair = Pair::new(suite, is_peer_client);
        for index in 1..100 {
            let plaintext = vec![index as u8 % 7; index * 500];
            let reply = &plaintext[..index];
            // A client's first data follows its last flight in one read.
            if is_peer_client {
                assert!(pair.receive_from_peer(&plaintext).unwrap() == plaintext, "index={index}");
            }
            assert!(pair.send_to_peer(&plaintext).unwrap() == plaintext, "index={index}");
            assert_eq!(pair.receive_from_peer(reply).unwrap(), reply);
        }
    }
}

#[test]
fn updates_keys_at_the_confidentiality_limit() {
    let mut pair = Pair::new(list_suites().next().unwrap(), false);
    let lengths = (0..3 * (RECORD_COUNT_MAX - 1))
        .map(|_| pair.session.encrypt_records(b"a", &mut [0; 300]).unwrap());
    let update_indexes = (0..).zip(lengths).filter(|&(_, length)| length > 23).map(|pair| pair.0);
    assert_eq!(Vec::from_iter(update_indexes), [RECORD_COUNT_MAX - 1, 2 * (RECORD_COUNT_MAX - 1)]);
}

#[test]
fn answers_a_requested_key_update_before_the_next_data() {
    let mut pair = Pair::new(list_suites().next().unwrap(), true);
    pair.peer.refresh_traffic_keys().unwrap();
    assert_eq!(pair.receive_from_peer(b"a").unwrap(), b"a");
    let lengths = [(); 2].map(|()| pair.session.encrypt_records(b"a", &mut [0; 300]).unwrap());
    assert_eq!(lengths, [27 + 23, 23]);
}

#[test]
fn changed_repeated_and_omitted_records_are_errors_with_an_alert() {
    let damage_kinds: [fn(&mut Vec<u8>); 6] = [
        |records| records[0] ^= 1,
        |records| records[4] ^= 1,
        |records| records[5] ^= 1,
        |records| records[22] ^= 1,
        |records| records.copy_within(..23, 23),
        |records| drop(records.drain(..23)),
    ];
    for (index, damage) in damage_kinds.into_iter().enumerate() {
        let mut pair = Pair::new(list_suites().next().unwrap(), true);
        pair.receive_from_peer(&[]).unwrap();
        let mut records = [b"a", b"b"].map(|plaintext| pair.encrypt_at_peer(plaintext)).concat();
        damage(&mut records);
        let error = decrypt_in_pieces(&mut pair.session, &records).unwrap_err();
        assert!(matches!(error, ReadError::Tls(Error::DecryptError)), "index={index}: {error}");
        let alert = Error::AlertReceived(AlertDescription::BadRecordMac);
        assert_eq!(pair.send_to_peer(&[]), Err(alert));
        assert!(decrypt_in_pieces(&mut pair.session, &[23]).is_err());
        assert!(pair.session.encrypt_records(b"a", &mut [0; 300]).is_err());
    }
}

#[test]
fn accepts_padding_and_ignores_data_after_a_closure() {
    // A record of type 0 is its content followed by one byte of padding.
    let records: [(u8, &[u8]); 5] =
        [(0, &[7, 0, 23, 0]), (23, &[]), (21, &[1, 90]), (21, &[1, 0]), (23, &[8])];
    assert_eq!(decrypt_raw_records(&records).unwrap(), [7, 0]);
}

#[test]
fn rejects_records_that_the_protocol_forbids() {
    let cases: [&[(u8, &[u8])]; 10] = [
        &[(0, &[0, 0])],
        &[(20, &[1])],
        &[(21, &[2])],
        &[(21, &[2, 40])],
        &[(22, &[])],
        &[(22, &[4, 0, 0, 1, 0])],
        &[(22, &[24, 0, 0, 1, 2])],
        &[(22, &[24, 0, 0, 1, 0, 24])],
        &[(22, &[24, 0]), (23, &[1])],
        &[(23, &[1; (1 << 14) + 1])],
    ];
    for (index, records) in cases.into_iter().enumerate() {
        assert!(decrypt_raw_records(records).is_err(), "index={index}");
    }
    assert!(decrypt_raw_records(&[(22, &[24, 0]), (22, &[0, 1]), (22, &[0])]).is_ok());
    assert!(decrypt_in_pieces(&mut Pair::start_raw_peer().0, &[23, 3, 3, 0x41, 1]).is_err());
}

#[test]
fn limits_key_updates_without_data() {
    let mut pair = Pair::new(list_suites().next().unwrap(), true);
    let accepted_count = (0..100).take_while(|_| {
        pair.peer.refresh_traffic_keys().unwrap();
        pair.receive_from_peer(&[]).is_ok()
    });
    assert_eq!(accepted_count.count(), 32);
}
