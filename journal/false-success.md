# `node wait` and `status` reported success falsely

## Problem

`node wait` compared revision numbers. A node whose file had been edited by hand to revision 1 ignored the operator's revision 1, which
suspended a bank. The command succeeded, and the bank kept paying. It also succeeded after an edit without a new revision, and while a key
awaited a restart. `status` exited with 0 while every replica waited for history.

## Decision

A node reports the revision and the hash of the last file that it adopted, the keys that await a restart, and why it ignores its present
file. `node wait` requires all of them to be clear. `node replace` needs only the revocation, so it ignores pending restarts; that is why
the hash is of the file and not of the running configuration, which would have been simpler.

Adopting a different file with an equal revision was rejected: nodes would then depend on the order in which copies arrive.

`status` is healthy only while a replica of the default state machine is ready.
