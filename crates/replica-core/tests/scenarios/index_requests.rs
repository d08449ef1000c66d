//! Requests between the history indexes of replicas that have different cluster files.

use std::sync::mpsc::channel;

use lanecast_protocol::{BackfillRequest, NodeId};

use crate::cluster::FIRST_REPLICA_ID;
use crate::divergence::Replicas;

/// Returns the second replica's reply to the first one's `request`.
fn fetch_reply(replicas: &mut Replicas, request: &[u8]) -> Option<Vec<u8>> {
    let ((reply, receiver), peer) = (channel(), NodeId(FIRST_REPLICA_ID + 1));
    replicas.clusters[0].counter.faults.lock().unwrap().backfill_request =
        Some(BackfillRequest::AskPeer { peer, request: request.to_vec(), reply });
    replicas.run_rounds(10);
    receiver.try_recv().ok().map(Vec::from)
}

#[test]
fn replica_whose_older_cluster_file_lacks_a_replica_gets_no_empty_reply() {
    for peer_state_machine in ["counter", "other"] {
        let mut replicas = Replicas::from_names(&["counter", peer_state_machine, "counter"]);
        replicas.clusters[1].update_config(|config| config.revision = 1);
        assert_eq!(fetch_reply(&mut replicas, b""), Some(Vec::new()));

        replicas.clusters[0].update_config(|config| drop(config.nodes.pop()));
        assert_eq!(fetch_reply(&mut replicas, b""), None);
        let expected = (peer_state_machine == "counter").then(|| b"chunk".to_vec());
        assert_eq!(fetch_reply(&mut replicas, b"chunk"), expected);

        // This revision has removed the third replica.
        replicas.clusters[0].update_config(|config| config.revision = 2);
        assert_eq!(fetch_reply(&mut replicas, b""), Some(Vec::new()));
    }
}
