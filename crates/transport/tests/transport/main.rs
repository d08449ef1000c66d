//! Tests of the public API over loopback sockets.

mod bus;
mod cluster;
mod cluster_version;
mod handshake;
mod init;
mod input_limits;
mod link_access;
mod listener;
mod raw_client;
mod reload;
mod request_limits;
mod session;
mod signing_requests;
mod stalls;
