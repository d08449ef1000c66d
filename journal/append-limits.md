# A starved member's capacity goes to the lanes that wait for it

## Problem

Two members of one lane that each receive 9 to 25 MB/s of the 33 that their three lanes need [halved the rate of 180 machines](bug-two-starved-members.md). Each could have carried the one lane whose commits waited for it, but
shared its capacity equally with two lanes that did not, with its readers and with its clients.

## Design

[The docs](../docs/failover.md#starved-members) have the rules. The leader knows whom its majority needs, and only the follower sees all lanes that compete for its input. So the leader states a demand, the follower divides
a budget, and the leader ignores the limit of a follower that it needs. A limit only delays appends, as the network may, so the protocol's safety and its model are unchanged.
