# A failed flush of the ID index stopped no idle node

Found by a model reading the code.

The index's background thread records a failed write, and the next insert or lookup returns it. A node without transactions makes neither call, so it ran on, and stored no more checkpoints.

The thread of the ID commands now checks for a failure before each group and every 500 ms, and the node exits as after any failed write. The test is
`failed_flush_is_reported_without_any_command`. It costs two wake-ups per second.
