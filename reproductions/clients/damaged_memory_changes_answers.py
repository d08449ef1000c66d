"""A flipped bit in the memory of one replica changes a balance, a statement or a tail,
although the replicas' hashes stay equal.

Each case starts a cluster, flips one bit in every copy of a value in one replica, and compares the
answers before and after. It may stop. The control flips nothing.
"""

import os
import re
import signal
import struct
import time
from pathlib import Path

from harness import Cluster, SetupError, run_scenario

import lanecast

PAGE_BYTES = 4096
REPLICA = "replica-east-1"
FIRST_AMOUNT, SECOND_AMOUNT = 0x1234567891, 0x2345678917
# The value, and the offset and mask of the flipped bit.
CASES = {
    "account_owner": (struct.pack("<III", 555, 2, 777), 4, 1),
    "account_row": (struct.pack("<III", 777, 1, 0), 8, 1),
    "ledger_balance": (struct.pack("<q", -FIRST_AMOUNT - SECOND_AMOUNT), 2, 1),
    "statement_balance": (struct.pack("<q", -FIRST_AMOUNT), 2, 1),
    "statement_amount": (struct.pack("<q", -SECOND_AMOUNT), 2, 1),
    "statement_id": (b"first-payment", 0, 1),
    "tail_amount": (struct.pack("<q", SECOND_AMOUNT), 2, 1),
    "tail_memo": (b"second-memo", 0, 1),
}


def flip_bits(pid, value, offset, mask):
    """Returns the number of copies of `value` in the resident anonymous pages of `pid`."""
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
            # The highest bit of each entry is set for a resident page.
            for run in re.finditer(rb"[\x80-\xff]+", pages.read(8 * (end - start))[7::8]):
                base = memory.seek((start + run.start()) * PAGE_BYTES)
                for match in re.finditer(re.escape(value), memory.read(len(run[0]) * PAGE_BYTES)):
                    memory.seek(base + match.start() + offset)
                    count += memory.write(bytes([value[offset] ^ mask]))
    return count


def read_answers(cluster, position):
    def open_client(name):
        return lanecast.Client(str(cluster.cluster_file), name, region="east")

    def read_statement(start):
        pages = sender.iter_statement_pages(1000, start=start)
        return [(page.opening_balance, page.entries) for page in pages]

    with (
        open_client("bank-1") as sender,
        open_client("bank-2") as recipient,
        open_client("operator") as operator,
    ):
        return {
            "balances": operator.fetch_balances([1000, 1001, 5000]),
            "statement": read_statement(0),
            "late_statement": read_statement(position),
            "tail": list(recipient.subscribe(position, position + 1)),
            "lookup": sender.look_up_ids(["first-payment", "second-payment"]),
        }


def list_changed_answers(binary, case, is_control):
    with Cluster(binary, lane_count=3) as cluster:
        cluster.start_all()
        cluster.open_accounts(1000, 777, 1, 10**14)
        cluster.open_accounts(5000, 555, 2, 10**14)
        with lanecast.Client(str(cluster.cluster_file), "bank-1") as bank:
            transfer = lanecast.Transfer(debit=1000, credit=5000, amount=FIRST_AMOUNT)
            bank.submit(lanecast.Posting("first-payment", transfer))
            if case == "statement_balance":
                # The statements take their opening balances from the snapshot.
                cluster.run_checked("snapshot")
                cluster.stop_node(REPLICA)
                cluster.start_node(REPLICA)
                cluster.wait_until_ready()
            transfer = lanecast.Transfer(debit=1000, credit=5000, amount=SECOND_AMOUNT)
            outcome = bank.submit(lanecast.Posting("second-payment", transfer, "second-memo"))
        expected = read_answers(cluster, outcome.position)
        cluster.signal_node(REPLICA, signal.SIGSTOP)
        os.waitpid(cluster.processes[REPLICA].pid, os.WUNTRACED)
        if not is_control and flip_bits(cluster.processes[REPLICA].pid, *CASES[case]) == 0:
            raise SetupError(f"{REPLICA} has no copy of the value of case={case}")
        cluster.signal_node(REPLICA, signal.SIGCONT)
        # Tails share the verification of a batch for 50 ms.
        time.sleep(0.1)
        actual = read_answers(cluster, outcome.position)
        return [key for key in expected if actual[key] != expected[key]]


def damage_nodes(binary, is_control):
    changes = {case: list_changed_answers(binary, case, is_control) for case in CASES}
    return any(changes.values()), f"changed answers: {changes}"


run_scenario(damage_nodes)
