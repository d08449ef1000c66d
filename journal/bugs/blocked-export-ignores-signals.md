# `export` ignored SIGTERM while its output pipe was full

**Found by** a model testing the limits.

**Cause.** The thread that handles signals was blocked in `write`.

**Fix.** A second thread ends the process with exit code 2, 3 s after the signal.

**Test.** `reproductions/clients/blocked_export_ignores_signals.py`.

**Cost.** A reader that takes nothing in those 3 s gets no line that marks the failure, as after a kill.
