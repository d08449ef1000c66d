//! Frames over TLS over TCP.

mod connection;
mod fork;
mod frame;
mod resolver;
mod socket;
mod tls;

pub(crate) use connection::Connection;
pub use fork::install_fork_handlers;
#[cfg(feature = "fuzzing")]
pub(crate) use frame::FrameDecoder;
pub(crate) use frame::FrameQueue;
pub(crate) use resolver::resolve_address;
pub(crate) use socket::enlarge_receive_buffer;
pub use socket::{
    ListenerGuard, bind_listener, connect_socket, get_open_file_limit, raise_open_file_limit,
    set_user_timeout,
};
pub(crate) use tls::TlsSession;
