"""Three further banks that pipe a part of the cluster's capacity through `lanecast submit`."""

import fcntl
import json
import logging
import os
import select
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from random import Random
from statistics import fmean, median
from typing import IO

from audit.checking.bulk import (
    ACCOUNT_COUNT,
    BLOCK_ROW_COUNT,
    BULK_ID_PREFIX,
    MEMO,
    OVERDRAFT_LIMIT,
    BulkChecker,
    build_block,
    list_accounts,
)
from audit.record import BulkSummary, Record
from audit.recording.client import parse_row
from audit.recording.cluster import Cluster, ProcedureError, parse_json_lines, retry_until_success

# The audit's interest runs cover only the accounts without a currency.
BULK_CURRENCY = "XTS"
PIPE_BYTES = 1 << 20
WRITE_BLOCK_COUNT_MAX = 40
RETRY_RATIO = 0.02
# Rows that became due during a stall are sent afterwards, as far as they are this recent.
BACKLOG_MAX_S = 2
WARM_UP_S = 3
MEASUREMENT_S = 5


@dataclass
class BulkBank:
    """`lost_positions` has, by file of answers, the first position that a restore has discarded."""

    name: str
    client_id: int
    block_count: int = 0
    lost_positions: dict[Path, float] = field(default_factory=dict)
    answer_counts_by_second: Counter[int] = field(default_factory=Counter)
    backlog_row_count: int = 0


class BulkLoad:
    """Create it before `start_recording`, so that the record's order begins after its accounts.

    The banks send as fast as they can until `measure_capacity` has the capacity.
    """

    def __init__(self, cluster: Cluster, capacity_ratio: float) -> None:
        self._cluster = cluster
        self._capacity_ratio = capacity_ratio
        self._capacity_per_s = self._offered_per_s = inf
        self._start_s = 0.0
        self._answer_counts: list[int] = []
        self._checker: BulkChecker
        self.banks = [self._enrol_bank(region) for region in cluster.read_config()["regions"]]
        self._open_accounts()

    def _enrol_bank(self, region: str) -> BulkBank:
        name = f"bulk-{region}"
        self._cluster.run_until_success("client", "enrol", name, "--region", region)
        return BulkBank(name, self._cluster.load_identity(name).client_id)

    def _open_accounts(self) -> None:
        for bank in self.banks:
            row = {
                "transaction_id": f"open-{bank.name}",
                "operation": "open_accounts",
                "first": list_accounts(bank.client_id).start,
                "count": ACCOUNT_COUNT,
                "owner": bank.client_id,
                "overdraft_limit": OVERDRAFT_LIMIT,
                "currency": BULK_CURRENCY,
            }
            self._cluster.run_until_success("submit", stdin=json.dumps(row) + "\n")

    def run_bank(self, bank: BulkBank, stop_event: threading.Event) -> None:
        """`submit` exits at a new epoch. Its rows without an answer may or may not be ordered."""
        directory = self._cluster.file.parent
        while not stop_event.is_set():
            path = directory / f"{bank.name}-answers-{len(bank.lost_positions)}.csv"
            bank.lost_positions[path] = inf
            command = self._cluster.build_command(
                "submit", "--client", bank.name, "--unordered", "--format", "csv"
            )
            with (
                path.open("wb") as output,
                path.open("rb") as answers,
                (directory / f"{bank.name}.log").open("ab") as log,
                subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=output, stderr=log, bufsize=0
                ) as process,
            ):
                try:
                    with suppress(BrokenPipeError):
                        self._write_rows(bank, process, answers, stop_event)
                finally:
                    process.kill()

    def _write_rows(
        self,
        bank: BulkBank,
        process: subprocess.Popen[bytes],
        answers: IO[bytes],
        stop_event: threading.Event,
    ) -> None:
        assert process.stdin
        descriptor, rng = process.stdin.fileno(), Random(bank.block_count)
        fcntl.fcntl(descriptor, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        os.set_blocking(descriptor, False)
        template = "".join(
            f"{BULK_ID_PREFIX}#{index:02},{debit},{credit},{amount},{MEMO}\n"
            for index, (debit, credit, amount) in enumerate(build_block(bank.client_id))
        ).encode()
        unwritten = b"transaction_id,debit,credit,amount,memo\n"
        due_s, bank.backlog_row_count = time.monotonic(), 0
        while not stop_event.wait(0.005) and process.poll() is None:
            now_s = time.monotonic()
            answer_count = answers.read().count(b"\n")
            bank.answer_counts_by_second[int(now_s)] += answer_count
            bank.backlog_row_count -= answer_count
            due_s = max(due_s, now_s - BACKLOG_MAX_S) if self._offered_per_s < inf else now_s
            numbers: list[int] = []
            while not unwritten and due_s <= now_s and len(numbers) < WRITE_BLOCK_COUNT_MAX:
                due_s += BLOCK_ROW_COUNT * len(self.banks) / self._offered_per_s
                is_retry = bank.block_count > 0 and rng.random() < RETRY_RATIO
                numbers.append(rng.randrange(bank.block_count) if is_retry else bank.block_count)
                bank.block_count += not is_retry
            bank.backlog_row_count += len(numbers) * BLOCK_ROW_COUNT
            unwritten += b"".join(template.replace(b"#", b"%09d" % number) for number in numbers)
            if unwritten and select.select([], [descriptor], [], 0)[1]:
                unwritten = unwritten[os.write(descriptor, unwritten) :]

    def _count_answers(self, start_s: float) -> list[int]:
        """Return the count of each whole second since `start_s`."""
        seconds = range(int(start_s) + 1, int(time.monotonic()))
        return [sum(bank.answer_counts_by_second[s] for bank in self.banks) for s in seconds]

    def measure_capacity(self) -> None:
        time.sleep(WARM_UP_S - 1)
        start_s = time.monotonic()
        time.sleep(MEASUREMENT_S + 1)
        counts = self._count_answers(start_s)
        logging.info(f"Answers per second without a rate limit: {counts}")
        if not any(counts):
            raise ProcedureError("the bulk load has no answer")
        self._capacity_per_s = fmean(counts)
        self._offered_per_s = self._capacity_ratio * self._capacity_per_s

        def require_no_backlog() -> None:
            row_count = sum(bank.backlog_row_count for bank in self.banks)
            if row_count > self._offered_per_s:
                raise ProcedureError(f"the bulk load has a backlog of {row_count=}")

        retry_until_success(require_no_backlog)
        self._start_s = time.monotonic()

    def measure_answer_rate(self) -> None:
        """Measure the time since `measure_capacity`."""
        self._answer_counts = self._count_answers(self._start_s)
        logging.info(f"Answers per second during the steps: {self._answer_counts}")

    def discard_answers(self, lost_position: int) -> None:
        for bank in self.banks:
            for path, position in bank.lost_positions.items():
                bank.lost_positions[path] = min(position, lost_position)

    def start_check(self, record: Record) -> None:
        row_counts = {bank.client_id: bank.block_count * BLOCK_ROW_COUNT for bank in self.banks}
        self._checker = BulkChecker(row_counts, record.first_position)

    def extend_order(self, record: Record, epoch: int) -> None:
        """Check the rest of the order, and append the other clients' rows to `record.order`."""
        checker = self._checker
        command = self._cluster.build_command(
            *("tail", "--from", checker.next_position, "--epoch", epoch),
            *("--no-follow", "--format", "jsonl"),
        )
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as tail:
            for line in tail.stdout or ():
                # A failure appends a line that is not JSON.
                if line.startswith('{"') and line.endswith("}\n") and not checker.check_line(line):
                    record.order.append(parse_row(json.loads(line)))
        self._update_summary(record)
        if tail.returncode != 0:
            raise ProcedureError(f"tail has {tail.returncode=} at {checker.next_position=}")

    def finish_check(self, record: Record) -> None:
        for bank in self.banks:
            for path, lost_position in bank.lost_positions.items():
                with path.open() as lines:
                    self._checker.check_answers(bank.client_id, lines, lost_position)
        accounts = [account for bank in self.banks for account in list_accounts(bank.client_id)]
        output = self._cluster.run_until_success("balance", *accounts, "--format", "jsonl")
        entries = parse_json_lines(output)
        self._checker.check_balances({entry["account"]: entry["balance"] for entry in entries})
        self._update_summary(record)

    def _update_summary(self, record: Record) -> None:
        record.bulk_summary = BulkSummary(
            capacity_per_s=self._capacity_per_s,
            offered_per_s=self._offered_per_s,
            median_answered_per_s=median(self._answer_counts or [0]),
            mean_answered_per_s=fmean(self._answer_counts or [0]),
            row_count=self._checker.row_count,
            answer_count=self._checker.answer_count,
            violations=[[rule.name, evidence] for rule, evidence in self._checker.violations],
        )
