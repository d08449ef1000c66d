# A stopped node's address stayed in use

**Found by** CI: `lookup_fails_if_a_restore_voids_its_printed_answers` once got `AddrInUse` when its mock gateway listened again.

**Cause.** `cargo test` runs a binary's tests as threads of one process. A child that one of them spawns holds a duplicate of every descriptor until its `exec`, so
closing a listener did not end it. An outgoing connection that takes the ephemeral port was a wrong guess: the mock keeps each port bound.

A delay of 400 ms before each `exec` widens that window. The test then failed in 2 of 2 runs, and so did `submit_sends_no_row_to_a_cluster_that_was_restored_meanwhile`:

```sh
strace -f -b execve -o /dev/null -e inject=execve:delay_enter=400000 TEST_BINARY --test-threads 16
```

**Fix.** Nothing waits for the last descriptor to close.

| Resource | Now |
|---|---|
| A node's listener, and that of a block of reserved ports | `ListenerGuard` shuts it down, which acts on all duplicates |
| The probe of a free port, in the test bed and the audit | It binds and never listens, so a duplicate excludes nobody |
| The lock of a local cluster's directory | It is unlocked explicitly, as that of a data directory is |
| A closed pipe or a closed connection that a test requires | The test waits until the other end has seen the close |

No test writes a file that it then executes. The link emulator's tests and `measure_bus` released an ephemeral port and relied on it later; they now reserve it.

**Tests.** `node_restarts_while_a_duplicate_of_its_listener_is_open` and `duplicate_of_a_probe_does_not_exclude_a_listener`. With the delay, 33 tests of `client_commands` passed in 6 of 6 runs.

**Cost.** One descriptor per node.
