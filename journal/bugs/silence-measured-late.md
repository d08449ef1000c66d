# A reader left a replica late if it fell silent within a frame

- **Found by** a model testing the clients on an emulated link of 10 Mbit/s.
- **How it showed:** an export's gap at a failover was 1.8 to 2.6 s in 12 runs, and 1.2 to 1.8 s with 0.2.0. On loopback, 42 runs stayed below 1.4 s.
- **Cause:** the bytes of an incomplete frame were dated at the next check, which extended the timeout of 800 ms to up to 1.2 s.
- **Fix:** the silence starts at the last read.
- **Test:** `silence_within_a_frame_is_measured_from_its_last_byte`.
- **What remains:** the gap also includes the link's time for the discarded part of a frame and for the next whole one, up to 0.44 s each at that rate.
