# Open: a crash just after slow links takes over 2 s

- **Found by** the simulator, in 1 of 10,000 seeds.
- **How it shows:** in seed 3613, the leader of all lanes restarts 240 ms after the links have recovered. The failover takes 0.93 s, since one follower's failure timeout is still 800 ms. One replica then advances in steps of about 0.35 s, and lacks the last two positions after 2 s.
- **Cause, inferred from the trace:** that replica reads two lanes from a member that is still degraded, and its delivery timeouts are still long too.
- **Not tried:** one budget for both timeouts. Nor was the seed's fault tried on 0.4.0.
- **Test:** the seed is an expected failure.
