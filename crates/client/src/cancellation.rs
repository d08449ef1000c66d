//! Makes the outcomes of transaction IDs final.

use lanecast_ledger::Operation;
use lanecast_protocol::IdStatus;

use crate::{Client, ClientError, Reader};

impl Client {
    /// Submits [`Operation::Cancel`] under each of `ids`, and then looks them up with `reader`, which must be of
    /// the same client. `Final` has the original result, or `cancelled` if the ID is never paid. After any other
    /// status but `Expired`, and after an error, repeat the call.
    pub async fn cancel_ids(
        &self,
        reader: &mut Reader,
        ids: &[impl AsRef<[u8]>],
    ) -> Result<Vec<IdStatus>, ClientError> {
        let (mut payload, mut submissions) = (Vec::new(), Vec::new());
        Operation::Cancel {}.encode(&[], &mut payload);
        for id in ids {
            submissions.push(self.submit(id.as_ref(), &payload).await?);
        }
        for submission in submissions {
            submission.wait_for_outcome().await;
        }
        reader.look_up_ids(None, ids).await
    }
}
