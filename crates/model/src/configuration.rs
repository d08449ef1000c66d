//! The bounds of one search.

use lanecast_protocol::NodeId;

use crate::history::Event;
use crate::node::NodeOptions;

/// How many more times each action may occur, in the whole lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Budget {
    /// In addition to the skip with which each leader starts its term.
    pub batches: u8,
    /// Entries that only let a leader add a learner. Node 0 has committed one at the start.
    pub skips: u8,
    pub suspicions: u8,
    pub campaigns: u8,
    /// Transfers and resignations.
    pub leadership_transfers: u8,
    pub probes: u8,
    pub restarts: u8,
    pub wipes: u8,
    pub promotion_steps: u8,
    /// How often a leader switches to another of `Configuration::member_lists`.
    pub revisions: u8,
    pub disk_swaps: u8,
    pub old_copies: u8,
    /// Only leaders trim, since only they read their log. Requires `has_commit_notices`.
    pub trims: u8,
    pub fragment_offers: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Start {
    /// No election has happened.
    Empty,
    /// Node 0 leads, and all members have synced its first entry.
    Leader,
    /// As `Leader`; then `faulty_disk` was wiped, and has caught up as a learner.
    Learner,
    /// As `Leader`; then all nodes have synced the addition of the node that is not an initial member.
    JointConfiguration,
    /// As `JointConfiguration`, but the addition lists each voter once, as in a log of release 0.2.0.
    SurplusVoter,
    /// As `Leader`; then the last two nodes have in turn missed a batch and started a fragment, this many times.
    Holes(u16),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Search {
    Exhaustive,
    /// Too large for the default test run.
    SlowExhaustive,
    /// Random executions with about `step_count` steps in total.
    Simulation {
        step_count: usize,
    },
}

#[derive(Clone, Debug)]
pub struct Configuration {
    pub name: &'static str,
    pub search: Search,
    pub(crate) member_count: u16,
    /// What cluster files may list as the members. If there is any list, the lane has one more node,
    /// which is not an initial member, and all nodes start with the first list.
    pub(crate) member_lists: &'static [&'static [NodeId]],
    pub(crate) start: Start,
    pub(crate) budget: Budget,
    pub(crate) options: NodeOptions,
    /// The node that wipes, disk swaps and old copies affect.
    pub(crate) faulty_disk: Option<NodeId>,
    /// Whether an old copy is a rollback that neither the node nor a record count reveals. A restart of
    /// `faulty_disk` would repeat its check, so `restarting_node` must be another one.
    pub(crate) is_rolled_back_in_place: bool,
    /// The node that wipes affect instead of `faulty_disk`. Requires a budget without disk swaps.
    pub(crate) second_faulty_disk: Option<NodeId>,
    /// The only node that restarts, if not all do.
    pub(crate) restarting_node: Option<NodeId>,
    /// Whether `NewerTerm` replies are delivered.
    pub(crate) has_term_replies: bool,
    /// Whether pre-votes use the network. Otherwise every pre-vote succeeds at once.
    pub(crate) has_pre_vote_messages: bool,
    /// Whether learners may receive any mark ever published, or only each member's latest.
    pub(crate) keeps_all_marks: bool,
    /// Whether each step runs [`crate::majorities::check_majorities`].
    pub(crate) checks_majorities: bool,
    /// Per leader and follower.
    pub(crate) rewind_count_max: u32,
    /// No message is delivered once more terms than this have been won.
    pub(crate) leader_count_max: usize,
    pub(crate) expected_events: &'static [Event],
}

impl Configuration {
    pub(crate) fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.member_count + u16::from(!self.member_lists.is_empty())).map(NodeId)
    }
}
