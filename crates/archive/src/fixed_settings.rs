//! Records the settings on which the archived IDs depend, and which no segment states.
//!
//! ```text
//! setting = "LCARCSET", version: u32 = 1, cluster_id: [16], value in UTF-8, hash: [32]
//! ```
//!
//! Each is written once. Earlier releases neither read nor remove these objects.

use bytes::{BufMut, Bytes};
use lanecast_protocol::ClusterId;

use crate::codec::{check_cluster, check_field, read_header, strip_hash, write_header};
use crate::{Archive, ArchiveError, FormatError};

const MAGIC: &str = "LCARCSET";
const FORMAT_VERSION: u32 = 1;
const SETTING_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub enum FixedSetting {
    /// The home region of each lane, which selects the lane of an ID.
    HomeRegions,
    /// The check value of the `id-hash-key`, for a cluster whose ID has none.
    KeyCheck,
}

impl FixedSetting {
    /// Returns the object's path within the archive.
    pub fn get_name(self) -> &'static str {
        match self {
            FixedSetting::HomeRegions => "checkpoints/settings/home-regions",
            FixedSetting::KeyCheck => "checkpoints/settings/key-check",
        }
    }
}

impl Archive {
    /// Returns `None` if `setting` is not recorded.
    pub async fn read_setting(
        &self,
        cluster_id: ClusterId,
        setting: FixedSetting,
    ) -> Result<Option<String>, ArchiveError> {
        let name = setting.get_name();
        let object = self.retry_request(|| self.read_object(name, SETTING_BYTES_MAX)).await?;
        match object.and_then(|bytes| decode_setting(cluster_id, bytes)) {
            Err(FormatError::Missing) => Ok(None),
            result => result.map(Some).map_err(|cause| {
                ArchiveError::Setup(format!(
                    "{name} is invalid: {cause}; put back a copy, or remove it"
                ))
            }),
        }
    }

    /// Does nothing if `setting` is recorded.
    pub async fn record_setting(
        &self,
        cluster_id: ClusterId,
        setting: FixedSetting,
        value: &str,
    ) -> Result<(), ArchiveError> {
        let (name, mut object) = (setting.get_name(), Vec::new());
        write_header(MAGIC, FORMAT_VERSION, cluster_id, &mut object);
        object.put_slice(value.as_bytes());
        object.put_slice(blake3::hash(&object).as_bytes());
        self.retry_request(|| self.create_object(name, object.clone().into())).await?;
        self.sync_directories(&[name.to_owned()]).await
    }
}

fn decode_setting(cluster_id: ClusterId, object: Bytes) -> Result<String, FormatError> {
    let input = &mut strip_hash(&object)?;
    let (version, actual_cluster_id) = read_header(MAGIC, input)?;
    check_field("version", version.into(), FORMAT_VERSION.into())?;
    check_cluster(actual_cluster_id, cluster_id)?;
    String::from_utf8(input.to_vec()).map_err(|error| FormatError::InvalidField(error.to_string()))
}
