# Ctrl-C could drop a transaction from a Python subscription

- **Found by** a model testing the clients.
- **How it showed:** 6 and 9 of about 190 interrupts during `next(subscription)` lost one transaction each, and `next_position` was past it.
- **Cause:** CPython runs signal handlers when a native call returns. The exception thus fell between `deque.popleft()` and the `return`.
- **Fix:** the subscription reads and deletes the element without a call.
- **Test:** `test_an_interrupt_after_a_native_call_loses_no_transaction`.
- **Limit:** an exception in the caller's own code, after the return, is the caller's to handle.
