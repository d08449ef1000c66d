//! The bytes of the generation file, and what damage to them yields.

use std::fs;
use std::sync::Arc;

use lanecast_protocol::Generation;
use lanecast_storage::disk::SystemDisk;
use lanecast_storage::{GenerationFile, StoredGeneration};

#[test]
fn version_1_is_read_and_written_and_any_damage_is_detected() {
    let initial = Generation::Initial { founder_fingerprints: [5, 300].into() };
    for (generation, expected_hex) in
        [(initial, "01000205ac021ec90f8a"), (Generation::Restored { id: 7 }, "01010798cd4d02")]
    {
        let root = tempfile::tempdir().unwrap();
        let file = GenerationFile::new(Arc::new(SystemDisk), root.path());
        assert_eq!(file.load_generation().unwrap(), StoredGeneration::Missing);
        file.store_generation(&generation).unwrap();
        let path = root.path().join("generation");
        let bytes = fs::read(&path).unwrap();
        assert_eq!(hex::encode(&bytes), expected_hex);
        assert_eq!(file.load_generation().unwrap(), StoredGeneration::Intact(generation));
        for index in 0..bytes.len() {
            let mut flipped_bytes = bytes.clone();
            flipped_bytes[index] ^= 1;
            for damaged_bytes in [&flipped_bytes, &bytes[..index]] {
                fs::write(&path, damaged_bytes).unwrap();
                assert_eq!(file.load_generation().unwrap(), StoredGeneration::Damaged);
            }
        }
    }
}
