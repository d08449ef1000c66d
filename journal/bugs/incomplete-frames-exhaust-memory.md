# Clients' incomplete frames had no common limit

- **Found by** the model that [limited unread responses](unread-responses.md), as what remained.
- **Symptom.** Each session could hold one read and one incomplete frame: 24 GiB for a node's 16,384 sessions, and 4 GiB more for 4,096 incomplete hellos (both derived).
- **Cause.** Only responses had a budget, and a hello had the limit of a request.
- **Fix.** Each role sums what its sessions hold, with an incomplete frame at its stated length. Beyond 256 MiB it closes the largest sessions of the clients that hold the most, until
  224 MiB remain. An incomplete hello may state 4 KiB. A closing connection frees its input at once.
- **Rejected.** Pausing reads at the limit: incomplete frames then never complete, and a few stalled clients stop all others. A lower limit per client: 64 honest uploads on a slow link would close each other.
- **Test.** `input_limits` in `transport`, and the unit test of `input_budget`.
- **Cost.** One sum per read of a session. The kernel's socket buffers are not counted.
