//! Socket options and the limit on open files.

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::pin::pin;
use std::sync::{LazyLock, Once};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::{TcpSocket, TcpStream};

use super::fork::track_socket;

/// The kernel reduces this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// The round trip times the rate that a distant sender reaches with Linux's largest send buffer.
const BULK_RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// Below the 250 ms after which a client also dials another node.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(150);
/// An idle connection to a machine that has failed closes after about 25 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(10))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);

/// Returns how many segments have arrived behind a lost one, modulo 2^32, or `None` if the kernel does
/// not tell. Duplicates of segments that were in order do not count.
#[expect(unsafe_code, reason = "neither rustix nor socket2 has a wrapper for TCP_INFO")]
pub(crate) fn count_out_of_order_segments(stream: &TcpStream) -> Option<u32> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` has only integers, so zeros are valid, and the kernel writes at most `length`
    // bytes of it. `stream` keeps the descriptor open.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, value) = (stream.as_raw_fd(), (&raw mut info).cast());
        let status =
            libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length);
        (status == 0).then_some(info.tcpi_rcv_ooopack)
    }
}

/// Raises the soft limit on open files to the hard limit. [`crate::NodeNetwork::bind`] and
/// [`crate::Connector::new`] call this.
pub fn raise_open_file_limit() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let maximum = getrlimit(Resource::Nofile).maximum;
        if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
    });
}

pub fn get_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Binds a non-blocking listener to the first address to which `address` resolves.
pub fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = create_socket(address)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Stops a listener when it is dropped. Closing the descriptor would leave the address in use while
/// another thread's child process holds a duplicate, as every child does between `fork` and `exec`.
pub struct ListenerGuard(pub TcpListener);

impl Drop for ListenerGuard {
    fn drop(&mut self) {
        // After an error, the listener ends with its last descriptor.
        let _ = SockRef::from(&self.0).shutdown(Shutdown::Both);
    }
}

/// Connects to the first of `addresses` that accepts, or returns the last error. Each is tried once the
/// previous one has failed or been silent for `CONNECTION_ATTEMPT_DELAY`, as in RFC 8305.
pub async fn connect_socket(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (&address, others) = addresses.split_first().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let mut attempt = pin!(async {
        let socket = track_socket(|| create_socket(address))?;
        TcpSocket::from_std_stream(socket.into()).connect(address).await
    });
    if others.is_empty() {
        return attempt.await;
    }
    let mut other_attempts = Box::pin(connect_socket(others));
    match tokio::time::timeout(CONNECTION_ATTEMPT_DELAY, &mut attempt).await {
        Ok(Ok(stream)) => Ok(stream),
        Ok(Err(_)) => other_attempts.await,
        Err(_) => tokio::select! {
            result = &mut attempt => if result.is_ok() { result } else { other_attempts.await },
            result = &mut other_attempts => if result.is_ok() { result } else { attempt.await },
        },
    }
}

/// Returns a non-blocking socket with the options of every connection. An accepted connection
/// inherits them from its listener.
fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&KEEPALIVE)?;
    // BBR paces each round's burst, and every 10 s allows only 4 packets in flight, which delays
    // heartbeats past the failure timeout. By default, Reno is the only other permitted algorithm.
    // It must be set before the handshake, at which BBR enables pacing for the life of the socket.
    // See `journal/separate-machines.md` and `journal/round-cost.md`.
    if socket.tcp_congestion()?.starts_with(b"bbr") {
        static WARNING: Once = Once::new();
        // `net.ipv4.tcp_allowed_congestion_control` may exclude it.
        if let Err(error) = socket.set_tcp_congestion(b"reno") {
            WARNING.call_once(|| tracing::warn!(%error, "cannot replace BBR with Reno"));
        }
    }
    Ok(socket)
}

/// Makes reads leave their acknowledgement to a later segment or to TCP's timer. Otherwise Linux
/// acknowledges each read of a connection that sends nothing. The option ends when that timer expires.
pub(super) fn delay_acknowledgement(stream: &TcpStream) -> io::Result<()> {
    SockRef::from(stream).set_tcp_quickack(false)
}

/// Opens the receive window at once. Autotuning needs several round trips of saturation for that,
/// which a failover would wait for. A fixed size disables autotuning, so nothing changes if
/// `net.core.rmem_max` would reduce it.
pub(crate) fn enlarge_receive_buffer(stream: &TcpStream) -> io::Result<()> {
    static IS_PERMITTED: LazyLock<bool> = LazyLock::new(|| {
        let granted_bytes = Socket::new(Domain::IPV4, Type::STREAM, None).and_then(|socket| {
            socket.set_recv_buffer_size(BULK_RECEIVE_BUFFER_BYTES)?;
            socket.recv_buffer_size()
        });
        // Linux doubles the size, for its bookkeeping.
        granted_bytes.is_ok_and(|bytes| bytes >= 2 * BULK_RECEIVE_BUFFER_BYTES)
    });
    if *IS_PERMITTED {
        SockRef::from(stream).set_recv_buffer_size(BULK_RECEIVE_BUFFER_BYTES)?;
    }
    Ok(())
}

/// Makes the connection fail once the peer has accepted no data for `timeout`. Without it, TCP's
/// exponential backoff keeps a connection stalled long after a partition has ended.
pub fn set_user_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(Some(timeout))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_block_the_next_one() {
        // Linux drops the SYN segments for a listener whose queue is full.
        let silent_socket = create_socket(([127, 0, 0, 1], 0).into()).unwrap();
        silent_socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        silent_socket.listen(0).unwrap();
        let silent_address = silent_socket.local_addr().unwrap().as_socket().unwrap();
        let _queued_stream = connect_socket(&[silent_address]).await.unwrap();

        let listener = bind_listener("127.0.0.1:0").unwrap();
        let addresses = [silent_address, silent_address, listener.local_addr().unwrap()];
        let stream = tokio::time::timeout(Duration::from_secs(4), connect_socket(&addresses)).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
    }

    #[tokio::test]
    async fn both_ends_have_the_options_after_an_address_has_failed() {
        let listener = bind_listener("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        // A socket that is bound but does not listen refuses connections.
        let unused_socket = create_socket(address).unwrap();
        unused_socket.bind(&SocketAddr::new(address.ip(), 0).into()).unwrap();
        let refusing_address = unused_socket.local_addr().unwrap().as_socket().unwrap();
        let error = connect_socket(&[refusing_address]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);

        let dialed = connect_socket(&[refusing_address, address]).await.unwrap();
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        for socket in [&dialed, &accepted].map(SockRef::from) {
            assert!(socket.tcp_nodelay().unwrap() && socket.keepalive().unwrap());
            assert_eq!(socket.tcp_keepalive_time().unwrap(), Duration::from_secs(10));
            assert_eq!(socket.tcp_congestion().unwrap(), unused_socket.tcp_congestion().unwrap());
        }
    }
}
