# A session outlived its certificate's validity

- **Found by** a review of the documents.
- **Symptom.** A client stayed connected after its certificate had expired, or its authority had left `ca.pem`.
- **Cause.** Only the handshake checked either.
- **Fix.** Each change of a node's files checks both for open sessions and HTTP connections, and so does a timer once a minute. A link between nodes ends only once the monotonic
  clock has reached the expiry too, so that a step of the wall clock stops no lane. It ignores `ca.pem`, since `authority retire` revokes its certificate.
- **Test.** `a_session_ends_once_its_certificate_has_expired`, `a_session_ends_once_its_authority_is_no_longer_trusted` and
  `either_end_closes_a_link_once_the_certificate_of_the_other_has_expired` in `transport`. None waits for the timer.
- **Cost.** Each role visits its connections once a minute. A node whose certificate is not rotated leaves its lanes 25 hours after the expiry.
