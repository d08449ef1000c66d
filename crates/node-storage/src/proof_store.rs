//! Keeps a node's [`DiskProof`] in memory that outlives its process. A store costs no system call.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};

use lanecast_lane::DiskProof;
use lanecast_protocol::Incarnation;
use lanecast_storage::disk::{Disk, VolatileWords};

use crate::StorageError;

/// The first word while the others hold a proof. Another layout needs another value.
const VALID_TAG: u64 = u64::from_le_bytes(*b"LCPROOF1");

pub struct ProofStore {
    /// The tag, the incarnation, and the two record counts. Absent if the machine has no such memory.
    words: Option<Arc<dyn VolatileWords>>,
}

impl ProofStore {
    /// Opens the store of the directory at `path`. One that can keep no proof costs a wait at the next start.
    pub(crate) fn open(
        disk: &dyn Disk,
        path: &std::path::Path,
        fingerprint: u64,
    ) -> Result<ProofStore, StorageError> {
        let words = disk.map_volatile_words(fingerprint, path).map_err(StorageError::StaleProof)?;
        Ok(ProofStore { words })
    }

    pub(crate) fn load_proof(&self) -> Option<DiskProof> {
        let [tag, incarnation, record_count_min, record_count_max] =
            self.words.as_ref()?.get_words().each_ref().map(|word| word.load(Acquire));
        let incarnation = Incarnation(incarnation);
        (tag == VALID_TAG).then_some(DiskProof { incarnation, record_count_min, record_count_max })
    }

    /// Call it after each step of the host, before that step's records are written or its messages
    /// sent. A crash during the call leaves no proof, or one that the disk satisfies.
    pub fn store_proof(&self, proof: Option<DiskProof>) {
        let Some(words) = &self.words else { return };
        let [tag, incarnation, record_count_min, record_count_max] = words.get_words();
        let Some(proof) = proof else { return tag.store(0, Release) };
        if incarnation.load(Acquire) != proof.incarnation.0 {
            tag.store(0, Release);
            incarnation.store(proof.incarnation.0, Release);
        }
        record_count_max.store(proof.record_count_max, Release);
        record_count_min.store(proof.record_count_min, Release);
        tag.store(VALID_TAG, Release);
    }
}
