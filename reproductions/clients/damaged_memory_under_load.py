"""Bits flip in gateways, lane nodes and replicas while holds are reserved and posted.

Each stop flips every copy of the IDs, amounts or positions in flight. A process may exit, and is
then restarted. Each answer must equal the order, and the order the input.
The control flips nothing.
"""

import contextlib
import os
import random
import re
import signal
import struct
import threading
import time
from collections import Counter
from pathlib import Path

from harness import Cluster, run_scenario, wait_until

import lanecast

PAGE_BYTES = 4096
DURATION_S = 70
BATCH_COUNT = 100


def flip_bits(pid, pattern, offset):
    directory, count = Path(f"/proc/{pid}"), 0
    with (
        (directory / "mem").open("r+b", 0) as memory,
        (directory / "pagemap").open("rb", 0) as pages,
    ):
        for line in (directory / "maps").read_text().splitlines():
            addresses, permissions, _, _, _, *path = line.split()
            if permissions != "rw-p" or path not in ([], ["[heap]"]):
                continue
            start, end = (int(address, 16) // PAGE_BYTES for address in addresses.split("-"))
            pages.seek(8 * start)
            for run in re.finditer(rb"[\x80-\xff]+", pages.read(8 * (end - start))[7::8]):
                base = memory.seek((start + run.start()) * PAGE_BYTES)
                for match in re.finditer(pattern, memory.read(len(run[0]) * PAGE_BYTES)):
                    memory.seek(base + match.start() + offset)
                    count += memory.write(bytes([match[0][offset] ^ 1]))
    return count


def build_amount(batch):
    return 0x5A_A500_0000 + batch


def build_posting(batch, index):
    """Even batches reserve, and odd ones post. Every third posting names one account twice."""
    fields = {"debit": 1, "credit": 1 if index % 3 == 0 else 2, "hold": batch // 2 * 1000 + index}
    fields["amount"] = build_amount(batch // 2)
    is_post = batch % 2
    operation = lanecast.Post(**fields) if is_post else lanecast.Reserve(**fields, timeout_ms=10**9)
    return lanecast.Posting(f"id-{batch:06}-{index:03}", operation, "memo")


def restart_exited_nodes(cluster, exit_counts):
    """Return whether the cluster is ready."""
    for name, process in list(cluster.processes.items()):
        if process.poll() is not None:
            exit_counts[name] += 1
            cluster.start_node(name)
    return cluster.get_status().get("is_ready")


def damage_nodes(binary, is_control):
    with Cluster(binary, lane_count=3, gateway_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 2**62)
        answers, postings, batches, end_s = [], {}, [0], time.monotonic() + DURATION_S

        def submit_batches():
            with lanecast.Client(str(cluster.cluster_file), "bank-1") as bank:
                while time.monotonic() < end_s:
                    pending = [build_posting(batches[0], index) for index in range(BATCH_COUNT)]
                    postings.update((posting.transaction_id, posting) for posting in pending)
                    # Some of the previous batch are retried.
                    pending += [build_posting(max(batches[0] - 1, 0), n) for n in range(0, 99, 7)]
                    while pending:
                        outcomes = bank.submit_many(pending)
                        answers.extend(o for o in outcomes if o.result or o.status == "conflict")
                        pending = [postings[o.transaction_id] for o in outcomes if not o.result]
                    batches[0] += 1

        thread, rng = threading.Thread(target=submit_batches, daemon=True), random.Random(0)
        thread.start()
        flip_counts, exit_counts = Counter(), Counter()
        while time.monotonic() < end_s:
            role = rng.choice(("gateway", "gateway", "gateway", "lane", "replica"))
            name = rng.choice(cluster.list_names(role)[: 1 if role == "gateway" else 3])
            pid, batch = cluster.processes[name].pid, batches[0]
            # The first pause fills the sockets, so that the second finds their content in memory.
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.02)
            os.kill(pid, signal.SIGCONT)
            time.sleep(rng.uniform(0, 0.001))
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.002)
            position = batch * BATCH_COUNT + rng.randrange(BATCH_COUNT)
            cases = {
                "id": (rb"id-(%06d|%06d)" % (batch, batch + 1), 0),
                "amount": (re.escape(struct.pack("<q", build_amount(batch // 2))), 1),
                "position": (re.escape(struct.pack("<q", position)), 0),
            }
            case = rng.choice(list(cases)[: 3 if role == "gateway" and position > 5000 else 2])
            with contextlib.suppress(OSError):
                flip_counts[role, case] += not is_control and flip_bits(pid, *cases[case]) > 0
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.1 if role == "gateway" else 0.5)
            if role == "replica":
                cluster.stop_node(name)
                cluster.start_node(name)
            if not wait_until(lambda: restart_exited_nodes(cluster, exit_counts), 30):
                status = cluster.run_command("status").stdout
                print(status, (cluster.root / f"{name}.log").read_text()[-3000:])
                return True, f"not ready after a flip of {case} in {name}"
        thread.join(60)
        with lanecast.Client(str(cluster.cluster_file), "operator") as operator:
            rows = list(operator.subscribe(1, operator.fetch_head_position()))
        errors = [] if len(rows) == len(postings) else [f"{len(rows)} of {len(postings)} rows"]
        for row in rows:
            posting = postings.get(row.transaction_id)
            is_posted = row.operation.debit != row.operation.credit
            if not posting or (row.operation, row.memo) != (posting.operation, posting.memo):
                errors.append(f"{row} differs from {posting}")
            elif (row.result == "posted") != is_posted:
                errors.append(f"{row} has a wrong result")
        expected = {row.transaction_id: (row.position, row.result) for row in rows}
        errors += [o for o in answers if (o.position, o.result) != expected.get(o.transaction_id)]
        summary = f"{len(answers)} answers, {dict(flip_counts)}, exits {dict(exit_counts)}"
        return bool(errors), f"{len(errors)} errors {errors[:3]} in {summary}"


run_scenario(damage_nodes)
