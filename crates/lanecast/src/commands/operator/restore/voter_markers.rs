//! The markers of the lane nodes that a generation's restore has made voters.
//!
//! A restored directory votes as the node did at the start of the generation. A second one would have
//! forgotten the first one's votes and entries, and the peers that know of them may all be down. So each
//! lane node is restored once per generation. Its marker must outlive its data directory: it is in
//! the archive, if this machine can use one, and on this machine.
//!
//! A marker holds a nonce, which the directory holds too until it can vote. That lets an interrupted
//! command be repeated on the same directory.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lanecast_archive::Archive;
use lanecast_protocol::Role;
use lanecast_storage::disk::{Disk, SystemDisk, write_file_atomically};

use super::NodePaths;

const DIRECTORY_NAME: &str = "restored-voters";

pub struct VoterMarkers<'a> {
    pub generation_id: u64,
    pub archive: Option<&'a Archive>,
}

impl VoterMarkers<'_> {
    /// Returns the nonce for the node's marker: `stored_nonce` of its directory if a marker has that,
    /// and otherwise a new one. Fails if the node has a marker with another nonce.
    pub async fn select_nonce(
        &self,
        paths: &NodePaths<'_>,
        stored_nonce: Option<u64>,
    ) -> Result<u64> {
        let new_nonce = rand::random_range(1..u64::MAX);
        let Some(name) = self.format_name(paths) else { return Ok(new_nonce) };
        let (mut nonce, stored_nonce) = (new_nonce, stored_nonce.unwrap_or(new_nonce));
        for path in list_local_paths(paths, &name).filter(|path| path.exists()) {
            let bytes = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
            ensure!(bytes == stored_nonce.to_le_bytes(), describe_refusal(paths));
            nonce = stored_nonce;
        }
        if let Some(archive) = self.archive
            && archive.retry_request(|| archive.has_marker(&name)).await?
        {
            let is_equal =
                archive.retry_request(|| archive.create_marker(&name, stored_nonce.into())).await?;
            ensure!(is_equal, describe_refusal(paths));
            nonce = stored_nonce;
        }
        Ok(nonce)
    }

    /// Fails if the archive has a marker with another `nonce`. Call it before the node's directory can vote.
    pub async fn create_marker(&self, paths: &NodePaths<'_>, nonce: u64) -> Result<()> {
        let Some(name) = self.format_name(paths) else { return Ok(()) };
        if let Some(archive) = self.archive {
            ensure!(
                archive.retry_request(|| archive.create_marker(&name, nonce.into())).await?,
                describe_refusal(paths)
            );
        }
        for path in list_local_paths(paths, &name) {
            match create_file(&path, nonce) {
                Err(error) if is_write_refused(&error) => {}
                result => return result.with_context(|| format!("cannot create {path:?}")),
            }
        }
        ensure!(
            self.archive.is_some(),
            "cannot create {name} beside the cluster file, the credentials or the data directory: \
             none of their directories is writable"
        );
        Ok(())
    }

    /// Only a lane node has a marker.
    fn format_name(&self, NodePaths { node, .. }: &NodePaths) -> Option<String> {
        let name = format!("{DIRECTORY_NAME}/{}-{}", self.generation_id, node.id);
        node.roles.contains(&Role::Lane).then_some(name)
    }
}

/// Returns the possible paths of the marker `name`. Those that least often share a disk with the data
/// are first.
fn list_local_paths(paths: &NodePaths, name: &str) -> impl Iterator<Item = PathBuf> {
    let siblings = [&paths.cluster_file, &paths.credentials, &paths.data_directory];
    let siblings = siblings.into_iter().filter_map(|path| std::path::absolute(path).ok());
    siblings.filter_map(move |path| Some(path.parent()?.join(name)))
}

fn create_file(path: &Path, nonce: u64) -> io::Result<()> {
    let directory = path.parent().expect("the marker is in a directory");
    SystemDisk.create_directory(directory)?;
    write_file_atomically(&SystemDisk, path, &nonce.to_le_bytes())
}

fn is_write_refused(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
}

fn describe_refusal(paths: &NodePaths) -> String {
    format!(
        "{} was restored in this epoch before, and may have voted since; empty its data directory, \
         and start the node, which then copies its peers. If they are lost too, restore every node \
         again, the first one with --new-epoch",
        paths.node.name
    )
}
