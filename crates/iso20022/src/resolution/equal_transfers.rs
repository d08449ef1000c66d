//! Equal transfers of one message that share an `InstrId` differ only in their index. This file finds the resends for
//! which that index may be another one's.

use std::cell::LazyCell;
use std::collections::HashSet;

use lanecast_protocol::IdStatus;

use super::{Order, Resolver, Search};
use crate::claim::{Claim, ReferenceKind, Relation};
use crate::transfer::{add_occurrence, compute_instruction_base};

impl<O: Order> Resolver<'_, O> {
    /// Stops each search that only its instruction has led to an earlier version, if the earlier message had more such
    /// transfers, or that version is another transfer of this message.
    pub(super) async fn check_equal_transfers(
        &mut self,
        searches: &mut [Search<'_>],
    ) -> Result<(), String> {
        let message = self.message;
        let (searches, ids): (Vec<_>, Vec<_>) = (searches.iter_mut())
            .filter(|search| search.is_matched_by_instruction && search.is_payable())
            .filter_map(|search| {
                let instruction_id = search.transfer.references.instruction_id.as_deref()?;
                let Claim { message_id, content, .. } = &*search.own;
                let base = compute_instruction_base(message_id, instruction_id, *content);
                let count = *message.instruction_counts.get(&base)?;
                let instruction = Some(hex::encode(add_occurrence(base, count + 1)));
                let next = Claim { instruction, ..Claim::clone(&search.own) };
                let id = next.build_id(ReferenceKind::Instruction, message.has_dated_ids)?;
                Some(((search, count), id))
            })
            .unzip();
        if ids.is_empty() {
            return Ok(());
        }
        let payment_ids = LazyCell::new(|| {
            let transfers = message.transfers.iter();
            HashSet::<&str>::from_iter(transfers.filter_map(|other| other.references.find_id()))
        });
        let statuses = self.order.look_up_ids(&ids).await?;
        for ((search, count), status) in searches.into_iter().zip(statuses) {
            if matches!(status, IdStatus::Final { .. })
                || (count > 1 && payment_ids.contains(&*search.original.paid_as))
            {
                let holders = search.holders.iter_mut();
                (holders.filter(|holder| holder.claim.as_ref() == Some(&search.original)))
                    .for_each(|holder| holder.relation = Relation::Ambiguous);
                let doubt = "not paid again, since equal transfers of its MsgId share its InstrId, and it may be any \
                    of them; send it with the UETR or TxId that it first had, or another payment with a new InstrId";
                search.doubt = Some(doubt.to_owned());
            }
        }
        Ok(())
    }
}
