//! The loop of every role: wait for inputs, completions or a deadline, and run one step.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::task::{Context, Poll};
use std::time::Duration;

use lanecast_gateway::Gateway;
use lanecast_protocol::{
    Deferral, Input, Outbox, RoleCore, Schedule, Timestamp, answer_witness_probes,
    discard_malformed_messages,
};
use lanecast_transport::{Bus, BusHandle, read_clock};

use crate::NodeError;
use crate::standby_links::connect_standby_links;
use crate::timer::Timer;

/// Executes the effects of the role `Core` on the network and the disk.
pub trait Executor<Core> {
    /// Returns `Ready` if completions wait for the next step.
    fn poll_completions(&mut self, _context: &mut Context<'_>) -> Poll<()> {
        Poll::Pending
    }

    /// Calls [`RoleCore::run_step`], and starts the execution of its effects.
    fn execute_step(
        &mut self,
        core: &mut Core,
        now: Timestamp,
        inputs: &mut Vec<Input>,
        bus: &mut Bus,
    ) -> Result<Schedule, NodeError>;
}

/// The executor of a role that only sends.
impl<Core: RoleCore> Executor<Core> for Outbox {
    fn execute_step(
        &mut self,
        core: &mut Core,
        now: Timestamp,
        inputs: &mut Vec<Input>,
        bus: &mut Bus,
    ) -> Result<Schedule, NodeError> {
        let schedule = core.run_step(now, inputs, [], self)?;
        bus.send(self);
        Ok(schedule)
    }
}

/// Returns the time since the Unix epoch.
pub(crate) fn read_wall_clock() -> Duration {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Sets the wall clock of a gateway before each step.
#[derive(Default)]
pub(crate) struct GatewayExecutor(Outbox);

impl Executor<Gateway> for GatewayExecutor {
    fn execute_step(
        &mut self,
        gateway: &mut Gateway,
        now: Timestamp,
        inputs: &mut Vec<Input>,
        bus: &mut Bus,
    ) -> Result<Schedule, NodeError> {
        gateway.set_wall_clock(read_wall_clock());
        self.0.execute_step(gateway, now, inputs, bus)
    }
}

/// Runs `core` on the calling thread. Blocks, and returns only on an error.
///
/// Unless the role has work left, its steps start at least `step_interval_min` apart. The thread
/// sleeps meanwhile, so that inputs accumulate: a wake-up costs far more than a message.
pub fn drive_role<Core>(
    handle: BusHandle,
    mut core: Core,
    mut executor: impl Executor<Core>,
    step_interval_min: Duration,
) -> Result<(), NodeError> {
    let (endpoint, config) = (handle.get_endpoint(), handle.get_view().config.clone());
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut bus, mut timer, mut inputs) = (Bus::start(handle), Timer::new()?, Vec::new());
        let (mut logged_sources, mut probe_replies) = (BTreeSet::new(), Outbox::default());
        connect_standby_links(&mut bus, &config, endpoint);
        loop {
            let now = read_clock();
            let schedule = executor.execute_step(&mut core, now, &mut inputs, &mut bus)?;
            bus.record_step(read_clock().duration_since(now));
            let deadline = schedule.deadline;
            let has_work = deadline.is_some_and(|deadline| deadline <= now);
            if has_work || accumulate_inputs(&bus, schedule, now + step_interval_min) {
                // Lets the runtime find the sockets that have become readable or writable.
                tokio::task::yield_now().await;
            }
            let is_due = deadline.is_some_and(|deadline| deadline <= read_clock());
            tokio::select! {
                biased;
                () = bus.receive(&mut inputs) => {}
                () = poll_fn(|context| executor.poll_completions(context)) => {}
                () = std::future::ready(()), if is_due => {}
                result = timer.wait_until(deadline) => result?,
            }
            discard_malformed_messages(&mut inputs, config.lanes.len(), &mut logged_sources);
            answer_witness_probes(&mut inputs, read_wall_clock, &mut probe_replies);
            if !probe_replies.messages.is_empty() {
                bus.send(&mut probe_replies);
            }
            for input in &inputs {
                if let Input::ConfigChanged(config) = input {
                    connect_standby_links(&mut bus, config, endpoint);
                }
            }
        }
    })
}

/// Blocks until `earliest_step`, and then for the deferral of `schedule`. Returns whether it did either.
fn accumulate_inputs(bus: &Bus, schedule: Schedule, earliest_step: Timestamp) -> bool {
    let delay = earliest_step.duration_since(read_clock());
    std::thread::sleep(delay);
    let Some(Deferral { class, end_time }) = schedule.deferral else { return !delay.is_zero() };
    let end_time = schedule.deadline.map_or(end_time, |deadline| deadline.min(end_time));
    bus.defer_input(class, end_time.duration_since(read_clock()));
    true
}
