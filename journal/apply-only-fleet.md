# Apply-only replicas on separate machines

## Question

On `b23e195`, none of a region's 40 replicas followed 1.5 million tx/s, because 390 MB/s exceed what the machines receive. Loopback has no such limit, and no machine whose
host withholds its CPU. Do 40 replicas stay within 1 s when most of them receive only the operations, while banks wait for results? What then limits 120 replicas, and 3 million tx/s?
