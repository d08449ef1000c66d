# Open: a 0.4.0 command pays without claims after the upgrade

- **Found by** a model testing resends with a binary of 0.4.0.
- **How it shows:** 0.4.0 pays (`UETR`, `TxId`) with a date over a day after the bank's first claim, or on a cluster that this release created. A resend without the `UETR` is paid again, as under 0.4.0.
- **Cause:** only the statements show that payment, and they are not searched then.
- **Why it is open:** nothing tells a command that a 0.4.0 submitter still runs, so every command would read its debit accounts' statements of two days, for good.
- **Test:** `a_payment_of_the_previous_release_on_a_new_cluster_is_not_paid_again`, an expected failure.
