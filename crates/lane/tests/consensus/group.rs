//! The members of one lane, with a network, disks and a learner that each test drives explicitly.

use std::collections::VecDeque;

use lanecast_lane::consensus::{Member, MemberOutput, NewEntry, SyncToken};
use lanecast_merge::CommitLearner;
use lanecast_protocol::{
    Batch, BatchHeader, ClientId, ConsensusMessage, Entry, Incarnation, LaneId, LogIndex, MemberId,
    NodeId, Round, Transaction, WalRecord,
};

pub struct Envelope {
    pub sender: MemberId,
    pub destination: usize,
    pub message: ConsensusMessage,
}

#[derive(Clone, Default)]
pub struct Disk {
    synced: Vec<WalRecord>,
    writes: VecDeque<(Vec<WalRecord>, SyncToken)>,
}

pub struct Group {
    pub members: Vec<Member>,
    pub disks: Vec<Disk>,
    pub network: VecDeque<Envelope>,
    /// Receives every mark at once.
    pub learner: CommitLearner,
    /// The rounds of the batches that `learner` has emitted.
    pub learned_rounds: Vec<u64>,
    /// The longest log that any member has committed.
    history: Vec<Entry>,
}

impl Group {
    /// Returns a group in which member 0 leads and has committed a skip for round 1 at index 1.
    pub fn start(member_count: usize) -> Group {
        let mut group = Group {
            members: (0..member_count).map(|node| create_member(node, member_count)).collect(),
            disks: vec![Disk::default(); member_count],
            network: VecDeque::new(),
            learner: CommitLearner::default(),
            learned_rounds: Vec::new(),
            history: Vec::new(),
        };
        let all_nodes: Vec<usize> = (0..member_count).collect();
        group.elect_leader(0, &all_nodes);
        group.append_skip(0, 1);
        group.run_among(&all_nodes);
        group
    }

    /// Calls `action` on a member, queues its output, and checks that it agrees with the history.
    pub fn call_member(
        &mut self,
        node: usize,
        action: impl FnOnce(&mut Member, &mut MemberOutput),
    ) {
        let (member, mut output) = (&mut self.members[node], MemberOutput::default());
        action(member, &mut output);
        member.send_appends(usize::MAX, &mut output, |_, _, _| unreachable!("nothing is evicted"));
        for (destination, message) in output.messages {
            let (sender, destination) = (member.get_id(), usize::from(destination.0));
            self.network.push_back(Envelope { sender, destination, message });
        }
        if !output.records.is_empty() {
            self.disks[node].writes.push_back((output.records, member.create_sync_token()));
        }
        while let Some(entry) = member.take_next_committed() {
            match self.history.get(entry.index.0 as usize - 1) {
                Some(expected) => assert_eq!(entry, expected, "node={node} diverges"),
                None => self.history.push(entry.clone()),
            }
        }
    }

    /// Completes the oldest write of `node` and publishes its mark. Returns false if there is none.
    pub fn sync_write(&mut self, node: usize) -> bool {
        let Some((records, token)) = self.disks[node].writes.pop_front() else { return false };
        self.disks[node].synced.extend(records);
        self.call_member(node, |member, output| member.handle_synced(token, output));
        if let Some(report) = self.members[node].build_mark_report(Round(0)) {
            let emit = |header: BatchHeader| self.learned_rounds.push(header.round.0);
            self.learner.handle_report(self.members[node].get_id(), &report, emit).unwrap();
        }
        true
    }

    pub fn deliver_message(&mut self, Envelope { sender, destination, message }: Envelope) {
        self.call_member(destination, |member, output| {
            member.handle_message(sender, message, output)
        });
    }

    /// Delivers the queued messages to `destination`, and keeps the others queued.
    pub fn deliver_to(&mut self, destination: usize) {
        let (due, others): (VecDeque<_>, _) =
            self.network.drain(..).partition(|envelope| envelope.destination == destination);
        self.network = others;
        due.into_iter().for_each(|envelope| self.deliver_message(envelope));
    }

    /// Syncs the disks of `nodes` and delivers the messages between them until no work remains. All
    /// other messages are lost.
    pub fn run_among(&mut self, nodes: &[usize]) {
        self.run_with_filter(nodes, || true);
    }

    /// As `run_among`, but also loses each message for which `is_delivered` returns false.
    pub fn run_with_filter(&mut self, nodes: &[usize], mut is_delivered: impl FnMut() -> bool) {
        loop {
            while nodes.iter().any(|&node| self.sync_write(node)) {}
            let Some(envelope) = self.network.pop_front() else { return };
            let ends = [usize::from(envelope.sender.node.0), envelope.destination];
            if ends.iter().all(|end| nodes.contains(end)) && is_delivered() {
                self.deliver_message(envelope);
            }
        }
    }

    pub fn suspect_leader(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.call_member(node, |member, output| {
                member.suspect_leader(member.select_failover_successor(|_| false), output)
            });
        }
    }

    /// Lets `nodes` time out with their pushed votes lost, then lets `candidate` campaign among them.
    pub fn run_election(&mut self, candidate: usize, nodes: &[usize]) -> bool {
        for &node in nodes {
            if self.members[node].is_leader() {
                self.members[node].resign_leadership();
            }
        }
        self.suspect_leader(nodes);
        self.run_with_filter(nodes, || false);
        self.call_member(candidate, Member::start_pre_vote);
        self.run_among(nodes);
        self.members[candidate].is_leader()
    }

    #[track_caller]
    pub fn elect_leader(&mut self, candidate: usize, nodes: &[usize]) {
        assert!(self.run_election(candidate, nodes), "candidate={candidate} lost among {nodes:?}");
    }

    /// Gives each of `nodes` one election, until one wins.
    pub fn elect_any_leader(&mut self, nodes: &[usize]) -> Option<usize> {
        nodes.iter().copied().find(|&candidate| self.run_election(candidate, nodes))
    }

    pub fn append_skip(&mut self, leader: usize, round: u64) {
        self.append_entry(leader, NewEntry { round: Round(round), ..NewEntry::default() });
    }

    pub fn append_batch(&mut self, leader: usize, round: u64) {
        let batch =
            Batch::from_iter([Transaction { client_id: ClientId(1), id: b"1", payload: b"" }]);
        self.append_entry(
            leader,
            NewEntry { round: Round(round), batch: batch.into(), ..NewEntry::default() },
        );
    }

    /// Appends a skip that offers to promote `learner`. Returns whether it changes the voters.
    pub fn append_promotion(&mut self, leader: usize, learner: usize) -> bool {
        let log = self.members[leader].get_log();
        let (round, old_voters) = (log.get_last().round, log.get_voters().to_vec());
        let promotable = Some(NodeId(learner as u16));
        self.append_entry(leader, NewEntry { round, promotable, ..NewEntry::default() });
        self.members[leader].get_log().get_voters() != old_voters
    }

    fn append_entry(&mut self, leader: usize, entry: NewEntry) {
        self.call_member(leader, |member, output| member.append_entry(entry, output));
    }

    /// Closes `round` with a skip, and lets `nodes` learn that it is committed.
    #[track_caller]
    pub fn commit_skip(&mut self, leader: usize, round: u64, nodes: &[usize]) {
        self.append_skip(leader, round);
        self.run_among(nodes);
        self.call_member(leader, |member, output| member.send_heartbeats(output));
        self.run_among(nodes);
        let last_index = self.members[leader].get_log().get_last().id.index;
        for &node in nodes {
            assert_eq!(self.members[node].get_log().get_commit_index(), last_index, "node={node}");
        }
        assert_eq!(self.learner.get_closed_round(), Round(round));
        assert_eq!(self.learned_rounds, self.get_batch_rounds(leader));
    }

    /// Restarts `node` from the synced records of `disk`. Returns its previous disk.
    pub fn restart_with_disk(&mut self, node: usize, mut disk: Disk) -> Disk {
        disk.writes.clear();
        self.members[node] = create_member(node, self.members.len());
        disk.synced.iter().for_each(|record| self.members[node].restore_record(record.clone()));
        std::mem::replace(&mut self.disks[node], disk)
    }

    pub fn restart_node(&mut self, node: usize) {
        self.restart_with_disk(node, self.disks[node].clone());
    }

    /// Restarts `node` as `incarnation` with an empty disk. Returns its previous disk.
    pub fn wipe_node(&mut self, node: usize, incarnation: u64) -> Disk {
        let identity =
            WalRecord::Identity { incarnation: Incarnation(incarnation), directory_fingerprint: 0 };
        self.restart_with_disk(node, Disk { synced: vec![identity], ..Disk::default() })
    }

    /// Restarts `node` from `copy`, as the new incarnation that its disk check gives it.
    pub fn restore_copy(&mut self, node: usize, mut copy: Disk) {
        let incarnation = Incarnation(u64::MAX);
        copy.synced.push(WalRecord::Identity { incarnation, directory_fingerprint: 0 });
        self.restart_with_disk(node, copy);
    }

    pub fn get_commit_index(&self, node: usize) -> u64 {
        self.members[node].get_log().get_commit_index().0
    }

    /// Returns the rounds of the batches in the log of `node`, committed or not.
    pub fn get_batch_rounds(&self, node: usize) -> Vec<u64> {
        let entries = self.members[node].get_log().iter_after(LogIndex(0));
        entries.filter(|entry| !entry.batch.is_empty()).map(|entry| entry.round.0).collect()
    }
}

fn create_member(node: usize, member_count: usize) -> Member {
    Member::new(LaneId(0), NodeId(node as u16), (0..member_count as u16).map(NodeId).collect())
}
