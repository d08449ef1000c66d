# Replicas stayed behind without a lasting fault

The simulator found both cases.

## A backlog alternated between two slow members

- **Symptom.** In seed 7553, two members read at 640 ms and the third was fast. The replicas of the slow members' regions changed between those two about once a second, and fell ever further behind.
- **Wrong guesses.** That a backlog's timeout is shorter than a read: it is, but leaving such a member is right. That its penalty expires too soon: it lasted 14 s.
- **Cause.** A lane with overdue entries probes its other sources, and chose among those that had answered so far. Each answer triggered the choice. The other slow member was
  0.1 or 5 ms away and the fast one further, so the fast one was never among the candidates, although only it had no penalty.
- **Fix.** A backlog ranks the holders together with the sources whose answer is not yet due, which is one round trip and `failure_timeout_ms`. It waits if one of those ranks first.
  At the head the first answer still counts, since a trial there costs little and a wait costs latency.
- **Test.** `backlog_leaves_two_near_members_with_slow_reads_for_a_distant_one`, and the seed.
- **Cost.** A backlog changes its source up to that time later.

## A delayed request left a cursor behind the trimmed log

- **Symptom.** [Seed 4109139](../checks-of-0.4.0.md#a-delayed-feed-request-leaves-a-cursor-behind-the-trimmed-log) of 0.4.0: a replica of a one-member lane stopped until a restart.
- **Cause.** An old request created a cursor at a trimmed index. Later requests of the same range never move a cursor, and the replica ignored `FeedTrimmed`, since the member had the entry that it needed.
- **Fix.** The replica answers such a `FeedTrimmed` with a new range. Moving the cursor in the member was rejected: both sides count the bytes of a range, and members of 0.4.0 would keep the bug.
- **Test.** `replica_continues_after_a_sole_member_has_trimmed_past_its_delayed_request`.
