# The full-size run

## Question

120 replicas have followed 1.5 million tx/s for 60 s. Do they for 12 minutes, with trimming, through a leader's pause and kill, a forwarder's kill and a replica's absence of 10 minutes? Do tail shards carry
900 subscriptions, and an apply-only replica the statements? Do twice as many lane nodes hold 3 million? One machine has neither the cores nor the separate links for any of these.
