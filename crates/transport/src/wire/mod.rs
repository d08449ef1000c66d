//! Frames over TLS over TCP.

mod connection;
mod frame;
mod socket;
mod tls;

pub(crate) use connection::Connection;
#[cfg(feature = "fuzzing")]
pub(crate) use frame::FrameDecoder;
pub(crate) use frame::FrameQueue;
pub(crate) use socket::{
    bind_listener, enlarge_receive_buffer, get_open_file_limit, set_user_timeout,
};
pub use socket::{configure_stream, raise_open_file_limit};
pub(crate) use tls::TlsSession;
