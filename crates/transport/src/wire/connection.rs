//! One TLS connection that carries frames.
//!
//! All connections of a thread share one read buffer and one write buffer, which are used only
//! within a call. A read that does not fill the buffer has drained the socket, so the runtime waits
//! for the next readiness event without a further system call.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::Instant;

use super::frame::{FrameDecoder, FrameQueue};
use super::socket::delay_acknowledgement;
use super::tls::{PENDING_INPUT_BYTES_MAX, Progress, TlsSession, compute_ciphertext_bytes_max};
use crate::bus::{RECEIVED_BYTES, SENT_BYTES};
use crate::{Certificate, ConnectError, ReadError};

const READ_BUFFER_BYTES: usize = 32 * PENDING_INPUT_BYTES_MAX;
/// The plaintext of one write system call.
const WRITE_BYTES_MAX: usize = 1 << 20;
/// One read in this many renews [`delay_acknowledgement`], which lasts while a connection is busy.
const OPTION_RENEWAL_READ_COUNT: u64 = 16;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
    static WRITE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// `S` is a standard stream only while the connection moves between runtimes.
pub(crate) struct Connection<S = TcpStream> {
    stream: S,
    tls: TlsSession,
    decoder: FrameDecoder,
    /// How the input ended. It is reported after the frames that preceded it.
    input_end: Option<Result<(), ReadError>>,
    read_count: u64,
    received_bytes: u64,
    /// When the socket last returned bytes.
    receive_time: Instant,
}

impl Connection<std::net::TcpStream> {
    /// Registers the connection with the current runtime.
    pub fn attach_to_runtime(self) -> io::Result<Connection> {
        let Connection {
            stream,
            tls,
            decoder,
            input_end,
            read_count,
            received_bytes,
            receive_time,
        } = self;
        let stream = TcpStream::from_std(stream)?;
        Ok(Connection { stream, tls, decoder, input_end, read_count, received_bytes, receive_time })
    }
}

impl Connection {
    pub fn new(stream: TcpStream, tls: TlsSession, frame_bytes_max: usize) -> Connection {
        let decoder = FrameDecoder::new(frame_bytes_max);
        Connection {
            stream,
            tls,
            decoder,
            input_end: None,
            read_count: 0,
            received_bytes: 0,
            receive_time: Instant::now(),
        }
    }

    pub fn detach_from_runtime(self) -> io::Result<Connection<std::net::TcpStream>> {
        let Connection {
            stream,
            tls,
            decoder,
            input_end,
            read_count,
            received_bytes,
            receive_time,
        } = self;
        let stream = stream.into_std()?;
        Ok(Connection { stream, tls, decoder, input_end, read_count, received_bytes, receive_time })
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.received_bytes
    }

    pub fn get_receive_time(&self) -> Instant {
        self.receive_time
    }

    pub fn count_out_of_order_segments(&self) -> Option<u32> {
        super::socket::count_out_of_order_segments(&self.stream)
    }

    pub fn get_stream(&self) -> &TcpStream {
        &self.stream
    }

    pub fn set_frame_bytes_max(&mut self, frame_bytes_max: usize) {
        self.decoder.frame_bytes_max = frame_bytes_max;
    }

    /// Returns the memory of the input that has been read, and that `take_frame` has not returned.
    pub fn count_buffered_input_bytes(&self) -> usize {
        self.decoder.count_allocated_bytes() + self.tls.get_pending_input().len()
    }

    /// Reads a frame that may stay incomplete only up to `frame_bytes_max`. Larger ones may follow it.
    pub async fn read_small_frame(
        &mut self,
        frame_bytes_max: usize,
    ) -> Result<Option<Bytes>, ReadError> {
        poll_fn(|context| {
            let result = self.poll_frame(context);
            match self.decoder.get_incomplete_frame_bytes() {
                frame_bytes if result.is_pending() && frame_bytes > frame_bytes_max => {
                    Poll::Ready(Err(ReadError::FrameTooLarge { frame_bytes, frame_bytes_max }))
                }
                _ => result,
            }
        })
        .await
    }

    /// Checksums the input from its decryption until `take_frame`, for messages that have no checksum of their own.
    pub fn enable_checksums(&mut self) {
        self.decoder.enable_checksums();
    }

    /// Completes the TLS handshake, and returns the peer's verified certificate. A client's
    /// last flight stays pending, to share a write with its first frame.
    pub async fn complete_handshake(&mut self) -> Result<Certificate, ConnectError> {
        while self.tls.get_state().is_handshaking() {
            if let Some(end) = self.input_end.take() {
                return Err(end.err().unwrap_or(ReadError::Truncated).into());
            }
            self.flush_queue(&mut FrameQueue::default()).await?;
            poll_fn(|context| self.poll_fill(context)).await;
        }
        let chain = self.tls.get_state().peer_certificates().unwrap_or_default();
        let certificate = chain.first().expect("both sides require a certificate");
        Certificate::from_der(certificate).map_err(ConnectError::InvalidPeerCertificate)
    }

    /// Returns the next frame that has already been read, or the end of the input as `Ok(None)`
    /// or an error. Returns `Pending`, without registering a waker, if a read is needed.
    pub fn take_frame(&mut self) -> Poll<Result<Option<Bytes>, ReadError>> {
        if let Some(frame) = self.decoder.pop_frame()? {
            return Poll::Ready(Ok(Some(frame)));
        }
        match &mut self.input_end {
            Some(end) => Poll::Ready(std::mem::replace(end, Ok(())).map(|()| None)),
            None => Poll::Pending,
        }
    }

    /// Reads until a frame is complete or the input ends.
    pub fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<Bytes>, ReadError>> {
        loop {
            if let Poll::Ready(result) = self.take_frame() {
                return Poll::Ready(result);
            }
            ready!(self.poll_fill(context));
        }
    }

    /// Returns `Ready` if `take_frame` or `poll_fill` can progress. It makes no system call.
    pub fn poll_readable(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.has_input() {
            return Poll::Ready(());
        }
        self.stream.poll_read_ready(context).map(drop)
    }

    /// Reads from the socket once, unless `take_frame` has a result. Returns the bytes read.
    pub fn poll_fill(&mut self, context: &mut Context<'_>) -> Poll<usize> {
        if self.has_input() {
            return Poll::Ready(0);
        }
        let result =
            ready!(READ_BUFFER.with_borrow_mut(|buffer| self.poll_read_records(context, buffer)));
        Poll::Ready(result.unwrap_or_else(|error| {
            self.input_end = Some(Err(error));
            0
        }))
    }

    fn has_input(&self) -> bool {
        self.decoder.has_frames() || self.input_end.is_some()
    }

    fn poll_read_records(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<Result<usize, ReadError>> {
        let pending_bytes = self.tls.get_pending_input().len();
        let mut unfilled = ReadBuf::new(&mut buffer[pending_bytes..]);
        ready!(self.stream.poll_read_ready(context))?;
        if self.read_count.is_multiple_of(OPTION_RENEWAL_READ_COUNT) {
            delay_acknowledgement(&self.stream)?;
        }
        self.read_count += 1;
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut unfilled))?;
        let read_bytes = unfilled.filled().len();
        self.received_bytes += read_bytes as u64;
        self.receive_time = Instant::now();
        RECEIVED_BYTES.set(RECEIVED_BYTES.get() + read_bytes as u64);
        buffer[..pending_bytes].copy_from_slice(self.tls.get_pending_input());
        let records = &mut buffer[..pending_bytes + read_bytes];
        let progress = self.tls.decrypt_records(records, |bytes| self.decoder.push_bytes(bytes))?;
        if read_bytes == 0 || progress == Progress::PeerClosed {
            let is_complete =
                self.decoder.is_at_frame_boundary() && self.tls.get_pending_input().is_empty();
            self.input_end = Some(if is_complete { Ok(()) } else { Err(ReadError::Truncated) });
        }
        Poll::Ready(Ok(read_bytes))
    }

    /// Returns the bytes that have left a queue, but that the socket has not accepted.
    pub fn get_unsent_bytes(&self) -> usize {
        self.tls.pending_output.len()
    }

    pub fn poll_writable(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream.poll_write_ready(context)
    }

    /// Makes one write system call with the pending records and the front of `queue`, without
    /// blocking. What the socket does not accept stays pending.
    pub fn write_once(&mut self, queue: &mut FrameQueue) -> io::Result<()> {
        WRITE_BUFFER.with_borrow_mut(|buffer| {
            let pending_bytes = self.get_unsent_bytes();
            let length = self.encrypt_queue(queue, buffer)?;
            let pending = &mut self.tls.pending_output;
            let result = match pending_bytes {
                0 => self.stream.try_write(&buffer[..length]),
                _ => (self.stream)
                    .try_write_vectored(&[&pending[..], &buffer[..length]].map(io::IoSlice::new)),
            };
            let written_bytes = match result {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            SENT_BYTES.set(SENT_BYTES.get() + written_bytes as u64);
            if written_bytes >= pending_bytes {
                *pending = BytesMut::from(&buffer[written_bytes - pending_bytes..length]);
            } else {
                pending.advance(written_bytes);
                pending.extend_from_slice(&buffer[..length]);
            }
            Ok(())
        })
    }

    /// Moves plaintext from `queue` into records in `buffer`, and returns their length.
    fn encrypt_queue(&mut self, queue: &mut FrameQueue, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let mut remaining_bytes = WRITE_BYTES_MAX.saturating_sub(self.get_unsent_bytes());
        let mut length = 0;
        while remaining_bytes > 0 && !queue.is_empty() {
            let plaintext = queue.get_front();
            let plaintext = &plaintext[..plaintext.len().min(remaining_bytes)];
            let end = length + compute_ciphertext_bytes_max(plaintext.len());
            buffer.resize(end.max(buffer.len()), 0);
            let result = self.tls.encrypt_records(plaintext, &mut buffer[length..]);
            length += result.map_err(io::Error::other)?;
            remaining_bytes -= plaintext.len();
            queue.advance_front(plaintext.len());
        }
        Ok(length)
    }

    /// Writes the pending records and all of `queue`.
    pub fn poll_flush(
        &mut self,
        context: &mut Context<'_>,
        queue: &mut FrameQueue,
    ) -> Poll<io::Result<()>> {
        while self.get_unsent_bytes() > 0 || !queue.is_empty() {
            ready!(self.poll_writable(context))?;
            self.write_once(queue)?;
        }
        Poll::Ready(Ok(()))
    }

    pub async fn flush_queue(&mut self, queue: &mut FrameQueue) -> io::Result<()> {
        poll_fn(|context| self.poll_flush(context, queue)).await
    }

    /// Sends `queue` and discards the peer's input until it closes, within `CLOSE_TIMEOUT`.
    /// Closing with unread input would reset the connection, which can destroy the last frames.
    pub async fn close_gracefully(mut self, mut queue: FrameQueue) {
        self.decoder = FrameDecoder::new(0);
        let close = async {
            self.flush_queue(&mut queue).await?;
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await
        };
        // The connection closes in either case, and nobody waits for the outcome.
        let _ = tokio::time::timeout(CLOSE_TIMEOUT, close).await;
    }
}
