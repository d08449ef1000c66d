//! Frames, the hello and certificate identities. The checks are next to these private decoders.

use lanecast_transport::fuzzing;
pub use lanecast_transport::fuzzing::{check_certificate, check_frames};

use crate::input::CONFIG;

pub fn build_frame_seeds() -> Vec<Vec<u8>> {
    vec![b"\x02\x05\0\0\0first\0\0\0\0\x05\0\0\0third".into()]
}

pub fn check_hello(input: &[u8]) -> bool {
    fuzzing::check_hello(&CONFIG, input)
}

pub fn build_hello_seeds() -> Vec<Vec<u8>> {
    fuzzing::build_hello_seeds(&CONFIG)
}

pub fn build_certificate_seeds() -> Vec<Vec<u8>> {
    fuzzing::build_certificate_seeds(&CONFIG)
}
