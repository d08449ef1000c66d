//! The Lanecast client.
//!
//! - [`Client`] submits transactions and gives each a future.
//! - [`open_pipeline`] does the same with tags and batches of events, without an allocation per
//!   transaction.
//! - [`Reader`] looks up transaction IDs, queries replicas, reads statements and streams the global order.
//! - [`PipelineCore`] is the pipeline's logic without I/O, for other drivers.
//!
//! ```no_run
//! use lanecast_client::{Client, ClientOptions};
//! use lanecast_transport::{ClientCredentials, load_cluster_config};
//!
//! # async fn submit_payment(payload: &[u8]) -> Result<(), Box<dyn std::error::Error>> {
//! let config = load_cluster_config("cluster/cluster.toml")?;
//! let credentials = ClientCredentials::load("cluster/clients/bank-1")?;
//! let client = Client::connect(config, &credentials, ClientOptions::default()).await?;
//!
//! let mut submission = client.submit(b"payment-1", payload).await?;
//! println!("{:?}", submission.wait_for_status().await);
//! println!("{:?}", submission.wait_for_outcome().await.result);
//! # Ok(())
//! # }
//! ```

mod batch;
mod cancellation;
mod client;
mod connection;
mod driver;
mod error;
mod id_dates;
mod ledger_reads;
mod lookup;
mod node_dialer;
mod node_link;
mod pipeline;
mod reader;
mod rejections;
mod replica_discovery;
mod similar_ids;
mod stall_detector;
mod statement_pages;
mod tail;

pub use cancellation::find_cancellation_refusal;
pub use client::{Client, Outcome, Submission, VersionedOutcome};
pub use connection::{
    FullStatus, confirm_disk, exchange_control_state, fetch_frontiers, fetch_full_status,
    fetch_lane_batches, fetch_rule_status, fetch_stage_times, fetch_status, request_id_expiry,
    request_result_scrub, request_snapshot, update_id_expiry,
};
pub use error::{ClientError, TrySubmitError};
pub use id_dates::{find_date_refusals, read_wall_clock};
pub use lanecast_client_core::{
    Action, ClientOptions, Event, GatewayIndex, MemoryFull, PipelineCore,
};
pub use ledger_reads::AccountPage;
pub use pipeline::{EventReceiver, Submitter, open_pipeline};
pub use reader::{QueryAnswer, Reader};
pub use similar_ids::{CheckedIds, SimilarId, SimilarIdSearch, list_local_banks};
pub use stall_detector::StallDetector;
pub use statement_pages::StatementCursor;
pub use tail::{Tail, TailBatch};
