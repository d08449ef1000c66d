//! A TLS session on rustls' unbuffered API. It does no I/O.
//!
//! Records are decrypted in the caller's buffer and encrypted into the caller's buffer. The session
//! stores only what could not be processed or written, so an idle one holds no buffer.

use std::sync::Arc;

use bytes::BytesMut;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, Error, ServerConfig};

use crate::ReadError;

/// The limit on an incomplete record or handshake message, with the headers of its fragments.
pub(super) const PENDING_INPUT_BYTES_MAX: usize = 64 << 10;

pub(crate) struct TlsSession {
    side: TlsSide,
    /// Received bytes that end within a record or handshake message. rustls holds offsets into
    /// them, so they must start the input of every call to it.
    pending_input: Vec<u8>,
    /// Records that must be written before any that are encrypted later.
    pub(super) pending_output: BytesMut,
    /// Whether rustls has returned an error, after which it must process nothing.
    has_failed: bool,
}

enum TlsSide {
    Client(Box<UnbufferedClientConnection>),
    Server(Box<UnbufferedServerConnection>),
}

/// Evaluates `$body` with `$status` bound to the result of processing `$input`. The type of that
/// result differs between the two sides.
macro_rules! process_records {
    ($side:expr, $input:expr, |$status:ident| $body:expr) => {
        match $side {
            TlsSide::Client(connection) => {
                let $status = connection.process_tls_records($input);
                $body
            }
            TlsSide::Server(connection) => {
                let $status = connection.process_tls_records($input);
                $body
            }
        }
    };
}

#[derive(PartialEq)]
pub(super) enum Progress {
    Advanced,
    NeedsInput,
    PeerClosed,
}

impl TlsSession {
    /// Creates a session whose pending output is the ClientHello.
    pub fn start_client(config: Arc<ClientConfig>, name: String) -> Result<TlsSession, ReadError> {
        let name = ServerName::try_from(name).expect("node server names are valid DNS names");
        let connection = UnbufferedClientConnection::new(config, name)?;
        let mut session = TlsSession::new(TlsSide::Client(Box::new(connection)));
        session.decrypt_records(&mut [], |_| Ok(()))?;
        Ok(session)
    }

    pub fn start_server(config: Arc<ServerConfig>) -> Result<TlsSession, ReadError> {
        Ok(TlsSession::new(TlsSide::Server(Box::new(UnbufferedServerConnection::new(config)?))))
    }

    fn new(side: TlsSide) -> TlsSession {
        let (pending_input, pending_output) = Default::default();
        TlsSession { side, pending_input, pending_output, has_failed: false }
    }

    pub(super) fn get_state(&self) -> &CommonState {
        match &self.side {
            TlsSide::Client(connection) => connection,
            TlsSide::Server(connection) => connection,
        }
    }

    pub(super) fn get_pending_input(&self) -> &[u8] {
        &self.pending_input
    }

    /// Processes `input`, which must start with a copy of the pending input, and passes the
    /// application data to `on_plaintext`. After a TLS error, the pending output holds the alert.
    pub(super) fn decrypt_records(
        &mut self,
        mut input: &mut [u8],
        mut on_plaintext: impl FnMut(&[u8]) -> Result<(), ReadError>,
    ) -> Result<Progress, ReadError> {
        // After `on_plaintext` fails, the records are still processed, so that the session remains
        // able to encrypt the error response.
        let mut plaintext_result = Ok(());
        let mut deliver = |plaintext: &[u8]| {
            if plaintext_result.is_ok() {
                plaintext_result = on_plaintext(plaintext);
            }
        };
        let mut result = Ok(Progress::Advanced);
        while result == Ok(Progress::Advanced) {
            let discard;
            (discard, result) = self.advance_state(input, &mut deliver);
            input = &mut input[discard..];
        }
        if result.is_ok() && input.len() > PENDING_INPUT_BYTES_MAX {
            result = Err(Error::PeerSentOversizedRecord);
        }
        if result.is_ok() {
            self.pending_input = input.to_vec();
        } else {
            self.has_failed = true;
            while self.get_state().wants_write() && self.advance_state(input, &mut |_| {}).1.is_ok()
            {
            }
        }
        plaintext_result?;
        Ok(result?)
    }

    /// Encrypts `plaintext` into `output`, and returns the number of bytes written. Requires a
    /// completed handshake and `output.len() >= compute_ciphertext_bytes_max(plaintext.len())`.
    pub(super) fn encrypt_records(
        &mut self,
        plaintext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        if self.has_failed {
            return Err(Error::EncryptError);
        }
        let result = process_records!(&mut self.side, &mut self.pending_input, |status| {
            match (status.discard, status.state) {
                (0, Ok(ConnectionState::WriteTraffic(mut traffic))) => (traffic)
                    .encrypt(plaintext, output)
                    .map_err(|error| Error::General(error.to_string())),
                (_, state) => Err(state.err().unwrap_or(Error::EncryptError)),
            }
        });
        self.has_failed = result.is_err();
        result
    }

    /// Returns the number of bytes consumed from `input`, and the outcome.
    fn advance_state(
        &mut self,
        input: &mut [u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> (usize, Result<Progress, Error>) {
        let output = &mut self.pending_output;
        process_records!(&mut self.side, input, |status| handle_status(status, output, deliver))
    }
}

/// Returns an upper bound: 22 bytes per record of 16 KiB, and space for key updates.
pub(super) const fn compute_ciphertext_bytes_max(plaintext_bytes: usize) -> usize {
    plaintext_bytes + plaintext_bytes / 512 + 256
}

fn handle_status<Data>(
    UnbufferedStatus { mut discard, state }: UnbufferedStatus<'_, '_, Data>,
    output: &mut BytesMut,
    deliver: &mut impl FnMut(&[u8]),
) -> (usize, Result<Progress, Error>) {
    let result = state.and_then(|state| {
        match state {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    discard += record.discard;
                    deliver(record.payload);
                }
            }
            ConnectionState::EncodeTlsData(mut record) => {
                let start = output.len();
                while let Err(EncodeError::InsufficientSize(error)) =
                    record.encode(&mut output[start..])
                {
                    output.resize(start + error.required_size, 0);
                }
            }
            ConnectionState::TransmitTlsData(records) => records.done(),
            ConnectionState::PeerClosed | ConnectionState::Closed => {
                return Ok(Progress::PeerClosed);
            }
            _ => return Ok(Progress::NeedsInput),
        }
        Ok(Progress::Advanced)
    });
    (discard, result)
}

#[cfg(test)]
mod tests {
    use rustls::crypto::{CipherSuiteCommon, CryptoProvider, aws_lc_rs};
    use rustls::pki_types::PrivatePkcs8KeyDer;
    use rustls::version::TLS13;
    use rustls::{RootCertStore, Tls13CipherSuite};

    use super::*;

    /// Returns a client and a server whose keys must be updated after `record_count` records.
    fn start_sessions(record_count: u64) -> (TlsSession, TlsSession) {
        let suite = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let common = CipherSuiteCommon { confidentiality_limit: record_count, ..suite.common };
        let suite: &Tls13CipherSuite = Box::leak(Box::new(Tls13CipherSuite { common, ..*suite }));
        let cipher_suites = vec![suite.into()];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let key = rcgen::generate_simple_self_signed(["server".to_owned()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(key.cert.der().clone()).unwrap();
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        let private_key = PrivatePkcs8KeyDer::from(key.signing_key.serialize_der());
        let server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![key.cert.der().clone()], private_key.into())
            .unwrap();
        let client = TlsSession::start_client(client.into(), "server".to_owned()).unwrap();
        (client, TlsSession::start_server(server.into()).unwrap())
    }

    /// Delivers the pending output and then `plaintext` in pieces. Returns what was decrypted.
    fn transfer_bytes(
        sender: &mut TlsSession,
        receiver: &mut TlsSession,
        plaintext: &[u8],
    ) -> Vec<u8> {
        let mut records = sender.pending_output.split().to_vec();
        if !plaintext.is_empty() {
            let mut buffer = vec![0; compute_ciphertext_bytes_max(plaintext.len())];
            let length = sender.encrypt_records(plaintext, &mut buffer).unwrap();
            records.extend(&buffer[..length]);
        }
        let mut received = Vec::new();
        for piece in records.chunks(999) {
            let mut input = [receiver.get_pending_input(), piece].concat();
            let on_plaintext = |bytes: &[u8]| {
                received.extend(bytes);
                Ok(())
            };
            receiver.decrypt_records(&mut input, on_plaintext).unwrap();
        }
        received
    }

    #[test]
    fn updates_keys_at_the_confidentiality_limit() {
        let (mut client, mut server) = start_sessions(10);
        for _ in 0..2 {
            transfer_bytes(&mut client, &mut server, &[]);
            transfer_bytes(&mut server, &mut client, &[]);
        }
        for index in 1..100 {
            let plaintext = vec![index as u8; index * 500];
            assert!(
                transfer_bytes(&mut client, &mut server, &plaintext) == plaintext,
                "index={index}"
            );
            if index > 50 {
                assert_eq!(transfer_bytes(&mut server, &mut client, b"reply"), b"reply");
            }
        }
    }
}
