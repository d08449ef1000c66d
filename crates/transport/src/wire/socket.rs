//! Socket options and the limit on open files.

use std::io;
use std::net::{TcpListener, ToSocketAddrs};
use std::sync::Once;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::net::TcpStream;

/// The kernel reduces this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// An idle connection to a machine that has failed closes after about 25 s.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(10))
    .with_interval(Duration::from_secs(5))
    .with_retries(3);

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

pub(crate) fn get_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Binds a non-blocking listener to the first address to which `address` resolves.
pub(crate) fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

/// Sets the options of every connection.
pub fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    // Loopback has no congestion, and a system default of BBR would pace each round's burst. Reno
    // is the one algorithm that Linux allows every process to choose.
    if stream.peer_addr()?.ip().is_loopback() {
        socket.set_tcp_congestion(b"reno")?;
    }
    socket.set_tcp_keepalive(&KEEPALIVE)
}

/// Makes the connection fail once the peer has accepted no data for `timeout`. Without it, TCP's
/// exponential backoff keeps a connection stalled long after a partition has ended.
pub(crate) fn set_user_timeout(stream: &TcpStream, timeout: Duration) -> io::Result<()> {
    SockRef::from(stream).set_tcp_user_timeout(Some(timeout))
}
