# A lane closes ahead by its whole delay

## Question

On separate machines, how is each lane's commit delay distributed over time, and how much of a round's wait for its last lane can any lookahead remove? Only real hosts have the stalls that decide this.
The smallest fleet with the packets and bytes of the full size has all 36 lane nodes, but only the replicas that they feed.
