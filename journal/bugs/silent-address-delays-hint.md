# A silent old address delayed the dial of the new one

- **Found by:** a model testing [address hints](old-file-misses-new-peer.md).
- **How it shows:** a lane node with a cluster file from before a `node replace` needs 10 s after each start to reach the new machine, if the old address never answers. With another member down, the order waits.
- **Cause:** a dial that began before the hint arrived waited 5 s for its timeout, and so did the next one before it tried the hint.
- **Fix:** while the first address is silent, a dial tries the current hints after 250 ms and four round trips.
- **Test:** `hint_is_dialed_before_a_silent_address_times_out`.
