# The implementation of AES-GCM

## Problem

In a profile of `peak.toml` at 1 million tx/s on a 32-vCPU AMD EPYC, `_aesni_ctr32_ghash_6x` was the largest function: 1.6 of the nodes' 14.4 cores, and more than the kernel's
sends in the lane threads. That is aws-lc's code for 128-bit registers. It uses VAES only together with AVX-512, and this processor has VAES with AVX2 alone. ring has such code.

**The wrong guess** was that all of these machines have AVX-512, as the one did on which [aws-lc was chosen](transport.md#tls-stack). It went unnoticed because
earlier profiles added AES-GCM, copies and CRCs into one column.

## Measurement

One build with a temporary switch, `peak.toml` at 1 million tx/s for 8 s, data in memory, a quiet machine, three runs each, alternating.

| | aws-lc | ring |
|---|---|---|
| Lane nodes and replicas, cores | 14.46, 14.81, 14.80 | 12.99, 13.33, 13.67 |
| Lane threads | 4.55, 4.66, 4.65 | 3.85, 3.94, 4.04 |
| Gateways | 4.08, 4.22, 4.19 | 3.70, 3.83, 3.96 |
| Replicas | 3.14, 3.18, 3.23 | 2.79, 2.86, 2.94 |
| Clients | 5.53, 5.67, 5.68 | 5.22, 5.41, 5.51 |
| East's p50, ms | 47.7, 48.0, 47.9 | 46.9, 47.2, 47.5 |
| West's p99, ms | 77, 78, 78 | 79, 79, 77 |

The bulk code takes half the time. Small records gain too: in one profile each, a gateway's bulk code fell from 178 to 120 thousandths of a core, and the rest of its cipher from 154 to about 60.

## Options

| Option | Verdict |
|---|---|
| ring's cipher suite where the processor has VAES and no AVX-512 | Chosen. Key exchange and signatures stay with aws-lc, and the wire does not change. |
| ring on every processor | Not measured. With AVX-512, aws-lc was 0.13 ns per byte faster in the earlier comparison. |
| rustls' `ring` feature in `lanecast-transport` itself | rustls with two providers has no default one, so a program that uses the client and calls `ClientConfig::builder()` would panic. The feature is therefore optional, and only the command turns it on. |
| An own adapter from ring to rustls | It would cover library users too, for about 80 lines of nonce and record code |

## What remains

With this change, 0.4.0 needs [1 to 2% fewer node cores](../docs/benchmarks.md#one-machine) than `b23e195` instead of 8 to 12% more. The goal was half. The profile before the change, in thousandths of a core at 1 million tx/s:

| Threads | All | Socket calls | AES-GCM, now halved | Copies outside the kernel | Largest other part |
|---|--:|--:|--:|--:|---|
| Lane | 4,557 | 1,133 | 971 | 530 | Admission, 203 |
| Gateway | 4,030 | 1,665 | 193 | 144 | `drain_queue`, 124 |
| Replica | 3,121 | 388 | 483 | 333 | The ledger, 501 |
| ID index | 1,200 | | | 28 | Hashing, 276 |
| Log writer | 880 | | | 116 | `pwrite`, 415 |
| Aggregator | 595 | 186 | | 18 | |

The socket calls, the halved cipher, the copies and the log's writes are 5.8 cores, and half of `b23e195` is 6.7. The gateways' calls are one read and one write per bank and round. The lanes' and replicas' are mostly the bytes of
six full replicas. Both are what the workload specifies.
