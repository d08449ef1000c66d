//! Deterministic scenarios for the consensus members of one lane.

mod group;
mod membership;
mod restart;
mod takeover;
