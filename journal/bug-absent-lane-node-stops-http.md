# One absent lane node stops submissions over HTTP

**Open.** No fix has been tried.

- **Found by** a model testing upgrades of `7601c1c2`.
- **How it shows:** two lane nodes share a host and the third crashes, or a lane node of another host is listed and has not started. Native clients are served; HTTP and earlier clients are not.
- **Cause, by reading:** their commit time needs the clock of a lane node on another host whenever the cluster file lists one.
- **Design:** let the clocks of replicas, gateways and aggregators confirm a time too.
