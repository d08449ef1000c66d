//! A small file beside the segments: a header, one value and a checksum.

use std::io;
use std::path::Path;

use lanecast_protocol::ClusterId;
use lanecast_storage::disk::{Disk, check_format_version, read_file, write_file_atomically};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::format::build_error;

/// It leaves room for the files of a later release, whose version must be recognized.
const FILE_BYTES_MAX: usize = 16 << 20;

pub(crate) trait MetadataFile: Serialize + DeserializeOwned {
    const FILE_NAME: &str;
    const MAGIC: [u8; 8];
    const FORMAT_VERSION: u32;

    fn read_file(disk: &dyn Disk, directory: &Path, cluster_id: ClusterId) -> io::Result<Self> {
        let bytes = read_file(disk, &directory.join(Self::FILE_NAME), FILE_BYTES_MAX)?;
        if let Some((content, &checksum)) = bytes.split_last_chunk()
            && xxh3_64(content).to_le_bytes() == checksum
            && let Some(Ok(version)) = content.strip_prefix(&Self::MAGIC).map(postcard::from_bytes)
        {
            check_format_version(version, Self::FORMAT_VERSION)?;
        }
        let fields = postcard::from_bytes::<([u8; 8], u32, ClusterId, Self)>(&bytes);
        (fields.ok().map(|(.., value)| value))
            .filter(|value| value.encode_file(cluster_id) == bytes)
            .ok_or_else(|| build_error("it has a wrong checksum, version or cluster_id"))
    }

    fn write_file(
        &self,
        disk: &dyn Disk,
        directory: &Path,
        cluster_id: ClusterId,
    ) -> io::Result<()> {
        write_file_atomically(disk, &directory.join(Self::FILE_NAME), &self.encode_file(cluster_id))
    }

    fn encode_file(&self, cluster_id: ClusterId) -> Vec<u8> {
        let fields = (Self::MAGIC, Self::FORMAT_VERSION, cluster_id, self);
        let mut bytes = postcard::to_vec(&fields).expect("the fields are serializable");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }
}
