//! Checks of this crate's private decoders, and their seed inputs. See `docs/verification.md`.

use bytes::Bytes;
use lanecast_protocol::{
    CertificateSerial, Channel, ClientId, ClientIdentity, ClusterConfig, Role, decode_message,
    encode_to_vec,
};
use rcgen::{CertificateParams, KeyPair, SanType};

use crate::access::{Peer, PeerClaim};
use crate::cluster_files::{Certificate, Identity, Subject};
use crate::hello::{Hello, HelloReply, Source, verify_hello};
use crate::wire::FrameDecoder;
use crate::wire_version::VersionOffer;

const FRAME_BYTES_MAX: usize = 300;

/// Checks that frames are exactly the input's bytes, however the reads divide it.
pub fn check_frames(input: &[u8]) -> bool {
    let Some((&read_bytes, stream)) = input.split_first() else { return false };
    let (frames, is_at_boundary) = decode_frames(stream, usize::from(read_bytes) + 1);
    assert_eq!(decode_frames(stream, usize::MAX), (frames.clone(), is_at_boundary));
    let mut encoded = Vec::new();
    for frame in frames {
        assert!(frame.len() <= FRAME_BYTES_MAX);
        encoded.extend((frame.len() as u32).to_le_bytes().into_iter().chain(frame));
    }
    assert!(stream.starts_with(&encoded));
    assert_eq!(is_at_boundary, stream == encoded);
    is_at_boundary
}

fn decode_frames(stream: &[u8], read_bytes: usize) -> (Vec<Bytes>, bool) {
    let mut decoder = FrameDecoder::new(FRAME_BYTES_MAX);
    decoder.enable_checksums();
    let result = stream.chunks(read_bytes).try_for_each(|bytes| decoder.push_bytes(bytes));
    let is_at_boundary = result.is_ok() && decoder.is_at_frame_boundary();
    (std::iter::from_fn(|| decoder.pop_frame().unwrap()).collect(), is_at_boundary)
}

/// Checks that no hello makes a peer more than its certificate and `config` state. Requires that
/// the first node does not have the role `http`.
pub fn check_hello(config: &ClusterConfig, input: &[u8]) -> bool {
    let frame = Bytes::copy_from_slice(input);
    let _ = decode_message::<HelloReply>(&frame);
    let (node, layout_hash) = (&config.nodes[0], config.compute_layout_hash());
    let mut is_accepted = false;
    for identity in build_identities(config) {
        let Ok((hello, _)) = verify_hello(&frame, &identity, config, layout_hash, node) else {
            continue;
        };
        assert!(hello.source == Source::Probe || node.roles.contains(&hello.target_role));
        let certificate = Certificate {
            identity: identity.clone(),
            name: String::new(),
            serial: CertificateSerial([0; 16]),
            expiry: std::time::UNIX_EPOCH,
            issuer: String::new(),
        };
        let Ok(peer) = PeerClaim::new(certificate, hello.source).authorize_peer(config) else {
            continue;
        };
        match (peer, identity.subject) {
            (Peer::Client(actual), Subject::Client(expected)) => assert_eq!(actual, expected),
            (Peer::Node { source, .. }, Subject::Node { id, .. }) => {
                assert!(source.node == id && node.roles.contains(&source.role));
            }
            (peer, subject) => panic!("{subject:?} was accepted as {peer:?}"),
        }
        is_accepted = true;
    }
    is_accepted
}

pub fn build_hello_seeds(config: &ClusterConfig) -> Vec<Vec<u8>> {
    let build_hello = |source| Hello {
        versions: VersionOffer::NODE,
        cluster_id: config.cluster_id,
        layout_hash: Some(config.compute_layout_hash()),
        target_role: Role::Gateway,
        source,
        generation_id: None,
    };
    let delegate = Source::Delegate {
        client_id: ClientId::OPERATOR,
        home_region: config.regions[0].clone(),
        serial: CertificateSerial([1; 16]),
        is_for_submissions: false,
    };
    assert!(!check_hello(config, &encode_to_vec(build_hello(delegate))));
    [Source::Client, Source::Node(Role::Lane, Channel::Bulk, None, None)]
        .map(build_hello)
        .map(encode_to_vec)
        .into()
}

/// Checks that the identity of a DER certificate is the same in a certificate issued for it.
pub fn check_certificate(input: &[u8]) -> bool {
    let _ = Certificate::from_der(&input.into());
    let Ok(identity) = Identity::from_certificate(&input.into()) else { return false };
    if let Ok(certificate) = build_certificate(&identity) {
        assert_eq!(Identity::from_certificate(&certificate.into()), Ok(identity));
    }
    true
}

pub fn build_certificate_seeds(config: &ClusterConfig) -> Vec<Vec<u8>> {
    build_identities(config).map(|identity| build_certificate(&identity).expect("ASCII URI")).into()
}

/// Fails if the URI of `identity` is not ASCII.
fn build_certificate(identity: &Identity) -> Result<Vec<u8>, rcgen::Error> {
    let mut params = CertificateParams::default();
    params.subject_alt_names.push(SanType::URI(identity.to_string().try_into()?));
    Ok(params.self_signed(&KeyPair::generate()?)?.der().to_vec())
}

fn build_identities(config: &ClusterConfig) -> [Identity; 2] {
    let client = ClientIdentity { client_id: ClientId(1), home_region: config.regions[0].clone() };
    [
        Identity::for_node(config.cluster_id, &config.nodes[0]),
        Identity { cluster_id: config.cluster_id, subject: Subject::Client(client) },
    ]
}
