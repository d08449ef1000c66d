# An emptied node, or a raised revision, undid revocations and suspensions

- **Found by** the model that fixed [the restart with an older file](older-file-undoes-revocation.md), as what remained of it.
- **Symptom.** A node that was emptied and started with an older cluster file accepted revoked certificates and suspended banks. An old copy whose `revision` was raised
  by hand resumed a bank on every node.
- **Cause.** A node's only record was in its own data directory. A resumption was the absence of an entry, which an old copy has too.
- **Fix.** `client resume` adds a numbered record, and a node ignores a file that drops a suspension without a new one. Any two `[access]` tables can therefore be merged.
  A starting node merges those of its peers, which come with the discovery's answers and with the first link to each peer, and stores the result. An emptied node also takes
  their moves. A link that brings news is dialed again, which drops its queue. Banks and auditors get `Busy` until the node knows its generation, so until a peer that runs has answered.
- **Rejected.** A key of its own for resumptions: the clients of 0.2.0 refuse unknown keys, so the records are among the revoked serial numbers, in a range that no certificate has.
  Exchanging changes at all times, or whole files: a stolen key could then raise the revision on every node, and keep its own revocation out.
- **Limits.** A peer with a stolen key that is not yet revoked can make a starting node refuse certificates; it could already isolate that node. The operator's sessions and restored clusters were
  [fixed later](old-file-serves-revoked-bank.md).
- **Test.** `emptied_node_with_an_older_file_never_accepts_a_revoked_or_suspended_client` among the cluster tests; `link_access` and
  `a_higher_revision_undoes_no_suspension_no_revocation_and_no_move` in `transport`; `merge_of_any_two_revisions_is_the_later_one` in `protocol`.
- **Cost.** A link's hello has one more field, and there is one more reply. A node with an outdated file waits up to 200 ms longer for its links. A suspension cannot be ended by hand.
