# Under a rate limit, `submit` ended thousands of rows as `unknown`

**Found by** a model testing the clients and connectors.

**How it showed.** After one row of 24 kB, or on a pipe that started late, about half of 20,000 rows missed their deadline on a healthy cluster.

**Cause.** `has_credit` trusted a window in bytes, which the gateway derives from the size of the latest request.

**Fix.** `Pacer` also limits the unanswered calls to 1,024 plus the positions of the last one to two seconds.

**Test.** `unlimited_credit_starts_few_calls_before_the_first_answer` and `unanswered_calls_follow_the_recent_rate_of_positions`.

The same limit lets a file of 30,000 rows finish on a link of 1.5 Mbit/s, where most rows ended as `unknown` or `busy`. It took 161 s instead of the
link's 40 s, because a gateway that waits for a large frame still counts as silent, and calls are resent.

**Cost.** A file reaches its full window of 131,072 rows after seven acknowledgement latencies (by arithmetic, not measured).
