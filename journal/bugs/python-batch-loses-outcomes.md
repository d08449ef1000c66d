# `submit_many` discarded the outcomes of paid postings

**Found by** a model testing the limits. A certificate was revoked during a batch of 100,000 postings. The call raised `AuthenticationError`, although about 8,000 were paid.

**Cause.** The first posting that the stopped pipeline refused returned its error.

**Fix.** Once a call has started, the batch returns an outcome for every posting; the unsent ones are `unauthorized`.

**Test.** `reproductions/clients/python_batch_loses_outcomes.py`.

**Cost.** None.
