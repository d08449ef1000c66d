# Closing an HTTP connection cancelled a complete submission

**Found by** a model testing the clients and connectors.

**How it showed.** 15 of 15 batches of 5,000 were never ordered when the client closed without waiting.

**Cause.** Without `half_close`, hyper drops the handler at the end of the input.

**Fix.** The server sets `half_close`.

**Test.** `reproductions/clients/http_close_cancels_submission.py`.

**Cost.** A request whose client has left holds its connection until it is answered, and a stream until its next writes fail, about 2 s.
