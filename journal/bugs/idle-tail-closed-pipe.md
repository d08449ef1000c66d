# `lanecast tail` did not end at a closed pipe until it had another row

- **Found by** a model testing the clients.
- **How it showed:** `lanecast tail | head -1` did not return.
- **Cause:** only a write showed the closed pipe.
- **Fix:** the output is polled every 200 ms.
- **Test:** `an_idle_tail_ends_at_a_closed_pipe`.
