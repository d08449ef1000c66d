# The simulator expected `too_old` before the horizon had committed

- **Found by** seed 203059, in a run of 30,000 seeds.
- **Symptom.** `a healthy cluster does not refuse` a retry that got `duplicate`, with its original position.
- **Cause.** The check was wrong. The retry started at 7,015 ms, and the leader appended a horizon above its ID at 7,031 ms. The check decided which IDs had expired
  only after all retries had finished.
- **Fix.** A retry whose ID had expired at its start must still get `too_old`. One that is concurrent with the commit of the horizon must get either that, or its position and result.
- **Test.** `retry_that_precedes_the_commit_of_a_horizon_may_get_its_position`.
- **Cost.** None; the product is unchanged.
