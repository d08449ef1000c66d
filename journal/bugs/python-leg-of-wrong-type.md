# Python paid a `Reserve` or `Post` in a `MultiTransfer` as a transfer

- **Found by** a model testing the clients.
- **How it showed:** the "post" of 500 left its hold open, so the payee's own post paid it again.
- **Cause:** a leg was any object with `debit`, `credit` and `amount`.
- **Fix:** a leg that is not a `Transfer` raises `TypeError`.
- **Test:** `test_leg_must_be_a_transfer`.
