# Forked workers kept the sessions of a parent that had ended

- **Found by:** a model testing the clients.
- **Symptom:** Python jobs forked a long-lived worker and were then killed, or called `os._exit`. After 72 jobs on 3 gateways, every new client of the bank got
  "has the limit of 64 sessions". Also, a child's `sys.exit` stalled the parent's subscription for 0.88 s.
- **Cause:** only a destructor in the parent ended a session, and the kernel answered keepalives for the child's copy of the socket. The child's drop of a `Stream`
  removed the socket from the epoll instance that both processes share.
- **Fix:** the Python client installs `pthread_atfork` handlers, and the child replaces each inherited outgoing socket with an eventfd. A table has each socket's inode,
  so a reused descriptor is left alone. Its lock is held during the fork. In a child, `Stream` and `Call` no longer touch the parent's runtime when they are dropped.
- **Rejected:** recording only established sessions, which misses a fork during a handshake; `os.register_at_fork`, which misses a fork by C code.
- **Cost:** one lock and one `fstat` per dial from Python. The Rust library installs no handler itself. A child that cannot open one more descriptor keeps the sockets.
- **Tests:** `python/tests/test_fork.py`. Its first two tests fail without the fix; the others cover descriptor reuse and `multiprocessing`. The check in `Call` comes from
  reading the code, and has no test.
