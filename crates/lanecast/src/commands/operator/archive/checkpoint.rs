//! `lanecast archive checkpoint`.
//!
//! No single process is trusted. A child process computes the checkpoint and uploads its parts. This process computes
//! it too, compares the manifests' hashes, reads the parts back, and only then stores the manifest.

use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lanecast_archive::{Archive, Checkpoint, CheckpointPlan};
use lanecast_ledger::Ledger;
use lanecast_protocol::{ClusterConfig, IdHasher, Role};
use lanecast_replica::checkpoint::CheckpointComputation;
use lanecast_statements::StatementLedger;
use lanecast_storage::disk::SystemDisk;
use lanecast_testbed::cluster::PARENT_PID_VARIABLE;
use lanecast_transport::{NodeCredentials, load_cluster_config};

use super::{check_fixed_settings, open_archive};
use crate::commands::operator::OperatorFlags;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    flags: OperatorFlags,
    /// The credentials of any lane node, for their id-hash-key [default: the first in nodes/ beside the cluster file].
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// Upload the parts of this plan, and print the hash of its manifest: NUMBER,SEQUENCE[,PREVIOUS_NUMBER].
    #[arg(long, hide = true, value_delimiter = ',')]
    upload_plan: Vec<u64>,
}

pub async fn write_checkpoints(arguments: Arguments) -> Result<()> {
    let config = load_cluster_config(&arguments.flags.cluster)?;
    let archive = open_archive(&config)?;
    let (credentials, hasher) = load_credentials(&arguments, &config)?;
    let cluster_id = config.cluster_id;
    if let [number, sequence, ref previous @ ..] = arguments.upload_plan[..] {
        let previous_number = previous.first().copied();
        let plan = CheckpointPlan { number, previous_number, sequence, is_partial: false };
        let checkpoint = compute_checkpoint(&archive, &config, hasher, plan, true).await?;
        println!("{}", hex::encode(checkpoint.compute_hash(cluster_id)));
        return Ok(());
    }
    check_fixed_settings(&arguments.flags, &config, &archive, Some(&credentials)).await?;
    while let Some(plan) = archive.retry_request(|| archive.plan_checkpoint(cluster_id)).await? {
        let uploader = spawn_uploader(plan).context("cannot start a second process")?;
        let checkpoint = compute_checkpoint(&archive, &config, hasher, plan, false).await?;
        let output = uploader.wait_with_output().await?;
        ensure!(
            output.status.success(),
            "the process that uploads has ended with {}",
            output.status
        );
        ensure!(
            output.stdout.trim_ascii()
                == hex::encode(checkpoint.compute_hash(cluster_id)).as_bytes(),
            "two processes have computed different checkpoints, and neither is stored; check this \
             machine's memory, and repeat this command"
        );
        let Checkpoint { number, position, .. } = checkpoint;
        ensure!(
            archive.commit_checkpoint(cluster_id, &checkpoint).await?,
            "another command has stored checkpoint={number} meanwhile"
        );
        let byte_count: u64 = checkpoint.parts.iter().map(|part| u64::from(part.byte_count)).sum();
        println!(
            "Checkpoint {number} holds the order below position {position}, and adds {byte_count} bytes."
        );
        if !plan.is_partial {
            return Ok(());
        }
    }
    println!("The archive has no transaction after its newest checkpoint.");
    Ok(())
}

fn load_credentials(
    arguments: &Arguments,
    config: &ClusterConfig,
) -> Result<(NodeCredentials, IdHasher)> {
    let directory = arguments.flags.get_directory();
    let nodes = config.nodes.iter().filter(|node| node.roles.contains(&Role::Lane));
    let mut paths = nodes.map(|node| directory.get_node_credentials_path(&node.name));
    let path = (arguments.credentials.clone().or_else(|| paths.find(|path| path.is_dir())))
        .context("no lane node has credentials beside the cluster file; add --credentials")?;
    let credentials = NodeCredentials::load(&path)?;
    let key = (credentials.verify_id_hash_key(config.cluster_id)?)
        .with_context(|| format!("{path:?} are not the credentials of a lane node"))?;
    Ok((credentials, IdHasher::new(&key)))
}

fn spawn_uploader(plan: CheckpointPlan) -> std::io::Result<tokio::process::Child> {
    let fields = [plan.number, plan.sequence].into_iter().chain(plan.previous_number);
    tokio::process::Command::new(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .args(fields.map(|field| format!("--upload-plan={field}")))
        .env(PARENT_PID_VARIABLE, std::process::id().to_string())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
}

/// It has statements if a replica keeps them in `config` or in a later revision.
async fn compute_checkpoint(
    archive: &Archive,
    config: &ClusterConfig,
    hasher: IdHasher,
    plan: CheckpointPlan,
    is_uploading: bool,
) -> Result<Checkpoint> {
    let computation = CheckpointComputation { archive, config, hasher, plan, is_uploading };
    if !archive.requires_statements(config).await? {
        return Ok(computation
            .compute_checkpoint(&mut Ledger::default(), |_, _| Ok(Vec::new()))
            .await?);
    }
    let directory = tempfile::Builder::new().prefix("lanecast-checkpoint-").tempdir();
    let directory = directory.context("cannot create a directory in TMPDIR")?;
    let (disk, path) = (Arc::new(SystemDisk), directory.path());
    let mut ledger =
        StatementLedger::open(disk, path.to_owned(), config.cluster_id, Default::default())?;
    ledger.disable_backfill();
    let store_statements = |ledger: &mut StatementLedger, positions| {
        Ok(ledger.store_segments(positions)?.iter().map(|name| path.join(name)).collect())
    };
    Ok(computation.compute_checkpoint(&mut ledger, store_statements).await?)
}
