# Followers relay the requests of a gateway that cannot reach their leader

## Problem

A bank that reached only the gateways of a region other than its home [was not served](bugs/cut-blocks-bank-outside-home-region.md) while those two regions were cut from each other.
Every rule that moved the lane instead caused needless elections.

## Design

A gateway already knows the lanes that advance without a leader that it reaches, after 500 ms. While it has one, it answers the link probe of each member with a `RelayRequest`.
A follower that hears its leader replies with a `RelayOffer`, which states the term. The gateway then sends that leader's requests to the follower, which passes them on, and the results back.

| Option | Verdict |
|---|---|
| Leaders announce themselves through their followers to gateways that do not answer | Rejected: every dead gateway would cause that traffic. |
| An envelope for any message | Rejected: a recursive message needs a limit on its depth. `Forward` has a `route` instead. |
| Stop reporting the outage while a relay works | Rejected: a client that has a gateway with a direct link should still use it. |
| The fastest follower for each request | Rejected: a leader ignores a request that a later one has overtaken, so the first offer stays until it expires. |

The first version kept a relay for as long as it made offers. With a cut in one direction, the gateway's own node heard the leader, offered first, and could send nothing.
A request that times out now ends its relay, whose offers are ignored for 1 s.

Lookups take the same path, as a `RelayedQuery`. The leader confirms an absence as before, and the gateway matches the reply by its request ID alone.

The relay keeps no state. The leader filters requests by their gateway and ID as before, so a request is decided at most once on any path, and both checksums are verified at the ends.
Relayed results have no `slack_us`, so the longer path does not count as congestion.

## Cost

Nothing without a cut, but one byte per request. A relayed request takes the round trips through the third region. About 250 lines are added, and none deleted.

## What remains

The rule that a timeout ends a relay was later [replaced](bugs/lookups-stay-on-failed-relay.md): a follower offers only a leader that answers it.
