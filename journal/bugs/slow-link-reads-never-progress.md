# Exports and statements delivered nothing at 1.5 Mbit/s

**Found by** a model testing the clients and connectors.

**How it showed.** The client discarded each frame of 512 KiB after 2.5 s and asked the next replica, until its deadline.

**Cause.** The silence timeout limited a whole frame.

**Fix.** It is the time without a received byte.

**Test.** `a_frame_that_takes_longer_than_the_silence_timeout_arrives`.

**Cost.** A replica that pauses within a frame is left after up to two timeouts.
