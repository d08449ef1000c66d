//! Lets the operator add revocations, suspensions and resumptions to a running node, whatever its cluster file.
//!
//! The node merges the table with its own, so an old or repeated update undoes nothing.

use std::future::poll_fn;
use std::time::Duration;

use lanecast_protocol::limits::FRAME_BYTES_MAX;
use lanecast_protocol::{AccessConfig, Message, decode_message};
use serde::{Deserialize, Serialize};

use crate::hello::HelloReply;
use crate::view::ViewPublisher;
use crate::wire::{Connection, FrameQueue};
use crate::{ConnectError, ReadError};

/// The stored cluster file then stays below the size that a node reads.
const ENTRY_COUNT_MAX: usize = 150_000;
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const STORAGE_POLL_COUNT_MAX: usize = 100;

/// The frame that follows an accepted hello of [`crate::hello::Source::AccessUpdate`]. It is answered with [`HelloReply::Report`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AccessUpdate(pub AccessConfig);

impl Message for AccessUpdate {}

/// Reads the update of an authorized operator. Returns once the node runs with it, and has had time to store it.
pub(crate) async fn receive_access_update(
    connection: &mut Connection,
    publisher: &ViewPublisher,
) -> Result<(), ConnectError> {
    connection.set_frame_bytes_max(FRAME_BYTES_MAX);
    let mut queue = FrameQueue::default();
    queue.push_message(HelloReply::Accepted);
    connection.flush_queue(&mut queue).await?;
    let frame = poll_fn(|context| connection.poll_frame(context)).await?;
    let AccessUpdate(access) =
        decode_message(&frame.ok_or(ReadError::Truncated)?).map_err(ReadError::from)?;
    let view = publisher.get_view();
    let merged = view.config.access.merge_with(&access);
    let entry_count = merged.revoked_certificates.len() + merged.suspended_clients.len();
    if entry_count > ENTRY_COUNT_MAX {
        return Err(ConnectError::Rejected(format!(
            "access would have entry_count={entry_count}; the limit of an update is {ENTRY_COUNT_MAX}"
        )));
    }
    view.adopt_access(access).await;
    for _ in 0..STORAGE_POLL_COUNT_MAX {
        if publisher.lock_file_state().storage_failure.is_none() {
            break;
        }
        tokio::time::sleep(STORAGE_POLL_INTERVAL).await;
    }
    Ok(())
}
