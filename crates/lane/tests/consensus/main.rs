//! Deterministic scenarios for the consensus members of one lane.

mod corruption;
mod group;
mod membership;
mod restart;
mod takeover;
