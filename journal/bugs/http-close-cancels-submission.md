# Closing an HTTP connection cancelled a complete submission

**Found by** a model testing the clients and connectors.

**How it showed.** 15 of 15 batches of 5,000 were never ordered when the client closed without waiting.

**Cause.** Without `half_close`, hyper drops the handler at the end of the input.

**Fix.** A submission runs in a task of its own. Setting `half_close` instead [kept closed subscriptions](http-closed-subscriptions-count.md).

**Test.** `reproductions/clients/http_close_cancels_submission.py`.
