# A jump of the round clock trimmed history early

**Found by** a model testing the core under clock faults.

**How it showed.** With `history = "discard"` and `log_retention_s = 3600`, one lane node's monotonic clock jumped by a day. All lanes trimmed at once, and a transaction
that was 20 s old was gone.

**Cause.** Every round clock follows the highest one, and rounds were the only measure of an entry's age.

**Fix.** A trim point is used only if the commit time of each lane's last batch in it is also `log_retention_s` old, by the median of the lane nodes' wall clocks.
Commit times are already in the log, so this holds across restarts and needs no new format. A time more than `log_retention_s` in the future is ignored, since it would
otherwise keep the log until then. Batches without a commit time, such as those of `bdfa868`, are still judged by rounds alone.

**Rejected on paper.** Timing the rounds in memory: a node that restarts more often than the retention would either never trim or forget the jump.

**Tests.** The scenarios `retention::jump_of_the_round_clock_trims_no_batch_early_even_after_a_restart` and `commit_times_far_ahead_do_not_stop_trimming`.

**Cost.** One read of an entry per lane before each trim. If most wall clocks are set back, trimming waits for up to twice `log_retention_s`.
