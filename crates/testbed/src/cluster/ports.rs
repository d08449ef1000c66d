//! Loopback ports that stay available to one cluster while its nodes restart.
//!
//! Ports come in blocks below the kernel's ephemeral range, so no outgoing connection takes one. A
//! cluster owns a block by listening on its first port, which excludes other local clusters without
//! a lock file and ends with the process.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanecast_transport::ListenerGuard;
use socket2::{Domain, Socket, Type};

const BLOCK_PORT_COUNT: u16 = 16;
const FIRST_PORT: u16 = 10_240;
const BLOCK_COUNT: u16 = (32_768 - FIRST_PORT) / BLOCK_PORT_COUNT;
/// The time for the processes of a killed cluster to exit and release their ports.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Owns blocks of ports until it is dropped.
pub struct PortReservation {
    block_listeners: Vec<ListenerGuard>,
}

fn reserve_block(first_port: u16) -> io::Result<ListenerGuard> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, first_port)).map(ListenerGuard)
}

/// Fails if `address` is in use. The socket never listens, so it does not exclude a node even while
/// another thread's child process holds a duplicate of it.
fn probe_address(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

impl PortReservation {
    /// Reserves `address_count` free addresses.
    pub fn allocate(address_count: usize) -> Result<(PortReservation, Vec<String>)> {
        let mut reservation = PortReservation { block_listeners: Vec::new() };
        let mut addresses = Vec::new();
        let first_block = rand::random_range(0..BLOCK_COUNT);
        for block in (first_block..BLOCK_COUNT).chain(0..first_block) {
            if addresses.len() >= address_count {
                break;
            }
            let block_port = FIRST_PORT + block * BLOCK_PORT_COUNT;
            let Ok(listener) = reserve_block(block_port) else { continue };
            reservation.block_listeners.push(listener);
            let ports = block_port + 1..block_port + BLOCK_PORT_COUNT;
            let candidates = ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
            let free_addresses = candidates.filter(|&address| probe_address(address).is_ok());
            addresses.extend(free_addresses.map(|address| address.to_string()));
        }
        let free_count = addresses.len();
        ensure!(
            free_count >= address_count,
            "only {free_count} of the {address_count} required loopback ports are free"
        );
        addresses.truncate(address_count);
        Ok((reservation, addresses))
    }

    /// Reserves the `addresses` of an existing cluster again.
    pub fn reclaim_ports<'a>(addresses: impl Iterator<Item = &'a str>) -> Result<PortReservation> {
        let (mut ports, start) = (BTreeSet::new(), Instant::now());
        for address in addresses {
            let parsed =
                address.parse().ok().filter(|parsed: &SocketAddr| parsed.ip().is_loopback());
            let parsed = parsed.with_context(|| format!("{address} is not a loopback address"))?;
            let mut result = probe_address(parsed);
            while result.is_err() && start.elapsed() < RELEASE_TIMEOUT {
                thread::sleep(RELEASE_POLL_INTERVAL);
                result = probe_address(parsed);
            }
            result.with_context(|| {
                format!("cannot listen on {address}; a node of this cluster may still be running")
            })?;
            ports.insert(parsed.port());
        }
        let block_ports = ports.iter().map(|port| port - port % BLOCK_PORT_COUNT);
        let block_ports = block_ports.filter(|port| *port >= FIRST_PORT && !ports.contains(port));
        Ok(PortReservation { block_listeners: block_ports.flat_map(reserve_block).collect() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_reservations_are_disjoint() {
        let reservations: Vec<_> =
            (0..20).map(|_| PortReservation::allocate(40).unwrap()).collect();
        let addresses: BTreeSet<_> = reservations.iter().flat_map(|(_, list)| list).collect();
        assert_eq!(addresses.len(), 20 * 40);
    }

    #[test]
    fn duplicate_of_a_probe_does_not_exclude_a_listener() {
        let (_reservation, addresses) = PortReservation::allocate(1).unwrap();
        let _probe = probe_address(addresses[0].parse().unwrap()).unwrap();
        TcpListener::bind(&addresses[0]).unwrap();
    }

    #[test]
    fn reclaiming_an_address_in_use_names_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let error = PortReservation::reclaim_ports([address.as_str()].into_iter()).err().unwrap();
        assert!(error.to_string().contains(&address), "{error}");
    }
}
