# Delivery resumes late with seed 300553 (open)

- **Found by:** the simulator, as the only failure of seeds 300000 to 329999. `708e53c` fails it too.
- **How it shows:** delivery has not resumed within the 2 s of P4.
- **Cause:** not confirmed. The trace ends while a restarted replica downloads a snapshot, for which it had waited 2 s. The seed has snapshot chunks of 3 bytes and a disk latency of 16 ms.
- **Fix:** none was tried.
- **Test:** `delivery_resumes_in_time_with_seed_300553`, an expected failure.
