"""Calls become overdue in outages of 2 to 6 s, while gateways drain, pause and restart.

Every call must get its result within its timeout, without a new submission, and be ordered once.
The control injects no fault.
"""

import random
import signal
import threading
import time

from harness import run_scenario
from statement_harness import open_client

import lanecast

ROUND_COUNT = 12
RESUME_TIMEOUT_S = 10


def inject_faults(cluster, rng):
    gateways = list(cluster.list_nodes("gateway"))
    lanes, replicas = (list(cluster.list_nodes(role)) for role in ("lane", "replica"))
    drained, disturbed = rng.sample(gateways, 2)
    paused = rng.choice((rng.sample(lanes, 2), replicas, rng.sample(lanes, 1) + replicas[1:]))
    cluster.run_command("node", "drain", drained, "--no-wait")
    cluster.copy_cluster_file()
    for name in paused:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(rng.uniform(2, 4))
    for name in paused:
        cluster.processes[name].send_signal(signal.SIGCONT)
    if rng.random() < 0.5:
        cluster.stop_node(disturbed)
        cluster.start_node(disturbed)
    # The draining gateway is slow, and so hands its calls back.
    for _ in range(8):
        cluster.processes[drained].send_signal(signal.SIGSTOP)
        time.sleep(0.25)
        cluster.processes[drained].send_signal(signal.SIGCONT)
        time.sleep(0.02)
    return drained


def run_rounds(cluster, is_control):
    cluster.initialize_cluster("--gateway-count", 3, extra_count=3, http_count=0)
    cluster.start_cluster()
    cluster.open_accounts()
    outcomes, counts, is_stopped, rng = [], {}, threading.Event(), random.Random(0)

    def submit_batches(client, bank, prefix):
        transfer = lanecast.Transfer(debit=10 * bank, credit=10 * bank + 1, amount=1)
        while not is_stopped.wait(0.1):
            count = counts.get(prefix, 0)
            postings = [lanecast.Posting(f"{prefix}-{count}-{n}", transfer) for n in range(30)]
            outcomes.extend(client.submit_many(postings))
            counts[prefix] = count + 1

    clients = {bank: open_client(cluster, f"bank-{bank}") for bank in (1, 2, 3)}
    threads = [
        threading.Thread(target=submit_batches, args=[client, bank, f"{bank}-{n}"], daemon=True)
        for bank, client in clients.items()
        for n in range(3)
    ]
    for thread in threads:
        thread.start()
    longest_s = 0
    for index in range(0 if is_control else ROUND_COUNT):
        drained = inject_faults(cluster, rng)
        start_s, earlier_counts = time.monotonic(), dict(counts)
        while any(counts[prefix] == count for prefix, count in earlier_counts.items()):
            if time.monotonic() > start_s + RESUME_TIMEOUT_S:
                return True, f"a call is unanswered {RESUME_TIMEOUT_S} s after round {index}"
            time.sleep(0.02)
        longest_s = max(longest_s, time.monotonic() - start_s)
        cluster.run_command("node", "undrain", drained)
        cluster.copy_cluster_file()
    is_stopped.set()
    for thread in threads:
        thread.join()
    if failures := [outcome for outcome in outcomes if not outcome.is_posted]:
        return True, f"{len(failures)} calls are not posted: {failures[0]}"
    with open_client(cluster, "operator") as operator:
        rows = operator.subscribe(3, operator.fetch_head_position())
        order = [(row.position, row.transaction_id) for row in rows]
    if order != sorted((outcome.position, outcome.transaction_id) for outcome in outcomes):
        return True, "the order differs from the answers"
    return False, f"{len(outcomes)} calls were ordered once; longest wait {longest_s:.1f} s"


run_scenario(run_rounds)
