# `submit` on a pipe withheld every row after a long outage

**Found by** a model testing the clients and connectors.

**How it showed.** After more than 262,144 failed transfers, each later row was answered `unavailable` until a restart.

**Cause.** The limit on remembered failures set a flag that withheld everything and was never cleared.

**Fix.** Beyond the limit, only the accounts of failed rows are kept. Independent rows and repetitions of remembered rows are sent. A row that depends on a forgotten one is withheld, and a pipe then ends with an error that says where to start again.

**Test.** `after_too_many_failures_only_the_dependent_postings_are_withheld`. It replaces a test that required the old behavior.

**Rejected.** Recognizing the repetition of every failed row needs memory or disk per row, without limit.
