# Latency on hosts that withhold CPU time

## Problem

On 33 lane machines the acknowledgement p99 was 188 ms and east's median 67 to 94, against 42 on one machine. [The layouts' entry](fleet-layouts.md) has the fleet's runs.
