//! Messages that decode, but do not fit the cluster or themselves. They are derived from real
//! traffic without knowledge of its types, so a new message is covered too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanecast_protocol::{
    ArchiveMessage, Endpoint, GatewayMessage, HistoryPolicy, Message, NodeMessage, ReplicaMessage,
    Role,
};
use lanecast_simulator::{Cluster, Envelope, Load, Topology};
use serde_json::{Value, json};

use crate::support::*;

const UNKNOWN_ID: u16 = 9999;
const ROLES: [Role; 4] = [Role::Lane, Role::Gateway, Role::Aggregator, Role::Replica];
/// Of the messages with one set of mutations, one in this many is mutated.
const SAMPLE_INTERVAL: usize = 40;
/// Mutations that only a mark's checksum reveals.
const OMITTED_HEADERS: [&str; 2] =
    ["/Aggregator/Marks/reports/0/headers empty", "/Aggregator/Marks/reports/0/headers shorter"];

/// Appends the name of each mutation of `value`, the pointer to what it replaces, and the new value.
fn list_mutations(
    value: &Value,
    name: &str,
    pointer: &str,
    mutations: &mut Vec<(String, String, Value)>,
) {
    let mut add_mutation =
        |kind, value| mutations.push((format!("{name} {kind}"), pointer.to_owned(), value));
    match value {
        Value::Object(fields) => fields.iter().for_each(|(key, field)| {
            list_mutations(field, &format!("{name}/{key}"), &format!("{pointer}/{key}"), mutations)
        }),
        Value::Array(elements) if !elements.is_empty() => {
            add_mutation("empty", json!([]));
            add_mutation("shorter", json!(elements[..elements.len() - 1]));
            add_mutation(
                "longer",
                json!([&elements[..], &elements[elements.len() - 1..]].concat()),
            );
            list_mutations(&elements[0], &format!("{name}/0"), &format!("{pointer}/0"), mutations);
        }
        Value::Number(_)
            if ["/lane", "/lanes/0", "nodes/0", "/0/0"].iter().any(|end| name.ends_with(end)) =>
        {
            add_mutation("unknown", json!(UNKNOWN_ID));
        }
        _ => {}
    }
}

/// Returns the message of `value`, with the batches of `original`, which have no JSON form.
fn rebuild_message(value: Value, mut original: NodeMessage) -> Option<NodeMessage> {
    let mut message: NodeMessage = serde_json::from_value(value).ok()?;
    let (mut batches, mut stored_batches) = (Vec::new(), Vec::new());
    original.visit_batches(&mut |batch| batches.insert(0, batch.clone()));
    original.visit_stored_batches(&mut |batch| stored_batches.insert(0, batch.clone()));
    message.visit_batches(&mut |batch| *batch = batches.pop().unwrap_or_default());
    message.visit_stored_batches(&mut |batch| *batch = stored_batches.pop().unwrap_or_default());
    Some(message)
}

fn build_mutants(
    cluster: &Cluster,
    envelope: &Envelope,
    counts: &mut BTreeMap<String, usize>,
) -> Vec<(String, Envelope)> {
    let Ok(value) = serde_json::to_value(&envelope.message) else { return Vec::new() };
    let kind = envelope.message.get_name();
    let mut is_sampled = |name: &str| {
        let count = counts.entry(format!("{name} to {}", envelope.destination.role)).or_default();
        *count += 1;
        *count % SAMPLE_INTERVAL == 1
    };
    let (mut mutations, mut mutants) = (Vec::new(), Vec::new());
    list_mutations(&value, "", "", &mut mutations);
    for (name, pointer, replacement) in
        mutations.into_iter().filter(|mutation| is_sampled(&mutation.0))
    {
        let mut value = value.clone();
        *value.pointer_mut(&pointer).unwrap() = replacement;
        let message = rebuild_message(value, envelope.message.clone());
        mutants.extend(message.map(|message| (name, Envelope { message, ..envelope.clone() })));
    }
    for role in ROLES.into_iter().filter(|role| is_sampled(&format!("/{kind} {role}"))) {
        let endpoint = Endpoint { node: cluster.list_nodes_with_role(role)[0], role };
        if role != envelope.source.role {
            mutants.push((
                format!("/{kind} from {role}"),
                Envelope { source: endpoint, ..envelope.clone() },
            ));
        }
        if role != envelope.destination.role {
            mutants.push((
                format!("/{kind} to {role}"),
                Envelope { destination: endpoint, ..envelope.clone() },
            ));
        }
    }
    mutants
}

fn is_listed(name: &str, mutations: [&str; 2]) -> bool {
    mutations.iter().any(|mutation| name.contains(mutation))
}

/// The selected mutants arrive before their originals, under load and while a member and a replica
/// are replaced. Returns their names.
fn inject_mutants(seed: u64, is_selected: impl Fn(&str) -> bool) -> BTreeSet<String> {
    let mut cluster = Cluster::start(build_trimming_topology(HistoryPolicy::Discard, 3), seed);
    let envelopes = record_messages(&mut cluster, |envelope| Some(envelope.clone()));
    cluster.start_load(Load { rate: 200.0, ..Load::default() });
    cluster.enable_lookup_load();
    let (mut injected_names, mut counts) = (BTreeSet::new(), BTreeMap::new());
    for time_ms in 0..4000 {
        if time_ms == 1500 {
            for node in
                [Role::Lane, Role::Replica].map(|role| cluster.list_nodes_with_role(role)[0])
            {
                cluster.wipe_disk(node);
                cluster.start_node(node);
            }
        }
        cluster.run_for(Duration::from_millis(1));
        for envelope in envelopes.take() {
            for (name, mutant) in build_mutants(&cluster, &envelope, &mut counts) {
                if is_selected(&name) {
                    cluster.inject_message(mutant);
                    injected_names.insert(name);
                }
            }
        }
    }
    assert_recovery(&mut cluster);
    injected_names
}

#[test]
fn malformed_message_neither_stops_its_receiver_nor_changes_an_answer() {
    let names = inject_mutants(1, |name| !is_listed(name, OMITTED_HEADERS));
    assert!(names.len() > 200, "{names:?}");
}

#[test]
fn mark_that_omits_a_header_changes_no_position() {
    // A mutant has no effect if another member's mark arrives first.
    for seed in 1..=10 {
        let names = inject_mutants(seed, |name| is_listed(name, OMITTED_HEADERS));
        assert_eq!(names.len(), OMITTED_HEADERS.len(), "{names:?}");
    }
}

#[test]
fn results_that_omit_a_rejection_change_no_answer() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let mutants = record_messages(&mut cluster, |envelope| match envelope.message {
        NodeMessage::Gateway(GatewayMessage::Results { start, end, checksum, .. }) => {
            let message =
                GatewayMessage::Results { start, end, rejections: Vec::new(), checksum }.into();
            Some(Envelope { message, ..envelope.clone() })
        }
        _ => None,
    });
    cluster.start_load(Load::default());
    while cluster.get_time() < TIMEOUT {
        cluster.run_until(TIMEOUT, |_| !mutants.borrow().is_empty());
        mutants.take().into_iter().for_each(|mutant| cluster.inject_message(mutant));
    }
    assert_recovery(&mut cluster);
}

#[test]
fn lookup_reply_with_a_changed_result_changes_no_answer() {
    let mut cluster = Cluster::start(Topology::default(), 1);
    let mutants = record_messages(&mut cluster, |envelope| {
        let mut mutant = envelope.clone();
        let NodeMessage::Gateway(GatewayMessage::ResultLookupReply { results, .. }) =
            &mut mutant.message
        else {
            return None;
        };
        results.first_mut()?.1.0 ^= 1;
        Some(mutant)
    });
    cluster.start_load(Load { rate: 200.0, ..Load::default() });
    cluster.enable_lookup_load();
    let mut mutant_count = 0;
    while cluster.get_time() < TIMEOUT {
        cluster.run_until(TIMEOUT, |_| !mutants.borrow().is_empty());
        for mutant in mutants.take() {
            cluster.inject_message(mutant);
            mutant_count += 1;
        }
    }
    assert!(mutant_count > 0);
    assert_recovery(&mut cluster);
}

#[test]
fn peers_check_of_another_archive_does_not_replace_a_replicas_own() {
    let mut topology =
        Topology { replica_count: 6, ..build_trimming_topology(HistoryPolicy::Archive, 3) };
    topology.retention.archive_url = Some("memory".to_owned());
    let mut cluster = Cluster::start(topology, 1);
    let replicas = cluster.list_nodes_with_role(Role::Replica);
    let endpoints = replicas.iter().map(|&node| Endpoint { node, role: Role::Replica });
    let heads = record_messages(&mut cluster, |envelope| match envelope.message {
        NodeMessage::Replica(ReplicaMessage::Archive(_)) => Some(envelope.clone()),
        _ => None,
    });
    cluster.start_load(Load::default());
    cluster.run_for(Duration::from_secs(3));
    let template = heads.take().remove(0);
    let check = ArchiveMessage::Checked { sequence: 1000, hash: [1; 32] };
    for source in endpoints.clone() {
        for destination in endpoints.clone().filter(|&destination| destination != source) {
            let message = ReplicaMessage::Archive(check).into();
            cluster.inject_message(Envelope { source, destination, message, ..template.clone() });
        }
    }
    let (index, member) =
        (cluster.get_committed_entries(LANE).len() as u64, get_members(&cluster)[0]);
    cluster.wait_until(2 * TIMEOUT, "the lanes trim", |cluster| {
        cluster.find_member_status(member, LANE).unwrap().first_index.0 > index
    });
}
