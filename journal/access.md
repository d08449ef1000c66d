# Changing clients, certificates and nodes while the cluster runs

## Problem

After `init`, nothing could be issued, revoked or moved. Certificates never expired, and a changed cluster file needed a
restart of every node.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where suspensions and revocations live | The cluster file, which nodes poll | In the order: a revocation must work while the order is stalled. A CRL: needs the authority's key, which is offline when it is urgent, and rustls checks it only at the handshake. |
| Detecting a change | Comparing contents every 200 ms | Modification times fail after a clock step or `cp -p`. |
| Open connections | The hello's rule runs again on each at every revision | A maximum connection age: slow to act, and costs handshakes for ever. |
| Taken IDs | A file of all issued certificates | A table in the cluster file: every bank would get the member list, and an enrolment would need a rollout. |
| Auditors | An ID range | A field in the identity: state machines and the archive see only a `ClientId`. |
| Rotating a node's certificate | Each link dials a second connection, then switches | Letting the revocation close the links: a redial takes three round trips, 240 ms at 80 ms (derived), against a failure timeout of 30 ms, on all lanes at once. |
| Wall-clock steps | Backdating by 4 days, and accepting for 25 hours after expiry | No validity check: a forgotten key would work for ever. A strict check: a clock that is a day ahead refuses a certificate on its last day. |
| Keys that need a restart | The node keeps their old values and adopts the rest | Refusing the file: one changed setting would block every later revocation. |
| A client's new credentials | Read again after a rejected dial | Polling in each client, for an event that happens once a year. |

## What went wrong

- The editor first locked the cluster's directory, to avoid a lock file. A local cluster holds that same lock while it
  runs, so every command would have waited for ever. Found by reading the test bed; the editor now has a file of its own.
- A truncated TOML file can be valid. Only because `lanes` comes last does a half-copied file have another layout hash.
  That was luck; a test now tries every length.
- The link emulator knew only the addresses at its start, so an added node would have been reachable only within its
  region.

## Warnings that were faults

An audit of the docs found six warnings that described a wrong result under default settings.

| Fault | Fix | Rejected, and why |
|---|---|---|
| After `node replace`, a peer with the old file accepted both machines as one node, and a term's owner is a node ID | Revoke, wait for all lane nodes, then issue | A new node ID: one-member lanes cannot move |
| Replaced members that returned with old files accepted each other | A node that a peer refuses as revoked isolates itself | Nothing helps if they reach no updated node |
| A client trusted a revoked node until it restarted | It polls its cluster file for revocations | Learning them from nodes: a stolen key could revoke all other nodes |
| A restored registry assigned a bank's ID, and so its accounts, again | Random IDs. With k forgotten banks, an enrolment collides with probability k in 4 billion. | Asking the nodes: they know only the clients that have connected |
| `lane recover` asked neither relays nor the archive | It asks both | |
| After `lane recover`, transactions were acknowledged from one disk | The lane admits nothing until its quorum has the normal size | |

The key of an `http` node can act as the operator. That stays: nodes are trusted, and a gateway's key can submit as any client too.
