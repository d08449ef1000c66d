//! The export and import of ID chunks, which run on their own thread so that no lookup waits for them.

use lanecast_protocol::{IdChunk, IdGap, IdKey, ImportState, NodeId};

use crate::Completion;

/// The side of an [`crate::IdStore`] that exchanges records with peers.
pub trait IdTransferStore {
    type Error;

    /// Returns the chunk of a peer's `gap` from `first_key` on, unless this store lacks a part of it.
    /// If the lane `is_retired`, a comparison gets whatever this store has.
    fn export_chunk(
        &mut self,
        gap: IdGap,
        first_key: IdKey,
        is_retired: bool,
    ) -> Result<Option<IdChunk>, Self::Error>;

    /// Stores the union of `chunks` if it is valid, complete and continues the received records of `gap`.
    fn import_chunks(&mut self, gap: IdGap, chunks: &[IdChunk])
    -> Result<ImportState, Self::Error>;
}

/// A host has at most one window of exports per lane and peer outstanding, and one import per lane.
#[derive(Debug)]
pub enum TransferCommand {
    Export {
        peer: NodeId,
        gap: IdGap,
        first_key: IdKey,
        is_retired: bool,
    },
    /// `chunks` has at most one per donor. Without any, it only asks for the state of `gap`.
    Import {
        gap: IdGap,
        chunks: Vec<IdChunk>,
    },
}

impl TransferCommand {
    pub fn execute<S: IdTransferStore>(self, store: &mut S) -> Result<Completion, S::Error> {
        Ok(match self {
            TransferCommand::Export { peer, gap, first_key, is_retired } => {
                let chunk = store.export_chunk(gap, first_key, is_retired)?.map(Box::new);
                Completion::Exported { lane: gap.lane, peer, chunk }
            }
            TransferCommand::Import { gap, chunks } => {
                Completion::Imported { gap, state: store.import_chunks(gap, &chunks)? }
            }
        })
    }
}
