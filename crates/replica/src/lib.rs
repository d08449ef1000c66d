//! The replica role.
#![allow(unused)]
use std::path::PathBuf;
use std::sync::Arc;
use lanecast_protocol::*;
use lanecast_transport::BusHandle;

#[derive(Debug, thiserror::Error)]
pub enum ReplicaError {}

pub struct ReplicaOptions {
    pub data_directory: PathBuf,
    pub trace_directory: Option<PathBuf>,
    pub history_directory: Option<PathBuf>,
    pub get_result_name: fn(ResultCode) -> &'static str,
}

pub fn run_replica<S: StateMachine>(config: Arc<ClusterConfig>, node: NodeId, bus: BusHandle, state_machine: S, options: ReplicaOptions) -> Result<(), ReplicaError> {
    todo!()
}
