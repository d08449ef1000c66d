# A client held its calls on a half-open connection

- **Found by** seed 207410, in a run of 30,000 seeds. It has not been reproduced on processes.
- **Symptom.** 14 calls of a client with a single gateway were unfinished 10 s after all faults had ended. Nothing was lost or answered wrongly.
- **Cause.** While a gateway's credit reports `Stalled`, the client resends no refused call, and waits for the next credit. No attempt is in flight, so its failure detector is stopped.
  If the gateway's machine then loses power and restarts, only new bytes make it reset the connection, and the client sends none. `PipelineCore::handle_timeout`
  replaces a connection without progress only if a second one is responsive.
- **Extent.** By the code, the wait ends with the client's next new call, with the TCP keepalive probe after 10 s of silence, or at the calls' deadline. The simulator models no keepalive.
- **Fix.** While calls wait and the active gateway has no attempt, the client sends `Request::Status` on each connection every second. That provokes the reset and abandons no attempt.
  The progress timeout is no suitable timer for this, as it doubles up to 16 s.
- **Test.** `held_call_resumes_after_a_power_loss_of_the_only_gateway`.
- **Cost.** One status request per second and connection of a waiting client.
