# A resent pacs.008 was paid twice, and another payment was settled without money

- **Found by** a model testing the file interfaces.
- **Symptom.** A resend that gained or lost its `UETR`, or kept it under another business date, was paid again. A second payment with a reused `InstrId` was `ACSC` and not paid. `cancel` with the `TxId` of a transfer that had a `UETR` answered `cancelled`.
- **Cause.** The ID was the first reference present. The others were recorded nowhere, and the memo had only eight fields.
- **Fix.** Each reference is [claimed](../pacs008-identity.md) before the payment, with a digest of the whole transfer. `lookup` and `cancel` read the message and follow the claims.
- **Tests.** `crates/iso20022/tests/identity.rs`, with 2,000 random interleavings of killed submitters; `settled_transfer_stays_settled_and_is_not_paid_again`; `message_is_settled_once_across_faults_during_its_claims`.
- **Cost.** One to three more transactions per transfer; the design note has the times.
