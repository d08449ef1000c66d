# A forked child's exit hung its parent's `AsyncClient`

- **Found by:** a model testing the handling of `fork`.
- **How it shows:** a coroutine forks while another task waits for a call, and the child calls `sys.exit`. The parent's later calls never return.
- **Cause:** the child's loop cancelled the inherited task, which removed the wake queue from the shared epoll instance.
- **Fix:** only the process that created the queue unregisters or reads it.
- **Test:** `test_an_exiting_child_leaves_an_async_client_working`.
