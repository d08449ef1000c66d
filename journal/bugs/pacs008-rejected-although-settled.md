# A pacs.002 rejected settled transfers, and left others pending for ever

- **Found by** a model testing the file interfaces.
- **Symptom.** A settled transfer was `RJCT` after a change of the account map, a read error, or without `--client`. After one conflict, the transfers that depended on it were `PDNG` on every submission, with the text of an outage.
- **Cause.** Every conflict and every defect of the file became `RJCT` without asking the order. Read errors were not told from defects. The operator may read every account, so its check passed. A withheld row had a placeholder refusal.
- **Fix.** A conflict is compared with the transaction at its position, and the transfers of an invalid file are looked up. A read error gives no report. The client must own each debit account. A final refusal releases its dependents.
- **Tests.** `settled_transfer_stays_settled_and_is_not_paid_again`, `an_invalid_message_keeps_the_statuses_of_its_earlier_submissions`, `a_read_error_is_not_a_defect_of_the_message`.
- **Cost.** An invalid file needs the cluster for its `RJCT`, and is `PDNG` without it.
