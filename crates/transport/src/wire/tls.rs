//! A TLS session: rustls' unbuffered API for the handshake, and then a [`RecordLayer`]. It does no I/O.
//!
//! Records are decrypted in the caller's buffer and encrypted into the caller's buffer. The session
//! stores only what could not be processed or written, so an idle one holds no buffer.

#[cfg(test)]
mod tests;

use std::mem;
use std::sync::Arc;

use bytes::BytesMut;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, Error, ServerConfig};

use super::record_layer::{KeySchedule, RecordLayer, read_record_length};
use crate::ReadError;

/// The limit on an incomplete record or handshake message, with the headers of its fragments.
pub(super) const PENDING_INPUT_BYTES_MAX: usize = 64 << 10;

pub(crate) struct TlsSession {
    phase: Phase,
    /// Received bytes that end within a record or handshake message. rustls holds offsets into
    /// them, so they must start the input of every call to it.
    pending_input: Vec<u8>,
    /// Records that must be written before any that are encrypted later.
    pub(super) pending_output: BytesMut,
    /// Set when the handshake completes. Both sides require a certificate.
    pub(super) peer_certificate: Option<CertificateDer<'static>>,
}

enum Phase {
    Handshake(Handshake),
    Traffic(RecordLayer),
    Failed,
}

struct Handshake {
    side: TlsSide,
    /// The length of the complete records at the start of the input that rustls has read and not released.
    retained_bytes: usize,
}

enum TlsSide {
    Client(Box<UnbufferedClientConnection>),
    Server(Box<UnbufferedServerConnection>),
}

#[derive(Debug, PartialEq)]
pub(super) enum Progress {
    Advanced,
    NeedsInput,
    PeerClosed,
}

impl TlsSession {
    /// Creates a session whose pending output is the ClientHello. Requires `enable_secret_extraction`.
    pub fn start_client(config: Arc<ClientConfig>, name: String) -> Result<TlsSession, ReadError> {
        let name = ServerName::try_from(name).expect("node server names are valid DNS names");
        let connection = UnbufferedClientConnection::new(config, name)?;
        let mut session = TlsSession::new(TlsSide::Client(Box::new(connection)));
        session.decrypt_records(&mut [], |_| Ok(()))?;
        Ok(session)
    }

    /// Requires `enable_secret_extraction`.
    pub fn start_server(config: Arc<ServerConfig>) -> Result<TlsSession, ReadError> {
        Ok(TlsSession::new(TlsSide::Server(Box::new(UnbufferedServerConnection::new(config)?))))
    }

    fn new(side: TlsSide) -> TlsSession {
        let (pending_input, pending_output, peer_certificate) = Default::default();
        let phase = Phase::Handshake(Handshake { side, retained_bytes: 0 });
        TlsSession { phase, pending_input, pending_output, peer_certificate }
    }

    pub(super) fn get_pending_input(&self) -> &[u8] {
        &self.pending_input
    }

    /// Processes `input`, which must start with a copy of the pending input, and passes the
    /// application data to `on_plaintext`. After a TLS error, the pending output holds the alert.
    pub(super) fn decrypt_records(
        &mut self,
        input: &mut [u8],
        mut on_plaintext: impl FnMut(&[u8]) -> Result<(), ReadError>,
    ) -> Result<Progress, ReadError> {
        // A failure of `on_plaintext` leaves the session able to encrypt the error response.
        let mut plaintext_result = Ok(());
        let result = self.process_input(input, |plaintext| {
            if plaintext_result.is_ok() {
                plaintext_result = on_plaintext(plaintext);
            }
        });
        if let Err(error) = &result
            && let Phase::Traffic(records) = mem::replace(&mut self.phase, Phase::Failed)
        {
            self.pending_output.extend_from_slice(&records.into_alert(error));
        }
        plaintext_result?;
        Ok(result?)
    }

    fn process_input(
        &mut self,
        mut input: &mut [u8],
        deliver: impl FnMut(&[u8]),
    ) -> Result<Progress, Error> {
        let mut progress = Progress::NeedsInput;
        if let Phase::Handshake(handshake) = &mut self.phase {
            (input, progress) = handshake.process_input(input, &mut self.pending_output)?;
            if progress == Progress::Advanced {
                self.start_traffic()?;
            }
        }
        if let Phase::Traffic(records) = &mut self.phase {
            let consumed_bytes = records.decrypt_records(input, deliver)?;
            input = &mut input[consumed_bytes..];
            progress = if records.is_closed { Progress::PeerClosed } else { Progress::NeedsInput };
        }
        if matches!(self.phase, Phase::Failed) {
            return Err(Error::DecryptError);
        }
        if input.len() > PENDING_INPUT_BYTES_MAX {
            return Err(Error::PeerSentOversizedRecord);
        }
        self.pending_input = input.to_vec();
        Ok(progress)
    }

    /// Requires a completed handshake.
    fn start_traffic(&mut self) -> Result<(), Error> {
        let Phase::Handshake(handshake) = mem::replace(&mut self.phase, Phase::Failed) else {
            return Err(Error::HandshakeNotComplete);
        };
        let chain = handshake.get_state().peer_certificates();
        self.peer_certificate = chain.and_then(<[_]>::first).cloned();
        let records = match handshake.side {
            TlsSide::Client(connection) => {
                let (secrets, schedule) = connection.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, KeySchedule::Client(Box::new(schedule)))
            }
            TlsSide::Server(connection) => {
                let (secrets, schedule) = connection.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, KeySchedule::Server(Box::new(schedule)))
            }
        };
        self.phase = Phase::Traffic(records?);
        Ok(())
    }

    /// See [`RecordLayer::encrypt_records`]. Fails unless the session is established.
    pub(super) fn encrypt_records(
        &mut self,
        plaintext: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let Phase::Traffic(records) = &mut self.phase else { return Err(Error::EncryptError) };
        let result = records.encrypt_records(plaintext, output);
        if result.is_err() {
            self.phase = Phase::Failed;
        }
        result
    }
}

impl Handshake {
    fn get_state(&self) -> &CommonState {
        match &self.side {
            TlsSide::Client(connection) => connection,
            TlsSide::Server(connection) => connection,
        }
    }

    /// Returns the input that is not consumed, and `Advanced` if the handshake has completed. rustls gets
    /// one record at a time, so that it reads none beyond the handshake.
    fn process_input<'a>(
        &mut self,
        mut input: &'a mut [u8],
        output: &mut BytesMut,
    ) -> Result<(&'a mut [u8], Progress), Error> {
        loop {
            let record_end = read_record_length(&input[self.retained_bytes..])
                .map(|length| self.retained_bytes + length)
                .filter(|&end| end <= input.len());
            // rustls also checks the header of an incomplete record.
            let mut end = record_end.unwrap_or(input.len());
            self.retained_bytes = record_end.unwrap_or(self.retained_bytes);
            let mut result = Ok(Progress::Advanced);
            while result == Ok(Progress::Advanced) {
                let discard;
                (discard, result) = self.advance_state(&mut input[..end], output);
                (input, end) = (&mut input[discard..], end - discard);
                self.retained_bytes = self.retained_bytes.saturating_sub(discard);
            }
            // This moves the alert of an error to `output`.
            while self.get_state().wants_write()
                && self.advance_state(&mut input[..end], output).1.is_ok()
            {}
            let progress = result?;
            if !self.get_state().is_handshaking() {
                return Ok((input, Progress::Advanced));
            }
            if record_end.is_none() || progress == Progress::PeerClosed {
                return Ok((input, progress));
            }
        }
    }

    /// Returns the number of bytes consumed from `input`, and the outcome.
    fn advance_state(
        &mut self,
        input: &mut [u8],
        output: &mut BytesMut,
    ) -> (usize, Result<Progress, Error>) {
        match &mut self.side {
            TlsSide::Client(client) => handle_status(client.process_tls_records(input), output),
            TlsSide::Server(server) => handle_status(server.process_tls_records(input), output),
        }
    }
}

fn handle_status<Data>(
    UnbufferedStatus { discard, state }: UnbufferedStatus<'_, '_, Data>,
    output: &mut BytesMut,
) -> (usize, Result<Progress, Error>) {
    let result = state.map(|state| match state {
        ConnectionState::EncodeTlsData(mut record) => {
            let start = output.len();
            while let Err(EncodeError::InsufficientSize(error)) =
                record.encode(&mut output[start..])
            {
                output.resize(start + error.required_size, 0);
            }
            Progress::Advanced
        }
        ConnectionState::TransmitTlsData(records) => {
            records.done();
            Progress::Advanced
        }
        ConnectionState::PeerClosed | ConnectionState::Closed => Progress::PeerClosed,
        _ => Progress::NeedsInput,
    });
    (discard, result)
}
