# The Java client stayed on, or returned to, a node that could not serve it

**Found by** a model testing the clients, with the first HTTP node's region isolated.

| Effect | Cause | Fix |
|---|---|---|
| Every lookup was `unavailable` | A lookup has the code 200 with every status | `unavailable`, or `final` without a result, fails the node. The latest answers are returned at the timeout. |
| Every payment took 10 s beside a subscription | Any success cleared a node's failure, also that of an earlier request | Only a request that has started after the failure clears it |
| Payments returned to the node every 30 s | The recovery probe was `/v1/identity`, which needs no cluster | It reads one account at the head |
| A ninth subscription failed although other nodes were free | `busy` never changed the node | The call continues on the next node, and a subscription stays where it is served |

**Tests.** `NodeSelectionTest`. **Cost.** A lookup that no node can complete now takes the client's timeout instead of 10 s.
