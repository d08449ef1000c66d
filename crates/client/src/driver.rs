//! The one task that connects a [`crate::PipelineCore`] to sockets and a timer.
//!
//! Each step polls the sockets that have woken it, then runs the core once under the lock, then writes. The timer is
//! moved only to an earlier time, so the frames that postpone a timeout cost no timer operation.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::UNIX_EPOCH;

use lanecast_protocol::{ClusterConfig, Endpoint, Epoch, Response, Timestamp};
use lanecast_transport::{ConnectError, Connector, read_clock};
use tokio::time::{Instant, Sleep};

use crate::ClientError;
use crate::connection::Connection;
use crate::error::{describe_error, describe_failure};
use crate::pipeline::{SharedPipeline, State};
use crate::rejections::RejectionTracker;
use lanecast_client_core::{Action, GatewayIndex};

/// The most frames read from one connection in one step.
const FRAME_COUNT_PER_STEP_MAX: usize = 64;

type Dial = Pin<Box<dyn Future<Output = Result<(Connection, Epoch), ConnectError>> + Send>>;

enum LinkState {
    Dialing(Dial),
    Connected { connection: Box<Connection>, is_write_blocked: bool },
}

struct Link {
    gateway: GatewayIndex,
    endpoint: Endpoint,
    state: LinkState,
    /// Whether the pipeline had connected before this dial. It then waits for a suspension to end.
    is_redial: bool,
    /// Whether frames are queued that the socket has not accepted.
    has_output: bool,
    readiness: Arc<LinkReadiness>,
}

/// Marks one link for `poll_input`, and wakes the driver.
struct LinkReadiness {
    is_ready: AtomicBool,
    driver: Waker,
}

impl Wake for LinkReadiness {
    fn wake(self: Arc<Self>) {
        self.is_ready.store(true, Ordering::SeqCst);
        self.driver.wake_by_ref();
    }
}

/// What happened on a link.
enum LinkInput {
    Connected(Epoch),
    Response(Response),
    WriteState { is_blocked: bool },
    Failed { endpoint: Endpoint, cause: String, is_permanent: bool },
}

type LinkInputs = Vec<(GatewayIndex, LinkInput)>;

impl Link {
    /// Advances the dial and reads the frames that have arrived. Returns whether the connection is
    /// still open.
    fn poll_input(&mut self, rejections: &mut RejectionTracker, inputs: &mut LinkInputs) -> bool {
        if !self.readiness.is_ready.swap(false, Ordering::SeqCst) {
            return true;
        }
        let waker = Waker::from(self.readiness.clone());
        let context = &mut Context::from_waker(&waker);
        for _ in 0..FRAME_COUNT_PER_STEP_MAX {
            let input = match &mut self.state {
                LinkState::Dialing(dial) => match dial.as_mut().poll(context) {
                    Poll::Pending => return true,
                    Poll::Ready(Ok((connection, epoch))) => {
                        rejections.record_connection(self.endpoint.node);
                        let connection = Box::new(connection);
                        self.state = LinkState::Connected { connection, is_write_blocked: false };
                        self.has_output = true;
                        Ok(LinkInput::Connected(epoch))
                    }
                    Poll::Ready(Err(error)) => {
                        let is_permanent = rejections.record_failure(self.endpoint.node, &error)
                            || (!self.is_redial && matches!(error, ConnectError::Suspended(_)));
                        Err((describe_error(&error), is_permanent))
                    }
                },
                LinkState::Connected { connection, .. } => {
                    match pin!(connection.read_response()).poll(context) {
                        Poll::Pending => return true,
                        Poll::Ready(Ok(Response::Error { message: cause, .. }) | Err(cause)) => {
                            Err((cause, false))
                        }
                        Poll::Ready(Ok(response)) => Ok(LinkInput::Response(response)),
                    }
                }
            };
            match input {
                Ok(input) => inputs.push((self.gateway, input)),
                Err((cause, is_permanent)) => {
                    self.report_failure(cause, is_permanent, inputs);
                    return false;
                }
            }
        }
        context.waker().wake_by_ref();
        true
    }

    /// Writes the queued frames. Returns whether the connection is still open.
    fn poll_output(&mut self, context: &mut Context<'_>, inputs: &mut LinkInputs) -> bool {
        let LinkState::Connected { connection, is_write_blocked } = &mut self.state else {
            return true;
        };
        if !self.has_output {
            return true;
        }
        let flush = pin!(connection.writer.flush()).poll(context);
        if let Poll::Ready(Err(error)) = &flush {
            self.report_failure(describe_error(error), false, inputs);
            return false;
        }
        let is_blocked = flush.is_pending();
        self.has_output = is_blocked;
        if std::mem::replace(is_write_blocked, is_blocked) != is_blocked {
            inputs.push((self.gateway, LinkInput::WriteState { is_blocked }));
        }
        true
    }

    fn report_failure(&self, cause: String, is_permanent: bool, inputs: &mut LinkInputs) {
        let endpoint = self.endpoint;
        inputs.push((self.gateway, LinkInput::Failed { endpoint, cause, is_permanent }));
    }
}

fn contains_position(response: &Response) -> bool {
    response.as_answers().is_some_and(|(statuses, _)| {
        statuses.iter().any(|(_, status)| status.get_position().is_some())
    })
}

pub(crate) struct Driver {
    shared: Arc<SharedPipeline>,
    config: Arc<ClusterConfig>,
    connector: Connector,
    /// False for a node that acts for a client: its clock may have stopped together with a leader's.
    sends_wall_clock: bool,
    links: Vec<Link>,
    timer: Pin<Box<Sleep>>,
    /// The time for which `timer` is set, if it is.
    timer_expiry: Option<Timestamp>,
    /// The latest permanent failure of a dial.
    rejection: String,
    rejections: RejectionTracker,
    /// The highest epoch of any connection so far.
    epoch: Option<Epoch>,
    inputs: LinkInputs,
    actions: Vec<Action>,
}

impl Driver {
    pub fn new(
        shared: Arc<SharedPipeline>,
        config: Arc<ClusterConfig>,
        connector: Connector,
        sends_wall_clock: bool,
    ) -> Driver {
        let gateway_count = shared.lock_state().core.get_gateway_count();
        Driver {
            rejections: RejectionTracker::new(gateway_count),
            shared,
            config,
            connector,
            sends_wall_clock,
            links: Vec::new(),
            timer: Box::pin(tokio::time::sleep_until(Instant::now())),
            timer_expiry: None,
            rejection: String::new(),
            epoch: None,
            inputs: Vec::new(),
            actions: Vec::new(),
        }
    }

    /// Gives the inputs to the core and collects its actions. Returns its next timeout, or an
    /// error if the pipeline has stopped.
    fn run_core(
        &mut self,
        context: &Context<'_>,
        now: Timestamp,
        has_timer_expired: bool,
    ) -> Result<Option<Timestamp>, ClientError> {
        let mut state = self.shared.lock_state();
        state.driver_waker.clone_from(context.waker());
        let mut is_rejected = false;
        for (gateway, input) in self.inputs.drain(..) {
            let State { core, latest_failure, has_position, .. } = &mut *state;
            match input {
                LinkInput::Connected(epoch) => {
                    core.handle_connected(now, gateway);
                    if self.epoch.is_some_and(|known_epoch| epoch > known_epoch) {
                        state.handle_restore();
                    }
                    self.epoch = self.epoch.max(Some(epoch));
                }
                LinkInput::Response(response) => {
                    *has_position = *has_position || contains_position(&response);
                    core.handle_response(now, gateway, response)
                }
                LinkInput::WriteState { is_blocked } => {
                    core.handle_write_state(gateway, is_blocked)
                }
                LinkInput::Failed { endpoint, cause, is_permanent } => {
                    core.handle_disconnected(now, gateway, is_permanent);
                    is_rejected = core.is_rejected();
                    let failure = describe_failure(&self.config, endpoint, &cause);
                    if is_permanent {
                        self.rejection.clone_from(&failure);
                    }
                    *latest_failure = Some(failure);
                }
            }
        }
        if has_timer_expired {
            state.core.handle_timeout(now);
        }
        state.core.poll_actions(now, &mut self.actions);
        if is_rejected {
            state.stop_pipeline(ClientError::Rejected(self.rejection.clone()));
        } else if !state.has_submitters && !state.core.has_unfinished_calls() {
            state.stop_pipeline(ClientError::Closed);
        }
        let outcome = state.stop_reason.clone().map_or(Ok(state.core.get_next_timeout()), Err);
        self.shared.notify_handles(state);
        outcome
    }

    /// Returns whether a dial was started, which must be polled.
    fn execute_actions(&mut self, context: &Context<'_>) -> bool {
        let mut has_new_dial = false;
        for action in self.actions.drain(..) {
            match action {
                Action::Dial { gateway, endpoint } => {
                    let dial =
                        Box::pin(Connection::open_for_pipeline(self.connector.clone(), endpoint));
                    let (state, is_redial) = (LinkState::Dialing(dial), self.epoch.is_some());
                    let driver = context.waker().clone();
                    let readiness = Arc::new(LinkReadiness { is_ready: true.into(), driver });
                    let has_output = false;
                    self.links.push(Link {
                        gateway,
                        endpoint,
                        state,
                        is_redial,
                        has_output,
                        readiness,
                    });
                    has_new_dial = true;
                }
                Action::Send { gateway, mut request } => {
                    if self.sends_wall_clock {
                        request.set_wall_clock(UNIX_EPOCH.elapsed().unwrap_or_default());
                    }
                    let link = self.links.iter_mut().find(|link| link.gateway == gateway);
                    let Some(Link {
                        state: LinkState::Connected { connection, .. },
                        has_output,
                        ..
                    }) = link
                    else {
                        unreachable!("the core sent to {gateway:?}, which is not connected");
                    };
                    connection.writer.queue_message(request);
                    *has_output = true;
                }
                Action::Close { gateway } => self.links.retain(|link| link.gateway != gateway),
            }
        }
        has_new_dial
    }

    /// Returns whether the timer has expired, and otherwise registers for its expiry.
    fn poll_timer(&mut self, context: &mut Context<'_>) -> bool {
        self.timer_expiry.take_if(|_| self.timer.as_mut().poll(context).is_ready()).is_some()
    }
}

impl Future for Driver {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let driver = self.get_mut();
        let mut has_timer_expired = driver.poll_timer(context);
        loop {
            driver
                .links
                .retain_mut(|link| link.poll_input(&mut driver.rejections, &mut driver.inputs));
            let now = read_clock();
            let Ok(next_timeout) = driver.run_core(context, now, has_timer_expired) else {
                return Poll::Ready(());
            };
            let has_new_dial = driver.execute_actions(context);
            driver.links.retain_mut(|link| link.poll_output(context, &mut driver.inputs));

            has_timer_expired = false;
            if let Some(timeout) = next_timeout
                && driver.timer_expiry.is_none_or(|expiry| timeout < expiry)
            {
                driver.timer_expiry = Some(timeout);
                driver.timer.as_mut().reset(Instant::now() + timeout.duration_since(now));
                has_timer_expired = driver.poll_timer(context);
            }
            if !has_timer_expired && !has_new_dial && driver.inputs.is_empty() {
                return Poll::Pending;
            }
        }
    }
}

/// A runtime that shuts down drops the task; handles on other runtimes must not wait for it.
impl Drop for Driver {
    fn drop(&mut self) {
        let mut state = self.shared.lock_state();
        state.stop_pipeline(ClientError::Closed);
        self.shared.notify_handles(state);
    }
}
