//! The TLS 1.3 records that follow the handshake (RFC 8446, section 5). rustls derives all keys.
//!
//! rustls' own record layer allocates and copies each record, twice when it sends and once when it receives.
//! This one encrypts from the caller's bytes and decrypts in place; see `journal/transaction-cost.md`.

use aws_lc_rs::aead::{
    AES_128_GCM, AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey,
};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, PeerMisbehaved};

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const CONTENT_BYTES_MAX: usize = 1 << 14;
const CIPHERTEXT_BYTES_MAX: usize = CONTENT_BYTES_MAX + 256;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const FATAL_LEVEL: u8 = 2;
/// The only handshake message that may follow the handshake, since no node sends session tickets. One
/// more byte states whether the receiver must update its key too.
const KEY_UPDATE_HEADER: [u8; 4] = [24, 0, 0, 1];
/// The most key updates of a peer without application data between them.
const KEY_UPDATE_COUNT_MAX: u8 = 32;

pub(super) enum KeySchedule {
    Client(Box<KernelConnection<ClientConnectionData>>),
    Server(Box<KernelConnection<ServerConnectionData>>),
}

/// The key of one direction.
struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    /// The number of records under `key`.
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<TrafficKey, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&CHACHA20_POLY1305, key, iv),
            _ => return Err(Error::General("the cipher suite is not supported".to_owned())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| Error::EncryptError)?;
        Ok(TrafficKey { key: LessSafeKey::new(key), iv, sequence })
    }

    fn take_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence);
        self.sequence = self.sequence.strict_add(1);
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// Writes one record to the start of `output`, and returns its length.
    fn seal_record(
        &mut self,
        content_type: u8,
        content: &[u8],
        output: &mut [u8],
    ) -> Result<usize, Error> {
        let ciphertext_bytes = content.len() + 1 + TAG_BYTES;
        let [high, low] = (ciphertext_bytes as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        output[..HEADER_BYTES].copy_from_slice(&header);
        let (body, trailer) =
            output[HEADER_BYTES..][..ciphertext_bytes].split_at_mut(content.len());
        let (nonce, header) = (self.take_nonce(), Aad::from(header));
        (self.key.seal_out_of_place_scatter(
            nonce,
            header,
            content,
            body,
            &[content_type],
            trailer,
        ))
        .map_err(|_| Error::EncryptError)?;
        Ok(HEADER_BYTES + ciphertext_bytes)
    }

    /// Decrypts a complete record, and returns its content type and content.
    fn open_record<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        let (header, ciphertext) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.take_nonce();
        let plaintext = (self.key.open_in_place(nonce, Aad::from(header), ciphertext))
            .map_err(|_| Error::DecryptError)?;
        if plaintext.len() > CONTENT_BYTES_MAX + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = (plaintext.iter().rposition(|&byte| byte != 0))
            .ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((plaintext[type_index], &plaintext[..type_index]))
    }
}

/// Returns the length of the record that starts `input`, once its header has arrived.
pub(super) fn read_record_length(input: &[u8]) -> Option<usize> {
    let &[.., high, low] = input.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// Returns an upper bound: 22 bytes per record of 16 KiB, and space for key updates.
pub(super) const fn compute_ciphertext_bytes_max(plaintext_bytes: usize) -> usize {
    plaintext_bytes + plaintext_bytes / 512 + 256
}

pub(super) struct RecordLayer {
    sending: TrafficKey,
    receiving: TrafficKey,
    /// The cipher suite's limit on the records under one key.
    record_count_max: u64,
    is_update_requested: bool,
    /// Whether the peer has sent `close_notify`. Its further input is ignored.
    pub is_closed: bool,
    /// The bytes of `KEY_UPDATE_HEADER` that have arrived.
    update_bytes: usize,
    /// The peer's key updates since its last application data.
    update_count: u8,
    schedule: KeySchedule,
}

impl RecordLayer {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<RecordLayer, Error> {
        let suite = match &schedule {
            KeySchedule::Client(connection) => connection.negotiated_cipher_suite(),
            KeySchedule::Server(connection) => connection.negotiated_cipher_suite(),
        };
        let suite = suite.tls13().expect("both sides enable only TLS 1.3");
        Ok(RecordLayer {
            sending: TrafficKey::new(secrets.tx)?,
            receiving: TrafficKey::new(secrets.rx)?,
            record_count_max: suite.common.confidentiality_limit,
            is_update_requested: false,
            is_closed: false,
            update_bytes: 0,
            update_count: 0,
            schedule,
        })
    }

    /// Encrypts `plaintext` into `output`, and returns the number of bytes written. Requires
    /// `output.len() >= compute_ciphertext_bytes_max(plaintext.len())`.
    pub fn encrypt_records(&mut self, plaintext: &[u8], output: &mut [u8]) -> Result<usize, Error> {
        let mut length = 0;
        for content in plaintext.chunks(CONTENT_BYTES_MAX) {
            // The last record of a key is its update.
            if self.is_update_requested || self.sending.sequence + 1 >= self.record_count_max {
                length += self.update_sending_key(&mut output[length..])?;
            }
            length += self.sending.seal_record(APPLICATION_DATA, content, &mut output[length..])?;
        }
        Ok(length)
    }

    #[cold]
    fn update_sending_key(&mut self, output: &mut [u8]) -> Result<usize, Error> {
        let message = [&KEY_UPDATE_HEADER[..], &[0]].concat();
        let length = self.sending.seal_record(HANDSHAKE, &message, output)?;
        self.sending = TrafficKey::new(match &mut self.schedule {
            KeySchedule::Client(connection) => connection.update_tx_secret(),
            KeySchedule::Server(connection) => connection.update_tx_secret(),
        }?)?;
        self.is_update_requested = false;
        Ok(length)
    }

    /// Decrypts the complete records of `input`, passes their application data to `deliver`, and returns
    /// the number of bytes consumed. After an error, only `into_alert` may be called.
    pub fn decrypt_records(
        &mut self,
        input: &mut [u8],
        mut deliver: impl FnMut(&[u8]),
    ) -> Result<usize, Error> {
        let mut offset = 0;
        while let Some(length) = read_record_length(&input[offset..]).filter(|_| !self.is_closed) {
            if length > HEADER_BYTES + CIPHERTEXT_BYTES_MAX {
                return Err(Error::PeerSentOversizedRecord);
            }
            let Some(record) = input.get_mut(offset..offset + length) else { break };
            offset += length;
            match self.receiving.open_record(record)? {
                (APPLICATION_DATA, content) if self.update_bytes == 0 => {
                    self.update_count *= u8::from(content.is_empty());
                    deliver(content);
                }
                (HANDSHAKE, content @ [_, ..]) => self.handle_key_update(content)?,
                (ALERT, &[_, description]) => match AlertDescription::from(description) {
                    AlertDescription::CloseNotify => self.is_closed = true,
                    AlertDescription::UserCanceled => {}
                    description => return Err(Error::AlertReceived(description)),
                },
                (content_type, _) => return Err(build_unexpected_error(content_type)),
            }
        }
        Ok(if self.is_closed { input.len() } else { offset })
    }

    /// A key update may span records, and must end its last one.
    #[cold]
    fn handle_key_update(&mut self, content: &[u8]) -> Result<(), Error> {
        let expected = &KEY_UPDATE_HEADER[self.update_bytes..];
        if expected.starts_with(content) {
            self.update_bytes += content.len();
            return Ok(());
        }
        let Some(&[request @ (0 | 1)]) = content.strip_prefix(expected) else {
            return Err(build_unexpected_error(HANDSHAKE));
        };
        if self.update_count == KEY_UPDATE_COUNT_MAX {
            return Err(PeerMisbehaved::TooManyKeyUpdateRequests.into());
        }
        (self.update_bytes, self.update_count) = (0, self.update_count + 1);
        self.is_update_requested |= request == 1;
        self.receiving = TrafficKey::new(match &mut self.schedule {
            KeySchedule::Client(connection) => connection.update_rx_secret(),
            KeySchedule::Server(connection) => connection.update_rx_secret(),
        }?)?;
        Ok(())
    }

    /// Returns the record, if any, that tells the peer about an `error` of `decrypt_records`.
    pub fn into_alert(mut self, error: &Error) -> Vec<u8> {
        let description = match error {
            Error::AlertReceived(_) => return Vec::new(),
            Error::DecryptError => AlertDescription::BadRecordMac,
            Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
            _ => AlertDescription::UnexpectedMessage,
        };
        let (alert, mut record) =
            ([FATAL_LEVEL, description.into()], vec![0; compute_ciphertext_bytes_max(0)]);
        let length = self.sending.seal_record(ALERT, &alert, &mut record).unwrap_or(0);
        record.truncate(length);
        record
    }
}

fn build_unexpected_error(content_type: u8) -> Error {
    Error::General(format!("the peer sent an unexpected record of content_type={content_type}"))
}
