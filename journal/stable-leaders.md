# Stable leaders

On 36 shared lane machines, leaders changed 670 times in 12 minutes. [The rules](../docs/failover.md#a-late-leader) now compare a leader with the fleet and with one member, and none counts degraded nodes.
