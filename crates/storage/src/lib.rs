mod id_index;

pub use id_index::{IdIndex, IdIndexError, IdIndexOptions};
