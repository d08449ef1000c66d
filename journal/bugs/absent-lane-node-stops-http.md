# One absent lane node stopped submissions over HTTP

- **Found by** a model testing upgrades of `7601c1c2`.
- **Symptom.** Two lane nodes share a host and the third crashes, or a lane node of another host is listed and has not started. Native clients were served; HTTP, Java and
  earlier clients were not, and `status` was healthy. With one wrong clock and one crash among three lane nodes, nobody was served.
- **Cause.** Only lane nodes' clocks counted, and a confirmation needed one on another host whenever the cluster file listed one. The fault report ignored hosts.
- **Fix.** [Witnesses](../clock-witnesses.md) break a tie and confirm a time. A listed lane node that holds no lane and has never answered excludes nobody. A node that
  no other machine confirms reports `unconfirmed_clock`, and is not ready.
- **Test.** The scenarios `clock_witnesses`, and `one_wrong_wall_clock_and_one_crash_stop_no_write` on real processes.
