# The audit's load could end before its first statement

- **Found by:** CI, on `632587e`, which had passed elsewhere.
- **How it shows:** `--steps restore_from_archive` fails its coverage rule with "no statement has an entry", in 1 of 8 repeats. No promise is violated.
- **Cause:** without a fault step, the first load ends after one commit, about 0.3 s after its start. Statement readers first wait for up to 0.8 s. The loads after a restore had no minimum either.
- **Fix:** each load continues until its record has every kind of answer, or the procedure times out. The rule, the seeds and the faults are unchanged.
- **Test:** the audit stage of CI.
