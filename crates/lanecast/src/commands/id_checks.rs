//! Looks up the IDs of rows, and refuses those that appear not to be the IDs of their payments.

use std::collections::BTreeMap;

use lanecast_client::{CheckedIds, Reader, SimilarIdSearch};
use lanecast_postings::IdRow;
use lanecast_protocol::{ClientId, IdStatus};

use super::account_cache::AccountCache;

/// By the index of a row, why it has no answer.
pub type RowRefusals = BTreeMap<usize, String>;

pub struct IdChecks {
    pub client_id: ClientId,
    /// Its aliases and other clients are replaced.
    pub search: SimilarIdSearch<'static>,
    pub other_clients: Vec<ClientId>,
    /// Present if the client must own the debit account of a row whose ID is unused.
    pub accounts: Option<AccountCache>,
}

impl IdChecks {
    /// A refused row has the status `Unavailable`.
    pub async fn check_rows(
        &mut self,
        reader: &mut Reader,
        rows: &[&IdRow],
    ) -> anyhow::Result<(CheckedIds, RowRefusals)> {
        let ids = Vec::from_iter(rows.iter().map(|row| &row.id));
        let aliases = &Vec::from_iter(rows.iter().map(|row| &row.aliases[..]));
        let search = SimilarIdSearch { aliases, other_clients: &self.other_clients, ..self.search };
        let mut checked = reader.look_up_similar_ids(&ids, &search).await?;
        let mut refusals = describe_similar_ids(&checked);
        let Some(accounts) = &mut self.accounts else { return Ok((checked, refusals)) };
        let debits = Vec::from_iter(rows.iter().enumerate().filter_map(|(index, row)| {
            matches!(checked.statuses[index], IdStatus::NotSeen { .. })
                .then_some((index, row.debit?))
        }));
        accounts.limit_size();
        accounts.load_accounts(reader, debits.iter().map(|&(_, debit)| debit).collect()).await?;
        let client_id = self.client_id;
        for (index, debit) in debits {
            if accounts.find_account(debit).is_none_or(|(owner, _)| owner != client_id) {
                checked.statuses[index] = IdStatus::Unavailable;
                let message = format!(
                    "this ID is unused, but client_id={client_id} does not own account {debit}; name \
                     the payer with --client, or pass --exact-ids"
                );
                refusals.insert(index, message);
            }
        }
        Ok((checked, refusals))
    }
}

pub fn describe_similar_ids(checked: &CheckedIds) -> RowRefusals {
    let refusals = checked.similar_ids.iter().map(|(&index, similar_id)| {
        let advice = match similar_id.owner {
            Some(_) => "name the client with --client, or pass --exact-ids",
            None if similar_id.is_claim => {
                "if the payment in doubt is no pacs.008 transfer, pass --exact-ids"
            }
            None => "if that is another payment, pass --exact-ids",
        };
        (index, format!("{similar_id}; {advice}"))
    });
    refusals.collect()
}
