# A leader whose two clocks both stop

A suspended virtual machine stops the monotonic and the wall clock. After it, the leader's samples of its peers' clocks look new, and it wrote early commit times.

- A reading of any peer or gateway that is over 2 s ahead of the agreed time discards all samples, once.
- A leader whose other voters cannot elect a successor holds each request of its own gateway until a peer has answered a later probe.
