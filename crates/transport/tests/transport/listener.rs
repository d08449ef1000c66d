//! The lifetime of a node's listener.

use std::fs;
use std::net::{SocketAddr, TcpStream};

use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use socket2::Socket;

use crate::cluster::*;

/// Returns a duplicate of this process's listener on `address`, as a child has before its `exec`.
fn duplicate_listener(address: SocketAddr) -> Socket {
    let process = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
    let names = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().file_name());
    let descriptors = names.map(|name| name.to_str().unwrap().parse().unwrap());
    (descriptors.flat_map(|descriptor| pidfd_getfd(&process, descriptor, PidfdGetfdFlags::empty())))
        .map(Socket::from)
        .filter(|socket| socket.is_listener().is_ok_and(|is_listener| is_listener))
        .find(|socket| socket.local_addr().unwrap().as_socket() == Some(address))
        .unwrap()
}

#[tokio::test]
async fn node_restarts_while_a_duplicate_of_its_listener_is_open() {
    let cluster = TestCluster::create();
    let address = cluster.config.nodes[0].address.parse().unwrap();
    let role = cluster.start_role(EAST_LANE);
    let _duplicate = duplicate_listener(address);
    drop(role);
    assert!(TcpStream::connect(address).is_err());
    cluster.start_role(EAST_LANE);
}
