# Revocations that hold once the command succeeds

## Problem

`client suspend` and `certificate revoke` only wrote the cluster file. A running node took nothing from its peers, so each one that lacked the file [served the bank](bugs/old-file-serves-revoked-bank.md) without limit.

## Mechanism

The command sends the `[access]` table to every node, and succeeds once each reports that it has stored it. The rest existed: any two tables merge, a node starts with its stored file
if the given one is older, and an emptied node serves no bank before a peer with data has answered. Since every node has the table, any such peer will do.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| [A control record with a fence in each lane](configuration-records.md#revocations-do-not-rely-on-that) | It fences no read, needs a majority in every lane, and works only after `finalize`. A revocation must work while the order is stalled. |
| A lease from lane 0, without which a node serves no bank | The command could then succeed beside a silent node. But tails must continue after a lost majority, which a cut-off replica cannot tell from its own isolation. Access would also depend on clocks that can stop. |
| Counting a refused connection as a stopped node | A firewall or a load balancer refuses too. A starting node would also have to hear a quorum before it serves a read. |
| Nodes pass the table on at all times | It confirms nothing, and one stolen node key could change every running node. |

So the command fails while any node is silent, and names it. The table is then in force on all others, and a stopped node takes it from its first link. A lost node is exempted by revoking its
certificates, as for `node replace`.

## Cost

- A script that suspends a bank while a node is down gets exit code 1 after 10 s. Its next documented step, `node wait`, failed in that case before.
- The operator's key can now change the table of running nodes, without access to their files. Its thief could keep the directory outdated, so that every revocation was refused.
  The revocation of the operator's own certificates is therefore sent even from an outdated directory. An update can bring a table to at most 150,000 entries.
- A healthy node does no new work, apart from one more poll of its event queue per pass.

## What stays

| Limit | Why no fix is possible |
|---|---|
| A posting that a gateway had forwarded before the command can be ordered after it | A leader may have appended it, and any later leader may have to commit that entry. |
| A node whose data directory is rolled back, with an old file, accepts the client until its first link | It has the files of a restart before the command, after which a replica must serve reads without a peer. It forwards nothing before that link. |
| An emptied node that no peer has answered gives its status to a revoked certificate of the operator | `lane recover` needs that status when no node with data runs, and the node then has no source of revocations. |
| A starting node believes its peers' revocations, so one stolen node key can make it refuse valid certificates | An emptied node has no other source. Signatures could not be required: entries from earlier releases and from edits by hand have none, and the authority's key is offline. The same peer can isolate the node with one `Revoked`, and nodes are trusted for the order itself. |
| An old copy of the directory issues a certificate to a revoked bank if no node can be asked | The copy has the bytes that the current directory had before the revocation, and the machine with the authority's key may be offline by design. A suspension names the client's ID, and holds against that certificate, so the manual ends a membership with both. |
| Any replica's key submits timer transactions as the operator | Whether a timer is due follows from the state, which gateways and leaders lack. A replica that lags submits a timer that is no longer due, so each state machine must check at the apply anyway. |

## Leads

A model found these by reading, and reproduced none.

- A received access table is checked only for its size. A stolen operator key can suspend the operator or revoke every node, and a resumption record of `u32::MAX` makes a suspension irreversible.
- The answer `Revoked` counts as stored, so the operator's own revocation can succeed before it is durable.
- A node with a later resumption that misses the directory's probe counts as enforcing a suspension, while it serves the bank.
