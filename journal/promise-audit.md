# An independent check of the promises

## Problem

The checker, the simulator's oracle and the tests were written beside the server, and can share its
misreadings. This check was written from the requirements and the manuals alone, with its own serial
ledger. It uses only `local start`, `submit`, `tail`, `balance` and `status`. Its script is not in the
repository.

## Method

Six banks share one ID sequence and send about 1,600 new postings per second: transfers near the
overdraft limit, multi-leg transfers, debits of foreign accounts and operator commands. New processes in
any region repeat old and in-flight IDs, a quarter with another payload, and race for IDs not yet sent.
One stream per bank has a timeout of 1 s and never repeats a refused posting. A chain of dependent
transfers passes one amount from bank to bank through accounts without an overdraft.

The faults, in order; the seed chooses the nodes:

1. For 2.3 s each: a lane node is paused, restored from an old copy, or wiped; a replica is paused or
   wiped; a bit of a write-ahead log is flipped; a region is killed or paused.
2. Two members of a lane are killed for 4 s.
3. Entries commit on A and B only. A is killed, B is wiped, and B and C run for 2.5 s. Then the same
   with an old copy of B.
4. All nodes are killed, and bits are flipped in an ID index and in a replica's files.
5. After the load, all nodes are killed again and `local start` restarts them. A third of the postings,
   and every `unknown` one of the 1 s streams, are repeated.

Four seeds ran, with 12 lanes, 3 replicas and 3 or 6 lane nodes on 4 cores of a busy AMD EPYC virtual
machine. Together they made 456,000 positions and 677,000 calls.

## Promises

| Promise | Check | Found |
|---|---|---|
| P1 | Every position that a client got holds its ID and payload after the last restart | Holds |
| P2 | 23 operator tails per run, live and final, are gap-free parts of one order; chain hashes and digests are equal | Holds |
| P3 | No (client, ID) occurs twice, and none is answered `ordered` twice | Holds |
| P4 | The longest gap of a tail on each healthy replica, and the slowest result, from the fault until recovery | 0.27 s and 0.59 s; see the first finding |
| P5 | Nothing submitted without a majority is acknowledged before it returns, and writes are refused | Holds; see the second finding |
| P6 | No posting precedes one that was acknowledged before its first submission; no dependent transfer is refused | Holds, with 3,153 dependent transfers |
| P7 | A paused or wiped replica catches up under load, to the same hash | It catches up, but by replay: **snapshots are not implemented**. Peer memory was not measured. |
| P8 | B and C acknowledge nothing in step 3; a node with an empty, old or damaged disk rejoins unaided | Holds |
| P9 | As P1 and P4, with a region stopped | 0.19 s and 0.47 s |
| Statuses | `conflict` exactly for another payload; a posting with only refusals is absent; an `unknown` one gets a position when repeated | Holds |
| Results | Every result, in tails and on retries, equals the serial ledger's | Holds |
| Balances | Each equals the serial ledger's at its position, which follows all earlier acknowledgements | Holds, in 379 reads |
| Isolation | A bank's tail is exactly its own postings and its posted credits; foreign debits and reads are refused; equal IDs of two banks do not collide | Holds |

Each run then falsifies its record in 12 ways, such as a moved position, a repeated ID, a missing row, a
stale balance and a foreign row in a bank's tail. The check reported all 12 every time.

Not covered: power loss (SIGKILL keeps the page cache), network partitions, full disks, interest runs,
five-member lanes and high rates.

## Findings

- **A tail whose own replica is paused stalls for 2.7 s.** That is the reader's documented 2.5 s silence
  timeout. The order and the banks' results are not delayed, but this subscriber sees more than 2 s.
- **Without a majority, many calls with a 1 s timeout end as `unknown`**: 43% of those that ended within
  the 4 s with 3 lane nodes, and 48 to 71% with 6. That is safe, and agrees with the manual: a leader
  admits until it resigns, and lanes that have a majority admit while the order is stalled.

## The commands, as a new user

The commands that `local start` prints work as typed. A byte-order mark and CRLF are accepted in
postings and in the cluster file. Twenty kinds of bad line, a UTF-16 file, bad cluster files, another
cluster's certificate, a node's certificate and a second process on one directory each get a message
with the cause. After an interrupt of `submit` in a file of 150,000 lines, a second run left each line in
the order once.

| Fault | Fix |
|---|---|
| A truncated frame was reported as `malformed message fields: Pop` | The message names the cause and the frame's length |
| The recovery manual says to wait until `status` shows a voter, but `status` showed no voters | It shows the number of lanes in which each node votes |
| `--client bank-99` gave an I/O error about `certificate.pem` | It says that the client has no credentials |
| A log field was named `self.omitted_count` | Renamed |
