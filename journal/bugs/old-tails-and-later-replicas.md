# Tails of clients up to 0.3.0 gave up, or missed credits

**Found by** a model testing upgrades, and from a warning in the ledger's manual.

1. A client of 0.2.0 reports its history as gone after six `HistoryUnavailable` answers, and apply-only replicas refuse tails with that error. With 2 full and 7 apply-only replicas, 2 of 4 exports failed.
2. Clients up to 0.3.0 cannot decode `post`, `post_exchange` or `move_balance`. A program that books credits from its tail skipped them without an error, and any payer could cause that.

**Fix.**
1. Such a session gets `Unavailable`. Releases 0.2.0 and 0.3.0 share wire version 2, but only 0.3.0 enables receipts. It keeps the original error, which it needs to conclude that history is gone.
2. A tail of wire version 2 gets those operations, if posted, as `transfer` or `multi_transfer` with the same legs and memo, as its statements already did.

**Rejected.** Ending the tail with an error at such a row: another bank's payment would stop the client until its upgrade.

**Tests.** `legacy_tails::earlier_client_gets_every_credit_and_no_final_refusal_of_a_kind`, and `crates/ledger/src/legacy_payloads.rs`.

**Cost.** Such a client sees a payload that was not submitted, and a replica decodes each of its rows once more.
