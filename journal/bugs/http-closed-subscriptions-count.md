# Closed HTTP subscriptions counted towards the limit

- **Found by** a model testing the clients.
- **How it showed:** a bank with one subscription at a time got 429 on 12 of 20. Closed reads also kept the bank's readers for 10 s.
- **Cause:** `half_close`, the [first fix](http-close-cancels-submission.md) of cancelled submissions, hid the end of the input from every request.
- **Fix:** the end of the input cancels a request again, and a submission runs in a task of its own.
- **Test:** `check_closed_subscriptions`, in `endpoints_answer_as_documented`.
- **Cost:** as in 0.2.0, a client that shuts down its sending side gets no answer.
