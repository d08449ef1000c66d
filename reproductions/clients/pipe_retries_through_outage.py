"""`submit` on a pipe must post every row in its order across an outage beyond a call's deadline.

During the outage, one writer streams a funding, 270,000 transfers and a debit, and repeats the
funding and the debit. Another writes two debits with `--sequential`, of which the account covers
only the first. A third has `--timeout`, so it must exit with 2 and never send its second debit.
The control has no outage.
"""

import json
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, build_transfer, run_scenario

ROW_COUNT = 270_000


def start_stream(cluster, *arguments):
    """Returns a `submit` that is connected."""
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    command = ["submit", "--client", "bank-1", "--format", "jsonl", *arguments]
    process = cluster.spawn_command(*command, text=True, **pipes)
    print(json.dumps(build_transfer("first", 1, 2, 1)), file=process.stdin, flush=True)
    process.stdout.readline()
    return process


def exchange_rows(process, rows):
    """Returns the exit code and the results."""

    def write_rows():
        with process.stdin:
            process.stdin.writelines(json.dumps(row) + "\n" for row in rows)

    threading.Thread(target=write_rows, daemon=True).start()
    results = [json.loads(line)["result"] for line in process.stdout]
    return process.wait(), results


def run_streams(binary, is_control):
    with Cluster(binary, lane_count=3) as cluster, ThreadPoolExecutor(3) as executor:
        cluster.start_all()
        cluster.open_accounts(1, 2, 1, 10**9)
        cluster.open_accounts(3, 1, 1, 0)
        cluster.open_accounts(4, 2, 1, 100)
        bulk_rows = [build_transfer(f"pay-{index}", 1, 2, 1) for index in range(ROW_COUNT)]
        pair = [build_transfer("funding", 1, 3, 100), build_transfer("debit", 3, 2, 100)]
        bulk_rows = pair[:1] + bulk_rows + pair[1:] + pair
        debits, timed_debits = (
            [build_transfer(f"{name}-{account}", account, 2, 100) for name in ["rent", "bonus"]]
            for account in [4, 5]
        )
        options = [[], ["--sequential"], ["--sequential", "--timeout", 10]]
        processes = [start_stream(cluster, *arguments) for arguments in options]
        paused_names = [] if is_control else cluster.list_names("gateway")
        for name in paused_names:
            cluster.signal_node(name, signal.SIGSTOP)
        outcomes = executor.map(exchange_rows, processes, [bulk_rows, debits, timed_debits])
        # Each command says why it waits, and then that a call has timed out.
        notes = [[process.stderr.readline() for _ in range(2)] for process in processes]
        print(notes)
        for name in paused_names:
            cluster.signal_node(name, signal.SIGCONT)
        (bulk_code, bulk_results), sequential, timed = outcomes
        answers = cluster.submit_rows("bank-1", timed_debits, "--sequential")
        expected = (0, ["posted", "overdraft_limit_exceeded"])
        posted_count, repeated = bulk_results.count("posted"), [row["result"] for row in answers]
        is_right = (
            (bulk_code, posted_count) == (0, len(bulk_rows))
            and all(is_control or "waits for the cluster" in note for note, _ in notes)
            and sequential == (0, repeated) == expected
            and timed == (expected if is_control else (2, [None, None]))
        )
        return not is_right, f"{bulk_code=} {posted_count=} {sequential=} {timed=} {repeated=}"


run_scenario(run_streams)
