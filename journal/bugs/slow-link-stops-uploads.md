# Files and lookups failed on a link of 0.5 to 4 Mbit/s

**Found by** a model testing the clients. Of 440 rows of 2 kB at 62,500 B/s, 411 ended as `unknown`, over 41 connections. A lookup of 14,000 IDs failed with "no answer".

**Causes.**
- A node sees only complete frames, so it was silent while one arrived. The client gave it up and sent the frame again, on the same link.
- A frame of 128 KiB took longer than the 2 s without a position after which a connection is closed.
- A batch was paced by its calls, not its bytes, so 1,024 large rows started deadlines that the link could not meet.
- A reader read nothing until its whole request was written.

**Fix.** A client asks for receipts, which the transport sends from the role's thread while a frame is incomplete. After one, a pipeline waits 1 s for silence; before any,
it allows for the start of an upload. Frames have 32 KiB, a batch is also paced by bytes, and a reader reads while it writes. Files with memos of 10 to 32,000 bytes, lookups,
statements, exports and tails then passed at 0.5, 2 and 10 Mbit/s. A file of 40 s at the link's rate took 41 to 43 s.

**Rejected.** A timeout that grows with the request would be 9 s for a lookup, also with a dead node. Smaller lookups would each wait 1 s during an outage.

**Tests.** `slow_upload_is_not_resent_until_its_receipts_stop`, `unanswered_bytes_follow_the_recent_rate_of_positions`, and `client/tests/slow_uploads.rs`.

**Cost.** A silent gateway is left after 1 s on a slow link, and after up to 0.5 s when an idle connection starts a large upload. A batch starts with 128 KiB in flight.
The protocol has the request `EnableReceipts`; clients of 0.2.0 do not send it, and keep the bug.
