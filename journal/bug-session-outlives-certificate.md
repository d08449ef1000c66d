# A session outlived its certificate's validity

- **Found by** a review of the documents.
- **Symptom.** A client stayed connected after its certificate had expired, or its authority had left `ca.pem`.
- **Cause.** Only the handshake checked either.
- **Fix.** Each change of a node's files checks both for open sessions and HTTP connections, and so does a timer once a minute. Links between nodes are exempt, so that a wrong wall
  clock stops no lane.
- **Test.** `a_session_ends_once_its_certificate_has_expired` and `a_session_ends_once_its_authority_is_no_longer_trusted` in `transport`. Neither waits for the timer.
- **Cost.** Each role visits its connections once a minute.
