# With `failure_timeout_ms = 1000`, a forwarder's crash stopped replicas for 2.5 s

**Found by** a model testing under stress.

**How it showed.** The consumers of a killed relay applied nothing for 2.4 to 2.6 s.

**Cause.** A forwarder's timeout was twice the setting, without a limit, plus 500 ms for the backlog that its silence caused.

**Fix.** The product is limited to 1 s.

**Test.** `forwarder_is_silent_within_the_recovery_time_at_the_longest_failure_timeout`.
