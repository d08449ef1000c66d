# Statements looked final or complete when they were not

- **Found by** a model testing the file interfaces, and one testing the clients.
- **Symptom.** A statement with a future `until` had a closing balance and no mark. One of many accounts that failed between two of them ended with a closing row. A camt.053 without `--until` had entries after its `ToDtTm`,
  which the next period repeated. It also gave two legs one `AcctSvcrRef`, and omitted the date of an ID.
- **Cause.** Only camt.053 asked whether a period had ended, and it took the end of an open period from the command's clock.
- **Fix.** The Rust client sets `is_interim` on each page, which every interface shows. A failed command ends with an invalid line. An open camt.053 period ends at the commit time of the last posted transaction, found by bisection.
- **Rejected.** Ending at the command's clock leaves a gap if that clock is ahead, and marking those statements `ITBD` would leave an idle ledger without any `CLBD`.
- **Tests.** `message_is_checked_settled_once_and_stated`, `statement_has_signed_amounts_and_keeps_ids_as_text`, and the statement tests of Python and Java.
- **Cost.** One more query for a statement with `until`, and a logarithmic number for an open camt.053. On a ledger where nothing is posted after `until`, a statement stays interim.
