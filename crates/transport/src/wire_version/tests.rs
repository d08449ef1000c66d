//! Each line of a file in `tests/wire-samples` has a type's name, a message's bytes and its `Debug` text.

#[path = "samples.rs"]
mod samples;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::PathBuf;

use lanecast_protocol::{
    Batch, ClientId, Message, MessageExtension, NodeMessage, Request, Response, Transaction,
    decode_message, encode_to_vec,
};

use super::*;
use crate::hello::{Hello, HelloReply, Source};

const UPDATE_COMMAND: &str =
    "UPDATE_WIRE_SAMPLES=1 cargo test -p lanecast-transport --lib wire_version";
/// The files of these versions are never rewritten. A release adds its own.
const RELEASED_VERSIONS: [&str; 3] = ["client-2", "client-3", "node-3"];

fn get_sample_path(version_name: &str) -> PathBuf {
    format!("{}/tests/wire-samples/{version_name}.txt", env!("CARGO_MANIFEST_DIR")).into()
}

fn format_line<M: Message + Debug>(message: M) -> String {
    let type_name = std::any::type_name::<M>().rsplit("::").next().unwrap();
    let text = format!("{message:?}");
    format!("{type_name} {} {text}\n", hex::encode(encode_to_vec(message)))
}

fn format_samples<M: Message + Debug>(is_included: impl Fn(&M) -> bool) -> String {
    let transaction = Transaction { client_id: ClientId(7), id: b"id", payload: b"pay" };
    let samples = samples::build_samples::<M>().into_iter().filter(is_included);
    let lines = samples.map(|mut message| {
        message.visit_batches(&mut |batch| *batch = Batch::from_iter([transaction]));
        message.visit_stored_batches(&mut |batch| *batch = Batch::from_iter([transaction]).into());
        format_line(message)
    });
    lines.collect()
}

fn is_from_client(hello: &Hello) -> bool {
    matches!(hello.source, Source::Client | Source::Pipeline) || hello.source.is_for_process()
}

fn is_for_client(reply: &HelloReply) -> bool {
    use HelloReply::{AcceptedWithChanges, Generation, OtherGeneration};
    !matches!(reply, Generation(..) | OtherGeneration { .. } | AcceptedWithChanges(_))
}

fn compare_samples(version_name: &str, actual: &str) {
    let (path, is_released) =
        (get_sample_path(version_name), RELEASED_VERSIONS.contains(&version_name));
    if !is_released && std::env::var_os("UPDATE_WIRE_SAMPLES").is_some() {
        std::fs::write(&path, actual).unwrap();
    }
    let expected = std::fs::read_to_string(&path).unwrap_or_default();
    let [actual, expected] = [actual, &expected].map(|text| BTreeSet::from_iter(text.lines()));
    let remedy = if is_released { "raise the version in wire_version.rs, then run" } else { "run" };
    if let Some(line) = actual.symmetric_difference(&expected).next() {
        panic!(
            "the messages differ from {version_name}.txt; if that is intended, {remedy}\n  {UPDATE_COMMAND}\nfirst difference: {line}"
        );
    }
}

#[test]
fn latest_client_version_has_its_committed_bytes() {
    let parts = [
        format_samples(is_from_client),
        format_samples(is_for_client),
        format_samples::<crate::access_update::AccessUpdate>(|_| true),
        format_samples::<Request>(|_| true),
        format_samples::<Response>(|_| true),
    ];
    compare_samples(&format!("client-{}", CLIENT_WIRE_VERSIONS.end()), &parts.concat());
}

/// Nodes also send the client messages, which the previous test covers.
#[test]
fn latest_node_version_has_its_committed_bytes() {
    let parts = [
        format_samples(|hello| !is_from_client(hello)),
        format_samples(|reply| !is_for_client(reply)),
        format_samples::<NodeMessage>(|_| true),
        format_samples::<MessageExtension>(|_| true),
    ];
    compare_samples(&format!("node-{}", NODE_WIRE_VERSIONS.end()), &parts.concat());
}

#[test]
fn released_versions_keep_their_bytes_and_meaning() {
    for (kind, versions) in [("client", CLIENT_WIRE_VERSIONS), ("node", NODE_WIRE_VERSIONS)] {
        let mut earlier_versions = *versions.start()..*versions.end();
        assert!(
            earlier_versions
                .all(|version| RELEASED_VERSIONS.contains(&&*format!("{kind}-{version}")))
        );
    }
    for version in RELEASED_VERSIONS {
        let text = std::fs::read_to_string(get_sample_path(version)).unwrap();
        assert!(!text.is_empty());
        for line in text.split_inclusive('\n') {
            let fields = Vec::from_iter(line.splitn(3, ' '));
            let frame = hex::decode(fields[1]).unwrap().into();
            let actual = match fields[0] {
                "Hello" => decode_message::<Hello>(&frame).map(format_line),
                "HelloReply" => decode_message::<HelloReply>(&frame).map(format_line),
                "AccessUpdate" => {
                    decode_message::<crate::access_update::AccessUpdate>(&frame).map(format_line)
                }
                "Request" => decode_message::<Request>(&frame).map(format_line),
                "Response" => decode_message::<Response>(&frame).map(format_line),
                "NodeMessage" => decode_message::<NodeMessage>(&frame).map(format_line),
                type_name => panic!("unknown type_name={type_name}"),
            };
            assert_eq!(
                actual.as_deref(),
                Ok(line),
                "peers of version {version} would break, unless only the name of a field or a field that is not sent differs"
            );
        }
    }
}

/// Returns each sample, and each one with every extension that fits it.
fn build_extended_samples() -> Vec<NodeMessage> {
    let mut messages = samples::build_samples::<NodeMessage>();
    for extension in samples::build_samples::<MessageExtension>() {
        let mut plain = samples::build_samples::<NodeMessage>().into_iter();
        let extended = plain.find_map(|mut item| item.apply_extension(extension).then_some(item));
        messages.push(extended.expect("each extension has a message"));
    }
    messages
}

#[test]
fn extensions_survive_the_encoding() {
    for message in build_extended_samples() {
        assert_eq!(decode_message(&encode_to_vec(message.clone()).into()), Ok(message));
    }
}

/// Removes the values from the `Debug` text of a sample, which leaves the names of its types and variants.
fn list_names(text: &str) -> Vec<&str> {
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with(|first: char| first.is_ascii_uppercase())).collect()
}

#[test]
fn peers_of_version_3_get_only_its_messages() {
    let read_samples = |name| std::fs::read_to_string(get_sample_path(name)).unwrap();
    let released = read_samples("node-3") + &read_samples("client-3");
    let known_names = BTreeSet::from_iter(released.lines().flat_map(list_names));
    let messages = build_extended_samples().into_iter();
    let messages = messages.filter_map(|message| message.convert_to_version(ClusterVersion(3)));
    let message_lines = messages.map(|mut message| {
        assert_eq!(message.take_extension(), None);
        format_line(message)
    });
    let responses = samples::build_samples::<Response>().into_iter();
    for line in message_lines
        .chain(responses.filter_map(|item| item.convert_to_version(3)).map(format_line))
    {
        let new_name = list_names(&line).into_iter().find(|name| !known_names.contains(name));
        assert_eq!(new_name, None, "{line}");
    }
}

#[test]
fn samples_have_every_variant_of_nested_enums() {
    type Nested = Result<(Result<u8, bool>, VersionOffer), u16>;
    let samples = samples::build_samples::<Option<(VersionOffer, Nested)>>();
    let offers = samples.iter().map(|sample| *sample.as_ref().unwrap().0.to_range().end());
    assert_eq!(Vec::from_iter(offers), [0, 1, 2, 1002, 0]);
    assert!(samples.iter().flatten().any(|sample| sample.1.is_err()));
}

#[test]
fn highest_common_version_is_selected() {
    assert_eq!(find_highest_common(&(3..=5), &(4..=6)), Some(5));
    assert_eq!(find_highest_common(&(3..=9), &(4..=6)), Some(6));
    assert_eq!(find_highest_common(&(3..=4), &(4..=4)), Some(4));
    assert_eq!(find_highest_common(&(3..=3), &(4..=6)), None);
    assert_eq!(find_highest_common(&(7..=8), &(4..=6)), None);
    assert_eq!(find_highest_common(&RangeInclusive::new(6, 5), &(4..=6)), None);
}
